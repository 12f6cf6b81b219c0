package holders

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

// until lets time pass until something holds.
func (h *holder) until(holds func() bool) {
	h.m.Helper()
	for began := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			h.m.Fatal("it has waited in vain")
		}
	}
}

func (h *holder) hearsAllOf(other *holder) {
	h.m.Helper()
	h.until(func() bool { return h.view().Vector().Covers(other.view().Vector()...) })
}

// edit returns when the edition has the change.
func (h *holder) edit(text string) time.Time {
	h.put(text)
	must(0, h.files.Scan(h.alive))
	return time.Now()
}

func (h *holder) hasGivenUp(old string, replaced time.Time) {
	h.m.Helper()
	time.Sleep(time.Until(replaced.Add(longestLag)))
	for range 10 {
		if age := time.Since(replaced); h.shows("a.txt") == old {
			h.m.Fatalf("it serves a file that was replaced %v ago", age)
		}
		time.Sleep(time.Second)
	}
}

func TestAFollowerWhoseMeetingStallsAfterTheNewsServesNoOldFile(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		replaced := first.edit("later")
		second.hearsAllOf(first)
		second.stalled.Store(true)
		second.hasGivenUp("one", replaced)
		second.stalled.Store(false)
		second.serves("later")
	})
}

func TestNewsThatComesLateGivesAnOldFileNoMoreTime(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.copiesNothing()
		second.stalled.Store(true)
		replaced := first.edit("later")
		time.Sleep(7 * time.Second)
		second.stalled.Store(false)
		second.hasGivenUp("one", replaced)
	})
}

func TestAFollowerWhoseMeetingStallsAfterASignpostServesNoOldFile(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second, _ := threeWithOneAway(t)
		first.put("later")
		first.until(func() bool { return len(first.view().Posted.Latest) > 0 })
		second.hearsAllOf(first)
		first.stalled.Store(true)
		second.stalled.Store(true)
		second.hasGivenUp("later", first.edit("the last"))
	})
}

func TestFollowersThatTellEachOtherOfALostEditRefuseNoReader(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second, third := first.invite(), first.invite()
		third.serves("one")
		third.stalled.Store(true)
		first.edit("later")
		second.hearsAllOf(first)
		first.stop()
		third.stalled.Store(false)
		third.hearsAllOf(second)
		time.Sleep(time.Minute)
		for _, h := range []*holder{second, third} {
			if reply := h.get("/a.txt"); reply.Code != http.StatusOK {
				t.Errorf("a reader gets %d", reply.Code)
			}
		}
	})
}

func TestASlowCopyTakesNoSignpost(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.copiesNothing()
		for range 30 {
			first.put(time.Now().String())
			time.Sleep(time.Second)
		}
		if posted := first.m.records(); posted != 0 {
			t.Errorf("the mesh has had %d records", posted)
		}
	})
}

func TestAFollowerWhoseMeetingStallsWithASignpostAndNoBytesServesNoOldFile(t *testing.T) {
	long.Test(t)
	for _, after := range []time.Duration{0, 300 * time.Millisecond, time.Second, 3 * time.Second} {
		play(t, func(t *testing.T) {
			first, second, _ := threeWithOneAway(t)
			time.Sleep(time.Minute)
			second.copiesNothing()
			replaced := first.edit("later")
			first.until(func() bool { return len(first.view().Posted.Latest) > 0 })
			second.hearsAllOf(first)
			time.Sleep(after)
			first.stalled.Store(true)
			second.stalled.Store(true)
			second.hasGivenUp("one", replaced)
		})
	}
}

func TestAFollowerRelaysTheVersionBeforeALostEditFromAnother(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second, third := first.invite(), first.invite()
		third.serves("one")
		second.copiesNothing()
		first.put("later")
		third.serves("later")
		first.noFiles.Store(true)
		first.edit("the last")
		second.hearsAllOf(first)
		first.stop()
		if reply := second.get("/a.txt"); reply.Body.String() != "later" {
			t.Errorf("a reader gets %d %q", reply.Code, reply.Body)
		}
	})
}

func TestAnEarlierStateIsShownLongBeforeARelayGivesUp(t *testing.T) {
	loseAnEdit(t, longestLag, func(*holder) { time.Sleep(firmAfter / 2) })
}

func TestAnEarlierStateIsShownAsSoonIfTheLostEditIsUnpublished(t *testing.T) {
	loseAnEdit(t, outrunAfter+relayWait/2, func(first *holder) { must(0, first.files.Scan(first.alive)) })
}

// loseAnEdit has a first holder fail once a follower has heard all that it has found.
func loseAnEdit(t *testing.T, limit time.Duration, find func(first *holder)) {
	for name, want := range map[string]string{"a.txt": "later", "new.txt": "Not found.\n"} {
		play(t, func(t *testing.T) {
			first := newFirst(t)
			second, third := first.invite(), first.invite()
			second.serves("one")
			third.serves("one")
			second.copiesNothing()
			first.put("later")
			third.serves("later")
			first.noFiles.Store(true)
			first.write(name, "the last")
			find(first)
			second.hearsAllOf(first)
			first.stop()
			began := time.Now()
			if got := second.get("/" + name).Body.String(); got != want || time.Since(began) > limit {
				t.Errorf("a reader of %s gets %q after %v", name, got, time.Since(began))
			}
		})
	}
}

func TestALargeEditThatIsLostWhileAReaderWaitsGivesWayToTheEarlierState(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second, third := first.invite(), first.invite()
		second.serves("one")
		third.serves("one")
		second.copiesNothing()
		third.stalled.Store(true) // so the edit stays unpublished
		first.write("new.txt", strings.Repeat("long", 1<<19))
		must(0, first.files.Scan(first.alive))
		second.hearsAllOf(first)
		status := make(chan int)
		go func() { status <- second.get("/new.txt").Code }()
		time.Sleep(3 * oneWay)
		first.stop()
		third.stalled.Store(false)
		if got := <-status; got != http.StatusNotFound {
			t.Errorf("a reader gets %d", got)
		}
	})
}

func TestAFollowerThatHasJustReturnedShowsWhatTheOtherStillDoes(t *testing.T) {
	long.Test(t)
	for name, want := range map[string]string{"a.txt": "one", "new.txt": denied} {
		play(t, func(t *testing.T) {
			first, second, third := threeWithOneAway(t)
			second.copiesNothing()
			first.stuck.Store(&name)
			first.write(name, "later")
			must(0, first.files.Scan(first.alive))
			third.start()
			time.Sleep(4 * time.Second)
			first.stop()
			for range 2 {
				if got := third.shows(name); got != want {
					t.Errorf("%s is %q, want %q", name, got, want)
				}
				time.Sleep(time.Minute)
			}
			first.stuck.Store(nil)
			first.start()
			time.Sleep(longestLag)
			if got := third.shows(name); got != "later" {
				t.Errorf("with the first holder back, %s is %q", name, got)
			}
		})
	}
}

func TestADeletedTextDoesNotStandInForItsNamesNextFile(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		first.write("b.txt", "stays")
		first.write("c.txt", "stays too")
		second := first.invite()
		second.serves("one")
		second.copiesNothing()
		first.remove("a.txt")
		must(0, first.files.Scan(first.alive))
		second.until(func() bool { return second.shows("a.txt") == denied })
		first.edit("another")
		second.hearsAllOf(first)
		if got := second.shows("a.txt"); got == "one" {
			t.Error("a reader who has been told that it is gone gets it again")
		}
	})
}
