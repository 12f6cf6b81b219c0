//go:build unix

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/history"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
)

func TestAnErasureSaysThatItLeavesDeletionsThatAreInDoubt(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 4)
		second, e := w.mesh[1], w.publishEssays(first)
		for _, day := range []string{"1", "2", "3", "4", "5"} {
			e.put("diary/"+day+".txt", "Secret "+day)
		}
		e.invite(first, second)
		w.settled(first, second)
		first.Kill()
		w.check(os.RemoveAll(filepath.Join(e.folder, "diary")))
		w.check(first.Start(w.ctx))
		time.Sleep(20 * time.Second)
		w.fails(first, "the last version of 5 files stays", "history", "erase", "essays", "diary")
		w.run(first, "history", "erase", "essays", "lamps.txt")
		w.run(first, "confirm", "essays")
		w.run(first, "history", "erase", "essays", "diary")
	})
}

func TestACancellationReachesEveryFolderOfItsSite(t *testing.T) {
	long.Test(t)
	for name, c := range map[string]struct{ bySecond, publishedAgain bool }{
		"second": {true, false}, "second, beside a published one": {true, true}, "first, beside a published one": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t testing.TB) {
				w, first, _ := newRing(t, 4)
				second, e, drafts := w.mesh[1], w.publishEssays(first), t.TempDir()
				w.write(filepath.Join(drafts, "novel.txt"), "Chapter one")
				w.run(first, "serve", "essays", "8000", drafts)
				e.invite(first, second)
				w.settled(first, second)
				w.run(first, "unpublish", "essays")
				w.run(first, "history", "erase", "essays", "novel.txt")
				by := first
				if c.bySecond {
					by = second
				}
				if c.publishedAgain {
					w.run(first, "publish", e.folder, "--as", "essays")
					time.Sleep(5 * time.Second)
					w.settled(first, second)
					w.tells(by, "every version of /novel.txt will be erased", "history", "essays")
				}
				w.tells(second, "begins to erase", "status")
				w.run(by, "history", "erase", "essays", "/", "--cancel")
				if status, err := second.Output(w.ctx, "status"); err != nil || strings.Contains(status, "begins to erase") {
					t.Errorf("an erasure still waits: %s %v", status, err)
				}
			})
		})
	}
}

func TestASecondRouterLeavesNoErasureBehindInAFormerFolder(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 4)
		second, e, elsewhere := w.mesh[1], w.publishEssays(first), filepath.Join(t.TempDir(), "essays")
		invitation := w.run(first, "holder", "invite", "essays", second.Name)
		w.run(second, "holder", "join", invitation, filepath.Join(t.TempDir(), "essays"))
		e.put("lamps.txt", "Less candid")
		w.settled(first, second)
		w.run(first, "history", "erase", "essays", "lamps.txt")
		w.fails(second, "an erasure waits", "holder", "join", invitation, elsewhere)
		w.run(second, "history", "erase", "essays", "/", "--cancel")
		(&office{world: w}).says(second, 0, "keeps 1 earlier version", "holder", "join", invitation, elsewhere)
	})
}

func TestAnOverdueErasureOfAnUnpublishedFolderHappensAtTheStart(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 4)
		second := w.mesh[1]
		copied := w.publishEssays(first).invite(first, second)
		w.run(first, "unpublish", "essays")
		w.run(first, "history", "erase", "essays", "/")
		second.Kill()
		w.hastenErasures(copied)
		w.check(second.Start(w.ctx))
		time.Sleep(30 * time.Second)
		w.expectFiles(copied, nil)
	})
}

func TestAnErasureNamesTheFoldersOwnBin(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 4)
		e := w.publishEssays(first)
		e.invite(first, w.mesh[1])
		time.Sleep(time.Second)
		then := w.calm(first, w.mesh[1])
		e.put("lamps.txt", "Too candid")
		w.settled(first, w.mesh[1])
		w.run(first, "history", "restore", "essays", e.folder, "--at", then)
		(&office{world: w}).says(first, 0, "This leaves 1 earlier version", "history", "erase", "essays", "/")
	})
}

func TestACancellationTakesAPathInAnyOfTheSitesFolders(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 4)
		second, e, drafts := w.mesh[1], w.publishEssays(first), t.TempDir()
		w.write(filepath.Join(drafts, "lamps.txt"), "A draft")
		w.run(first, "serve", "essays", "8000", drafts)
		e.invite(first, second)
		w.settled(first, second)
		for _, folder := range []string{e.folder, drafts} {
			w.run(first, "history", "erase", folder, filepath.Join(folder, "lamps.txt"))
			w.run(first, "history", "erase", "essays", filepath.Join(folder, "lamps.txt"), "--cancel")
			if listed, err := first.Output(w.ctx, "history", folder); err != nil || strings.Contains(listed, "will be erased") {
				t.Errorf("an erasure still waits: %s %v", listed, err)
			}
		}
	})
}

func TestAnErasureTakesItsTextFromAFoldersFormerCopy(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 4)
		second, e, drafts := w.mesh[1], w.publishEssays(first), t.TempDir()
		w.write(filepath.Join(drafts, "diary.txt"), "Too candid")
		w.run(first, "serve", "essays", "8000", drafts)
		copied := e.invite(first, second)
		w.calm(first, second) // a copy that was never in step does not know its folder
		w.run(first, "unpublish", drafts)
		w.run(first, "serve", "essays", "8080", drafts)
		time.Sleep(5 * time.Second)
		w.settled(first, second)
		w.write(filepath.Join(drafts, "diary.txt"), "Less so")
		w.settled(first, second)
		w.run(first, "history", "erase", drafts, "diary.txt")
		w.passDays(history.ErasureDays+1, w.mesh...)
		w.expectNoTrace(copied, "Too candid")
	})
}

// twoFolders has a diary with an earlier version on ports 80 and 8000.
func twoFolders(t testing.TB) (w *world, first *localmesh.Router, essays, drafts string, settle func()) {
	w, first, _ = newRing(t, 4)
	e, drafts := w.publishEssays(first), t.TempDir()
	settle = func() {
		time.Sleep(5 * time.Second)
		w.settled(first, w.mesh[1])
	}
	for i, text := range []string{"Too candid in ", "Less so in "} {
		e.put("diary.txt", text+"essays")
		if w.write(filepath.Join(drafts, "diary.txt"), text+"drafts"); i == 0 {
			w.run(first, "serve", "essays", "8000", drafts)
			e.invite(first, w.mesh[1])
		}
		settle()
	}
	return w, first, e.folder, drafts, settle
}

func TestACancellationByAPathOnThisMachineMeansJustThatFolder(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, first, essays, drafts, _ := twoFolders(t)
		w.run(first, "history", "erase", drafts, "diary.txt")
		w.run(first, "history", "erase", "essays", essays, "--cancel")
		w.tells(first, "will be erased", "history", drafts)
		w.run(first, "unpublish", drafts)
		w.fails(first, "lies in no folder", "history", "erase", "essays", filepath.Join(drafts, "diary.txt"), "--cancel")
	})
}

func TestAnErasureNamesItsPathInAFoldersFormerCopy(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, first, _, drafts, settle := twoFolders(t)
		w.run(first, "unpublish", drafts)
		w.run(first, "serve", "essays", "8080", drafts)
		settle()
		w.fails(first, "diary.txt in another or an --unpublished folder", "history", "erase", drafts, "diary.txt")
	})
}

func TestAnErasureAndItsCancellationReachAFolderOnEachOfItsPorts(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, first, essays, drafts, settle := twoFolders(t)
		w.run(first, "serve", "essays", "8080", drafts)
		settle()
		w.write(filepath.Join(drafts, "diary.txt"), "Harmless")
		settle()
		waiting := func() (ports []uint16) {
			time.Sleep(2 * time.Second)
			for _, bin := range w.status(first).Blocks[0].Holders[0].Bins {
				ports = append(ports, bin.Port)
			}
			return ports
		}
		if w.run(first, "history", "erase", drafts, "diary.txt"); !slices.Equal(waiting(), []uint16{8000, 8080}) {
			t.Errorf("erasures wait for the ports %d", waiting())
		}
		w.run(first, "history", "erase", essays, "diary.txt")
		if w.run(first, "history", "erase", drafts, "/", "--cancel"); !slices.Equal(waiting(), []uint16{80}) {
			t.Errorf("erasures still wait for the ports %d", waiting())
		}
	})
}

func TestAnErasureAfterATakeoverNamesItsTextInAnotherFoldersBin(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 4)
		second, e, drafts := w.mesh[1], w.publishEssays(first), t.TempDir()
		w.write(filepath.Join(drafts, "novel.txt"), "Chapter one")
		w.run(first, "serve", "essays", "8000", drafts)
		copied := e.invite(first, second)
		for _, text := range []string{"Too candid", "Less so"} {
			e.put("diary.txt", text)
			w.write(filepath.Join(drafts, "diary.txt"), text)
			w.settled(first, second)
		}
		keys := t.TempDir() + "/sites.age"
		w.run(first, "backup", keys, "--key-file", keys+".key")
		first.Kill()
		w.run(second, "rekey", "essays", "--keys", keys, "--key-file", keys+".key")
		w.fails(second, "diary.txt in another", "history", "erase", copied, "diary.txt", "--now")
	})
}

func TestAnErasureNamesEveryOtherPathWithItsTextAndTakesNone(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 4)
		second, e := w.mesh[1], w.publishEssays(first)
		for _, name := range []string{"2026/diary", "current/diary", "last year"} {
			e.put(name, "Secret")
		}
		copied := e.invite(first, second)
		for _, name := range []string{"last year", "2026/diary"} {
			w.check(os.Remove(filepath.Join(e.folder, name)))
			w.settled(first, second)
		}
		w.fails(second, "stays under 2 other paths", "history", "erase", "essays", "2026/diary", "--now")
		w.tells(first, "deleted 6 B "+second.Name, "history", "essays", "last year")
		w.fails(first, "nothing is kept", "history", "essays", "2026/diary")
		w.expectFiles(copied, map[string]string{"lamps.txt": "On lamps", "current/diary": "Secret"})
	})
}

func TestAnErasureReachesASecondRouterThatWasOffThoughTheFileHasChangedAgain(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 6)
		w.ctx = t.Context() // the world's own would run out
		second, absent, e := w.mesh[2], w.mesh[4], w.publishEssays(first)
		e.put("diary/a.txt", "Too candid")
		e.put("diary/b.txt", "Present at the order")
		e.invite(first, second)
		copied := e.invite(first, absent)
		w.settled(first, absent)
		absent.Kill()
		e.put("diary/a.txt", "Less so")
		time.Sleep(30 * time.Second)
		(&office{world: w}).says(first, 3, "repeats it when they next meet", "history", "erase", "essays", "diary")
		e.put("diary/a.txt", "Edited again")
		e.put("diary/b.txt", "Spoilt")
		time.Sleep(30 * time.Second)
		w.check(absent.Start(w.ctx))
		time.Sleep(time.Minute)
		w.hastenErasures(copied)
		time.Sleep(10 * time.Second)
		w.expectNoTrace(copied, "Too candid")
		w.tells(absent, "replaced 20 B this router", "history", "essays")
	})
}

func TestAnErasureReachesTheOnlyKeeperOfAVersionThoughItIsOff(t *testing.T) {
	long.Test(t)
	for _, anotherIsUp := range []bool{false, true} {
		inVirtualTimeAs(t, fmt.Sprint("another is up=", anotherIsUp), func(t testing.TB) {
			w, first, _ := newRing(t, 6)
			w.ctx = t.Context() // the world's own would run out
			o, absent, e := &office{world: w}, w.mesh[4], w.publishEssays(first)
			e.put("diary.txt", "Too candid")
			e.put("novel.txt", "The good version")
			copied := e.invite(first, absent)
			w.settled(first, absent)
			e.put("novel.txt", "Rubbish")
			w.check(os.Remove(filepath.Join(e.folder, "diary.txt")))
			if w.calm(first, absent); anotherIsUp {
				e.invite(first, w.mesh[2])
				w.settled(first, w.mesh[2])
			}
			absent.Kill()
			time.Sleep(time.Minute)
			o.says(first, 3, "repeats it when they next meet", "history", "erase", "essays", "diary.txt")
			o.says(first, 1, "has not reached "+absent.Name, "history", "erase", "essays", "/", "--cancel")
			o.says(first, 3, "repeats it when they next meet", "history", "erase", "essays", "diary.txt")
			o.says(first, 3, "repeats it when they next meet", "history", "erase", "essays", "novel.txt")
			o.says(first, 1, "has not reached "+absent.Name, "history", "erase", "essays", "novel.txt", "--cancel")
			o.says(first, 1, "within reach", "history", "erase", "essays", "/", "--unpublished")
			w.check(absent.Start(w.ctx))
			time.Sleep(time.Minute)
			w.hastenErasures(copied)
			time.Sleep(10 * time.Second)
			w.expectNoTrace(copied, "Too candid")
			w.tells(first, "replaced 16 B "+absent.Name, "history", "essays")
		})
	}
}

func TestAnErasureNamesWhatAMovedFolderHadBefore(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, essays, _, settle := twoFolders(t)
		w.ctx = t.Context() // the world's own would run out
		moved, copied := essays+" moved", w.status(w.mesh[1]).Follows[0].Folder
		w.check(os.Rename(essays, moved))
		w.run(first, "publish", moved, "--as", "essays")
		time.Sleep(time.Minute)
		settle()
		_, err := first.Wick(w.ctx, "history", "erase", moved, "diary.txt")
		_, id, named := strings.Cut(fmt.Sprint(err), "--folder ")
		if !named {
			t.Fatal("it ends with:", err)
		}
		w.run(first, "history", "erase", "essays", "diary.txt", "--folder", id)
		w.hastenErasures(copied)
		time.Sleep(10 * time.Second)
		w.expectNoTrace(copied, "Too candid in essays")
		w.tells(first, "replaced 20 B", "history", "essays") // of the drafts
	})
}

func TestAnErasureOfAllSaysThatItLeavesSealedVersionsOfEarlierReleases(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 4)
		w.ctx = t.Context() // the world's own would run out
		e, keys := w.publishEssays(first), filepath.Join(t.TempDir(), "keys.age")
		copied := e.invite(first, w.mesh[1])
		w.calm(first, w.mesh[1])
		w.check(os.Rename(e.folder, e.folder+" moved"))
		e.folder += " moved"
		w.run(first, "publish", e.folder, "--as", "essays")
		for _, text := range []string{"Too candid", "Less so"} {
			e.put("diary.txt", text)
			time.Sleep(time.Minute)
		}
		w.run(first, "keys", "remove", keys, "--key-file", keys+".key")
		w.passDays(history.SealDays+2, w.mesh...)
		w.removeLabels(copied)
		w.fails(first, "any sealed version of that path stays", "history", "erase", e.folder, "/")
		w.run(first, "history", "erase", "essays", "/")
	})
}

func TestAConfirmationThatErasesNothingDoesNotSaySo(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 4)
		w.publishEssays(first).invite(first, w.mesh[1])
		(&office{world: w}).says(first, 0, "has lost.\n", "confirm", "essays")
	})
}

// orderedLongAgo has an erasure of diary/a.txt that the second router, which is still off, has not had in its nine days.
func orderedLongAgo(t testing.TB) (o *office, first, second *localmesh.Router) {
	w, first, _ := newRing(t, 4)
	w.ctx = t.Context() // the world's own would run out
	o, second = &office{world: w}, w.mesh[1]
	e := w.publishEssays(first)
	e.put("diary/a.txt", "Too candid")
	e.invite(first, second)
	w.settled(first, second)
	e.put("diary/a.txt", "Less so")
	w.calm(first, second)
	second.Kill()
	time.Sleep(time.Minute)
	o.says(first, 3, "repeats it", "history", "erase", "essays", "diary/a.txt")
	w.passDays(history.ErasureDays+2, first, w.mesh[2], w.mesh[3])
	return o, first, second
}

func TestACancellationStopsAnOldOrderThatIsYetToBeTakenOrFails(t *testing.T) {
	long.Test(t)
	for _, path := range []string{"diary/a.txt", "diary"} {
		inVirtualTimeAs(t, path, func(t testing.TB) {
			o, first, second := orderedLongAgo(t)
			cancel := []string{"history", "erase", "essays", path, "--cancel"}
			o.check(second.Start(o.ctx))
			_, err := first.Wick(o.ctx, cancel...)
			if time.Sleep(time.Minute); err != nil {
				o.run(first, cancel...)
			}
			if waiting := o.status(second).Follows[0].ErasesAt; !waiting.IsZero() {
				t.Error("it erases at", waiting)
			}
		})
	}
}

func TestARetirementSaysThatAnOldOrderMayNotHaveBeenTaken(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o, first, second := orderedLongAgo(t)
		o.says(first, 3, "was not told that your erasures stand", "second-router", "remove", "essays", second.Name)
	})
}

func TestASecondRoutersMemberCancelsForThatRouterAlone(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 4)
		attic, cellar, e := w.mesh[1], w.mesh[2], w.publishEssays(first)
		kept, erased := e.invite(first, attic), e.invite(first, cellar)
		w.settled(first, cellar)
		e.put("lamps.txt", "Less candid")
		w.run(first, "history", "erase", "essays", "lamps.txt")
		w.run(attic, "history", "erase", kept, "lamps.txt", "--cancel")
		w.passDays(history.ErasureDays+1, w.mesh...)
		w.expectNoTrace(erased, "On lamps")
		w.tells(attic, "replaced 8 B this router", "history", "essays")
	})
}

func TestACancellationReachesAnOrderFromBeforeAMove(t *testing.T) {
	long.Test(t)
	for _, off := range []bool{false, true} {
		inVirtualTimeAs(t, fmt.Sprint("off=", off), func(t testing.TB) {
			w, first, _ := newRing(t, 4)
			w.ctx = t.Context() // the world's own would run out
			o, second, e, codes := &office{world: w}, w.mesh[1], w.publishEssays(first), [2]int{0, 0}
			e.invite(first, second)
			e.put("lamps.txt", "Spoilt")
			if w.calm(first, second); off {
				second.Kill()
				time.Sleep(time.Minute)
				codes = [2]int{3, 1}
			}
			o.says(first, codes[0], "", "history", "erase", e.folder, "lamps.txt")
			w.check(os.Rename(e.folder, e.folder+" moved"))
			w.run(first, "publish", e.folder+" moved", "--as", "essays")
			time.Sleep(time.Minute)
			o.says(first, codes[1], "", "history", "erase", e.folder+" moved", "lamps.txt", "--cancel")
			w.passDays(0, w.mesh...)
			w.passDays(history.ErasureDays+1, w.mesh...)
			w.tells(second, "replaced 8 B this router", "history", "essays")
		})
	}
}

func TestAnErasureByPathReachesEverySiteThatPublishesItsFiles(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 4)
		w.ctx = t.Context() // the world's own would run out
		e, copies := w.publishEssays(first), map[string]string{}
		e.put("diary/may.txt", "Too candid")
		e.put("diary/june.txt", "June")
		w.run(first, "publish", e.folder, "--as", "friends")
		w.run(first, "publish", filepath.Join(e.folder, "diary"))
		for i, site := range []string{"friends", "diary"} {
			copies[site] = filepath.Join(t.TempDir(), "copy")
			w.run(w.mesh[1+i], "holder", "join", w.run(first, "holder", "invite", site, w.mesh[1+i].Name), copies[site])
		}
		e.put("diary/may.txt", "Less so")
		time.Sleep(20 * time.Second)
		w.fails(first, "diary publishes these files too", "history", "erase", "friends", "diary")
		w.run(first, "history", "erase", e.folder, "/")
		w.run(first, "history", "erase", e.folder, "/", "--cancel")
		w.passDays(history.ErasureDays+1, w.mesh...)
		for site := range copies {
			w.tells(first, "replaced 10 B", "history", site)
		}
		w.run(first, "history", "erase", filepath.Join(e.folder, "diary"), "may.txt")
		w.passDays(history.ErasureDays+1, w.mesh...)
		for _, copied := range copies {
			w.expectNoTrace(copied, "Too candid")
		}
	})
}
