package holders

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/harness/long"
)

func TestAFollowerAloneGivesNothingOlderThanAReaderHasSeen(t *testing.T) {
	for name, see := range map[string]func(first *holder) bool{
		"an edit": func(first *holder) bool {
			first.put("later")
			return first.shows("a.txt") == "later"
		},
		"a deletion": func(first *holder) bool {
			first.remove("a.txt")
			return first.shows("a.txt") == denied
		},
		"a name in a folder": func(first *holder) bool {
			first.write("b.txt", "new")
			return strings.Contains(first.shows(""), "b.txt")
		},
		"a list": func(first *holder) bool {
			first.put("later")
			return first.get(filelist.ListPath).Code == http.StatusOK
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(t *testing.T) {
				first := newFirst(t)
				second := first.invite()
				second.serves("one")
				second.stop()
				if !see(first) {
					t.Fatal("the reader does not get it")
				}
				first.stop()
				second.start().waits()
			})
		})
	}
}

func TestAFollowerStopsTheOthersBeforeItShowsWhatTheFirstLeftUnpublished(t *testing.T) {
	for _, remedy := range []string{"confirm", "follower", "first"} {
		play(t, func(t *testing.T) {
			first, second, third := threeWithOneAway(t)
			first.edit("later")
			time.Sleep(2 * time.Second)
			first.stop()
			if got := second.shows("a.txt"); got != "later" {
				t.Fatalf("it shows %q", got)
			}
			second.onDisk()
			second.stop()
			third.start().waits()
			switch remedy {
			case "confirm":
				third.confirm()
				third.serves("one")
				return
			case "first":
				second = first
			}
			second.start()
			third.serves("later")
			second.stop()
			third.stop()
			third.start().serves("later")
		})
	}
}

func TestAnEditWaitsOnlyForItsCopyOrForAFollowerThatHasJustLeft(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second, _ := threeWithOneAway(t)
		first.write("b.txt", "unchanged")
		for i, limit := range []time.Duration{longestLag, 2 * time.Second, 2 * time.Second} {
			text := fmt.Sprint("draft ", i)
			began := first.edit(text)
			if first.shows("a.txt") != text || second.shows("a.txt") != text || time.Since(began) > limit {
				t.Errorf("%s has taken %v, or has not come", text, time.Since(began))
			}
		}
		second.stop()
		if began := first.edit("the last"); first.shows("b.txt") != "unchanged" || time.Since(began) > 0 {
			t.Errorf("another file has taken %v, or has not come", time.Since(began))
		}
	})
}

func TestAReaderWhoWaitsGetsAFileThatIsRewrittenMeanwhile(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.stop()
		drafts, got := []string{strings.Repeat("a", 100_000), strings.Repeat("b", 100_000)}, make(chan string)
		first.put(drafts[0])
		go func() { got <- first.get("/a.txt").Body.String() }()
		time.Sleep(time.Second)
		first.put(drafts[1])
		if text := <-got; text != drafts[0] && text != drafts[1] {
			t.Errorf("the reader gets %.60q", text)
		}
	})
}

// The edits wait for a follower that has just left, and the first holder's disk takes neither.
func TestAReaderWhoWaitsAtAFollowerGetsAnUnstoredFileThatIsRewrittenMeanwhile(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second, _ := threeWithOneAway(t)
		first.forgetful.Store(true)
		first.put("a draft")
		first.until(func() bool { return second.read("a.txt") == "a draft" && !second.view().AsFollower().HidesUnstored() })
		got := make(chan string)
		go func() { got <- second.get("/a.txt").Body.String() }()
		time.Sleep(time.Second)
		first.put("the next draft")
		if text := <-got; text != "a draft" && text != "the next draft" {
			t.Errorf("the reader gets %.60q", text)
		}
	})
}

func TestAFollowerListsNoVersionThatItDoesNotShowYet(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.copiesNothing()
		first.edit("later")
		second.hearsAllOf(first)
		if code := second.get(filelist.ListPath).Code; code != http.StatusOK || second.shows("a.txt") != "later" {
			t.Errorf("the list has status %d, and it then shows %q", code, second.shows("a.txt"))
		}
	})
}

func TestAMirrorIsUpToDateOnlyOnTheFirstHoldersWord(t *testing.T) {
	play(t, func(t *testing.T) {
		first, copied := newFirst(t), t.TempDir()
		second := first.invite()
		second.serves("one")
		expect := func(want string, unchecked bool, limit time.Duration) {
			t.Helper()
			began := time.Now()
			result := must(second.mirror(copied))
			if got := (&holder{folder: copied}).read("a.txt"); got != want || result.Unchecked != unchecked || time.Since(began) > limit {
				t.Fatalf("after %v the mirror has %q, %+v; want %q", time.Since(began), got, result, want)
			}
		}
		first.put("just written")
		expect("just written", false, 3*time.Second)
		first.stop()
		first.put("unheard of")
		expect("just written", true, longestRelay)
		expect("just written", true, time.Second)
		first.start()
		time.Sleep(startWait)
		expect("unheard of", false, 3*time.Second)
	})
}

// neverGoesBack expects that once one holder has shown "later", another does not show "one".
func neverGoesBack(t *testing.T, ahead, behind *holder) {
	t.Helper()
	ahead.until(func() bool { return ahead.shows("a.txt") == "later" })
	behind.servesOnly("later")
}

func TestFollowersAloneAgreeWhileOneStillCopies(t *testing.T) {
	long.Test(t)
	withAndWithoutSignposts(t, func(t *testing.T, split bool) {
		first := newFirst(t)
		second, third := first.invite(), first.invite()
		third.serves("one")
		first.m.setSplit(split)
		third.copiesNothing()
		first.write(endless, strings.Repeat("film", 1<<20))
		first.edit("later")
		time.Sleep(2 * time.Second)
		first.stop()
		for range 60 { // the page has come with a film that neither can get
			if a, b := second.shows("a.txt"), third.shows("a.txt"); a != "one" || b != "one" {
				t.Fatalf("they show %q and %q", a, b)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestAFollowerThatStillCopiesPublishesNothingToAnother(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second, third := first.invite(), first.invite()
		third.serves("one")
		third.copiesNothing()
		first.write("b.txt", "so that it meets the other follower")
		time.Sleep(time.Minute)
		first.edit("later")
		neverGoesBack(t, second, third)
	})
}

func TestAFollowerThatIsCutOffAfterASignpostShowsNothingThatTheFirstHasReplaced(t *testing.T) {
	for _, after := range []time.Duration{0, 3 * time.Second} {
		play(t, func(t *testing.T) {
			first, second, _ := threeWithOneAway(t)
			time.Sleep(time.Minute)
			second.copiesNothing()
			first.edit("later")
			first.until(func() bool { return len(first.view().Posted.Latest) > 0 })
			second.hearsAllOf(first)
			time.Sleep(after)
			first.stalled.Store(true)
			second.stalled.Store(true)
			neverGoesBack(t, first, second)
		})
	}
}

func TestAFollowerShowsNoChangeThatACrashWouldTakeBack(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.hung.Store(true)
		resume := second.copiesNothing()
		first.edit("later")
		second.until(func() bool { return second.shows("a.txt") == "later" })
		first.stop()
		second.stop()
		resume()
		second.hung.Store(false)
		second.start().servesOnly("later")
	})
}

func TestAnUnreportedEditArrivesInTimeHoweverLongAWalkTakes(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		first.stop()
		first.unwatched.Store(true)
		first.start()
		for _, step := range []struct {
			change     func()
			name, want string
		}{
			{func() { first.put("later") }, "a.txt", "later"},
			{func() { first.write("b.txt", "new") }, "b.txt", "new"},
			{func() { first.write("c.txt", "new") }, "", "c.txt"},
			{func() { first.remove("a.txt") }, "a.txt", denied},
		} {
			time.Sleep(time.Minute)
			first.Change(func(h *edition.Holder) { h.SetMemo(folder.PacesMemo, fmt.Sprintf(`{"80":%d}`, 10*time.Second)) })
			step.change()
			time.Sleep(longestLag)
			if got := second.shows(step.name); !strings.Contains(got, step.want) {
				t.Errorf("a reader of %q gets %.40q, and not %q", step.name, got, step.want)
			}
		}
	})
}

// Routers stop and start at random while a page is edited and read.
func TestReadersNeverGetAnEarlierVersionAfterALaterOne(t *testing.T) {
	long.Test(t)
	for seed := range *stories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play(t, func(t *testing.T) {
				s := &story{T: t, rand: rand.New(rand.NewPCG(seed, 2)), first: newFirst(t), off: map[*holder]bool{}}
				for range 1 + seed%2 {
					s.followers = append(s.followers, s.first.invite())
				}
				s.followers[0].serves("one")
				text, seen := "one", ""
				for range 60 {
					at := s.rand.IntN(len(s.holders()))
					switch h, kind := s.holders()[at], s.rand.IntN(10); {
					case kind < 3:
						text += "v"
						s.tell("write %s", text)
						s.first.put(text)
					case kind < 4 || s.off[h]:
						s.toggle(h)
					default:
						got := h.shows("a.txt")
						s.tell("%d shows %q", at, got)
						if got != "" && got < seen {
							s.fail("holder %d shows %q after %q", at, got, seen)
						}
						seen = max(seen, got)
					}
					time.Sleep(time.Duration([]int{0, 100, 400, 2000, 8000}[s.rand.IntN(5)]) * time.Millisecond)
				}
			})
		})
	}
}

func TestAFollowersListWaitsUntilTheFirstHolderHasJudgedItsFolder(t *testing.T) {
	play(t, func(t *testing.T) {
		first, built := newFirst(t), &holder{folder: t.TempDir()}
		second := first.invite()
		second.serves("one")
		built.put("later")
		must(0, os.Rename(first.folder, first.folder+".old"))
		time.Sleep(time.Minute)
		must(0, os.Rename(built.folder, first.folder))
		list := second.get(filelist.ListPath)
		if !strings.Contains(list.Body.String(), " 5 a.txt") || list.Header().Get(filelist.UncheckedHeader) != "" {
			t.Errorf("the list is %v %q", list.Header(), list.Body)
		}
	})
}

func TestASignpostPublishesNothingUntilAFriendHasStoredIt(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		first.unheard.Store(true)
		second.miss(first, "later")
		if got := first.shows("a.txt"); got != "" {
			t.Errorf("it shows %q", got)
		}
		first.unheard.Store(false)
		if got := first.shows("a.txt"); got != "later" {
			t.Errorf("once a friend has the signpost, it shows %q", got)
		}
	})
}
