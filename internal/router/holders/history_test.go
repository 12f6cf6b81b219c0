package holders

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/history"
	"lanternwick.org/wick/internal/harness/long"
)

func (h *holder) isSureOf(at time.Time) bool {
	return history.PastAt(must(history.Recall(h.alive, h.History().Own(), "", at, nil)), at).Sure
}

// The first holder's disk is a snapshot that nobody notices, so its edition is the follower's whatever has happened meanwhile.
func TestAnAbsenceIsSureOnlyIfNoSignpostWasPostedInIt(t *testing.T) {
	long.Test(t)
	for _, edited := range []bool{false, true} {
		play(t, func(t *testing.T) {
			first := newFirst(t)
			second := first.invite()
			second.serves("one")
			time.Sleep(time.Minute)
			state, old := first.state, first.onDisk()
			if second.stop(); edited {
				first.put("lost")
			}
			time.Sleep(time.Minute)
			then := time.Now()
			first.stop()
			first.state, first.stored = state, old
			first.put("one")
			time.Sleep(time.Minute)
			first.start()
			second.start()
			time.Sleep(time.Minute)
			if second.isSureOf(then) == edited {
				t.Errorf("with an edit (%v), the follower is sure of its absence, or not", edited)
			}
		})
	}
}

func TestAFirstHolderVouchesForNothingBeforeItHasHeardItsFriends(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		first.stop()
		first.put("later")
		first.slowFriends.Store(true)
		first.start()
		time.Sleep(longestLag - 2*time.Second) // after longestLag it waits for them no more
		unheard := time.Now()
		time.Sleep(time.Second)
		if shown := second.shows("a.txt"); shown != "later" {
			t.Errorf("meanwhile the follower shows %q", shown)
		}
		first.slowFriends.Store(false)
		time.Sleep(10 * time.Second)
		if second.isSureOf(unheard) || !second.isSureOf(time.Now()) {
			t.Error("the follower is sure too soon, or never")
		}
	})
}

func TestAnOrderWaitsForAFinishedScan(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		first := newFirst(t)
		first.slowWalk.Store(int64(time.Minute))
		first.write("b.txt", "new")
		book, began := first.OrderBook(), time.Now()
		book.Doubted = func() map[history.FolderID][]string { return nil }
		order := history.NewOrder("", "b.txt", history.Scope{}, began)
		placing := must(history.Place(first.alive, history.SourceFor(book), &order, "b.txt"))
		if placing.Unfinished || time.Since(began) < time.Minute || len(order.Marks) != 2 { // of the folder, and of the file
			t.Errorf("after %v it answers %+v", time.Since(began), placing)
		}
	})
}
