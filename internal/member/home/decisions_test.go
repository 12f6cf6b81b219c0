package home

import (
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/store"
)

var (
	essaysFolder = Service{Port: 80, Folder: "/essays", Listed: true}
	essaysShell  = Service{Port: 22, Target: "127.0.0.1:22"}
)

func alter(t *testing.T, d *Dir, change func(*State, *Block)) {
	t.Helper()
	check(t, d.Update(func(s *State) error { change(s, s.Block("essays")); return nil }))
}

// takeBack removes the friend ada and the shell of a directory from granting.
func takeBack(s *State, b *Block) {
	s.Friends = slices.DeleteFunc(s.Friends, func(f Friend) bool { return f.Name == "ada" })
	b.Unpublish(essaysShell)
}

func addAgain(mesh Mesh) func(*State, *Block) {
	return func(s *State, b *Block) {
		s.ConfirmFriend(Key{1}, mesh)
		_ = s.AddFriend("ada", Key{1}, nil)
		b.Publish(essaysShell)
		s.ConfirmPort(b, essaysShell, false, mesh)
	}
}

// heeds has a directory heed a mesh, and checks whether that leaves it with what takeBack removes.
func heeds(t *testing.T, who string, d *Dir, mesh Mesh, keeps bool) {
	t.Helper()
	check(t, d.Heed(mesh))
	s := must(d.State())
	if b := s.Block("essays"); slices.ContainsFunc(s.Peers(), func(f Friend) bool { return f.Name == "ada" }) != keeps || (b.Standing == Held && slices.Contains(b.Services, essaysShell)) != keeps {
		t.Errorf("%s should keep them: %v. It has the friends %v, and the %s block has %v", who, keeps, s.Friends, b.Standing, b.Services)
	}
	for _, g := range s.Grants() {
		if slices.ContainsFunc(g.Awaited(), mesh.has) {
			t.Errorf("%s would heed a notice for %s again and again", who, g.what)
		}
	}
}

// aMomentLater lets the clock that dates notices move on.
func aMomentLater() { time.Sleep(disk.FineTick) }

func TestARenewedCopyAndItsOriginalDoNotAffectEachOther(t *testing.T) {
	for _, tidy := range []string{"copy", "original"} {
		dirs := map[bool]*Dir{}
		original := granting(t)
		renewed := copyOf(t, original.Path(""))
		if left := must(renewed.RenewIdentity()); len(left) != 1 || len(must(renewed.State()).Blocks[0].Holders) > 0 {
			t.Errorf("the copy has left the invitations %v to its original", left)
		}
		dirs[tidy == "copy"], dirs[tidy != "copy"] = renewed, original
		check(t, renewed.CaughtUp())
		aMomentLater()
		alter(t, dirs[true], takeBack)
		check(t, own(dirs[true], func(o Owner) error { return o.Forget("essays") }))
		heeds(t, "the other than the "+tidy, dirs[false], live(meshOf(original, renewed)), true)
	}
}

// live is a mesh as a router hears it that was running when its notices came.
func live(mesh Mesh) Mesh {
	mesh.Settled = true
	return mesh
}

// pauses is heeds for a directory that cannot tell whether it is an old disk. One word from its member must bring all back.
func pauses(t *testing.T, who string, d *Dir, mesh Mesh) {
	t.Helper()
	heeds(t, who, d, mesh, false)
	if losses := must(d.State()).Losses; len(losses) < 2 || slices.ContainsFunc(losses, func(l Loss) bool { return !l.Paused }) {
		t.Errorf("%s is shown %+v", who, losses)
	}
	alter(t, d, func(s *State, b *Block) { s.Friend("ada").Paused = false; b.Resume() })
	heeds(t, who+", once resumed,", d, mesh, true)
	if s := must(d.State()); len(s.Losses)+len(s.Withdrawn) > 0 {
		t.Errorf("%s is shown %+v, and owes %v", who, s.Losses, s.Withdrawn)
	}
}

func TestASnapshotFromBeforeARenewalNeedsNoRenewalOfItsOwn(t *testing.T) {
	long.Test(t)
	for _, forgets := range []bool{false, true} {
		d := granting(t)
		old := copyOf(t, d.Path(""))
		old.stampState() // a snapshot of the file system keeps every stamp
		must(d.RenewIdentity())
		if forgets {
			check(t, own(d, func(o Owner) error { o.State.Friends = o.State.Friends[1:]; return o.Forget("essays") }))
		} else {
			alter(t, d, takeBack)
		}
		pauses(t, "the snapshot", old, meshOf(d))
	}
}

func TestWhatARenewedRouterTakesBackBeforeItStartsPutsNothingOfItsOwnInDoubt(t *testing.T) {
	d := granting(t)
	must(d.RenewIdentity())
	alter(t, d, func(_ *State, b *Block) {
		b.Unpublish(essaysFolder)
		b.Publish(Service{Port: 81, Folder: "/essays"})
	})
	check(t, d.Heed(meshOf(d)))
	if len(must(d.Allowed()).Folders) == 0 {
		t.Error("the folder's agreement has ended")
	}
}

func TestARenewedOldDiskStillLearnsWhatWasTakenBack(t *testing.T) {
	d := granting(t)
	old := copyOf(t, d.Path(""))
	alter(t, d, takeBack)
	must(old.RenewIdentity())
	must(old.RenewIdentity())
	heeds(t, "the old disk", old, meshOf(d), false)
}

func TestWhatIsConfirmedOnAnOldDiskStaysUntilItIsTakenBackAgain(t *testing.T) {
	long.Test(t)
	d := granting(t)
	old := copyOf(t, d.Path(""))
	alter(t, d, takeBack)
	alter(t, old, addAgain(Mesh{}))
	unstarted := copyOf(t, old.Path(""))
	heeds(t, "the old disk", old, meshOf(d), true)
	alter(t, old, takeBack)
	heeds(t, "a copy from before its start", unstarted, meshOf(d, old), false)
}

func TestConfirmingGivesNoNoticeAndMissesNoOlderDisk(t *testing.T) {
	d := granting(t)
	oldest := copyOf(t, d.Path(""))
	before := must(d.State())
	alter(t, d, addAgain(Mesh{Network: network, Has: meshOf(d).Has, Current: true}))
	if after := must(d.State()); !reflect.DeepEqual(before.Granted, after.Granted) {
		t.Error("a router that has caught up drew further notices")
	}
	alter(t, d, addAgain(Mesh{}))
	older := copyOf(t, d.Path(""))
	alter(t, d, addAgain(Mesh{}))
	heeds(t, "a copy", copyOf(t, oldest.Path("")), meshOf(d), true)
	alter(t, d, takeBack)
	heeds(t, "the oldest copy", oldest, meshOf(d), false)
	heeds(t, "a later copy", older, meshOf(d), false)
}

func TestConfirmingABlockBringsBackNoOtherPort(t *testing.T) {
	d := granting(t)
	old := copyOf(t, d.Path(""))
	alter(t, d, func(_ *State, b *Block) { b.Standing = GivenUp })
	for range 3 {
		alter(t, old, func(s *State, b *Block) { s.ConfirmBlock(b, Mesh{}) })
	}
	for _, g := range must(old.State()).Grants() {
		if len(g.Inherited) > 1 {
			t.Errorf("%s listens for %d of its block's notices", g.what, len(g.Inherited))
		}
	}
	alter(t, old, addAgain(Mesh{}))
	heeds(t, "the old disk", old, meshOf(d), true)
	if b := must(old.State()).Blocks[0]; len(b.Services) != 1 || len(b.Holders) > 0 || len(must(old.Allowed()).Folders) > 0 {
		t.Errorf("it has %+v", b)
	}
}

func TestAnOldDiskServesNoPortOfABlockThatWasGivenUpMeanwhile(t *testing.T) {
	d := granting(t)
	old := copyOf(t, d.Path(""))
	alter(t, d, func(_ *State, b *Block) { b.Standing = GivenUp })
	check(t, reclaim(d, "essays", claim.Claim{}, nil))
	alter(t, d, func(_ *State, b *Block) { b.Unpublish(essaysFolder) })
	check(t, old.Heed(meshOf(d)))
	check(t, reclaim(old, "essays", read(d).State.Blocks[0].Claim, nil))
	if b := must(old.State()).Blocks[0]; len(b.Services) > 0 || len(b.Paused) != 2 {
		t.Errorf("it has %+v", b)
	}
}

func TestAnOldDiskLearnsThatAPortsOptionWasTakenBack(t *testing.T) {
	d, open := granting(t), essaysShell
	open.ShowLink, open.Insist = true, true
	alter(t, d, func(_ *State, b *Block) { b.Publish(open) })
	old := copyOf(t, d.Path(""))
	alter(t, d, addAgain(Mesh{}))
	check(t, old.Heed(meshOf(d)))
	must(old.Recall(Key{1}, itemsOf(d), meshOf(d)))
	if b := must(old.State()).Blocks[0]; slices.ContainsFunc(b.Services, open.SamePort) || !slices.Equal(b.Paused, []Service{essaysShell}) {
		t.Errorf("it has %+v", b)
	}
	alter(t, old, func(_ *State, b *Block) { b.Resume() })
	heeds(t, "the old disk", old, meshOf(d), true)
}

func TestALossIsShownUntilItIsGrantedAgain(t *testing.T) {
	d := granting(t)
	old := copyOf(t, d.Path(""))
	alter(t, d, takeBack)
	check(t, old.Heed(meshOf(d)))
	if losses := must(old.State()).Losses; len(losses) != 2 || losses[0].What != "the friend ada" || len(must(d.State()).Losses) > 0 {
		t.Errorf("the losses are %+v", losses)
	}
	later := must(old.State())
	if later.keepLosses(time.Now().Add(lossShown+time.Minute), nil); len(later.Losses) > 0 {
		t.Error("they are shown for ever")
	}
	if alter(t, old, addAgain(Mesh{})); len(must(old.State()).Losses) > 0 {
		t.Error("they are shown although both are back")
	}
}

// asOfVersion3 returns a copy of a directory as release 0.3.0 would have left it.
func asOfVersion3(t *testing.T, d *Dir) *Dir {
	old, state := copyOf(t, d.Path("")), must(d.State())
	state.Version, state.Granted = 3, nil
	check(t, store.WriteJSON(old.Path(store.StateFile), state))
	check(t, os.Remove(old.Path(stampFile)))
	return old
}

func TestASecondUpgradeKeepsWhatWasAddedInBetween(t *testing.T) {
	d := granting(t)
	first, second, beforeSecond, oldDisk := asOfVersion3(t, d), asOfVersion3(t, d), asOfVersion3(t, d), asOfVersion3(t, d)
	check(t, first.FinishUpgrade(Mesh{}))
	alter(t, first, takeBack)

	alter(t, second, func(*State, *Block) {}) // a command may come before the router starts
	check(t, second.FinishUpgrade(meshOf(first)))
	heeds(t, "a router that has run with those notices stored", second, meshOf(first), true)
	alter(t, second, takeBack)
	check(t, beforeSecond.FinishUpgrade(meshOf(first)))
	heeds(t, "a copy from before the second upgrade", beforeSecond, meshOf(first, second), false)

	check(t, oldDisk.FinishUpgrade(Mesh{}))
	check(t, oldDisk.FinishUpgrade(meshOf(first))) // after a kill, with the notices stored and not heeded
	heeds(t, "a disk from before the first upgrade", oldDisk, meshOf(first), false)

	check(t, store.WriteFile(first.Path(store.StateFile), must(os.ReadFile(asOfVersion3(t, d).Path(store.StateFile)))))
	check(t, first.FinishUpgrade(meshOf(second)))
	heeds(t, "a router of which only the state was put back", first, meshOf(second), false)
}

func TestARevocationStaysOwedWhenItsBlockNoLongerHasIt(t *testing.T) {
	long.Test(t)
	for what, change := range map[string]func(Owner, *Block) error{
		"forgotten": func(o Owner, _ *Block) error { return o.Forget("essays") },
		"renewed":   func(o Owner, _ *Block) error { return o.Renew("essays", &claim.Claim{}, AsBefore) },
		"given up":  func(_ Owner, b *Block) error { b.Standing = GivenUp; return nil },
		"joined": func(o Owner, b *Block) error {
			b.Standing = GivenUp
			_, err := o.Join(b.Link(), "essays", t.TempDir())
			return err
		},
	} {
		for _, age := range []func(*Block){func(*Block) {}, asOfVersion2} {
			d := newDir(t)
			check(t, mint(d, "essays"))
			var ada claim.Link
			alter(t, d, func(_ *State, b *Block) { age(b); b.StayDark, ada = true, must(b.AddReader("ada", Mesh{})) })
			second := must(d.State()).Blocks[0]
			alter(t, d, func(_ *State, b *Block) { b.RemoveReader("ada") })
			check(t, own(d, func(o Owner) error { return change(o, o.State.Block("essays")) }))
			if !second.revokedIn(meshOf(d), Link{ada}) || slices.ContainsFunc(must(d.State()).Withdrawn, func(w Withdrawal) bool { return !w.StayDark }) {
				t.Errorf("%s: it owes %+v", what, must(d.State()).Withdrawn)
			}
		}
	}
}

func TestACopyIsNoticedUntilItsRouterHasCaughtUp(t *testing.T) {
	d := granting(t)
	aMomentLater()
	for _, changed := range []bool{false, true} {
		old := copyOf(t, d.Path(""))
		if changed {
			alter(t, old, takeBack)
		}
		if must(d.stateToChange()).PutBack || !must(old.stateToChange()).PutBack {
			t.Error("the copy, and only that, should be noticed")
		}
		if check(t, old.CaughtUp()); must(old.stateToChange()).PutBack {
			t.Error("it stays a copy")
		}
	}
}

func TestASpareLinkGoesWithItsReader(t *testing.T) {
	o, b := holder(t, AsBefore)
	usual := must(b.AddReader("ada", Mesh{}))
	before := b.Clone()
	spare := b.AddSpare("ada")
	restored := Owner{Network: network, State: &State{Blocks: []Block{before}}, Ring: o.Ring}.AddBlock(b.Clone())
	for _, got := range []*Block{new(b.Clone()), restored} {
		if check(t, got.Verify(network)); got.ReaderOf(usual) != "ada" || got.ReaderOf(spare) != "ada" {
			t.Errorf("it has %+v", got.Links.Readers)
		}
		if got.RemoveReader("ada"); got.Admits(usual) || got.Admits(spare) {
			t.Error("a link is left")
		}
	}
	stale := b.Clone()
	stale.Pause()
	before = stale.Clone()
	before.Links.revoke(Link{usual})
	if stale.Heed(told(&before)); len(stale.Links.Readers) > 0 {
		t.Errorf("a backup keeps %+v", stale.Links.Readers)
	}
	if check(t, o.Renew("essays", &claim.Claim{}, AsBefore)); len(b.Links.Readers) != 1 {
		t.Errorf("new links gave %+v", b.Links.Readers)
	}
}

// Followers that took it for another folder would copy an old disk's files over their later ones.
func TestAConfirmedFolderStaysTheSameToFollowersUnlessItWasTakenDown(t *testing.T) {
	ending := func(d *Dir) claim.Address { o := read(d); return o.OfferOf(&o.State.Blocks[0]).Ending.Block }
	d := granting(t)
	old := copyOf(t, d.Path(""))
	alter(t, old, func(s *State, b *Block) { s.ConfirmPort(b, essaysFolder, false, Mesh{}) })
	if ending(old) != ending(d) {
		t.Error("it is offered as another folder")
	}
	alter(t, d, func(_ *State, b *Block) { b.Unpublish(essaysFolder) })
	if check(t, old.Heed(meshOf(d))); ending(old) == (claim.Address{}) || meshOf(d, old).Has(ending(old)) {
		t.Error("followers would not serve it")
	}
}

func TestAnOldDiskLearnsThatItsBlockIsBetterHidden(t *testing.T) {
	d := granting(t)
	alter(t, d, func(_ *State, b *Block) { b.Legs, b.WideLeg = 0, true })
	old, confirmed := copyOf(t, d.Path("")), copyOf(t, d.Path(""))
	alter(t, d, func(_ *State, b *Block) { b.Legs, b.WideLeg, b.StayDark = 2, false, true })
	alter(t, confirmed, func(s *State, b *Block) { s.ConfirmExposure(b, FewerLegs, Mesh{}) })
	for dir, legs := range map[*Dir]int{old: 2, confirmed: 0} {
		heeds(t, "the old disk", dir, meshOf(d), true)
		if b := must(dir.State()).Blocks[0]; b.Legs != legs || b.WideLeg || !b.StayDark {
			t.Errorf("it should have %d legs, and has %+v", legs, b)
		}
	}
}

func TestAnOldDiskLearnsOfAPortThatWasDroppedWhileItsBlockWasGivenUp(t *testing.T) {
	d := granting(t)
	alter(t, d, (*State).GiveUp)
	old := copyOf(t, d.Path(""))
	alter(t, d, func(_ *State, b *Block) { b.Unpublish(essaysFolder) })
	check(t, old.Heed(meshOf(d)))
	check(t, reclaim(old, "essays", claim.Claim{}, nil))
	if b := must(old.State()).Blocks[0]; !slices.Equal(b.Services, []Service{essaysShell}) {
		t.Errorf("it serves %v", b.Services)
	}
}

func TestADiskFromBeforeARenewalLearnsWhatWasTakenBackAfterIt(t *testing.T) {
	long.Test(t)
	for _, confirms := range []bool{false, true} {
		d := granting(t)
		old := copyOf(t, d.Path(""))
		for range 2 {
			if confirms {
				alter(t, d, addAgain(Mesh{}))
			}
			must(d.RenewIdentity())
		}
		aMomentLater()
		alter(t, d, takeBack)
		must(old.RenewIdentity())
		heeds(t, "the old disk", old, meshOf(d), false)
	}
}

func TestAnOriginalThatHasOutlivedItsCopyCanBeRenewedToo(t *testing.T) {
	long.Test(t)
	original := granting(t)
	renewed := copyOf(t, original.Path(""))
	must(renewed.RenewIdentity())
	alter(t, original, func(s *State, b *Block) { s.ConfirmBlock(b, Mesh{}) })
	aMomentLater()
	alter(t, renewed, takeBack)
	check(t, own(renewed, func(o Owner) error { return o.Forget("essays") }))
	heeds(t, "the original", original, live(meshOf(renewed)), true)
	old := copyOf(t, original.Path(""))
	must(original.RenewIdentity())
	heeds(t, "the renewed original", original, meshOf(renewed), true)
	alter(t, original, takeBack)
	must(old.RenewIdentity())
	heeds(t, "its old disk", old, meshOf(renewed, original), false)
}

func TestARenewedFolderStaysTheSameToFollowersAndMirrors(t *testing.T) {
	d := granting(t)
	alter(t, d, func(_ *State, b *Block) { b.Publish(Service{Port: 81, Folder: "/poems"}) })
	known := func() (all []any) {
		d := must(Open(d.Path("")))
		o := read(d)
		b := &o.State.Blocks[0]
		for _, f := range o.OfferOf(b).Folders() {
			all = append(all, f.Identity(), d.Seal(o.State, b.Address, &f.Files))
		}
		return append(all, d.Seal(o.State, b.Address, nil))
	}
	before := known()
	for range 2 {
		must(must(Open(d.Path(""))).RenewIdentity())
		alter(t, d, func(s *State, b *Block) { s.ConfirmBlock(b, Mesh{}); s.ConfirmPort(b, essaysFolder, false, Mesh{}) })
		if now := known(); !slices.Equal(now, before) {
			t.Errorf("they know it by %v, and not %v", now, before)
		}
	}
}

func TestWhatIsAllowedOnAnOldDiskStaysUntilItIsTakenBackAgain(t *testing.T) {
	for _, renews := range []bool{false, true} {
		d, photo := granting(t), AllowedFile{Place: "b.jpg", Size: 1, Sum: Key{1}}
		reconsider := func(s *State, _ *Block) { s.Reconsider("/essays") }
		old := copyOf(t, d.Path(""))
		if alter(t, d, reconsider); renews {
			must(old.RenewIdentity())
		}
		check(t, old.Allow("/essays", []Path{"signed"}, []AllowedFile{photo}, Mesh{}))
		unstarted := copyOf(t, old.Path(""))
		check(t, old.Heed(meshOf(d)))
		if a := must(old.Allowed()).In("/essays"); !slices.Equal(a.Always, []Path{"signed"}) || !slices.Equal(a.Files, []AllowedFile{photo}) {
			t.Errorf("the old disk allows %+v", a)
		}
		alter(t, old, reconsider)
		check(t, unstarted.Heed(meshOf(d, old)))
		if left := must(unstarted.Allowed()).Folders; len(left) > 0 {
			t.Errorf("a copy from before its start allows %+v", left[0])
		}
	}
}

func TestASpareLinkOutlastsOnlyARevocationFromBeforeIt(t *testing.T) {
	for _, later := range []bool{false, true} {
		d := newDir(t)
		check(t, mint(d, "essays"))
		alter(t, d, func(_ *State, b *Block) { must(b.AddReader("ada", Mesh{})) })
		aMomentLater()
		old := copyOf(t, d.Path(""))
		var spare claim.Link
		alter(t, old, func(s *State, b *Block) { spare, _, _ = s.LinkFor(b, "ada", Mesh{}) })
		if later {
			check(t, old.CaughtUp())
		}
		alter(t, d, func(_ *State, b *Block) { b.RemoveReader("ada") }) // as a holder that knows of no spare
		check(t, old.Heed(meshOf(d)))
		if must(old.State()).Blocks[0].Admits(spare) == later {
			t.Errorf("revoked after the spare was made: %v, and the spare works: %[1]v", later)
		}
	}
}

func TestNothingThatAnOldDiskDoesToAFolderBringsBackAFileThatWasHeldBack(t *testing.T) {
	long.Test(t)
	moved := essaysFolder
	moved.Port = 81
	reconsider := func(s *State, _ *Block) { s.Reconsider("/essays") }
	unpublish := func(_ *State, b *Block) { b.Unpublish(essaysFolder) }
	publish := func(_ *State, b *Block) { b.Publish(essaysFolder) }
	steps := map[string][]func(*State, *Block){
		"nothing":         nil,
		"undo":            {reconsider},
		"undo twice":      {reconsider, reconsider},
		"publish again":   {unpublish, publish},
		"move":            {func(_ *State, b *Block) { b.Publish(moved) }, unpublish},
		"claim it again":  {(*State).GiveUp, func(_ *State, b *Block) { b.Standing = Held }},
		"undo, and leave": {reconsider, unpublish},
	}
	for first, before := range steps {
		for then, after := range steps {
			for _, heldBack := range []bool{false, true} {
				if !heldBack && first != "nothing" {
					continue
				}
				d := granting(t)
				old := copyOf(t, d.Path(""))
				if heldBack {
					for _, step := range append(slices.Clone(before), reconsider) {
						alter(t, d, step)
					}
					aMomentLater()
				}
				for _, step := range after {
					alter(t, old, step)
				}
				mesh := meshOf(d, old)
				check(t, old.Heed(mesh))
				if allowed := len(must(old.Allowed()).Folders) > 0; allowed == heldBack {
					t.Errorf("%s, held back: %v, and on the old disk %s: allowed is %v", first, heldBack, then, allowed)
				}
				for _, g := range must(old.State()).Grants() {
					if slices.ContainsFunc(g.Awaited(), mesh.has) {
						t.Errorf("%s, and %s: it would heed a notice for %s again and again", first, then, g.what)
					}
				}
			}
		}
	}
}

func TestAnOldDiskLearnsOfAnUndoForAFolderThatItHasNotPublished(t *testing.T) {
	d := granting(t)
	alter(t, d, func(_ *State, b *Block) { b.Unpublish(essaysFolder) })
	old := copyOf(t, d.Path(""))
	alter(t, d, func(_ *State, b *Block) { b.Publish(essaysFolder) })
	alter(t, d, func(s *State, _ *Block) { s.Reconsider("/essays") })
	if check(t, old.Heed(meshOf(d))); len(must(old.Allowed()).Folders)+len(must(old.State()).Shelved) > 0 {
		t.Error("it keeps the agreement")
	}
}

func TestASecondUpgradePausesWhatWasAddedUnderAReleaseThatHeardNoNotice(t *testing.T) {
	d := granting(t)
	first, second := asOfVersion3(t, d), asOfVersion3(t, d)
	check(t, first.FinishUpgrade(Mesh{}))
	alter(t, first, takeBack)
	check(t, second.FinishUpgrade(Mesh{})) // it could not speak to its upgraded friends
	heeds(t, "a directory that may be an old disk", second, meshOf(first), false)
	check(t, second.CaughtUp())
	if s := must(second.State()); s.Friend("ada") == nil || len(s.Losses) != 2 {
		t.Fatalf("it has the friends %v, and shows %v", s.Friends, s.Losses)
	}
	alter(t, second, func(s *State, b *Block) { s.Friend("ada").Paused = false; b.Resume() })
	heeds(t, "that directory, once it is resumed", second, meshOf(first), true)
	old := copyOf(t, second.Path(""))
	alter(t, second, takeBack)
	heeds(t, "a copy of that", old, meshOf(first, second), false)
}
