package home

import (
	"errors"
	"fmt"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func breachIf(broken bool, what string) error {
	if broken {
		return errors.New(what)
	}
	return nil
}

func TestTheLaterOfTwoHeirsWins(t *testing.T) {
	lost := 0
	for range 64 {
		o, b := holder(t, AsBefore)
		earlier, later := heirOf(o, b, Mesh{}), heirOf(o, b, Mesh{})
		check(t, earlier.Reclaim("essays", &b.Claim, AsBefore))
		check(t, later.Reclaim("essays", &b.Claim, AsBefore))
		if earlier.State.Blocks[0].Claim.Beats(&later.State.Blocks[0].Claim) {
			lost++
		}
	}
	knownbug.Expect(t, "rekey-loses-to-rival-of-same-day", breachIf(lost > 0, fmt.Sprintf("the later rekey lost %d times of 64", lost)))
}

func TestBlocksThatAreRekeyedTogetherDoNotShowIt(t *testing.T) {
	o, _ := holder(t, AsBefore)
	generations := map[uint64]int{}
	for _, name := range []string{"poems", "letters", "drafts"} {
		check(t, o.Mint(name, AsBefore))
		check(t, o.Reclaim(name, &claim.Claim{}, AsBefore))
		generations[o.State.Block(name).Claim.Version()%(1<<generationBits)]++
	}
	knownbug.Expect(t, "rekeys-link-their-blocks", breachIf(len(generations) < 3, "their claims have the same generation"))
}

func TestAnOldDiskLosesNothingThatWasAddedSince(t *testing.T) {
	d := granting(t)
	old := copyOf(t, d.path)
	alter(t, d, func(_ *State, b *Block) { b.Publish(Service{Port: 81, Folder: "/poems"}) })
	check(t, old.Heed(meshOf(d)))
	knownbug.Expect(t, "old-disk-forgets-additions", breachIf(len(must(old.State()).Blocks[0].Services) < 3, "the later port is gone"))
}

func TestAnOldDiskNeverMeetsARemovedFriend(t *testing.T) {
	d := granting(t)
	old := copyOf(t, d.path)
	alter(t, d, takeBack)
	check(t, old.Heed(Mesh{Network: network})) // all that it can know before its first tunnel
	knownbug.Expect(t, "old-disk-meets-removed-friend", breachIf(must(old.State()).Friend("ada") != nil, "the router starts with that friend"))
}

func TestAStoppedRouterOnASnapshotGivesOutNoRevokedLink(t *testing.T) {
	d := newDir(t)
	check(t, mint(d, "essays"))
	var revoked, given claim.Link
	alter(t, d, func(_ *State, b *Block) { revoked = must(b.AddReader("ada", Mesh{})) })
	snapshot := copyOf(t, d.path)
	snapshot.stampState() // a snapshot of the file system keeps every stamp
	alter(t, d, func(_ *State, b *Block) { b.RemoveReader("ada") })
	alter(t, snapshot, func(s *State, b *Block) { given, _, _ = s.LinkFor(b, "ada", Mesh{}) })
	knownbug.Expect(t, "stopped-router-gives-out-revoked-link", breachIf(given == revoked, "the link is the revoked one"))
}

func TestTwoHeirsOfOneDayNeverMakeTheSameLinks(t *testing.T) {
	o, b := holder(t, AsBefore)
	made, repeated := map[claim.Link]bool{}, false
	for range leapLengths + 1 {
		heir := heirOf(o, b, Mesh{})
		check(t, heir.Renew("essays", &b.Claim, AsBefore))
		link := heir.State.Blocks[0].Link()
		repeated, made[link] = repeated || made[link], true
	}
	knownbug.Expect(t, "second-heir-repeats-new-links", breachIf(repeated, "two heirs that knew nothing of each other made the same links"))
}

func TestADiskFromBeforeARenewalNeedsNoRenewalOfItsOwn(t *testing.T) {
	d := granting(t)
	old := copyOf(t, d.path)
	must(d.RenewIdentity())
	alter(t, d, takeBack)
	check(t, old.Heed(meshOf(d)))
	knownbug.Expect(t, "disk-from-before-renew-misses-withdrawals", breachIf(must(old.State()).Friend("ada") != nil, "the removed friend is back"))
}
