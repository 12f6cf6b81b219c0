package play

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"lanternwick.org/wick/audit/record"
)

// This file plays a member who gets files back from a site's followers.

const recallGap = 2 * time.Second

func (r *router) copyFolder(ctx context.Context) error {
	defer r.setResting(false)
	return exec.CommandContext(ctx, "cp", "-a", r.holding("site"), r.folder("old")).Run()
}

func (r *router) putFolderBack() error {
	r.note(record.LostFolder, 0, "")
	return errors.Join(os.RemoveAll(r.holding("site")), os.Rename(r.folder("old"), r.holding("site")))
}

func (r *router) setResting(resting bool) {
	r.editing.Lock()
	defer r.editing.Unlock()
	r.resting = resting
}

// settle stops the random edits, and waits until wick says that a follower has them all. None may be lost from then on.
func (r *router) settle(ctx context.Context) error {
	r.setResting(true)
	type holder struct {
		InStep bool `json:"in_step"`
	}
	for r.running(ctx, pollGap) {
		var status struct{ Blocks []struct{ Holders []holder } }
		text, err := r.output(ctx, "", "status", "--json")
		if err := errors.Join(err, json.Unmarshal([]byte(text), &status)); err != nil {
			return err
		}
		for _, block := range status.Blocks {
			if slices.Contains(block.Holders, holder{InStep: true}) {
				return nil
			}
		}
	}
	return fmt.Errorf("router %d has no follower in step", r.id)
}

// fetchBack mirrors the site into its own folder until that succeeds, and then lets the edits go on.
func (r *router) fetchBack(ctx context.Context) {
	r.dropHeldBack()
	for r.noteRestoration(ctx, 0, r.holding("site"), "mirror", r.folderAddress(r.id, record.Main), r.holding("site")) != nil {
		if !r.running(ctx, recallGap) {
			return
		}
	}
	r.setResting(false)
}

// dropHeldBack removes a note that names its author. No follower has had it, so a mirror rightly leaves it where it is.
func (r *router) dropHeldBack() {
	path := filepath.Join(r.holding("site"), "note.md")
	if text, _ := os.ReadFile(path); bytes.HasPrefix(text, []byte("---\nauthor:")) { // it may be gone
		_ = os.Remove(path) // if it stays, the check fails
	}
}

// keepRecalling restores the site as of random earlier times, each into an empty folder.
func (r *router) keepRecalling(ctx context.Context) {
	r.clients.Go(func() {
		for r.running(ctx, recallGap) {
			if run := r.current(); run != nil {
				at, folder := (r.zero + rand.N(r.clock.now()-r.zero)).Truncate(time.Second), r.folder("then")
				args := []string{"history", "restore", blockName(r.id), folder, "--at", time.Unix(0, int64(at)).Format(time.RFC3339)}
				_ = r.noteRestoration(run.life, at, folder, args...) // it is on record
				_ = os.RemoveAll(folder)                             // what stays shows in the next
			}
		}
	})
}

func (r *router) noteRestoration(ctx context.Context, at record.Time, folder string, args ...string) error {
	got := record.Restoration{Copy: record.Copy{Begin: r.clock.now(), Reader: r.id, Host: r.hosts[r.id]}, At: at}
	said, err := r.command(ctx, nil, args...).CombinedOutput()
	if err != nil {
		got.Error = err.Error()
	}
	got.End, got.Said, got.Files = r.clock.now(), string(said), filesIn(folder)
	r.record.Add(record.Entry{Restoration: &got})
	return err
}
