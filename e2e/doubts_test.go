package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/long"
)

func TestARebuiltPageIsServedIfNoRouterHasTheLongerOne(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 6)
		second := w.mesh[2]
		e := w.publishEssays(first)
		e.put("wicks.txt", "On wicks")
		e.invite(first, second)
		w.inStep(first, second)
		time.Sleep(15 * time.Second) // a folder that has only just been published is always believed
		second.Kill()
		e.put("wicks.txt", "On wicks, at some length")
		w.reads(reader, e.main, "wicks.txt", "On wicks, at some length")
		w.check(first.Signal(syscall.SIGTERM))
		<-first.Exited()
		w.check(os.Rename(e.folder, e.folder+"-old"))
		e.put("lamps.txt", "On lamps")
		e.put("wicks.txt", "On wicks, in short")
		w.check(first.Start(w.ctx))
		w.check(second.Start(w.ctx))
		time.Sleep(time.Minute)
		w.reads(reader, e.main, "wicks.txt", "On wicks, in short")
	})
}

func TestATruncatedPageStaysInDoubtWhileTheCopysDiskIsAway(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 6)
		second := w.mesh[2]
		e := w.publishEssays(first)
		e.put("wicks.txt", "On wicks, at some length")
		disk := filepath.Dir(e.invite(first, second))
		w.inStep(first, second)
		time.Sleep(15 * time.Second)
		w.check(first.Signal(syscall.SIGTERM))
		<-first.Exited()
		w.check(os.Rename(disk, disk+"-unplugged"))
		w.check(os.Rename(e.folder, e.folder+"-lost"))
		e.put("lamps.txt", "On lamps")
		e.put("wicks.txt", "On wicks, at s")
		w.check(first.Start(w.ctx))
		time.Sleep(time.Minute)
		w.check(os.Rename(disk+"-unplugged", disk))
		time.Sleep(15 * time.Second)
		if got, _ := reader.Forgetful().Get(w.ctx, "socks5h", "http://"+e.main+"/wicks.txt"); string(got) == "On wicks, at s" {
			t.Error("readers get the truncated page")
		}
		if kept, err := os.ReadFile(filepath.Join(disk, "essays", "wicks.txt")); string(kept) != "On wicks, at some length" {
			t.Errorf("the copy has %q, %v", kept, err)
		}
	})
}

func TestASiteWithNoSecondRouterIsNotToldToFetchFromOne(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, owner, reader := newPair(t)
		e := w.publishEssays(owner)
		draft := filepath.Join(e.folder, "draft.txt")
		var saved time.Time
		for _, text := range []string{"The first draft", "A second draft, which is worse"} {
			e.put("draft.txt", text)
			if info, err := os.Stat(draft); err == nil && saved.IsZero() {
				saved = info.ModTime().Add(-time.Hour)
				w.check(os.Chtimes(draft, saved, saved))
			}
			time.Sleep(5 * time.Second)
			w.run(reader, "mirror", e.main, t.TempDir())
		}
		e.put("draft.txt", "The first draft")
		w.check(os.Chtimes(draft, saved, saved))
		namesDraft := func(p string) bool { return strings.Contains(p, "draft.txt") }
		w.check(owner.Await(w.ctx, func(s control.Status) bool { return slices.ContainsFunc(s.Problems, namesDraft) }))
		if said := strings.Join(w.status(owner).Problems, "\n"); strings.Contains(said, "wick mirror") || !strings.Contains(said, "wick confirm") {
			t.Errorf("the advice is %q", said)
		}
	})
}
