package holders

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/router/replica"
)

// These tests lose a holder while an edit is still being copied.

// stamp has the first holder find its folder's changes, and tell of them.
func (h *holder) stamp() {
	must(0, h.files.Scan(h.alive))
	time.Sleep(time.Second)
	synctest.Wait()
}

func TestAReaderOutwaitsAFollowerThatLeavesAsAnEditBecomesFirm(t *testing.T) {
	for _, stays := range []time.Duration{replica.FirmAfter - 4*time.Second, replica.FirmAfter - 2*time.Second, replica.FirmAfter - 1100*time.Millisecond} {
		play(t, func(t *testing.T) {
			first, second := inStepPair(t)
			second.copiesNothing()
			first.put("later")
			began, answered := time.Now(), make(chan string)
			go func() { answered <- first.shows("a.txt") }()
			first.stamp()
			time.Sleep(stays)
			second.silent.Store(true)
			for text := "b"; ; text += "b" {
				select {
				case got := <-answered:
					if got != "later" {
						t.Errorf("the follower leaves after %v, and a reader gets %q after %v", stays, got, time.Since(began))
					}
					return
				case <-time.After(time.Second / 2):
					first.write("b.txt", text)
					must(0, first.files.Scan(first.alive))
				}
			}
		})
	}
}

func TestFollowersShowTheLastWholeEditionThatTheyHaveCopied(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second, third := first.invite(), first.invite()
		third.serves("one")
		first.put("copied")
		first.stamp()
		first.write(endless, "whose copying holds up what follows")
		first.stamp()
		first.put("copied, but later than the film")
		first.stamp()
		first.stuck.Store(new("a.txt"))
		first.put("never copied")
		first.stamp()
		first.stop()
		time.Sleep(longestLag)
		if a, b := second.shows("a.txt"), third.shows("a.txt"); a != "copied" || b != "copied" {
			t.Errorf("they show %q and %q", a, b)
		}
	})
}

func TestAReaderHastensNoEditThatOnlyTheFirstHolderHas(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		second.copiesNothing()
		first.write("b.txt", "new")
		first.stamp()
		go second.get("/b.txt")
		time.Sleep(time.Second)
		first.stop()
		if code := second.get("/b.txt").Code; code != http.StatusNotFound {
			t.Errorf("a reader gets %d, although the edit was not firm", code)
		}
	})
}

func TestAWaitingReaderGetsNoEditThatFollowersThenGoWithout(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		second.copiesNothing()
		third.copiesNothing()
		first.put("later")
		first.stamp()
		third.start().until(third.takesVisitors)
		answered := make(chan string)
		go func() { answered <- third.shows("a.txt") }()
		time.Sleep(time.Second)
		first.stop()
		if waiting, next := <-answered, second.shows("a.txt"); waiting != "one" || next != "one" {
			t.Errorf("one reader gets %q, and the next %q", waiting, next)
		}
	})
}

func TestAReaderOfAnUncopiedEditHearsInTimeThoughTheFirstHolderFails(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.copiesNothing()
		first.edit("later")
		time.Sleep(firmAfter + time.Second)
		first.edit("later still")
		asked := time.Now()
		time.AfterFunc(firmAfter-time.Second, first.stop)
		if first.get("/a.txt").Code == http.StatusOK {
			return
		}
		if code := second.get("/a.txt").Code; time.Since(asked) > 30*time.Second {
			t.Errorf("a reader gets %d after %v", code, time.Since(asked))
		}
	})
}

func TestAReaderWhoComesDuringARebootWaitsForTheFirstHolder(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		second.copiesNothing()
		first.edit("later")
		time.Sleep(firmAfter + time.Second)
		first.stop()
		time.Sleep(restartWait + 5*time.Second)
		answered := make(chan string)
		go func() { answered <- second.shows("a.txt") }()
		time.Sleep(restartWait / 2)
		first.start()
		if got := <-answered; got != "later" {
			t.Errorf("a reader gets %q", got)
		}
	})
}

func TestAReaderOfAFileThatKeepsChangingWaitsForOneEditOnly(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second, third := first.invite(), first.invite()
		third.serves("one")
		second.copiesNothing()
		third.copiesNothing()
		first.write("b.txt", "b")
		first.stamp()
		began, answered := time.Now(), make(chan string)
		go func() { answered <- second.shows("b.txt") }()
		for text := "bb"; ; text += "b" {
			select {
			case got := <-answered:
				if got == "" || time.Since(began) > longestLag {
					t.Errorf("a reader gets %q after %v", got, time.Since(began))
				}
				return
			case <-time.After(firmAfter / 2):
				first.write("b.txt", text)
				first.stamp()
			}
		}
	})
}

func TestAReaderHearsInTimeThatAnotherFollowerCannotGiveItsEarlierVersion(t *testing.T) {
	for _, after := range []time.Duration{3 * time.Second, longestLag} {
		play(t, func(t *testing.T) {
			first := newFirst(t)
			second, third := first.invite(), first.invite()
			third.serves("one")
			second.serves("one")
			second.copiesNothing()
			first.put("copied")
			third.serves("copied")
			first.stuck.Store(new("a.txt"))
			first.put("never copied")
			first.stamp()
			first.stop()
			if time.Sleep(after); third.shows("a.txt") != "copied" { // from then on, the second may not show its own copy
				t.Fatal("the third does not show what it has copied")
			}
			third.stuck.Store(new("a.txt"))
			asked := time.Now()
			if code := second.get("/a.txt").Code; code != http.StatusServiceUnavailable || time.Since(asked) > 30*time.Second {
				t.Errorf("a reader gets %d after %v", code, time.Since(asked))
			}
		})
	}
}

func TestAReturnedFollowerShowsWhatAnotherStillDoes(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second, third := first.invite(), first.invite()
		second.serves("one")
		third.serves("one")
		second.copiesNothing()
		apart := []func(){second.mislead(), third.mislead()} // or the second might give up its copy while the first holder is there
		first.put("copied")
		first.stamp()
		first.stuck.Store(new("a.txt"))
		first.put("never copied")
		first.stamp()
		first.stop()
		for _, end := range apart {
			end()
		}
		time.Sleep(longestLag)
		third.stop()
		third.start().until(third.takesVisitors)
		if a, b := second.shows("a.txt"), third.shows("a.txt"); a != "one" || b != "one" {
			t.Errorf("the follower that has stayed shows %q, and the one that has returned %q", a, b)
		}
	})
}
