package holders

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
)

func TestAFollowerThatHasMetAnOldDiskIsToldOfChangesAfterAConfirm(t *testing.T) {
	long.Test(t)
	for _, edited := range []bool{false, true} {
		play(t, func(t *testing.T) {
			first := newFirst(t)
			second := first.invite()
			second.serves("one")
			old := first.onDisk()
			if !edited {
				second.miss(first, "later")
				second.start()
			}
			second.keepUp(first, 2)
			second.stop()
			first.stop()
			first.put("one")
			first.putBack(old).start()
			time.Sleep(20 * time.Second)
			if edited {
				first.put("on the old disk")
				time.Sleep(20 * time.Second)
			}
			second.start()
			time.Sleep(longestLag)
			if second.read("a.txt") == "one" || second.shows("a.txt") == "one" || edited && second.shows("a.txt") != "" && second.shows("a.txt") != "on the old disk" {
				t.Fatalf("it has %q, and shows %q", second.read("a.txt"), second.shows("a.txt"))
			}
			second.stop()
			first.stop()
			first.start()
			time.Sleep(20 * time.Second)
			if !first.confirm() && !edited {
				t.Fatal("it is not set back")
			}
			second.isShutOutByAChange(first)
		})
	}
}

func TestADoubtOutlastsShortRuns(t *testing.T) {
	long.Test(t)
	for name, c := range map[string]struct{ known, late bool }{
		"a copy": {known: true}, "a snapshot": {}, "a copy that is changed later": {known: true, late: true},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(t *testing.T) {
				first := newFirst(t)
				second := first.invite()
				second.serves("one")
				old := first.onDisk()
				second.keepUp(first, 5)
				second.stop()
				first.stop()
				first.stored, first.stored.putBack = old, c.known
				if c.late {
					first.put("one")
					first.start()
					time.Sleep(time.Minute)
					first.stop()
				}
				first.put("corrected")
				for _, run := range []time.Duration{7 * time.Second, time.Second, time.Minute} {
					first.start()
					time.Sleep(run)
					first.stop()
				}
				second.start().waits()
			})
		})
	}
}

func TestAShortRunShutsOutNoFollowerThatHasAskedInIt(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.stop()
		first.stop()
		first.put("later")
		first.start()
		second.start()
		time.Sleep(answerWait - time.Second)
		first.stop()
		second.serves("later")
		second.stop()
		first.start()
		time.Sleep(time.Minute)
		first.stop()
		second.start().serves("later")
	})
}

func TestAFollowerIsToldOfAChangeToAFolderThatAnOldDiskLacks(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.keepUp(first, 5)
		second.stop()
		first.stop()
		second.isShutOutByAChange(first.putBack(stored{}).start())
	})
}

// oldDiskWithAnEdit returns a first holder that is back on such a disk, and a follower that has since copied that.
func oldDiskWithAnEdit(t *testing.T, postedInLostTime bool, mirror string) (first, second *holder) {
	first = newFirst(t)
	second = first.invite()
	second.serves("one")
	second.stop()
	if !postedInLostTime {
		second.start().miss(first, "two, missed")
	}
	old, text := first.onDisk(), first.read("a.txt")
	first.put("the latest")
	time.Sleep(time.Minute)
	first.mirrorGets(mirror, "the latest", false)
	first.stop()
	first.put(text)
	first.write("note.txt", "on the old disk")
	first.putBack(old).start()
	time.Sleep(20 * time.Second)
	second.start()
	time.Sleep(longestLag)
	return first, second
}

func TestAFollowerOfAnOldDiskSetsNoMirrorBack(t *testing.T) {
	long.Test(t)
	for _, posted := range []bool{false, true} {
		play(t, func(t *testing.T) {
			mirror := t.TempDir()
			first, second := oldDiskWithAnEdit(t, posted, mirror)
			first.stop()
			time.Sleep(time.Minute)
			if result, err := second.mirror(mirror); siteIn(mirror)["a.txt"] != "the latest" || second.takesVisitors() && !result.Ahead {
				t.Errorf("the mirror has %v, and says %+v, %v", siteIn(mirror), result, err)
			}
		})
	}
}

func TestAFirstHolderInDoubtWarnsAndTakesNoFileFromAFollowerUntilItIsConfirmed(t *testing.T) {
	long.Test(t)
	for _, known := range []bool{false, true} {
		play(t, func(t *testing.T) {
			first := newFirst(t)
			second := first.invite()
			second.serves("one")
			old := first.onDisk()
			second.miss(first, "later")
			last := second.start().keepUp(first, 2)
			second.stop()
			first.stop()
			first.stored, first.stored.putBack = old, known
			first.start()
			time.Sleep(20 * time.Second)
			first.put("corrected at long last")
			time.Sleep(time.Minute)
			first.stop()
			first.start()
			time.Sleep(time.Minute)
			if !first.isSetBack() || first.shows("a.txt") != "corrected at long last" {
				t.Errorf("it shows %q", first.shows("a.txt"))
			}
			second.start()
			time.Sleep(longestLag)
			if !second.keeps(last) {
				t.Errorf("the follower has lost %q", last)
			}
			first.confirm()
			second.serves("corrected at long last")
			if first.isSetBack() {
				t.Error("it is still set back")
			}
		})
	}
}

func TestAFirstHolderInDoubtLetsInNoFollowerThatTheLostTimeHadShutOut(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		old := first.onDisk()
		last := second.keepUp(first, 1)
		second.miss(first, "missed")
		first.put("the newest text")
		time.Sleep(time.Minute)
		first.stop()
		first.putBack(old).start()
		time.Sleep(time.Minute)
		second.start()
		time.Sleep(time.Minute)
		if second.takesVisitors() || first.shows("a.txt") != "the newest text" || !second.keeps(last) {
			t.Errorf("the follower is %+v, and the first holder shows %q", second.describe(), first.shows("a.txt"))
		}
	})
}

func TestAFollowerThatCaughtUpWithAForgetfulOneIsToldAgain(t *testing.T) {
	long.Test(t)
	for _, full := range []bool{false, true} {
		play(t, func(t *testing.T) {
			first, second, third := threeWithOneAway(t)
			old := second.onDisk()
			first.put("later")
			time.Sleep(time.Minute)
			first.stop()
			second.forgetful.Store(full)
			third.start().serves("later")
			third.stop()
			second.stop()
			second.forgetful.Store(false)
			if !full {
				second.putBack(old)
			}
			second.start()
			third.isShutOutByAChange(first.start(), second)
		})
	}
}

func TestASignpostShutsOutNoFollowerThatHasJustLeftWithThoseFiles(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		first.stop()
		second.stop()
		first.put("later")
		first.start()
		second.start()
		time.Sleep(answerWait - time.Second)
		second.stop()
		time.Sleep(time.Minute)
		first.stop()
		third.start().waits()
		third.stop()
		second.start().serves("later")
		second.stop()
		before := first.m.records()
		second.isShutOutByAChange(first.start())
		if first.m.records() != before+1 {
			t.Errorf("the mesh was told %d more times", first.m.records()-before)
		}
	})
}

func TestAFollowerThatPassesTheSignpostServesNoCopyThatIsPutBack(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		first, second, _ := threeWithOneAway(t)
		old := filepath.Join(t.TempDir(), "old")
		must(0, os.CopyFS(old, os.DirFS(second.folder)))
		first.stop()
		second.stop()
		first.put("later")
		first.start()
		second.start()
		time.Sleep(answerWait - time.Second)
		second.stop()
		time.Sleep(time.Minute)
		first.stop()
		second.start().serves("later")
		second.stop()
		second.folder, second.state.Follows[0].Folder = old, home.Path(old)
		second.start().lacks("a.txt")
	})
}

func TestAFollowerIsToldAfterTheSameDirectoryWasPutBackTwice(t *testing.T) {
	long.Test(t)
	for _, twice := range []bool{false, true} {
		play(t, func(t *testing.T) {
			first, second, _ := threeWithOneAway(t)
			old := first.onDisk()
			first.stop()
			first.stored.putBack = twice
			first.put("later")
			first.start()
			second.keepUp(first, 8)
			first.stop()
			second.stop()
			clear(first.m.posts) // as if it had stopped too soon to post
			second.isShutOutByAChange(first.putBack(old).start())
		})
	}
}

// Routers stop, start and have their directories put back at random. After that no follower may serve alone what the first holder has long replaced.
func TestNoFollowerServesReplacedFilesWhateverIsPutBack(t *testing.T) {
	long.Test(t)
	for seed := range *stories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play(t, func(t *testing.T) {
				s := &story{T: t, rand: rand.New(rand.NewPCG(seed, 1)), first: newFirst(t), off: map[*holder]bool{}}
				s.followers = []*holder{s.first.invite(), s.first.invite()}
				s.followers[1].serves("one")
				copies, text := map[*holder]stored{}, "one"
				for _, h := range s.holders() {
					copies[h] = h.onDisk()
				}
				edit := func() {
					s.tell("edit")
					text += "v"
					s.first.put(text)
				}
				for range 25 {
					at := max(s.rand.IntN(4)-1, 0)
					switch h, kind := s.holders()[at], s.rand.IntN(10); {
					case kind < 3:
						edit()
					case kind < 7:
						s.toggle(h)
					case kind == 7:
						s.tell("copy %d", at)
						copies[h] = h.onDisk()
					default:
						if !s.off[h] {
							s.toggle(h)
						}
						s.tell("put back %d", at)
						h.putBack(copies[h])
					}
					time.Sleep(time.Duration([]int{1, 4, 8, 14, 30}[s.rand.IntN(5)]) * time.Second)
					synctest.Wait()
				}
				if s.off[s.first] {
					s.toggle(s.first)
				}
				time.Sleep(30 * time.Second)
				if s.first.isSetBack() { // followers rightly keep theirs until then
					s.tell("confirm")
					s.first.confirm()
				}
				edit()
				time.Sleep(time.Minute)
				for _, h := range s.holders() {
					h.stop()
				}
				for i, h := range s.followers {
					h.start()
					time.Sleep(30 * time.Second)
					if h.shows("a.txt") != "" && h.shows("a.txt") != text {
						s.fail("holder %d serves %q", i+1, h.shows("a.txt"))
					}
					h.stop()
				}
			})
		})
	}
}

func TestADiskThatIsKnownToBeOldServesOnlyAfterAFollowerOrItsMemberHasSpoken(t *testing.T) {
	long.Test(t)
	for _, confirmed := range []bool{false, true} {
		play(t, func(t *testing.T) {
			first := newFirst(t)
			second := first.invite()
			second.serves("one")
			old := first.onDisk()
			first.put("two")
			second.serves("two")
			first.stop()
			second.stop()
			first.put("one")
			first.putBack(old).start().servesOnly()
			first.stop()
			first.start().servesOnly()
			if !first.isSetBack() {
				t.Error("it does not tell its member")
			}
			want := "one"
			if confirmed {
				first.confirm()
			} else {
				want = "two"
				second.start()
			}
			time.Sleep(longestLag)
			if got := first.shows("a.txt"); got != want {
				t.Errorf("it shows %q, want %q", got, want)
			}
		})
	}
}

func TestAnOldDiskAndAFollowerThatWasShutOutDoNotVouchForEachOther(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		first.put("two")
		time.Sleep(time.Minute)
		old := first.onDisk()
		first.put("three")
		second.serves("three")
		first.stop()
		second.stop()
		first.put("two")
		first.putBack(old).start()
		third.start().servesOnly()
		first.servesOnly()
		second.start()
		third.serves("three")
	})
}

func TestRetiringItsFollowerDoesNotConfirmAnOldDisk(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		old := first.onDisk()
		second.keepUp(first, 1)
		first.stop()
		second.stop()
		first.put("one")
		first.putBack(old).start().onDisk()
		must(0, first.Update(func(s *home.State) error {
			s.Blocks[0].Holders = nil
			return nil
		}))
		first.servesOnly()
		first.rekey()
		first.servesOnly()
		if !first.confirm() || first.shows("a.txt") != "one" {
			t.Error("it does not go on")
		}
	})
}

func (h *holder) retire(other *holder) {
	must(0, h.Update(func(s *home.State) error {
		s.Blocks[0].Holders = slices.DeleteFunc(s.Blocks[0].Holders, func(h home.Holder) bool { return h.Key == publicKey(other.Following.Key) })
		return nil
	}))
}

func TestOnlyAFollowerOfTheLostTimeConfirmsAnOldDisk(t *testing.T) {
	long.Test(t)
	for _, other := range []string{"is new", "is behind"} {
		play(t, func(t *testing.T) {
			first, second, third := threeWithOneAway(t)
			second.keepUp(first, 1)
			old, text := first.onDisk(), first.read("a.txt")
			second.keepUp(first, 2)
			first.stop()
			second.stop()
			first.put(text)
			first.putBack(old).start().onDisk()
			first.retire(second)
			if other == "is new" {
				first.retire(third)
				third = first.invite()
			} else {
				third.start()
			}
			first.servesOnly()
			third.servesOnly()
			first.confirm()
			third.serves(text)
		})
	}
}

func TestAnOldDiskWaitsForAFollowerThatFriendsBringBack(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		first := newFirst(t)
		time.Sleep(time.Second)
		state, old := first.State(), first.onDisk()
		second := first.invite()
		latest, later := second.keepUp(first, 1), first.State()
		first.stop()
		second.stop()
		first.put("one")
		first.state = state
		first.slowFriends.Store(true)
		first.putBack(old).start()
		if time.Sleep(time.Second); first.takesVisitors() {
			t.Error("it serves before its friends have had their say")
		}
		must(0, first.Update(func(s *home.State) error {
			s.Blocks[0].Holders = later.Blocks[0].Holders
			return nil
		}))
		first.slowFriends.Store(false)
		first.servesOnly()
		if !first.isSetBack() {
			t.Error("its member is told nothing")
		}
		second.start().servesOnly(latest)
		first.servesOnly(latest)
	})
}

func TestAFollowerGetsItsLaterFileBackOnceARestoreHasItsDate(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second, backup := first.invite(), time.Now()
		second.serves("one")
		time.Sleep(5 * time.Minute)
		for _, text := range []string{"later", "one"} {
			first.put(text)
			second.serves(text)
		}
		must(0, os.Chtimes(filepath.Join(first.folder, "a.txt"), backup, backup))
		time.Sleep(longestLag)
		if has, shows := second.read("a.txt"), second.shows("a.txt"); has != "later" || shows != "" {
			t.Fatalf("the follower has %q, and shows %q", has, shows)
		}
		first.confirm()
		second.serves("one")
	})
}

func TestAnOldDiskWithItsOldFolderTakesNoFileOfAFollowerDown(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second, backup := first.invite(), time.Now()
		second.serves("one")
		old := first.onDisk()
		time.Sleep(5 * time.Minute)
		first.put("later")
		second.serves("later")
		first.stop()
		first.put("one")
		must(0, os.Chtimes(filepath.Join(first.folder, "a.txt"), backup, backup))
		first.putBack(old).start()
		time.Sleep(time.Minute)
		second.serves("later")
		if got := first.shows("a.txt"); got != "later" || !first.isSetBack() {
			t.Errorf("the first holder shows %q, or asks its member nothing", got)
		}
	})
}

func TestAnOldDiskRefusesNoReaderWhileItsFollowerMayBeCatchingUp(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		old := first.onDisk()
		second.stop()
		first.stop()
		first.putBack(old).start()
		first.write("new.txt", "new")
		time.Sleep(longestLag)
		if got := first.shows("new.txt"); got != "new" {
			t.Fatalf("it shows %q of a new file", got)
		}
		got := make(chan string)
		go func() { got <- first.get("/a.txt").Body.String() }()
		second.start()
		if text := <-got; text != "one" {
			t.Errorf("the reader gets %q", text)
		}
	})
}

func TestAFollowerThatKeptUpConfirmsAnOldDiskThoughAFriendTellsOfThatAgain(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second, _ := threeWithOneAway(t)
		second.serves("one")
		old := first.onDisk()
		second.stop()
		first.stop()
		first.putBack(old).start()
		first.write("new.txt", "new")
		time.Sleep(time.Minute)
		first.PutBack()
		second.start()
		time.Sleep(time.Minute) // it first looks for the other follower
		second.serves("one")
	})
}

func TestAFollowerRefusesNobodyWhileAnOldDiskSettlesRivalVersions(t *testing.T) {
	long.Test(t)
	for name, ask := range map[string]func(*holder) error{
		"page": func(h *holder) error {
			if h.shows("a.txt") == "" && h.takesVisitors() {
				return errors.New("the page is refused")
			}
			return nil
		},
		"mirror": func(h *holder) error {
			_, err := h.mirror(h.m.TempDir())
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(t *testing.T) {
				first := newFirst(t)
				second := first.invite()
				second.serves("one")
				old := first.onDisk()
				first.put("later")
				second.serves("later")
				first.stop()
				first.put("one")
				first.offline = true
				first.putBack(old).start()
				time.Sleep(5 * time.Second)
				first.put("a rival")
				time.Sleep(5 * time.Second)

				first.catchUp()
				var readers sync.WaitGroup
				for range 25 {
					readers.Go(func() {
						if err := ask(second); err != nil {
							t.Error(err)
						}
					})
					time.Sleep(2 * oneWay)
				}
				readers.Wait()
				second.serves("a rival")
			})
		})
	}
}
