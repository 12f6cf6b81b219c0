//go:build unix

package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/history"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

func TestAnEditThatUndoesWhatAnOldDirectoryHasMissedReachesReaders(t *testing.T) {
	long.Test(t)
	var breach error
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 6)
		second, e := w.mesh[2], w.publishEssays(first)
		e.invite(first, second)
		w.inStep(first, second)
		putBack := w.copyDisk(first)
		e.put("lamps.txt", "Too candid")
		w.calm(first, second)
		first.Kill()
		e.put("lamps.txt", "On lamps")
		putBack()
		time.Sleep(time.Minute)
		w.tells(first, "wick confirm", "status")
		if got, _ := reader.Forgetful().Get(w.ctx, "socks5h", "http://"+e.main+"/lamps.txt"); string(got) == "Too candid" {
			breach = errors.New("readers get the text that was withdrawn")
		}
	})
	knownbug.Expect(t, "undo-beside-an-old-directory-is-unseen", breach)
}

func TestARenewedCopyLeavesTheSecondRouterToItsOriginal(t *testing.T) {
	long.Test(t)
	var breach error
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 7)
		w.lastFor(10 * time.Minute)
		second, friend, twin, e := w.mesh[2], w.mesh[4], w.mesh[5], w.publishEssays(first)
		copied := e.invite(first, second)
		w.inStep(first, second)
		first.Kill()
		twin.Kill()
		w.check(os.Rename(twin.Dir, twin.Dir+".former"))
		w.tool("cp", "-a", first.Dir, twin.Dir)
		w.tool("cp", filepath.Join(twin.Dir+".former", "config.toml"), twin.Dir)
		w.run(friend, "friend", "add", "twin", w.run(twin, "renew"))
		w.run(twin, "friend", "add", "near", w.run(friend, "card"))
		own := filepath.Join(w.TempDir(), "essays")
		w.tool("cp", "-a", e.folder, own)
		w.check(twin.Start(w.ctx))
		time.Sleep(time.Minute)
		w.run(twin, "publish", own, "--as", "essays")
		w.check(first.Start(w.ctx))
		time.Sleep(time.Minute)
		e.put("lamps.txt", "Edited at the original")
		time.Sleep(2 * time.Minute)
		if text, _ := os.ReadFile(filepath.Join(copied, "lamps.txt")); string(text) != "Edited at the original" {
			breach = errors.New("the original's second router misses its edit")
		}
	})
	knownbug.Unsteady(t, "renewed-copy-takes-the-second-router", breach)
}

func TestAWithdrawnTextIsNotLeftReadableAtASecondRouter(t *testing.T) {
	long.Test(t)
	var breach error
	inVirtualTime(t, func(t testing.TB) {
		d := newWithdrawal(t)
		earlier, _ := filepath.Glob(filepath.Join(d.copied, mirror.BinFolder, "*", "*", "lamps.txt"))
		for _, path := range earlier {
			if text, _ := os.ReadFile(path); string(text) == "On lamps" {
				breach = errors.New("its bin has the text, and no key is needed to read that")
			}
		}
	})
	knownbug.Expect(t, "bins-stay-readable", breach)
}

func TestASiteThatAScriptBeginsLeavesNoKeyOnTheRouter(t *testing.T) {
	long.Test(t)
	var breach error
	inVirtualTime(t, func(t testing.TB) {
		w, owner, _ := newRing(t, 4)
		w.publishEssays(owner)
		if _, err := owner.Wick(w.ctx, "keys", "phrase"); err == nil {
			breach = errors.New("its disk gives the phrase")
		}
	})
	knownbug.Expect(t, "keys-stay-on-the-router", breach)
}

func TestAnErasureLeavesTheTextOfAnEarlierNameThatRelease07HasSealed(t *testing.T) {
	long.Test(t)
	var breach error
	inVirtualTime(t, func(t testing.TB) {
		d := newWithdrawal(t)
		d.world.write(filepath.Join(d.folder, "draft.txt"), strings.Repeat("A long text. ", 100_000))
		then := d.calm(d.first, d.second)
		d.check(os.Rename(filepath.Join(d.folder, "draft.txt"), filepath.Join(d.folder, "novel.txt")))
		d.calm(d.first, d.second)
		d.passDays(history.SealDays+2, d.mesh...)
		sealed, _ := filepath.Glob(filepath.Join(d.copied, mirror.SealedFolder, "*", "*", "*"))
		for _, path := range sealed { // 0.7.0 wrote no need
			text, _ := os.ReadFile(path)
			kept, _, _ := strings.Cut(string(text), "needs ")
			d.world.write(path, kept)
		}
		d.removeLabels(d.copied)
		d.check(os.Remove(filepath.Join(d.folder, "novel.txt")))
		d.calm(d.first, d.second)
		d.says(d.first, 1, "also takes the text of draft.txt", "history", "erase", "essays", "novel.txt")
		restore := []string{"history", "restore", "essays", t.TempDir(), "--at", then, "--only", "draft.txt"}
		d.run(d.first, restore...)
		d.passDays(history.ErasureDays+1, d.mesh...)
		restore[3] = t.TempDir()
		_, breach = d.first.Wick(d.ctx, restore...)
	})
	knownbug.Expect(t, "erasure-takes-an-earlier-names-text", breach)
}
