package claim

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestASecretLinkIsOneLabelAndCatchesTypos(t *testing.T) {
	link := BlockKey{1}.MainLink(NetworkNamed("test"))
	host := link.Host()
	if got, err := ParseLink(" WWW." + strings.ToUpper(host) + ". "); err != nil || got != link || len(host) != 66+len(Suffix) {
		t.Fatalf("%s reads as %s, %v", host, got.Host(), err)
	}
	for i := range 66 {
		for _, letter := range "abcdefghijklmnopqrstuvwxyz234567" {
			typo := host[:i] + string(letter) + host[i+1:]
			if _, err := ParseLink(typo); err == nil && typo != host {
				t.Errorf("%s passes", typo)
			}
		}
	}
	const short = "bjfmegtrmmunvlncye3twxtee4yksxlqkdqrrzkdgsjsytd4zinpy3kwwfu3gzi.wick" // as release 0.6.0 spelt it
	old, err := ParseLink(short)
	if err != nil || old != (BlockKey{1}).MainLink(Network{}) || old.HostAs("WWW."+strings.ToUpper(short)+":81") != short || old.HostAs(old.Host()) == short {
		t.Errorf("the short form reads as %s, %v", old.Host(), err)
	}
	if logged := fmt.Sprintf("%v %+v", link, &link); strings.Contains(logged, host[24:40]) || strings.Contains(logged, link.ShortHost()[24:40]) {
		t.Errorf("a log would show the secret: %s", logged)
	}
}

func TestALinkWhosePassIsGuessedHasAnotherSecret(t *testing.T) {
	link := BlockKey{1}.MainLink(Network{})
	raw, _ := hostEncoding.DecodeString(link.Host()[:ShortLinkLetters])
	fields := raw[:len(raw)-checksumSize]
	for bit := range 8 * len(Pass{}) {
		guess := slices.Clone(fields)
		guess[len(guess)-1-bit/8] ^= 1 << (bit % 8)
		sum := sha256.Sum256(join("wick link 2", guess))
		label := hostEncoding.EncodeToString(append(guess, sum[:checksumSize]...)) + hostEncoding.EncodeToString(sum[checksumSize:])
		if got, err := ParseLink(label[:LinkLetters] + Suffix); err != nil || got.Block != link.Block || got.Secret == link.Secret {
			t.Errorf("with bit %d wrong, it has the secret: %v, %v", bit, got.Secret == link.Secret, err)
		}
	}
	if bytes.Contains(fields, link.Secret[:4]) {
		t.Error("the secret stands in the link")
	}
}
