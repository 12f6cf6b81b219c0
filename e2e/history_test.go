//go:build unix

package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
)

// expectFiles compares all of a folder but its hidden files.
func (w *world) expectFiles(folder string, want map[string]string) {
	w.Helper()
	got := map[string]string{}
	w.check(fs.WalkDir(os.DirFS(folder), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && name[0] != '.' {
			var text []byte
			text, err = os.ReadFile(filepath.Join(folder, name))
			got[name] = string(text)
		}
		return err
	}))
	if !maps.Equal(got, want) {
		w.Fatalf("%s has %q, not %q", folder, got, want)
	}
}

// settled returns a time, as a member would type it, at which a follower has all changes so far and no later one.
func (w *world) settled(first, second *localmesh.Router) string {
	w.Helper()
	w.inStep(first, second)
	at := time.Now().Format(time.RFC3339)
	time.Sleep(time.Second)
	return at
}

// calm is settled for a time that is to be restored, so no change lies within 3 s of it.
func (w *world) calm(first, second *localmesh.Router) string {
	w.Helper()
	w.inStep(first, second)
	time.Sleep(4 * time.Second)
	at := w.settled(first, second)
	time.Sleep(4 * time.Second)
	return at
}

func TestAMemberGetsAnEarlierSiteBack(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		// It has ended by every router's clock. The word would name another day if midnight came during the test.
		yesterday := time.Now().Add(-time.Minute).AddDate(0, 0, -1).Format(time.DateOnly)
		w, first, reader := newRing(t, 6)
		second, e := w.mesh[2], w.publishEssays(first)
		e.put("drafts/novel.md", "Chapter one")
		e.put("oil.txt", "On oil")
		w.fails(first, "has no second router", "history", "essays")
		early := time.Now().Add(time.Second).Format(time.RFC3339)
		w.reads(reader, e.main, "oil.txt", "On oil")
		time.Sleep(5 * time.Second)
		copied := e.invite(first, second)
		then, had := w.calm(first, second), map[string]string{"lamps.txt": "On lamps", "drafts/novel.md": "Chapter one", "oil.txt": "On oil"}

		e.put("lamps.txt", "Spoilt")
		e.put("later.txt", "Later")
		w.check(os.RemoveAll(filepath.Join(e.folder, "drafts")))
		w.settled(first, second)
		w.tells(first, "deleted 11 B "+second.Name, "history", "essays")
		w.tells(first, "replaced 8 B "+second.Name, "history", e.folder, filepath.Join(e.folder, "lamps.txt"))
		w.fails(first, "nothing is kept of", "history", "essays", "lamp")
		w.fails(first, "still to come", "history", "restore", "essays", t.TempDir(), "--at", "2999-01-01")
		w.fails(first, "the history begins at", "history", "restore", "essays", t.TempDir(), "--at", yesterday)
		w.fails(first, "begins at", "history", "restore", "essays", t.TempDir(), "--at", early)
		w.fails(first, "begins at", "history", "restore", "essays", t.TempDir(), "--at", early, "--only", "oil.txt")
		w.fails(reader, "Only a site's own routers", "history", e.main)
		w.reads(reader, e.main, "versions", "")

		restore := func(r *localmesh.Router, then string) {
			folder := filepath.Join(t.TempDir(), "then")
			w.run(r, "history", "restore", "essays", folder, "--at", then)
			w.expectFiles(folder, had)
		}
		restore(first, then)
		restore(second, then)
		w.run(first, "history", "restore", "essays", e.folder, "--at", then, "--only", "lamps.txt")
		w.expectFiles(e.folder, map[string]string{"lamps.txt": "On lamps", "later.txt": "Later", "oil.txt": "On oil"})
		w.inStep(first, second)
		w.reads(reader, e.main, "lamps.txt", "On lamps")
		w.fails(second, "only the router may write to", "history", "restore", "essays", copied, "--at", then)

		second.Kill()
		restore(second, then)
		time.Sleep(30 * time.Second)
		w.fails(first, "within reach", "history", "essays")
	})
}

func TestAnErasureWaitsAndARekeyOrTheFollowerCancelsIt(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 6)
		second, e := w.mesh[2], w.publishEssays(first)
		e.invite(first, second)
		w.settled(first, second)
		e.put("lamps.txt", "Less candid")
		waits := func(want bool) {
			w.check(second.Await(w.ctx, func(s control.Status) bool { return s.Follows[0].ErasesAt.IsZero() != want }))
			w.tells(second, "replaced 8 B this router", "history", "essays")
		}
		w.fails(first, "only a second router's own member", "history", "erase", "essays", "lamps.txt", "--now")
		for _, cancel := range []func(){
			func() { w.run(second, "history", "erase", "essays", "/", "--cancel") },
			func() { w.run(first, "history", "erase", "essays", "lamps.txt", "--cancel") },
			func() { w.run(first, "rekey", "essays") },
		} {
			w.tells(first, "will be erased at "+time.Now().AddDate(0, 0, 7).Format("2006-01"), "history", "erase", "essays", "lamps.txt")
			waits(true)
			w.tells(second, "begins to erase", "status")
			cancel()
			waits(false)
		}
		for _, path := range []string{".", "..", "drafts/..", "", "//"} {
			w.fails(second, "write ", "history", "erase", "essays", path, "--now")
		}
		w.fails(second, "add --now", "history", "erase", "essays", "lamps.txt")
		w.run(second, "history", "erase", "essays", "lamps.txt", "--now")
		w.tells(second, "No earlier version is kept", "history", "essays")
	})
}

func TestAMendingBringsBackWhatAnyFollowerHasAndNamesTheRest(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 6)
		second, e := w.mesh[2], w.publishEssays(first)
		e.put("novel.txt", "Draft")
		e.put("withdrawn.txt", "Secret")
		e.invite(first, second)
		w.settled(first, second)
		e.put("novel.txt", "Finished")
		e.put("essays/new.txt", "New")
		w.check(os.Remove(filepath.Join(e.folder, "withdrawn.txt")))
		w.settled(first, second)
		second.Kill()
		e.put("missed.txt", "Only on the lost disk")
		time.Sleep(5 * time.Second)
		first.Kill()
		w.check(os.Rename(e.folder, e.folder+".lost"))
		for name, text := range map[string]string{"novel.txt": "Draft", "withdrawn.txt": "Secret", "lamps.txt": "Edited"} {
			e.put(name, text)
		}
		w.check(errors.Join(first.Start(w.ctx), second.Start(w.ctx)))

		w.fails(first, "missed.txt", "mirror", e.main, e.folder)
		want := map[string]string{"novel.txt": "Finished", "essays/new.txt": "New", "lamps.txt": "Edited", "withdrawn.txt": "Secret"}
		w.expectFiles(e.folder, want)
		for name, text := range map[string]string{"novel.txt": "Finished", "essays/new.txt": "New", "lamps.txt": "Edited"} {
			w.reads(reader, e.main, name, text)
		}
		if got, err := reader.Get(w.ctx, "socks5h", "http://"+e.main+"/withdrawn.txt"); err == nil {
			t.Errorf("readers get %q", got)
		}
		e.put("missed.txt", "Written again, and at greater length")
		w.tells(first, "but for the names above", "mirror", e.main, e.folder)
		w.tells(first, "is up to date", "mirror", e.main, e.folder, "--delete")
		w.check(first.Await(w.ctx, func(s control.Status) bool { return len(s.Problems) == 0 }))
		w.reads(reader, e.main, "withdrawn.txt", "")
	})
}

func TestAMendingThatHasMetNoFollowerCallsNoFolderUpToDate(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 6)
		second, e := w.mesh[2], w.publishEssays(first)
		e.invite(first, second)
		w.settled(first, second)
		putBack := w.copyDisk(first)
		e.put("lamps.txt", "Second edition")
		w.settled(first, second)
		second.Kill()
		first.Kill()
		e.put("lamps.txt", "On lamps")
		putBack()
		w.fails(first, "no second router of essays is within reach", "mirror", e.main, e.folder)
		w.check(second.Start(w.ctx))
		w.tells(first, "Fetched 1 file", "mirror", e.main, e.folder)
	})
}

func TestTheLogNamesNoSiteWhoseEditionCannotBeStored(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 6)
		w.publishEssays(first)
		first.Kill()
		stored, _ := filepath.Glob(filepath.Join(first.Dir, "editions", "*.wick"))
		w.check(errors.Join(os.Remove(stored[0]), os.Mkdir(stored[0], 0o700), first.Start(w.ctx)))
		host := filepath.Base(stored[0])
		w.check(first.Await(w.ctx, func(s control.Status) bool { return strings.Contains(strings.Join(s.Problems, "\n"), host) }))
		if strings.Contains(first.Log(), host) {
			t.Error(first.Log())
		}
	})
}

func TestARestoreNamesWhatChangedWithinSecondsOfItsTime(t *testing.T) {
	long.Test(t)
	w, first, laptop := newRing(t, 6)
	second, e := w.mesh[2], w.publishEssays(first)
	copied := e.invite(first, second)
	var times []string
	for draft := range 3 {
		e.put("oil.txt", strings.Repeat("x", draft))
		times = append(times, w.settled(first, second))
	}
	doubts := func(r *localmesh.Router) {
		w.fails(r, "unsure", "history", "restore", "essays", t.TempDir(), "--at", times[1], "--only", "oil.txt")
	}
	doubts(second)
	backup := filepath.Join(t.TempDir(), "sites.age")
	w.follow(w.newMachine(first, ""), "wick backup "+backup)
	first.Kill()
	w.follow(w.newMachine(laptop, ""), "wick restore "+backup)
	w.run(laptop, "rekey", "essays")
	w.run(laptop, "publish", e.folder, "--as", "essays")
	w.run(second, "holder", "join", w.run(laptop, "holder", "invite", "essays"), copied)
	doubts(laptop)
}

func TestAnErasureOutlastsARetirementAndAnUnpublishing(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 6)
		second, e := w.mesh[2], w.publishEssays(first)
		copied := e.invite(first, second)
		e.invite(first, w.mesh[4])
		e.put("lamps.txt", "Less candid")
		w.settled(first, second)
		w.run(first, "history", "erase", "essays", "lamps.txt")
		time.Sleep(time.Minute)
		e.put("lamps.txt", "Later")
		w.settled(first, second)
		w.run(first, "holder", "remove", "essays", w.mesh[4].Name)
		time.Sleep(time.Minute)
		w.tells(first, "will be erased", "history", "essays")
		w.run(first, "unpublish", "essays")
		time.Sleep(time.Minute)

		w.hastenErasures(copied)
		for _, r := range w.mesh[4:] {
			r.Kill()
		}
		time.Sleep(time.Hour)
		w.ctx = t.Context() // the world's own has run out
		if bin := (&mirror.Copy{Folder: copied}).Bin(); bin.Bytes != int64(len("Less candid")) {
			t.Errorf("the bin has %+v", bin)
		}
		w.fails(second, "its last version stays", "history", "erase", "essays", "lamps.txt", "--now")
		w.tells(second, "No earlier version is kept", "history", "essays")
	})
}

// hastenErasures makes those in a copy due, since a week would take too long.
func (w *world) hastenErasures(copied string) {
	orders := filepath.Join(copied, ".wick-mirror", "history", "orders.json")
	text, err := os.ReadFile(orders)
	w.check(err)
	w.write(orders+".hastened", regexp.MustCompile(`"due":"\d+`).ReplaceAllString(string(text), `"due":"2000`))
	w.check(os.Rename(orders+".hastened", orders)) // as the router does, which may be reading it just now
}

func TestAnUnpublishedSiteCanBeErased(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 4)
		second := w.mesh[1]
		copied := w.publishEssays(first).invite(first, second)
		w.fails(first, "no second router within reach has", "history", "erase", "essays", "/", "--unpublished")
		w.run(first, "unpublish", "essays")
		w.fails(first, "no second router within reach has", "history", "erase", "essays", "typo.txt")
		w.tells(first, "every version of / will be erased", "history", "erase", "essays", "/")
		w.tells(second, "begins to erase", "status")
		w.hastenErasures(copied)
		time.Sleep(time.Hour)
		w.ctx = t.Context() // the world's own has run out
		if left, _ := filepath.Glob(filepath.Join(copied, "[^.]*")); len(left) > 0 {
			t.Errorf("the copy still has %q", left)
		}
	})
}

func TestARestoreIsUnsureOfATimeWithoutASecondRouter(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 6)
		second, e := w.mesh[2], w.publishEssays(first)
		e.put("oil.txt", "On oil")
		copied := e.invite(first, second)
		time.Sleep(time.Second)
		before := w.calm(first, second)
		(&office{world: w}).says(first, 0, "Any erasure that waited there is cancelled", "rekey", "essays")
		w.check(os.Remove(filepath.Join(e.folder, "oil.txt")))
		time.Sleep(30 * time.Second)
		between := time.Now().Format(time.RFC3339)
		time.Sleep(30 * time.Second)
		w.run(second, "holder", "join", w.run(first, "holder", "invite", "essays", second.Name), copied)
		time.Sleep(time.Minute)
		after := w.settled(first, second)
		second.Kill()
		w.fails(second, "unsure", "history", "restore", "essays", t.TempDir(), "--at", between)
		w.check(second.Start(w.ctx))
		w.fails(first, "unsure", "history", "restore", "essays", t.TempDir(), "--at", between)
		w.fails(first, "was in step between", "history", "restore", "essays", t.TempDir(), "--at", between, "--only", "lamps.txt")
		w.run(first, "history", "restore", "essays", t.TempDir(), "--at", before)
		w.run(first, "history", "restore", "essays", t.TempDir(), "--at", after)
	})
}

func TestASecondRouterThatTakesOverKeepsControlOfItsBin(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 6)
		second, e := w.mesh[2], w.publishEssays(first)
		e.put("diary.txt", "Secret")
		copied := &mirror.Copy{Folder: e.invite(first, second)}
		w.check(os.Remove(filepath.Join(e.folder, "diary.txt")))
		w.settled(first, second)
		w.run(first, "history", "erase", "essays", "diary.txt")
		o := &office{world: w, editor: first}
		o.recoverOn(second)
		w.run(second, "rekey", "essays")
		w.tells(second, "deleted 6 B this router", "history", "essays")
		if list, _ := second.Output(w.ctx, "history", "essays"); strings.Contains(list, "will be erased") {
			t.Errorf("it promises a cancelled erasure: %s", list)
		}
		o.says(second, 0, "keeps 1 earlier version until you delete", "unpublish", "essays")
		w.run(second, "publish", copied.Folder, "--as", "essays")
		time.Sleep(time.Minute)
		w.fails(second, "has been in step since", "history", "restore", "essays", t.TempDir(), "--at", "5s ago")
		w.fails(second, "add --now", "history", "erase", "essays", "diary.txt")
		if w.run(second, "history", "erase", "essays", "diary.txt", "--now"); copied.Bin().Files != 0 {
			t.Error("the text is still there")
		}
	})
}

func TestACopyHasNoHistoryFromItsFoldersEarlierUse(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, ben := newRing(t, 6)
		second, e := w.mesh[2], w.publishEssays(first)
		e.put("diary.txt", "Secret")
		copied := filepath.Join(t.TempDir(), "essays")
		w.run(second, "mirror", e.main, copied)
		e.put("lamps.txt", "Second draft")
		time.Sleep(30 * time.Second)
		then := time.Now().Format(time.RFC3339)
		time.Sleep(30 * time.Second)
		e.put("lamps.txt", "Third")
		w.run(second, "mirror", e.main, copied)
		w.run(second, "holder", "join", w.run(first, "holder", "invite", "essays", second.Name), copied)
		w.fails(first, "nothing is", "history", "restore", "essays", t.TempDir(), "--at", then, "--only", "lamps.txt")

		w.check(os.Remove(filepath.Join(e.folder, "diary.txt")))
		w.settled(first, second)
		w.tells(first, "diary.txt", "history", "essays")
		w.run(second, "site", "forget", "essays")
		poems := filepath.Join(t.TempDir(), "poems")
		w.write(filepath.Join(poems, "a.txt"), "A poem")
		w.run(ben, "publish", poems)
		w.run(second, "holder", "join", w.run(ben, "holder", "invite", "poems", second.Name), copied)
		w.tells(ben, "No earlier version is kept", "history", "poems")
		if status, _ := ben.Output(w.ctx, "status"); strings.Contains(status, "deleted") {
			t.Errorf("another site's loss is reported: %s", status)
		}
	})
}

func TestARestoreIsUnsureOfWhatASecondRouterMissedBeforeARekey(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 6)
		second, e := w.mesh[2], w.publishEssays(first)
		e.put("diary.txt", "Secret")
		copied := e.invite(first, second)
		time.Sleep(time.Minute)
		second.Kill()
		w.check(os.Remove(filepath.Join(e.folder, "diary.txt")))
		time.Sleep(90 * time.Second)
		between := time.Now().Format(time.RFC3339)
		time.Sleep(90 * time.Second)
		w.ctx = t.Context() // the world's own would run out
		w.run(first, "rekey", "essays")
		e.invite(first, w.mesh[4])
		w.check(second.Start(w.ctx))
		w.run(second, "holder", "join", w.run(first, "holder", "invite", "essays", second.Name), copied)
		w.fails(first, "unsure", "history", "restore", "essays", t.TempDir(), "--at", between)
	})
}

func TestARetiredSecondRouterStillErases(t *testing.T) {
	long.Test(t)
	for _, off := range []bool{false, true} {
		inVirtualTimeAs(t, fmt.Sprint("off=", off), func(t testing.TB) {
			w, first, _ := newRing(t, 6)
			second, e := w.mesh[2], w.publishEssays(first)
			copied := e.invite(first, second)
			e.put("lamps.txt", "Less candid")
			w.settled(first, second)
			w.run(first, "history", "erase", "essays", "lamps.txt")
			if o := (&office{world: w}); off {
				second.Kill()
				time.Sleep(20 * time.Second)
				o.says(first, 3, "was not told that your erasures stand", "holder", "remove", "essays", second.Name)
				w.check(second.Start(w.ctx))
			} else {
				o.says(first, 0, "still carries out 1 erasure", "holder", "remove", "essays", second.Name)
			}
			time.Sleep(time.Minute)
			w.ctx = t.Context() // the world's own would run out
			if status, _ := second.Output(w.ctx, "status"); strings.Contains(status, "begins to erase") == off {
				t.Errorf("the status is %s", status)
			}
			w.hastenErasures(copied)
			time.Sleep(10 * time.Second)
			if left := (&mirror.Copy{Folder: copied}).Bin().Files; (left == 1) != off {
				t.Errorf("the bin has %d files", left)
			}
		})
	}
}

func TestARestoreIsUnsureOfATimeWhenTheFolderWasNotPublished(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 4)
		e := w.publishEssays(first)
		e.invite(first, w.mesh[1])
		w.run(first, "unpublish", "essays")
		e.put("lamps.txt", "Later")
		time.Sleep(15 * time.Second)
		between := time.Now().Format(time.RFC3339)
		time.Sleep(15 * time.Second)
		w.run(first, "publish", e.folder, "--as", "essays")
		time.Sleep(5 * time.Second)
		after := w.calm(first, w.mesh[1])
		w.fails(first, "unsure", "history", "restore", "essays", t.TempDir(), "--at", between)
		w.run(first, "history", "restore", "essays", t.TempDir(), "--at", after)
	})
}

func TestARekeyStopsAnErasureWhileTheFirstRouterIsOff(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, heir := newRing(t, 6)
		second, e := w.mesh[2], w.publishEssays(first)
		e.invite(first, second)
		e.put("lamps.txt", "Spoilt")
		w.settled(first, second)
		w.run(first, "history", "erase", "essays", "/")
		first.Kill()
		time.Sleep(3 * time.Minute)
		w.ctx = t.Context() // the world's own would run out
		(&office{world: w, editor: first}).recoverOn(heir)
		w.run(heir, "rekey", "essays")
		time.Sleep(time.Minute)
		if status, err := second.Output(w.ctx, "status"); err != nil || strings.Contains(status, "begins to erase") {
			t.Errorf("the thief's erasure still waits: %s %v", status, err)
		}
	})
}

func TestTwoRoutersAloneKeepAHistoryThroughANight(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w := newWorld(t, 2, [][2]int{{0, 1}})
		w.ctx = t.Context() // the world's own would run out
		first, second, restored := w.mesh[0], w.mesh[1], t.TempDir()
		e := w.publishEssays(first)
		e.invite(first, second)
		w.calm(first, second)
		first.Kill()
		time.Sleep(2 * time.Minute)
		night := time.Now().Format(time.RFC3339)
		time.Sleep(time.Minute)
		w.check(first.Start(w.ctx))
		w.calm(first, second)
		e.put("lamps.txt", "Spoilt")
		w.run(first, "history", "restore", "essays", restored, "--at", night)
		w.expectFiles(restored, map[string]string{"lamps.txt": "On lamps"})
		w.run(first, "history", "erase", "essays", "lamps.txt")
	})
}
