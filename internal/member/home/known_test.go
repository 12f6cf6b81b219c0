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

// Its witnesses are as far behind, so nothing corrects it.
func TestTheLaterOfTwoHeirsWinsThoughItsClockIsBehind(t *testing.T) {
	key, now := BlockKey{Serial: 5}, firstDay.AddDate(1, 0, 0)
	earlier, _ := key.placeAfter(place{}, true, now)
	later, _ := key.placeAfter(place{}, true, now.Add(time.Minute-time.Hour))
	knownbug.Expect(t, "wrong-witnesses-misorder-rekeys", breachIf(!later.beats(earlier), "the rekey lost to one from a minute before"))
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

func TestASnapshotFromBeforeTheStartRevivesNoInvitation(t *testing.T) {
	d := newDir(t)
	alter(t, d, func(s *State, _ *Block) {
		must(s.Invite("ben", time.Now().Add(time.Hour)))
		s.Invitations[0].Unseen = true // as on a stopped router
	})
	trusted := func(snapshot bool) bool {
		old := copyOf(t, d.Path(""))
		if put(t, old, stampFile, "1\n"); snapshot {
			old.stampState()
		}
		check(t, old.NoteCopy())
		return must(old.State()).Invitations[0].Unseen
	}
	if trusted(false) {
		t.Error("a copy honours it unasked")
	}
	knownbug.Expect(t, "snapshot-revives-an-unseen-invitation", breachIf(trusted(true), "a snapshot honours it unasked"))
}
