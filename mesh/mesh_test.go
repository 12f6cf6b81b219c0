package mesh

import (
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

func TestErrorsShowNoSecret(t *testing.T) {
	link := claim.BlockKey{1}.MainLink(claim.Network{})
	host, short := link.Host(), link.ShortHost()
	for _, address := range []string{host + ":80", "www." + host + ":80", host, host[1:] + ":80", "http://" + host + ":80/", "http://" + host + "/", "http://" + host, "80:" + host} {
		if _, err := (Router{Dir: t.TempDir()}).Dial(t.Context(), "tcp", address); err == nil || strings.Contains(err.Error(), host[22:32]) || strings.Contains(err.Error(), short[22:32]) {
			t.Errorf("%s: %v", address, err)
		}
	}
}
