package home

import (
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

func TestTwoHeirsOfOneMomentNeverMakeTheSameLinks(t *testing.T) {
	long.Test(t)
	o, b := holder(t, AsBefore)
	must(b.AddReader("ada", Mesh{}))
	must(b.AddReader("mallory", Mesh{}))
	var heirs []Owner
	var blocks []*Block
	winner, made := b, map[claim.Secret]bool{}
	at(t, 0, func() {
		for range 4 {
			heir := heirOf(o, b, Mesh{})
			check(t, heir.Renew("essays", &b.Claim, AsBefore))
			got := &heir.State.Blocks[0]
			if got.Claim.Beats(&winner.Claim) {
				winner = got
			}
			heirs, blocks, made[got.Secret()] = append(heirs, heir), append(blocks, got), true
		}
	})
	if len(made) < len(heirs) {
		t.Fatal("two heirs that knew nothing of each other made the same links")
	}
	winner.RemoveReader("mallory")
	mesh, won := told(blocks...), winner.Clone()
	at(t, 1, func() {
		if recovered(t, o, won.Claim, mesh).Link() != won.Link() {
			t.Error("paper does not bring the winner's link back")
		}
		backup := heirOf(o, b, mesh)
		check(t, backup.Reclaim("essays", &won.Claim, AsBefore))
		if readers := backup.State.Blocks[0].Links.Readers; len(readers) != 1 || readers[0].Link != won.Links.Readers[0].Link {
			t.Errorf("a backup brings back %+v", readers)
		}
		for i, heir := range heirs {
			heir.Claimed = mesh.Has
			if err := heir.Reclaim("essays", &won.Claim, AsBefore); (err == nil) != (blocks[i] == winner) {
				t.Errorf("a plain rekey by the winner (%v) gives %v", blocks[i] == winner, err)
			}
			if heir.AddBlock(won.Clone()).Link() != won.Link() {
				t.Error("the winner's backup does not bring its link")
			}
		}
	})
}
