package holders

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/harness/long"
)

// withPicture has a site's a.txt change together with a picture that the first holder does not send.
func withPicture(first *holder, followers ...*holder) {
	first.write("picture.png", "old picture")
	first.write("dropped.png", "dropped picture")
	first.write("kept.txt", "so that the folder does not look emptied")
	for _, h := range followers {
		h.serves("one")
	}
	first.stuck.Store(new("picture.png"))
	first.write("picture.png", "new picture")
	first.stamp()
	first.put("later")
	first.remove("dropped.png")
	first.stamp()
}

func (h *holder) showsEdition(page, picture, dropped string) {
	h.m.Helper()
	if a, b, c := h.shows("a.txt"), h.shows("picture.png"), h.shows("dropped.png"); a != page || b != picture || c != dropped {
		h.m.Fatalf("it shows %q with %q and %q", a, b, c)
	}
}

func TestANewPageNeverComesWithAnOldPicture(t *testing.T) {
	for followers := 1; followers <= 2; followers++ {
		play(t, func(t *testing.T) {
			first := newFirst(t)
			var all []*holder
			for range followers {
				all = append(all, first.invite())
			}
			withPicture(first, all...)
			all[0].showsEdition("one", "old picture", "dropped picture")
			first.stop()
			time.Sleep(time.Minute)
			for _, h := range all {
				if h.showsEdition("one", "old picture", "dropped picture"); h.read("a.txt") != "one" {
					t.Errorf("the copy has %q beside the old picture", h.read("a.txt"))
				}
			}
			first.stuck.Store(nil)
			first.start()
			for _, h := range all {
				h.serves("later")
				h.showsEdition("later", "new picture", denied)
			}
		})
	}
}

func TestAListHasNoEditThatNoRunningRouterHas(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		withPicture(first, second)
		first.stop()
		time.Sleep(time.Minute)
		if list := second.get(filelist.ListPath); list.Code != http.StatusOK || !strings.Contains(list.Body.String(), " 3 a.txt") {
			t.Errorf("the list is %d %q", list.Code, list.Body)
		}
		copied := &holder{folder: t.TempDir()}
		if result := must(second.mirror(copied.folder)); !result.Unchecked || copied.read("a.txt") != "one" || copied.read("picture.png") != "old picture" {
			t.Errorf("a mirror gets %q and %q: %+v", copied.read("a.txt"), copied.read("picture.png"), result)
		}
	})
}

// One follower has gone on to an edition whose picture the other can get from nobody.
func TestAFollowerThatIsAheadOfAnotherShowsThatOnesEdition(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second, third := first.invite(), first.invite()
		withPicture(first, second, third)
		first.stop()
		third.stop()
		third.start().until(third.takesVisitors)
		time.Sleep(time.Minute)
		third.showsEdition("one", "old picture", "dropped picture")
		second.showsEdition("one", "old picture", "dropped picture")
	})
}

func TestAnEditWaitsForNoFilmThatIsFirmAlready(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		first.write(endless, "a film that is still being copied")
		time.Sleep(longestLag)
		began := first.edit("later")
		if got := first.shows("a.txt"); got != "later" || time.Since(began) > firmAfter/2 || second.shows("a.txt") != "later" {
			t.Errorf("a reader gets %q after %v", got, time.Since(began))
		}
	})
}

func TestAFileStaysUpThoughItsFollowerRestartedBeforeItWasCopied(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		withPicture(first, second)
		first.write("added.txt", "new")
		first.stamp()
		first.stop()
		second.stop()
		second.start()
		time.Sleep(time.Minute)
		if second.showsEdition("one", "old picture", "dropped picture"); second.shows("added.txt") != denied {
			t.Errorf("a later file is %q", second.shows("added.txt"))
		}
		first.stuck.Store(nil)
		first.start()
		second.serves("later")
	})
}

// Its disk hangs while it has the earlier edition, and it fails at each moment after that.
func TestARestartedFollowerNeverGoesBackToTheEditionOnItsDisk(t *testing.T) {
	long.Test(t)
	for _, after := range []time.Duration{time.Second, firmAfter + time.Second, 2 * longestLag} {
		play(t, func(t *testing.T) {
			first, second := inStepPair(t)
			resume := second.copiesNothing()
			first.put("later")
			first.stamp()
			second.hung.Store(true)
			resume()
			var seen atomic.Bool
			for _, h := range []*holder{first, second} {
				go func() { seen.CompareAndSwap(false, h.get("/a.txt").Body.String() == "later") }()
			}
			time.Sleep(after)
			first.stop()
			second.stop()
			second.hung.Store(false)
			if second.start(); seen.Load() {
				second.servesOnly("later")
			}
		})
	}
}

func TestFollowersKeepTheirEditionThoughTheirArbitersAnswerLate(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second, third := first.invite(), first.invite()
		withPicture(first, second, third)
		first.stop()
		for _, late := range []bool{true, false} {
			second.unanswered.Store(late)
			third.unanswered.Store(late)
			if time.Sleep(longestLag); second.takesVisitors() == late {
				t.Fatalf("its arbiters are late: %v, and it is %+v", late, second.describe())
			}
		}
		second.showsEdition("one", "old picture", "dropped picture")
		third.showsEdition("one", "old picture", "dropped picture")
	})
}
