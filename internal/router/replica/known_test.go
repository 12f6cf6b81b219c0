package replica

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

func TestAFollowerCountsItsFormerArbitersWhileAnotherCouldGiveThemToAnOldDisk(t *testing.T) {
	isSound(t,
		"2; doors 00011 sleep, 2s; crash 1, 0s; 2 overrules its arbiters, a record; back up 1, 500ms; edit a, 1 events; split 2 off with 11100, 2 events; restore 0, 30s; doors 00000 sleep, 2 events; restart 1, 2s",
		"2; crash 1, 2s; other doors last longer, 500ms; split 2 off with 11100, 2s; restore 0 with its folder, 3 events; restart 1, a record; edit a, 1 events",
		"2; crash 1, 2s; other doors last longer, 16s; split 2 off with 11100, 2s; restore 0 with its folder, 3 events; restart 1, a record; edit a, 1 events")
}

// The snapshot is from before the follower names other arbiters, or from any second of their change.
func TestAnUnnoticedSnapshotCountsAFollowersPresentArbiters(t *testing.T) {
	isSound(t,
		"1; other doors last longer, 16s; split 1 off with 11100, 8 events; snapshot of 0, 500ms; edit a, 3 events",
		"2; other doors last longer, a record; edit a, 0s; split 2 off with 11100, 16s; snapshot of 0, 30s")
	for at := range 14 {
		for _, then := range []string{"0s", "2s", "16s"} {
			isSound(t, "1; other doors last longer, 500ms"+strings.Repeat("; back up 1, 500ms", 2*at)+"; back up 0, "+then+"; split 1 off with 11100, 2s; snapshot of 0, 500ms; edit a, 30s")
		}
	}
}

func TestASnapshotThatNoFriendGivesAwayCountsAFollowersPresentArbiters(t *testing.T) {
	isSound(t, "1; other doors last longer, 16s; absent friend at 0, 0s; split 1 off with 11100, 8 events; snapshot of 0, 500ms; edit a, 3 events")
}

// The split comes at any moment of the change, so also while the notice for the old list has reached only the follower's side.
func TestAFollowerKeepsArbitersThatASplitHasTakenUntilTheyHaveItsNotice(t *testing.T) {
	for events := range 30 {
		isSound(t, "1; other doors last longer, 0s"+strings.Repeat("; back up 1, 1 events", events)+"; split 1 off with 11100, 2s; snapshot of 0, 500ms; edit a, 30s")
	}
}

func TestAFollowerLeavesNoArbitersThatAreOutOfReach(t *testing.T) {
	isSound(t, "1; doors 00011 sleep, a record; back up 1, 500ms; split 0 off with 00011, 2s; snapshot of 0, 500ms; doors 00000 sleep, 0s; edit a, 30s")
}

func TestAnOldDiskCountsNoArbitersThatAFollowerHasLeft(t *testing.T) {
	isSound(t,
		"1; other doors last longer, 16s; split 0 off with 00011, 0s; restore 0, 2s; edit a, 30s",
		"2; other doors last longer, 30s; edit b, 2s; split 2 off with 11001, 10s; edit a, 30s; restore 0 with its folder, 500ms",
		"1; other doors last longer, 10s; back up 0, 2s; split 1 off with 11100, 2s; snapshot of 0, 500ms; edit a, 30s")
}

func TestNoFollowerShowsAnEarlierVersionThanAnotherHasShown(t *testing.T) {
	isSound(t,
		"2; edit b, 5 events; stall at 1, 0s; other doors last longer, 500ms; crash 0, 16s",
		"2; restart 0, 8 events; edit a, 30s; edit a, 8 events; stall at 1, 5s; crash 0, 10s",
		"2; split 1 off with 00011, 1 events; edit a, 5s; edit a, 1 events; crash 0, a reading; heal, 30s",
		"2; edit b, 1 events; crash 1, 8 events; other doors last longer, 3 events; restart 2, 0s; split 2 off with 00011, 1 events; restore 0 with its folder, 10s; restart 1, 10s",
		"2; stall at 1, 5 events; edit a, a record; snapshot of 0, 1 events; stall at 0, 2 events; restart 2, 10s; edit a, 500ms",
		"2; slow copy at 1, 3 events; edit a, 2s; split 2 off with 00011, 5s; edit a, 500ms; crash 0, a record; heal, a reading",
	)
}

// The message has the changes too, and is dropped whole.
func TestADigestThatComesAfterItsMeetingHasEndedBreaksNothing(t *testing.T) {
	isSound(t, "1; crash 1, 3 events; edit a, 3 events; stall at 1, 5s; no stall at 1, a reading; edit a, 1 events; restart 1, 8 events; stall at 1, 8 events; no stall at 1, 2s")
}

func isSound(t *testing.T, stories ...string) {
	t.Helper()
	for _, story := range stories {
		if w := parseStory(t, story).play(); w.broken != "" {
			t.Errorf("%s is broken: %s, after\n%s", w.broken, w.detail, story)
		}
	}
}

func TestASignpostAfterACrashStopsAFollowerThatHasMergedTheUnpostedOne(t *testing.T) {
	isSound(t, "2; only 2 is up, 10s; restart 0, 8 events; edit a, a record; restart 0, a reading; edit b, 8 events")
}

func TestAnOldDisksSignpostLetsNoFollowerPassThatAnotherHasOutrun(t *testing.T) {
	isSound(t, "2; stall at 1, 2 events; edit b, a record; only 2 is up, 10s; restart 1, 5s; restore 0 with its folder, 0s")
}

func TestAFirstHolderThatHasJustStartedPublishesNothingPastAFollowerThatStillHearsItsLastRun(t *testing.T) {
	isSound(t, "3; split 3 off with 00011, 3 events; restart 1, 30s; edit a, 500ms; heal, 500ms; snapshot of 0, a record; split 1 off with 00000, 8 events")
}

func TestNoFollowerRelaysFromASecondWhatAThirdStillLacks(t *testing.T) {
	isSound(t,
		"3; edit b, 3 events; split 3 off with 11001, 500ms; crash 0, 5s; heal, 2s",
		"3; edit a, 5 events; restart 3, 1 events; crash 0, 5s; slow copy at 1, a reading",
		"3; crash 0, 30s; crash 1, a reading; edit a, 2 events; restart 1, 5s; crash 3, 500ms",
		"3; cut-off at 2, 8 events; cut-off at 0, a record; restart 3, 8 events; edit a, 1 events")
}

func TestANoticeStopsEachOfManyFollowersUntilItHasTheChanges(t *testing.T) {
	isSound(t,
		"4; stall at 1, 0s; stall at 2, 0s; edit a, 500ms; stall at 3, 0s; edit a, 2s; crash 0, 30s",
		"4; edit a, 10s; stall at 2, a reading; crash 4, 500ms; edit a, 1 events; no stall at 2, 0s; crash 0, 0s; stall at 3, 2 events",
		"4; stall at 1, 0s; stall at 2, 0s; edit b, 5 events; stall at 3, 0s; stall at 4, 0s; edit a, 2s; crash 0, 30s")
}

// The follower meets the first holder when that returns, or else is stalled or off by then.
func TestAChangeThatWasNeverStoredDoesNotOutlastItsUndo(t *testing.T) {
	const lost, undone = "1; delete b, 5s; hung disk at 0, 0s; edit b, ", "crash 0, 0s; delete b, 0s; no hung disk at 0, 0s; "
	for _, then := range []string{"1 events", "3 events", "2s", "5s", "16s"} {
		for _, apart := range []string{"", "stall at 1, 0s; ", "split 1 off with 11100, 0s; ", "split 1 off with 00011, 0s; "} {
			isSound(t, lost+then+"; "+undone+apart+"restart 0, 30s")
		}
		isSound(t, lost+then+"; crash 1, 0s; "+undone+"restart 0, 30s; stall at 1, 0s; restart 1, 30s")
	}
}

// The snapshot is from before the follower returns to its signpost, and is put back at any moment of their meeting.
func TestASnapshotWaitsForTheNoticeOfAFollowerThatHasMergedItsSignpost(t *testing.T) {
	isSound(t, "1; hung disk at 1, 2 events; crash 1, 16s; edit a, 10s; restart 1, 3 events; back up 0, 8 events; snapshot of 0, 8 events; edit a, 5s")
	for events := range 24 {
		for _, then := range []string{"0s", "5s"} {
			isSound(t, "1; crash 1, 16s; edit a, 10s; back up 0, 0s; restart 1, 0s"+strings.Repeat("; back up 1, 1 events", events)+"; snapshot of 0, "+then+"; edit a, 30s")
		}
	}
}

func TestASnapshotPublishesNothingPastAFollowerWhoseNoticeIsHeldUp(t *testing.T) {
	for _, met := range []string{"2s", "5s", "10s"} {
		for _, then := range []string{"0s", "5s", "16s"} {
			returned, edited := "1; crash 1, 16s; edit a, 10s; back up 0, 0s; restart 1, "+met, "; snapshot of 0, "+then+"; edit a, 30s"
			isSound(t,
				returned+"; unsaved records at 1, 0s; stall at 1, 0s"+edited,
				returned+"; split 1 off with 00000, 0s"+edited+"; crash 0, 0s; heal, 30s")
		}
	}
}

func TestSevenFollowersAreSoonInStepAfterASignpost(t *testing.T) {
	long.Test(t)
	isSound(t, "7; crash 3, 5 events; delete b, a record; crash 0, 500ms")
}

// The follower's disk has the earlier edition, and may hang before it takes the later.
func TestAFollowerThatRestartsAmidAnEditGoesBackToNothingThatWasShown(t *testing.T) {
	for _, then := range []string{"1 events", "3 events", "2s", "10s", "16s"} {
		for _, disk := range []string{"", "hung disk at 1, 0s; "} {
			for _, copying := range []string{"", "no slow copy at 1, 0s; "} {
				isSound(t, "1; slow copy at 1, 0s; edit a, 2s; "+disk+copying+"edit b, "+then+"; crash 0, 0s; restart 1, 30s")
			}
		}
	}
}

func TestAFollowerThatAnotherHasVouchedForShowsNothingOldAfterAPause(t *testing.T) {
	isSound(t, "2; pause 2 for 30s, 8 events; edit a, 10s; pause 0 for 30s, 5 events; edit a, 2s; pause 2 for 30s, 1 events")
}

// The first holder returns while that follower hears nothing, and its notice is slow.
func TestAFirstHolderHearsOfAVouchingBeforeItPublishes(t *testing.T) {
	for _, voucher := range []string{"", "restart 1, 5s; ", "restore 1, 5s; "} {
		for _, then := range []string{"0s", "5s", "16s"} {
			isSound(t, "2; crash 2, 10s; edit a, 16s; stall at 0, 16s; restart 2, 2s; withheld records at 0, 0s; stall at 2, 0s; "+voucher+"no stall at 0, "+then+"; edit a, 30s")
		}
	}
}

// Both followers have the edit and cannot hear each other, so each gives the notice, and the mesh is slow to bring the other's.
func TestNoticesThatCrossYieldNoSecondVersionHoweverLateTheyAre(t *testing.T) {
	long.Test(t)
	for _, heard := range []string{"1 events", "2 events", "3 events", "5 events", "8 events"} {
		for _, late := range []string{"slow records", "withheld records at 1", "withheld records at 2", "unsaved records at 1", "unsaved records at 2"} {
			isSound(t, "2; slow copy at 1, 0s; edit a, "+heard+"; stall at 1, 0s; edit a, "+heard+"; stall at 2, 0s; crash 0, 0s; "+late+", 30s")
		}
	}
}

// forwardBreach returns what a world has against the invariant forward, and fails for any other.
func forwardBreach(t *testing.T, w *world) error {
	if w.broken == "forward" {
		return errors.New(w.detail)
	} else if w.broken != "" {
		t.Errorf("%s is broken: %s", w.broken, w.detail)
	}
	return nil
}

// The follower is paused before a friend has the page that would give the snapshot away. A real router mostly learns of a pause from its friends.
func TestAFollowerThatIsPausedBesideASnapshotShowsNothingOld(t *testing.T) {
	w := parseStory(t, "1; crash 1, 16s; edit a, 10s; back up 0, 0s; restart 1, 5s; pause 1 for 30s, 0s; snapshot of 0, 2s; edit a, 16s; crash 0, 30s").play()
	knownbug.Expect(t, "old-disk-in-a-split-passes-for-a-restart", forwardBreach(t, w))
}

// The arbiters are the first three doors. The middle one agrees with the first holder, and then tells the follower that it has no signpost.
func TestAnArbiterThatLiesFreesNoFollower(t *testing.T) {
	const follower = 1 << (doors + 1)
	w := newWorld(1)
	w.reshape(follower|0b001, 0)
	w.run(2*time.Second, nil)
	w.say(0, true)
	w.run(30*time.Second, nil)
	if w.broken != "" || w.seen[0] != w.words {
		t.Fatal("the edit is not published, or not soundly:", w.detail)
	}
	w.nodes[1] = records{}
	w.reshape(follower|0b011, 0)
	w.run(30*time.Second, nil)
	knownbug.Expect(t, "lying-arbiter-frees-a-follower", forwardBreach(t, w))
}

// The edit comes with the first merge after the follower's return, whether or not the first holder has gone on without it.
func TestAFollowerThatReturnsAmidAnEditGoesBackToNothingThatWasShown(t *testing.T) {
	long.Test(t)
	for _, absence := range []string{"crash 1, 0s; %s; restart 1", "cut-off at 1, 0s; %s; no cut-off at 1", "pause 1 for 30s, 16s; %s; back up 1", "stall at 1, 16s; %s; no stall at 1"} {
		for _, edited := range []string{"0s", "2s", "5s", "10s", "16s"} {
			for _, records := range []string{"", "withheld records at 1, 0s; "} {
				for _, then := range []string{"3 events, 0s", "2s, 0s", "2s, 16s"} {
					met, stalled, _ := strings.Cut(then, ", ")
					isSound(t, "1; slow copy at 1, 0s; "+records+fmt.Sprintf(absence, "edit a, "+edited)+", "+met+"; stall at 1, "+stalled+"; crash 0, 30s")
				}
			}
		}
	}
}
