package home

import (
	"errors"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func breachIf(broken bool, what string) error {
	if broken {
		return errors.New(what)
	}
	return nil
}

func TestTheLaterOfTwoHeirsWinsThoughItsClockIsBehind(t *testing.T) {
	key, now := BlockKey{Serial: 5}, firstDay.AddDate(1, 0, 0)
	earlier, _ := key.placeAfter(place{}, true, now)
	later, _ := key.placeAfter(place{}, true, now.Add(time.Minute-time.Hour))
	knownbug.Expect(t, "rekey-loses-to-rival-of-same-day", breachIf(!later.beats(earlier), "the rekey lost to one from a minute before"))
}

func TestTwoHeirsOfOneMomentNeverMakeTheSameLinks(t *testing.T) {
	o, b := holder(t, AsBefore)
	made, repeated := map[claim.Link]bool{}, false
	at(t, 0, func() {
		for range 9 {
			heir := heirOf(o, b, Mesh{})
			check(t, heir.Renew("essays", &b.Claim, AsBefore))
			link := heir.State.Blocks[0].Link()
			repeated, made[link] = repeated || made[link], true
		}
	})
	knownbug.Expect(t, "second-heir-repeats-new-links", breachIf(repeated, "two heirs that knew nothing of each other made the same links"))
}

func TestAnOldDiskNeverMeetsARemovedFriend(t *testing.T) {
	d := granting(t)
	old := copyOf(t, d.Path(""))
	alter(t, d, takeBack)
	check(t, old.Heed(Mesh{Network: network})) // all that it can know before its first tunnel
	knownbug.Expect(t, "old-disk-meets-removed-friend", breachIf(must(old.State()).Friend("ada") != nil, "the router starts with that friend"))
}

func TestAStoppedRouterOnASnapshotGivesOutNoRevokedLink(t *testing.T) {
	d := newDir(t)
	check(t, mint(d, "essays"))
	var revoked, given claim.Link
	alter(t, d, func(_ *State, b *Block) { revoked = must(b.AddReader("ada", Mesh{})) })
	snapshot := copyOf(t, d.Path(""))
	snapshot.stampState() // a snapshot of the file system keeps every stamp
	alter(t, d, func(_ *State, b *Block) { b.RemoveReader("ada") })
	alter(t, snapshot, func(s *State, b *Block) { given, _, _ = s.LinkFor(b, "ada", Mesh{}) })
	knownbug.Expect(t, "stopped-router-gives-out-revoked-link", breachIf(given == revoked, "the link is the revoked one"))
}

func TestAnOldDiskKeepsARevokedLinkFromPassingHeralds(t *testing.T) {
	o, b := holder(t, AsBefore)
	old := Owner{Network: network, State: &State{Blocks: []Block{b.Clone()}}, Ring: o.Ring}
	link := must(b.AddReader("ada", Mesh{}))
	b.RemoveReader("ada")
	check(t, old.Reclaim("essays", &b.Claim, AsBefore))
	b = old.State.Block("essays")
	_, revoked := b.Passes()
	knownbug.Expect(t, "old-disk-opens-the-inner-gate", breachIf(b.Secret() == link.Secret && len(revoked) == 0, "the link passes the block's only gate"))
}
