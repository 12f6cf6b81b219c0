package home

import (
	"slices"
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

func TestLinksThatFitNoKeyListArePausedOnceOneIsNeeded(t *testing.T) {
	o, b := holder(t, AsBefore)
	o.State.change(func() {
		for n := range keylist.MaxLinks {
			b.AddSpare(strconv.Itoa(n))
		}
		for range MaxHolders {
			_, _, err := b.Invite("")
			check(t, err)
		}
	})
	if b.HasPaused() {
		t.Error("links are paused although none is revoked")
	}
	o.State.change(func() { b.RemoveReader("0") })
	if good, _ := b.Passes(); len(good) != keylist.MaxLinks-1 || len(b.Links.Readers) != keylist.MaxLinks-1 || len(o.State.Recalled.Remarks) != 1 {
		t.Errorf("%d links work, %d readers are left, and the member is told %v", len(good), len(b.Links.Readers), o.State.Recalled.Remarks)
	}
	if _, err := b.AddReader(strconv.Itoa(keylist.MaxLinks-1), Mesh{}); err == nil {
		t.Error("a paused link is given out")
	}
}

func TestAnOldDiskKeepsARevokedLinkFromPassingHeralds(t *testing.T) {
	o, b := holder(t, AsBefore)
	gate := func(b *Block) (key keylist.Key) {
		if _, revoked := b.Passes(); len(revoked) > 0 {
			key = keylist.NewKey(b.Key, revoked)
		}
		return key
	}
	disks, passed := []*Block{b}, map[keylist.Key]bool{}
	for round := range 4 {
		old, name := new(b.Clone()), strconv.Itoa(round)
		must(b.AddReader(name, Mesh{}))
		passed[gate(b)] = true
		b.RemoveReader(name)
		mesh := told(disks...)
		if !slices.ContainsFunc(old.Awaited(network), mesh.Has) {
			t.Errorf("round %d: a running router does not listen for it", round)
		}
		if old.Heed(mesh); passed[gate(old)] || passed[gate(recovered(t, o, b.Claim, mesh))] {
			t.Errorf("round %d: a revoked link passes the gate", round)
		}
		if round > 0 {
			b, disks = old, append(disks, old)
		}
	}
}
