package holders

import (
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
)

func TestAFollowerThatReturnsAloneServesNoOldFile(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		first.put("later")
		second.serves("later")
		first.stop()
		second.stop()
		third.start().waits()
		second.start().serves("later")
		third.serves("later")
		second.stop()
		third.stop()
		third.start().waits() // the first holder would not tell it of the next change
		first.start()
		third.serves("later")
		first.stop()
		third.stop()
		third.start().serves("later")
	})
}

func TestAnOnlyFollowerLearnsOfAChangeThatNobodyAskedFor(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.stop()
		time.Sleep(5 * time.Minute)
		first.stop()
		second.start().serves("one")
		second.stop()
		if first.m.records() != 0 {
			t.Error("the mesh is told of an absence alone")
		}
		first.start()
		time.Sleep(5 * time.Minute)
		first.put("later")
		time.Sleep(6 * time.Second)
		first.stop()
		second.start().waits()

		if !second.confirm() {
			t.Error("there is nothing to confirm")
		}
		second.stop()
		second.start().serves("one")
		first.start()
		second.serves("later")
		second.stop()
		first.put("the last")
		time.Sleep(longestLag)
		first.stop()
		second.start().waits()
	})
}

func TestOneAbsenceTakesOneSignpost(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		first, second, _ := threeWithOneAway(t)
		for change := range 12 {
			text := strings.Repeat("v", change+4)
			first.put(text)
			if change%3 == 2 {
				first.stop()
				first.start()
			}
			second.serves(text)
		}
		if posted := first.m.records(); posted != 1 {
			t.Errorf("it was posted %d times", posted)
		}
	})
}

func TestAFollowerThatCaughtUpWithAnotherIsToldAgain(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		first.put("later")
		second.serves("later")
		first.stop()
		third.start().serves("later")
		third.stop()
		first.put("the last")
		first.start()
		time.Sleep(5 * time.Second)
		second.serves("the last")
		first.stop()
		second.stop()
		third.start().waits()
	})
}

// Whenever the first holder fails, a signpost for one follower leaves the other serving.
func TestASignpostShutsOutNoFollowerThatKeptUp(t *testing.T) {
	long.Test(t)
	for after := 8 * time.Second; after < 16*time.Second; after += time.Second {
		play(t, func(t *testing.T) {
			first, second, _ := threeWithOneAway(t)
			for change := range after / time.Second {
				first.put(strings.Repeat("v", int(change)+4))
				time.Sleep(time.Second)
			}
			first.stop()
			time.Sleep(longestLag)
			if !second.takesVisitors() || second.get("/a.txt").Code != http.StatusOK {
				t.Errorf("after %v it is %+v", after, second.describe())
			}
		})
	}
}

func TestAFollowerThatGetsNoFilesServesNoOldOne(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		first.noFiles.Store(true)
		time.Sleep(time.Second) // for a request that is on its way
		first.put("later")
		time.Sleep(longestLag + 6*time.Second)
		first.stop()
		second.lacks("a.txt")
		second.stop()
		second.start().lacks("a.txt")
	})
}

func TestALaggingFollowerKeepsBackJustWhatItLacks(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		first.write("b.txt", "to be replaced")
		second := first.invite()
		second.serves("one")
		first.write(endless, strings.Repeat("film", 1<<20))
		must(0, os.Remove(filepath.Join(first.folder, "b.txt")))
		time.Sleep(2 * longestLag)
		first.stop()
		expect := func(codes map[string]int) {
			t.Helper()
			second.serves("one")
			for path, want := range codes {
				if got := second.get(path).Code; got != want {
					t.Errorf("%s gives %d, not %d", path, got, want)
				}
			}
		}
		held := map[string]int{"/": 200, "/a.txt": 200, "/b.txt": 404, "/" + endless: 503}
		expect(held)
		second.stop()
		second.start()
		expect(held)
		if list := second.get(filelist.ListPath).Body.String(); !strings.Contains(list, endless) || strings.Contains(list, "b.txt") {
			t.Errorf("it lists %s", list)
		}
	})
}

func TestALaggingFollowerServesNoReplacedFile(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		first.write("b.txt", "old")
		second := first.invite()
		second.serves("one")
		first.stuck.Store(new("b.txt"))
		first.write("b.txt", strings.Repeat("new", 1<<20))
		time.Sleep(2 * longestLag)
		first.stop()
		second.serves("one")
		if second.get("/b.txt").Code != http.StatusServiceUnavailable || second.describe().Problem == "" {
			t.Errorf("it serves %q", second.get("/b.txt").Body)
		}
	})
}

func TestAFollowerThatHasLostItsRecordDeniesNoFile(t *testing.T) {
	for name, damage := range map[string]func(string) string{
		"emptied":   func(string) string { return "" },
		"cut short": func(text string) string { return text[:strings.Index(text, "\n")+1] },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(t *testing.T) {
				first, copied := newFirst(t), t.TempDir()
				second := first.invite()
				second.serves("one")
				second.mirrorGets(copied, "one", false)
				first.stop()
				second.stop()
				record := filepath.Join(second.folder, ".wick-mirror", "record")
				must(0, os.WriteFile(record, []byte(damage(string(must(os.ReadFile(record))))), 0o600))
				second.start()
				time.Sleep(time.Minute)
				if second.takesVisitors() && second.get("/a.txt").Code == http.StatusNotFound {
					t.Error("it denies a file")
				}
				_, _ = second.mirror(copied)
				if len(siteIn(copied)) != 1 {
					t.Error("it has emptied a mirror")
				}
				first.start()
				second.serves("one")
				if second.get("/a.txt").Code != http.StatusOK {
					t.Error("it does not recover")
				}
			})
		})
	}
}

// partFollowers has one follower copy from an old disk while the other, which has the lost b.txt, is off. That one then returns.
func partFollowers(t *testing.T, split bool) (first, second, third *holder) {
	first, second, third = threeWithOneAway(t)
	first.m.setSplit(split)
	old := first.onDisk()
	first.write("b.txt", "later")
	second.serves("one")
	first.stop()
	second.stop()
	first.stored = old
	must(0, os.Remove(filepath.Join(first.folder, "b.txt")))
	first.start()
	third.start()
	for _, text := range []string{"anew", "and again", "and once more"} {
		first.put(text)
		time.Sleep(longestLag)
		if third.read("a.txt") != text {
			t.Fatalf("the follower has %q", third.read("a.txt"))
		}
	}
	second.start()
	time.Sleep(time.Minute)
	return first, second, third
}

func TestAFollowerWithLostFilesKeepsThemBesideOneThatFollowedTheOldDisk(t *testing.T) {
	long.Test(t)
	withAndWithoutSignposts(t, func(t *testing.T, split bool) {
		first, second, third := partFollowers(t, split)
		if second.shows("b.txt") != "later" || third.shows("b.txt") != "later" || !first.isSetBack() {
			t.Errorf("the follower has %v, and is %+v beside one that is %+v", siteIn(second.folder), second.describe(), third.describe())
		}
		first.stop()
		time.Sleep(time.Minute)
		if !maps.Equal(siteIn(second.folder), texts{"a.txt": "and once more", "b.txt": "later"}) || !maps.Equal(siteIn(second.folder), siteIn(third.folder)) {
			t.Errorf("by themselves, they have %v and %v", siteIn(second.folder), siteIn(third.folder))
		}
		second.stop()
		first.start().confirm()
		time.Sleep(time.Minute)
		first.stop()
		second.start().serves("and once more")
		if second.get("/b.txt").Code != http.StatusNotFound {
			t.Error("it serves the file that the member has given up")
		}
	})
}

func TestAnOldDirectoryWithTheSignpostsFilesIsNotSetBack(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.stop()
		old := first.onDisk()
		first.put("later")
		time.Sleep(longestLag)
		first.stop()
		first.stored = old
		first.start()
		second.start().serves("later")
		if first.isSetBack() {
			t.Error("it is set back")
		}
		first.stop()
		second.serves("later")
	})
}

func TestAFollowerShowsNoListingThatLacksALostFile(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		want := first.get("/").Body.String()
		first.stop()
		must(0, os.Remove(filepath.Join(second.folder, "a.txt")))
		if got := second.get("/").Body.String(); got != want || !strings.Contains(got, "a.txt") {
			t.Errorf("the listing is %s", got)
		}
	})
}

func TestALaggingFollowerServesAFileThatWasReplacedJustNow(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		first.write(endless, strings.Repeat("film", 1<<20))
		for change := range 15 {
			first.put(strings.Repeat("v", change+4))
			time.Sleep(2 * time.Second)
		}
		first.stuck.Store(new("a.txt"))
		first.put("the last")
		time.Sleep(8 * time.Second)
		first.stop()
		time.Sleep(time.Minute)
		if second.get("/a.txt").Code != http.StatusOK || second.get("/"+endless).Code != http.StatusServiceUnavailable {
			t.Errorf("the page gives %d, and the film %d", second.get("/a.txt").Code, second.get("/"+endless).Code)
		}
	})
}

func TestAFollowerThatHasMetALaggingOneDeniesNoFile(t *testing.T) {
	long.Test(t)
	for _, postedEarlier := range []bool{false, true} {
		play(t, func(t *testing.T) {
			first, second, third := threeWithOneAway(t)
			if postedEarlier {
				first.put("later")
				second.serves("later")
			}
			first.write(endless, strings.Repeat("film", 1<<20))
			time.Sleep(3 * longestLag)
			first.stop()
			third.start().lacks(endless)
			if !second.takesVisitors() {
				t.Error("nobody serves")
			}
			second.stop()
			third.lacks(endless)
		})
	}
}

func TestAFollowerThatCannotStoreItsEditionIsToldByTheMesh(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.forgetful.Store(true)
		first.noFiles.Store(true)
		time.Sleep(time.Second)
		for change := range 20 {
			first.put(strings.Repeat("v", change+4))
			time.Sleep(5 * time.Second)
		}
		first.stop()
		second.stop()
		second.start().waits()
		if first.m.records() != 1 {
			t.Errorf("the mesh was told %d times", first.m.records())
		}
	})
}

func TestAnOldDirectoryBesideNewerFilesServesThoseAndAsksAboutTheRest(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.stop()
		old := first.onDisk()
		first.put("later")
		time.Sleep(longestLag)
		first.put("the last")
		first.stop()
		first.stored = old
		first.start()
		time.Sleep(longestLag)
		second.start().servesOnly("the last")
		if first.shows("a.txt") != "the last" || !first.isSetBack() || !first.confirm() {
			t.Error("it does not serve the page, and ask its member about the rest")
		}
		second.serves("the last")
		first.stop()
		time.Sleep(longestLag)
		second.serves("the last")
	})
}

func TestAFollowerWhoseCopyWasPutBackDoesNotServeIt(t *testing.T) {
	play(t, func(t *testing.T) {
		first, old := newFirst(t), filepath.Join(t.TempDir(), "old")
		second := first.invite()
		second.serves("one")
		must(0, os.CopyFS(old, os.DirFS(second.folder)))
		first.put("later")
		second.serves("later")
		first.stop()
		second.stop()
		second.folder = old
		second.state.Follows[0].Folder = home.Path(old)
		second.start().lacks("a.txt")
		first.start()
		second.serves("later")
	})
}

func TestAFollowerOnAnOldDiskWaitsForAHolderToVouchForIt(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		first.stop()
		second.stop()
		third.stored.putBack = true
		third.start().waits()
		second.start().serves("one")
		time.Sleep(time.Minute)
		second.stop()
		third.serves("one")
	})
}

// No signpost tells of a change whose entry the follower has had.
func TestAFollowerThatWasCutOffServesNoFileThatItKnowsToBeReplaced(t *testing.T) {
	long.Test(t)
	for _, copying := range []time.Duration{8 * time.Second, 18 * time.Second} {
		play(t, func(t *testing.T) {
			first := newFirst(t)
			first.write("b.txt", "old")
			second := first.invite()
			second.serves("one")
			first.stuck.Store(new("b.txt"))
			first.write("b.txt", strings.Repeat("new", 1<<20))
			time.Sleep(copying)
			back := second.cutOff()
			time.Sleep(time.Hour)
			first.stop()
			back()
			time.Sleep(time.Minute)
			if second.takesVisitors() && second.get("/b.txt").Code != http.StatusServiceUnavailable {
				t.Errorf("after %v of copying, it serves %q", copying, second.get("/b.txt").Body)
			}
			second.serves("one")
		})
	}
}

func TestOneSlowWalkHidesNoChangeFromTheMesh(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.stop()
		time.Sleep(time.Minute)
		first.slowWalk.Store(int64(8 * time.Second))
		time.Sleep(8 * time.Second)
		first.slowWalk.Store(0)
		time.Sleep(8 * time.Second)
		first.put("later")
		time.Sleep(longestLag)
		first.stop()
		second.start().waits()
	})
}

func TestConfirmingAFollowerCoversNoLaterChange(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.stop()
		for _, text := range []string{"later", "the last"} {
			first.put(text)
			time.Sleep(time.Minute)
			first.stop()
			second.start().waits()
			second.confirm()
			if second.view().AsFollower().OwesPassed() {
				t.Error("the mesh lacks its notice")
			}
			second.stop()
			first.start()
			time.Sleep(time.Minute)
			first.stop()
			second.start().serves("one") // while nothing changes
			second.stop()
			first.start()
			synctest.Wait() // or its first walk may see the next edit half made
		}
		if posted := first.m.records(); posted != 4 {
			t.Errorf("the mesh was told %d times", posted)
		}
	})
}

func TestAFirstHolderThatTheSignpostShowsToBeOldServesNothing(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.stop()
		old := first.onDisk()
		first.put("later")
		time.Sleep(longestLag)
		first.stop()
		first.stored = old
		first.put("one")
		first.start()
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			if first.takesVisitors() {
				t.Fatal("it serves the old text")
			}
		}
		second.start().waits()
		first.confirm()
		second.serves("one")
		if !first.takesVisitors() {
			t.Error("it does not go on")
		}
	})
}

func TestAFirstHolderLeavesNoReadersToAFollowerThatTakesNone(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		first.stop()
		old := first.onDisk()
		first.put("copied")
		first.start()
		second.serves("copied")
		second.stop()
		for _, text := range []string{"not copied", "the newest text"} {
			first.put(text)
			time.Sleep(time.Minute)
		}
		first.stop()
		first.stored = old
		first.start()
		second.start()
		time.Sleep(time.Minute)
		if second.takesVisitors() || first.shows("a.txt") != "the newest text" {
			t.Errorf("the follower is %+v, and the first holder gives %q", second.describe(), first.get("/a.txt").Body)
		}
	})
}

func TestChangesPassAlongAChainOfFollowers(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		fourth := first.invite()
		first.put("later")
		fourth.serves("later")
		fourth.stop()
		first.stop()
		first.put("the last")
		first.start()
		second.serves("the last")
		first.stop()
		second.stop()
		second.start()
		third.start().serves("the last")
		second.stop()
		fourth.start().serves("the last")
	})
}

func TestAStartOutsideTheMeshMakesNoNewerFolderLookOld(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.stop()
		old := first.onDisk()
		for _, text := range []string{"later", "the newest"} {
			first.put(text)
			time.Sleep(time.Minute)
		}
		first.stop()
		first.stored = old
		posts := first.m.posts
		first.m.posts, first.offline = nil, true
		first.start()
		time.Sleep(time.Minute)
		first.stop()
		first.m.posts, first.offline = posts, false
		first.start()
		time.Sleep(time.Minute)
		if first.shows("a.txt") != "the newest" {
			t.Error("it does not serve the page")
		}
	})
}

func TestAFollowerWithOnlyTheLatestEditionGetsFilesFromOneThatHasThem(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		first.put("later")
		second.serves("later")
		time.Sleep(time.Minute)
		first.stuck.Store(new("a.txt"))
		second.silent.Store(true)
		first.write("b.txt", "the last")
		third.start()
		time.Sleep(time.Minute)
		second.silent.Store(false)
		first.stop()
		time.Sleep(time.Minute)
		if third.shows("a.txt") != "later" || second.shows("a.txt") != "later" || second.shows("b.txt") != "the last" {
			t.Errorf("the follower with the file has %v, and the other %v", siteIn(second.folder), siteIn(third.folder))
		}
	})
}

func TestTheFilesThatAFollowerLacksAgeWhileItCannotStoreLinks(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		first.stuck.Store(new("a.txt"))
		first.put("later")
		time.Sleep(8 * time.Second)
		second.readOnly.Store(true)
		first.addReader("ada")
		time.Sleep(time.Minute)
		first.stop()
		time.Sleep(time.Minute)
		if second.takesVisitors() && second.get("/a.txt").Code == http.StatusOK {
			t.Errorf("it serves %q", second.read("a.txt"))
		}
	})
}

func TestAFollowerIsToldOfAChangeAfterALostTime(t *testing.T) {
	long.Test(t)
	for name, c := range map[string]struct{ full, known, oldFolder, wasShutOut bool }{
		"a full disk":                    {full: true},
		"a snapshot of its directory":    {},
		"a copy, with its folder":        {known: true, oldFolder: true},
		"a copy from an earlier absence": {known: true, wasShutOut: true},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(t *testing.T) {
				first := newFirst(t)
				second := first.invite()
				second.serves("one")
				if c.wasShutOut {
					second.stop()
					first.put("two")
					time.Sleep(time.Minute)
				}
				old := first.onDisk()
				first.forgetful.Store(c.full)
				if c.wasShutOut {
					second.start().serves("two")
				}
				for change := range 6 {
					text := strings.Repeat("v", change+4)
					first.put(text)
					second.serves(text)
				}
				second.stop()
				first.stop()
				first.stored, first.stored.putBack = old, c.known
				if c.oldFolder {
					first.put("one")
				}
				first.start()
				time.Sleep(20 * time.Second)
				first.put("corrected at last")
				time.Sleep(45 * time.Second)
				first.stop()
				second.start().waits()

				// The first holder's member says which files count, and the follower keeps its own until then.
				first.start()
				time.Sleep(time.Minute)
				if !second.keeps("vvvvvvvvv") {
					t.Error("it has lost its version")
				}
				first.confirm()
				second.serves("corrected at last")
				if first.stop(); c.full {
					second.servesUnstored("corrected at last")
				} else {
					second.serves("corrected at last")
				}
			})
		})
	}
}

func TestAnOldDiskThatStaysAsItIsShutsOutNoFollower(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		old := first.onDisk()
		first.put("later")
		second.serves("later")
		second.stop()
		first.stop()
		first.stored, first.stored.putBack = old, true
		first.put("one")
		first.start()
		time.Sleep(time.Minute)
		first.stop()
		second.start().serves("later")
	})
}

func TestAFollowerThatCaughtUpWhileTheDiskWasFullIsToldAgain(t *testing.T) {
	long.Test(t)
	for _, changes := range []int{0, 6} {
		play(t, func(t *testing.T) {
			first := newFirst(t)
			second := first.invite()
			second.serves("one")
			second.stop()
			first.put("later")
			time.Sleep(time.Minute)
			first.forgetful.Store(true)
			second.start().serves("later")
			for change := range changes {
				text := strings.Repeat("v", change+6)
				first.put(text)
				second.serves(text)
			}
			second.stop()
			first.stop()
			first.start()
			time.Sleep(20 * time.Second)
			first.put("corrected at last")
			time.Sleep(time.Minute)
			first.stop()
			second.start().waits()
		})
	}
}

func TestAFollowerThatIsShutOffDoesNotSayThatItServes(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		first.stop()
		second.serves("one")
		if !second.describe().Serving {
			t.Fatal("it does not stand in")
		}
		must(0, second.Update(func(s *home.State) error {
			s.Blocks[0].Standing = home.Superseded
			return nil
		}))
		if second.describe().Serving {
			t.Error("it says that it serves")
		}
	})
}
