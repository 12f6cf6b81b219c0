package home

import (
	"slices"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/member/config"
)

func TestAFriendWhoReturnedAndWasRemovedStaysAwayFromAnotherOldDisk(t *testing.T) {
	stays := func(returned bool) bool {
		d := granting(t)
		monday := copyOf(t, d.Path(""))
		check(t, d.Update(func(s *State) error { return s.AddFriend("cy", Key{3}, nil) }))
		tuesday := copyOf(t, d.Path(""))
		if returned {
			must(monday.Recall(Key{1}, itemsOf(d), meshOf(d)))
			d = monday
		}
		if must(d.State()).Friend("cy") == nil {
			t.Fatal("the friend has not returned")
		}
		alter(t, d, func(s *State, _ *Block) {
			s.Friends = slices.DeleteFunc(s.Friends, func(f Friend) bool { return f.Name == "cy" })
		})
		check(t, tuesday.Heed(meshOf(d)))
		return must(tuesday.State()).Friend("cy") != nil
	}
	if stays(false) {
		t.Fatal("one old disk is enough")
	}
	knownbug.Expect(t, "old-disk-undoes-withdrawal-of-returned-grant", breachIf(stays(true), "the removed friend is back"))
}

func TestAStricterSettingReturnsToADiskWhoseOwnWasNeverSealed(t *testing.T) {
	capAfter := func(sealed bool) string {
		d, setting := newDir(t), must(config.Find("monthly_gb"))
		loose := must(d.Set(setting, "500"))
		old, ran := copyOf(t, d.Path("")), Histories{}
		if sealed {
			ran = ran.After(loose)
		}
		_, _, err := old.RecallSettings(Histories{}.After(loose), loose, ran.After(must(d.Set(setting, "50"))).Items())
		check(t, err)
		return setting.Shown(must(old.Config()))
	}
	if got := capAfter(true); got != "50" {
		t.Fatalf("with both values sealed, the cap is %s", got)
	}
	knownbug.Expect(t, "old-disk-loses-stricter-setting", breachIf(capAfter(false) != "50", "the looser cap is back"))
}

func TestASecondUpgradeKeepsWhatWasAddedUnderAReleaseThatHeardNoNotice(t *testing.T) {
	d := granting(t)
	first, second := asOfVersion3(t, d), asOfVersion3(t, d)
	check(t, first.FinishUpgrade(Mesh{}))
	alter(t, first, takeBack)
	check(t, second.FinishUpgrade(Mesh{})) // it could not speak to its upgraded friends
	check(t, second.Heed(meshOf(first)))
	knownbug.Expect(t, "second-upgrade-drops-additions", breachIf(must(second.State()).Friend("ada") == nil, "the friend is removed again"))
}

func TestAnOldDiskGetsBackItsNicknames(t *testing.T) {
	d := granting(t)
	old := copyOf(t, d.Path(""))
	alter(t, d, func(s *State, b *Block) {
		s.Nicknames = append(s.Nicknames, Nickname{Name: "gazette", Host: b.Link().Host()})
		check(t, s.AddFriend("cy", Key{3}, nil))
	})
	must(old.Recall(Key{1}, itemsOf(d), meshOf(d)))
	state := must(old.State())
	if state.Friend("cy") == nil {
		t.Fatal("nothing has returned")
	}
	knownbug.Expect(t, "old-disk-loses-additions", breachIf(len(state.Nicknames) == 0, "the nickname and its link are gone"))
}
