package home

import (
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/sealed"
)

func FuzzRecalledItem(f *testing.F) {
	old := twoBlocks(f).State
	later := cloneOf(f, old)
	later.change(func() {
		b := &later.Blocks[0]
		check(f, later.AddFriend("ada", Key{1}, []string{"ada:1"}))
		b.Publish(Service{Port: 80, Folder: "/essays", Listed: true})
		must(b.AddReader("bob", Mesh{}))
		_, _, err := b.Invite("spare")
		check(f, err)
	})
	for _, item := range later.Items(network) {
		f.Add(byte(item.Kind), item.Name, item.Data)
	}
	mesh := toldBy(old)
	f.Fuzz(func(t *testing.T, kind byte, name, data string) {
		s := cloneOf(t, old)
		s.recall(Key{}, []sealed.Item{{Kind: sealed.Kind(kind), Block: s.Blocks[0].Address, Ending: claim.Address{1}, Name: name, Data: data}}, mesh)
		check(t, cloneOf(t, s).check())
		for decision, paused := range decisions(s) {
			if !paused {
				t.Errorf("%s has returned in force", decision)
			}
		}
	})
}
