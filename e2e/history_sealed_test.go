//go:build unix

package e2e

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/history"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
)

// passDays lets days pass while all routers are off, and then starts some.
func (w *world) passDays(days int, starting ...*localmesh.Router) {
	for _, r := range w.mesh {
		r.Kill()
	}
	time.Sleep(time.Duration(days) * 24 * time.Hour)
	w.ctx = w.Context() // the world's own has run out
	for _, r := range starting {
		w.check(r.Start(w.ctx))
	}
	time.Sleep(30 * time.Second)
}

// expectNoTrace looks for words in the names and contents of all files in a folder.
func (w *world) expectNoTrace(folder string, words ...string) {
	w.Helper()
	w.check(filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error {
		text, _ := os.ReadFile(path) // a folder has none
		for _, word := range words {
			if bytes.Contains(text, []byte(word)) || strings.Contains(path[len(folder):], word) {
				w.Errorf("%s shows %q", path, word)
			}
		}
		return err
	}))
}

// removeLabels leaves a copy's sealed versions as release 0.7.0 has written them.
func (w *world) removeLabels(copied string) {
	sealed, _ := filepath.Glob(filepath.Join(copied, mirror.SealedFolder, "*", "*", "*"))
	for _, path := range sealed {
		text, err := os.ReadFile(path)
		w.check(err)
		line, content, _ := strings.Cut(string(text), "\n")
		w.write(path, strings.Fields(line)[0]+"\n"+content)
	}
}

func TestAnOldVersionIsSealedAndComesBackWithTheSitesKey(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 4)
		second, e, keys := w.mesh[1], w.publishEssays(first), filepath.Join(t.TempDir(), "keys.age")
		e.put("novel.txt", "The good version")
		copied := e.invite(first, second)
		then := w.calm(first, second)
		e.put("novel.txt", "Rubbish")
		e.put("later.txt", "A later text")
		w.settled(first, second)
		e.put("later.txt", "Edited")
		w.settled(first, second)
		w.run(first, "keys", "remove", keys, "--key-file", keys+".key")
		withKeys := []string{"--keys", keys, "--key-file", keys + ".key"}

		w.passDays(history.SealDays+2, second) // with no holder to follow
		w.expectNoTrace(copied, "The good version", "A later text")
		w.passDays(0, w.mesh...)
		restore := []string{"history", "restore", "essays", t.TempDir(), "--at", then}
		w.fails(first, "add --phrase or --keys", restore...)
		w.fails(second, "add --phrase or --keys", restore...)
		w.run(first, append(restore, withKeys...)...)
		w.expectFiles(restore[3], map[string]string{"lamps.txt": "On lamps", "novel.txt": "The good version"})
		w.tells(first, "16 B "+second.Name+" (sealed)", append([]string{"history", "essays"}, withKeys...)...)

		erase := []string{"history", "erase", "essays", "novel.txt"}
		w.fails(first, "cannot tell whether the same text stays under another path", erase...)
		w.run(first, append(erase, "--cancel")...)
		w.removeLabels(copied)
		w.fails(first, "any sealed version of that path stays", erase...)
		w.run(first, append(erase, withKeys...)...)
		w.hastenErasures(copied)
		time.Sleep(10 * time.Second)
		listed, err := first.Output(w.ctx, append([]string{"history", "essays"}, withKeys...)...)
		if err != nil || strings.Contains(listed, "novel.txt") || !strings.Contains(listed, "(sealed)") {
			t.Errorf("the wrong versions are left: %s %v", listed, err)
		}
		if w.run(second, "history", "erase", "essays", "/", "--now"); (&mirror.Copy{Folder: copied}).Bin().Bytes != 0 {
			t.Error("a sealed version is left")
		}
	})
}

func TestABinIsSealedInAFolderThatIsNoLongerACopy(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 4)
		second, e, restored := w.mesh[1], w.publishEssays(first), t.TempDir()
		e.put("diary.txt", "Withdrawn")
		copied := e.invite(first, second)
		then := w.calm(first, second)
		w.check(os.Remove(filepath.Join(e.folder, "diary.txt")))
		w.settled(first, second)
		(&office{world: w, editor: first}).recoverOn(second)
		w.run(second, "rekey", "essays")
		w.passDays(history.SealDays+2, w.mesh[1:]...)
		w.expectNoTrace(filepath.Join(copied, mirror.BinFolder), "diary", "Withdrawn")
		w.run(second, "history", "restore", "essays", restored, "--at", then)
		w.expectFiles(restored, map[string]string{"lamps.txt": "On lamps", "diary.txt": "Withdrawn"})
	})
}
