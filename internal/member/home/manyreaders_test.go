package home

import (
	"strconv"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/keylist"
)

func TestNoMoreReadersAreAddedThanAKeyListHolds(t *testing.T) {
	b := &Block{Name: "essays", Links: Links{Main: Link{claim.Link{Secret: claim.Secret{1}}}}}
	for n := range keylist.MaxLinks {
		if _, err := b.AddReader(strconv.Itoa(n), Mesh{}); (err == nil) != (n < 750) {
			t.Fatalf("reader %d: %v", n+1, err)
		}
	}
	if b.AdoptReader("ada", claim.Link{Secret: b.Secret(), Pass: claim.Pass{1}}, Mesh{}) == nil {
		t.Error("one more is adopted")
	}
	if _, err := b.AddReader("0", Mesh{}); err != nil {
		t.Error("an earlier link is not shown again:", err)
	}
	b.RemoveReader("0")
	if _, err := b.AddReader("ada", Mesh{}); err != nil {
		t.Error("a removal makes no room:", err)
	}
}
