//go:build unix

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

// beyondBlur keeps a time that is restored well apart from any change.
const beyondBlur = 45 * time.Second

func TestARestoreIsUnsureOfWhatOnlyALostRouterHad(t *testing.T) {
	long.Test(t)
	for _, mishap := range []string{"lost", "put back", "replaced for a time"} {
		t.Run(mishap, func(t *testing.T) {
			inVirtualTime(t, func(t testing.TB) {
				w, first, heir := newRing(t, 6)
				w.ctx = t.Context() // the world's own would run out
				second, e, saved := w.mesh[2], w.publishEssays(first), filepath.Join(t.TempDir(), "saved")
				copied := e.invite(first, second)
				time.Sleep(beyondBlur)
				before := w.settled(first, second)
				time.Sleep(beyondBlur)
				first.Kill()
				w.check(os.CopyFS(saved, os.DirFS(first.Dir)))
				time.Sleep(20 * time.Second) // so the second router notes when it last heard
				second.Kill()
				editor, edited := first, e.folder
				if mishap == "replaced for a time" {
					editor, edited = heir, t.TempDir()
					w.write(filepath.Join(edited, "index.txt"), "Moved")
					(&office{world: w, editor: first}).recoverOn(heir)
					w.run(heir, "rekey", "essays")
					w.run(heir, "publish", edited, "--as", "essays")
				} else {
					w.check(first.Start(w.ctx))
				}
				w.write(filepath.Join(edited, "new.txt"), "New")
				time.Sleep(20 * time.Second)
				then := time.Now().Format(time.RFC3339)
				time.Sleep(20 * time.Second)
				editor.Kill()
				w.check(second.Start(w.ctx))
				switch mishap {
				case "lost":
					(&office{world: w, editor: first}).recoverOn(heir)
					first = heir
				case "put back":
					w.check(os.RemoveAll(first.Dir))
					w.check(os.CopyFS(first.Dir, os.DirFS(saved)))
					fallthrough
				default:
					w.check(first.Start(w.ctx))
				}
				if time.Sleep(30 * time.Second); mishap == "put back" {
					w.run(first, "confirm", "essays")
				} else {
					w.run(first, "rekey", "essays")
					w.run(first, "publish", e.folder, "--as", "essays")
					w.run(second, "holder", "join", w.run(first, "holder", "invite", "essays", second.Name), copied)
				}
				time.Sleep(25 * time.Second)
				after := w.settled(first, second)
				w.fails(first, "unsure", "history", "restore", "essays", t.TempDir(), "--at", then)
				w.run(first, "history", "restore", "essays", t.TempDir(), "--at", after)
				w.run(first, "history", "restore", "essays", t.TempDir(), "--at", before)
			})
		})
	}
}

func TestEachFolderKeepsItsHistoryUnderANewFirstRouter(t *testing.T) {
	long.Test(t)
	for _, name := range []string{"following", "forgotten", "joined first"} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t testing.TB) {
				w, first, heir := newRing(t, 6)
				w.ctx = t.Context() // the world's own would run out
				second, e, drafts, restored := w.mesh[2], w.publishEssays(first), t.TempDir(), t.TempDir()
				w.write(filepath.Join(drafts, "novel.txt"), "Chapter one")
				w.run(first, "serve", "essays", "8000", drafts)
				copied := e.invite(first, second)
				time.Sleep(beyondBlur)
				then := w.settled(first, second)
				time.Sleep(beyondBlur)
				w.run(first, "unpublish", e.folder)
				first.Kill()
				time.Sleep(20 * time.Second)
				if name == "forgotten" {
					w.run(second, "site", "forget", "essays")
				}
				(&office{world: w, editor: first}).recoverOn(heir)
				w.run(heir, "rekey", "essays")
				if name != "joined first" {
					w.run(heir, "serve", "essays", "8000", drafts)
				}
				w.run(second, "holder", "join", w.run(heir, "holder", "invite", "essays", second.Name), copied)
				w.run(heir, "serve", "essays", "8000", drafts)
				time.Sleep(5 * time.Second)
				w.run(heir, "history", "restore", "essays", restored, "--at", then)
				w.expectFiles(restored, map[string]string{"novel.txt": "Chapter one"})
			})
		})
	}
}

func TestAFolderOnANewPortHasNoOtherFoldersHistory(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, first, essays, drafts, settle := twoFolders(t)
		then, another := w.calm(first, w.mesh[1]), t.TempDir()
		time.Sleep(5 * time.Second) // a follower dates the end of a folder only by the last word before it
		w.run(first, "unpublish", essays)
		w.run(first, "unpublish", drafts)
		w.run(first, "serve", "essays", "8080", drafts)
		settle()
		for _, name := range []string{drafts, "essays"} {
			restored := t.TempDir()
			w.run(first, "history", "restore", name, restored, "--at", then)
			w.expectFiles(restored, map[string]string{"diary.txt": "Less so in drafts"})
		}
		w.write(filepath.Join(another, "diary.txt"), "Another")
		w.run(first, "serve", "essays", "8080", another)
		settle()
		restored := t.TempDir()
		_, err := first.Wick(w.ctx, "history", "restore", another, restored, "--at", then)
		w.expectFiles(restored, nil)
		offered := regexp.MustCompile(`folder (\w+), last in step on port 80 `).FindStringSubmatch(fmt.Sprint(err))
		if offered == nil {
			t.Fatal(err)
		}
		w.run(first, "history", "restore", "essays", restored, "--at", then, "--folder", offered[1], "--only", "diary.txt")
		w.expectFiles(restored, map[string]string{"diary.txt": "Less so in essays"})
	})
}
