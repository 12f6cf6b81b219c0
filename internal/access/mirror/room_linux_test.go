package mirror

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/isolate"
)

// onSmallDisk puts the copy on a real disk of a few mebibytes, and returns its top.
func (s *scene) onSmallDisk(options string) string {
	top := s.TempDir()
	must(s, unix.Mount("tmpfs", top, "tmpfs", 0, options))
	s.Cleanup(func() { must(s, unix.Unmount(top, unix.MNT_DETACH)) })
	s.copy, s.site.Editions = filepath.Join(top, "copy"), &countedEditions{}
	return top
}

// countedEditions numbers each list anew, so that each must be written before it changes a file.
type countedEditions struct{ oneEdition }

func (*countedEditions) Edition(_, tag string) (string, error) { return fmt.Sprintf("00%x", tag), nil }

func TestAFullFollowerTakesChangesAndRecoversOnceTheSiteFits(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	s := newScene(t, files{"old": bulk("old", 4), "page": "1"})
	s.onSmallDisk("size=6m")
	m := s.deleting()
	await := s.follow(m)
	await(files{"old": bulk("old", 4), "page": "1"})
	write(t, s.site.Path, files{".new": bulk("new", 4)})
	must(t, os.Rename(filepath.Join(s.site.Path, ".new"), filepath.Join(s.site.Path, "new")))
	for end := time.Now().Add(time.Minute); m.Progress().Received < 5<<20 && time.Now().Before(end); {
		time.Sleep(5 * time.Millisecond)
	}
	write(t, s.site.Path, files{"page": "2"})
	await(files{"old": bulk("old", 4), "page": "2"})
	s.drop("old")
	await(files{"new": bulk("new", 4), "page": "2"})
	if m.Bin().Erased.IsZero() {
		t.Error("nobody is told that the bin gave way")
	}
}

func TestAMirrorReplacesASiteThatFitsItsDiskOnlyOnce(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	s := newScene(t, nil)
	s.onSmallDisk("size=7m")
	for edition := range 3 {
		for name := range 5 {
			write(t, s.site.Path, files{fmt.Sprint(name): bulk(fmt.Sprint(edition, name), 1)})
		}
		s.sync(s.deleting())
		s.expect(read(t, s.site.Path))
	}
}

func TestAFollowerGoesOnOnceAnotherProgramFreesTheDisk(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	s := newScene(t, files{"page": "1"})
	top := s.onSmallDisk("size=2m")
	s.sync(s.deleting())
	free, _, err := disk.Room(top)
	must(t, err)
	write(t, top, files{"other": noise(1, int(free)-blockSize)})
	write(t, s.site.Path, files{"page": "2"})
	ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
	defer stop()
	s.deleting().Follow(ctx, func(_ Result, err error) {
		if err == nil {
			stop()
		} else if err := os.RemoveAll(filepath.Join(top, "other")); err != nil {
			t.Error(err)
		}
	})
	s.expect(files{"page": "2"})
	if _, err := os.Stat(filepath.Join(top, "other")); err == nil {
		t.Error("the disk was never full")
	}
}

func TestAFileThatKeepsChangingUsesUpNoDisksInodes(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	s := newScene(t, nil)
	top := s.onSmallDisk("size=64m,nr_inodes=400")
	for i := range 280 {
		write(t, top, files{fmt.Sprint("other", i): ""})
	}
	for i := range 60 {
		write(t, s.site.Path, files{"log": fmt.Sprint(i)})
		s.sync(s.deleting())
		if free, _ := disk.FileRoom(top); free < 35 {
			t.Fatalf("after %d versions, the disk can take %d more files", i, free)
		}
	}
}
