package home

import (
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/store"
)

// meshOf has the notices that some directories owe now.
func meshOf(dirs ...*Dir) Mesh {
	versions := map[claim.Address]uint64{}
	for _, d := range dirs {
		state := must(d.State())
		for _, w := range slices.Concat(state.Withdrawn, state.ledger().links) {
			if b := w.Block(network); versions[b.Address] == 0 {
				versions[b.Address] = b.Claim.Version()
			}
		}
	}
	return Mesh{Network: network, Has: func(at claim.Address) bool { return versions[at] != 0 }, Version: func(at claim.Address) uint64 { return versions[at] }}
}

func granting(t *testing.T) *Dir {
	d := must(Create(t.TempDir(), config.Default()))
	check(t, own(d, func(o Owner) error {
		check(t, o.Mint("essays", Public))
		b := o.State.Block("essays")
		b.Publish(Service{Port: 80, Folder: "/essays", Listed: true})
		b.Publish(Service{Port: 22, Target: "127.0.0.1:22"})
		_, _, err := b.Invite("attic")
		check(t, err)
		check(t, o.State.AddFriend("ada", Key{1}, nil))
		return o.State.AddFriend("ben", Key{2}, nil)
	}))
	check(t, d.Agree("/essays", func(a *Agreement) { a.Always = []Path{"."} }))
	return d
}

func TestAnOldCopyLearnsOfEveryWithdrawalFromTheMesh(t *testing.T) {
	long.Test(t)
	for what, withdraw := range map[string]func(*State, *Block){
		"nothing":       func(*State, *Block) {},
		"a friend":      func(s *State, _ *Block) { s.Friends = s.Friends[1:] },
		"a port":        func(_ *State, b *Block) { b.Unpublish(Service{Port: 22}) },
		"a folder":      func(_ *State, b *Block) { b.Unpublish(Service{Port: 80}) },
		"a list":        func(_ *State, b *Block) { b.Services[0].Listed = false },
		"an invitation": func(_ *State, b *Block) { b.Holders = nil },
		"the block":     func(_ *State, b *Block) { b.Standing = GivenUp },
		"an agreement":  func(s *State, _ *Block) { s.Reconsider("/essays") },
	} {
		for _, released := range []bool{false, true} {
			d := granting(t)
			if released { // as release 0.3.0 has left it
				state := must(d.State())
				state.Version, state.Granted = 3, nil
				check(t, d.store(store.StateFile, state))
			}
			old := copyOf(t, d.Path(""))
			check(t, d.Update(func(s *State) error { withdraw(s, s.Block("essays")); return nil }))
			check(t, old.Heed(meshOf(d)))
			now, then := must(d.State()), must(old.State())
			then.EndDoubts()                              // as its router does once two friends have been up
			if b := &now.Blocks[0]; what == "the block" { // the old copy cannot tell what became of its parts afterwards
				b.Services[0].Listed, b.Holders = false, nil
				b.PausePorts()
			}
			if !reflect.DeepEqual(now.Blocks, then.Blocks) || !reflect.DeepEqual(now.Friends, then.Friends) {
				t.Errorf("%s: the old copy has\n%+v, not\n%+v", what, then, now)
			}
			if agreed := len(must(old.Allowed()).Folders) > 0; agreed == slices.Contains([]string{"an agreement", "a folder", "the block"}, what) {
				t.Errorf("%s: agreed is %v", what, agreed)
			}
			want, other := map[string]int{"nothing": 0, "a folder": 2, "a list": 2}[what] // those give a Closing too
			if !other {
				want = 1
			}
			if len(now.Withdrawn) != want {
				t.Errorf("%s: %d notices", what, len(now.Withdrawn))
			}
		}
	}
}

func TestWhatIsGrantedAgainOutlastsItsOldNotice(t *testing.T) {
	d := granting(t)
	port := Service{Port: 22, Target: "127.0.0.1:22"}
	check(t, d.Update(func(s *State) error { s.Blocks[0].Unpublish(port); return nil }))
	check(t, d.Update(func(s *State) error { s.Blocks[0].Publish(port); return nil }))
	check(t, d.Heed(meshOf(d)))
	if !slices.Contains(must(d.State()).Blocks[0].Services, port) {
		t.Error("the port is closed")
	}
}

func TestAForgottenBlockLeavesNoNameAndStopsNoFollower(t *testing.T) {
	d := granting(t)
	owner := read(d)
	b := owner.State.Block("essays")
	ending := owner.OfferOf(b).Ending.Block
	check(t, own(d, func(o Owner) error { return o.Forget("essays") }))
	if text := string(must(os.ReadFile(d.Path(store.StateFile)))); meshOf(d).Has(ending) || strings.Contains(text, b.Address.Host()) {
		t.Errorf("it has %s", text)
	}
}
