package metadata

import (
	"io"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

func FuzzALinkIsFoundWhereverItLies(f *testing.F) {
	for offset := range 2 * claim.LinkLetters {
		f.Add(strings.Repeat("a ", offset)[:offset], strings.Repeat("b", offset))
	}
	link := claim.Link{Block: claim.Address{1, 2}, Secret: claim.Secret{3}}
	f.Fuzz(func(t *testing.T, before, after string) {
		for _, host := range []string{link.Host(), link.ShortHost()} {
			var s search
			if s.links([]byte(before + host + after)); !Sites(strings.Join(s.sites, "")).Has(link.Block) {
				t.Errorf("no link in %q", before+host+after)
			}
		}
	})
}

func TestOnlyAWholeSecretLinkCounts(t *testing.T) {
	link := claim.Link{Block: claim.Address{1, 2}, Secret: claim.Secret{3}}
	text := link.Block.Host() + " " + link.Host()[:60] + " " + strings.Repeat("acgt", 100)
	if _, sites := Examine("a.txt", io.NewSectionReader(strings.NewReader(text), 0, int64(len(text)))); sites != "" {
		t.Errorf("it has found %x", sites)
	}
}
