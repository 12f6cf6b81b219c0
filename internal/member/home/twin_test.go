package home

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/sealed"
)

func TestWhatIsTakenBackOnOneOldDiskStaysSoOnAnother(t *testing.T) {
	long.Test(t)
	for seed := range uint64(20) {
		random, o := rand.New(rand.NewPCG(seed, 6)), twoBlocks(t)
		var monday *State
		for step := range 40 {
			if step == int(seed) {
				monday = cloneOf(t, o.State)
			}
			decide(t, o, random, false)
		}
		tuesday, heir, items, mesh := o.State, cloneOf(t, monday), o.State.Items(network), toldBy(o.State)
		heir.change(func() { heir.Heed(mesh) })
		random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
		for part := range slices.Chunk(items, 5) { // each from one friend
			heir.change(func() { heir.recall(Key{}, part, mesh) })
		}
		heard := func(s *State) map[string]bool {
			later := toldBy(heir)
			both := Mesh{Network: network, Has: func(at claim.Address) bool { return mesh.Has(at) || later.Has(at) }}
			s.change(func() { s.Heed(both) })
			s.change(func() { s.recall(Key{}, items, both) })
			return decisions(s)
		}
		if had := decisions(tuesday); !maps.Equal(had, heard(tuesday)) {
			t.Fatalf("seed %d: %v has become %v, though nothing was taken back", seed, had, decisions(tuesday))
		}
		heir.change(func() {
			heir.Friends = nil
			for i := range heir.Blocks {
				b := &heir.Blocks[i]
				b.Services, b.Paused, b.Holders = nil, nil, slices.DeleteFunc(b.Holders, func(h Holder) bool { return !h.Joined() })
			}
		})
		for day, s := range map[string]*State{"Monday": monday, "Tuesday": tuesday} {
			for what := range heard(s) {
				if _, stays := decisions(heir)[what]; !stays {
					t.Errorf("seed %d: %s's disk has %s", seed, day, what)
				}
			}
		}
	}
}

func TestARenewedCopyTakesNothingLaterFromItsOriginal(t *testing.T) {
	for _, renewedFirst := range []bool{false, true} {
		original := granting(t)
		alter(t, original, takeBack)
		renewed := copyOf(t, original.Path(""))
		alter(t, original, addAgain(Mesh{Current: true}))
		items := itemsOf(original)
		if !renewedFirst {
			must(renewed.Recall(Key{2}, items, meshOf(original)))
		}
		must(renewed.RenewIdentity())
		for i := range items {
			if items[i].EndingKey = (Key{}); items[i].Kind == sealed.Notice { // as sealed.Copies gives those of the former key
				items[i].Kind = sealed.PartedNotice
			}
		}
		must(renewed.Recall(Key{2}, items, meshOf(original)))
		lost := copyOf(t, original.Path(""))
		alter(t, renewed, takeBack)
		heeds(t, "the original", original, live(meshOf(original, renewed)), true)
		heeds(t, "an old disk", lost, meshOf(original, renewed), false)
	}
}

func TestWhatReturnsCanBeTakenBackThoughTheOtherPagesAreLost(t *testing.T) {
	tuesday := granting(t)
	alter(t, tuesday, takeBack)
	monday := copyOf(t, tuesday.Path(""))
	alter(t, tuesday, addAgain(Mesh{Current: true}))
	var items []sealed.Item
	check(t, json.Unmarshal(must(json.Marshal(itemsOf(tuesday))), &items))
	must(monday.Recall(Key{2}, slices.DeleteFunc(items, sealed.Item.IsNotice), meshOf(tuesday)))
	alter(t, monday, takeBack)
	heeds(t, "the later disk", tuesday, meshOf(monday), false)
}
