package home

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/sealed"
)

// recoveredAfter makes a site, takes some steps, and brings the site back on a disk from before, with all that friends were given.
func recoveredAfter(t *testing.T, steps ...func(Owner, *Block)) *Block {
	d := granting(t)
	old := copyOf(t, d.Path(""))
	check(t, mint(d, "poems"))
	items := itemsOf(d)
	for _, step := range steps {
		check(t, own(d, func(o Owner) error { step(o, o.State.Block("poems")); return nil }))
		items = append(items, itemsOf(d)...)
	}
	mesh, later := toldBy(must(d.State())), must(d.State()).Block("poems")
	must(old.Recall(Key{1}, items, mesh))
	check(t, own(old, func(o Owner) error {
		o.Claimed = mesh.Has
		key, _ := o.Ring.Recover(mesh, &later.Claim)
		return o.Reclaim(o.AddKey(key), &later.Claim, AsBefore)
	}))
	must(old.Recall(Key{}, nil, mesh))
	return must(old.State()).Block("poems")
}

func TestARecoveredSiteStaysDarkIfItDid(t *testing.T) {
	for _, dark := range []bool{false, true} {
		if b := recoveredAfter(t, func(_ Owner, b *Block) { b.StayDark = dark }); b.StayDark != dark {
			t.Errorf("it was %v, and is not", dark)
		}
	}
}

func TestARecoveredSiteKeepsNoSlotKeysIfItKeptNone(t *testing.T) {
	for _, dark := range []bool{false, true} {
		for _, keyless := range []bool{false, true} {
			b := recoveredAfter(t, func(_ Owner, b *Block) { b.StayDark, b.NoSlotKeys = dark, keyless })
			if b.StayDark != dark || b.NoSlotKeys != keyless {
				t.Errorf("dark and keyless were %v and %v, and are %v and %v", dark, keyless, b.StayDark, b.NoSlotKeys)
			}
		}
	}
}

func TestARecoveredSiteListsNoReaderWhoWasRevokedAfterNewLinks(t *testing.T) {
	for _, staying := range [][]string{nil, {"bob"}} {
		b := recoveredAfter(t, func(o Owner, b *Block) {
			for _, name := range slices.Concat(staying, []string{"eve"}) {
				must(b.AddReader(name, o.Mesh()))
			}
		}, func(o Owner, _ *Block) { check(t, o.Renew("poems", &claim.Claim{}, AsBefore)) }, func(_ Owner, b *Block) { b.RemoveReader("eve") })
		if b.Links.reader("eve") != nil || len(b.Links.Readers) != len(staying) {
			t.Errorf("it lists %+v", b.Links.Readers)
		}
	}
}

func withInbox(o Owner, b *Block) {
	b.InboxKeys = new(must(o.Key(b.Name))).InboxKeys()
	b.Publish(Service{Port: InboxPort, Inbox: Inbox{Folder: "/subs", InboxLimits: InboxLimits{Largest: 1, Room: 2}}})
}

func TestARecoveredInboxHasItsKeys(t *testing.T) {
	if b := recoveredAfter(t, withInbox); len(b.Paused) != 1 || b.InboxKeys == (InboxKeys{}) {
		t.Errorf("it has %+v", b)
	}
}

func TestAnOldDiskSaysHowToGetAnInboxBack(t *testing.T) {
	d := granting(t)
	check(t, mint(d, "poems"))
	old := copyOf(t, d.Path(""))
	check(t, own(d, func(o Owner) error { withInbox(o, o.State.Block("poems")); return nil }))
	must(old.Recall(Key{1}, slices.DeleteFunc(itemsOf(d), func(i sealed.Item) bool { return i.Kind != sealed.Port }), meshOf(d)))
	s := must(old.State())
	if remarks := s.Remarks(config.Default()); len(s.Block("poems").Paused) > 0 || len(remarks) != 1 || !strings.Contains(remarks[0], "wick inbox '/subs' --as poems") {
		t.Errorf("the member is told %q", remarks)
	}
}

func TestAnOldDiskTellsThatASiteWasMadePublicAndLeavesItUnlisted(t *testing.T) {
	d := newDir(t)
	check(t, mint(d, "essays"))
	old := copyOf(t, d.Path(""))
	alter(t, d, func(s *State, b *Block) { s.Open(b) })
	opened := itemsOf(d)
	must(old.Recall(Key{1}, opened, meshOf(d)))
	if s := must(old.State()); s.Blocks[0].Public() || !strings.Contains(fmt.Sprint(s.Remarks(config.Default())), "wick claim essays --public") {
		t.Errorf("it has %+v", s)
	}
	check(t, own(d, func(o Owner) error { return o.Reclaim("essays", &claim.Claim{}, Unlisted) }))
	if must(d.Recall(Key{1}, opened, meshOf(d))) {
		t.Error("it is news to the disk that has unlisted the site again")
	}
}
