package claim

import (
	"fmt"
	"strings"
	"testing"
)

func TestASecretLinkIsOneLabelAndCatchesTypos(t *testing.T) {
	link := BlockKey{1}.MainLink(NetworkNamed("test"))
	host := link.Host()
	if got, err := ParseLink(" WWW." + strings.ToUpper(host) + ". "); err != nil || got != link || len(host) != 63+len(Suffix) {
		t.Fatalf("%s reads as %s, %v", host, got.Host(), err)
	}
	for i := range 63 {
		for _, letter := range "abcdefghijklmnopqrstuvwxyz234567" {
			typo := host[:i] + string(letter) + host[i+1:]
			if _, err := ParseLink(typo); err == nil && typo != host {
				t.Errorf("%s passes", typo)
			}
		}
	}
	if logged := fmt.Sprintf("%v %+v", link, &link); strings.Contains(logged, host[24:40]) {
		t.Errorf("a log would show the secret: %s", logged)
	}
}
