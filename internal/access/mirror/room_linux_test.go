package mirror

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/long"
)

// mountDisk puts a real disk of a few mebibytes at a path.
func mountDisk(t *testing.T, path, options string) string {
	must(t, os.MkdirAll(path, 0o700))
	must(t, unix.Mount("tmpfs", path, "tmpfs", 0, options))
	t.Cleanup(func() { must(t, unix.Unmount(path, unix.MNT_DETACH)) })
	return path
}

// onSmallDisk puts the copy on such a disk, and returns its top. The site names each list, so that it must be written before it changes a file.
func (s *scene) onSmallDisk(options string) string {
	top := mountDisk(s.T, s.TempDir(), options)
	s.copy = filepath.Join(top, "copy")
	s.name()
	return top
}

func TestAFullFollowerTakesChangesAndRecoversOnceTheSiteFits(t *testing.T) {
	long.Test(t)
	if !isolate.Test(t) {
		return
	}
	onStage(t, func(s *stage) {
		f := s.follower(filepath.Join(mountDisk(s.T, s.TempDir(), "size=6m"), "copy"))
		s.put(files{"old": bulk("old", 4), "page": "1"})
		f.expect(files{"old": bulk("old", 4), "page": "1"})
		s.put(files{"new": bulk("new", 4)})
		then := s.put(files{"page": "2"})
		f.expect(files{"old": bulk("old", 4), "page": "2"})
		if status := f.Status(); status.Lacking != 1 || !disk.Full(status.Failed["new"]) {
			s.Errorf("%+v", status)
		}
		s.delete("old")
		f.expect(files{"page": "2"})
		if s.expectPast(then, files{"old": bulk("old", 4), "page": "2"}); !f.Cramped() {
			s.Error("nobody is asked")
		}
		s.change(func(h *edition.Holder) { h.AcceptLosses(0) })
		time.Sleep(time.Minute)
		if f.Cramped() {
			s.Error("it still asks")
		}
		f.expect(files{"new": bulk("new", 4), "page": "2"})
		if _, err := os.Stat(filepath.Join(f.Folder, erasedFile)); err != nil {
			s.Error("nobody is told that the bin gave way")
		}
	})
}

func TestABinKeepsAReplacedFileOnAFullDiskUntilALaterConfirmation(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	onStage(t, func(s *stage) {
		f := s.follower(filepath.Join(mountDisk(s.T, s.TempDir(), "size=6m"), "copy"))
		site := files{"old": bulk("old", 4)}
		then := s.put(site)
		s.change(func(h *edition.Holder) { h.AcceptLosses(0) })
		s.put(files{"old": "cut"})
		s.put(files{"new": bulk("new", 4)})
		time.Sleep(2 * time.Minute)
		s.expectPast(then, site)
		if !f.Cramped() {
			s.Error("nobody is asked")
		}
		s.change(func(h *edition.Holder) { h.AcceptLosses(0) })
		time.Sleep(time.Minute)
		f.expect(files{"old": "cut", "new": bulk("new", 4)})
	})
}

func TestALargeLossGivesWayToNothingUntilItIsConfirmed(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	for _, inodes := range []bool{false, true} {
		onStage(t, func(s *stage) {
			top := mountDisk(s.T, s.TempDir(), "size=6m,nr_inodes=100")
			f, site := s.follower(filepath.Join(top, "copy")), files{"page": "1", "a": bulk("a", 1), "d/b": bulk("b", 1), "e/c": bulk("c", 1)}
			then := s.put(site)
			free, _, err := disk.Room(top)
			must(s, err)
			write(s, top, files{"other": noise(1, int(free))})
			for left := filesLeft(s.T, top); inodes && left > 3; left-- {
				write(s, top, files{fmt.Sprint(left): ""})
			}
			s.delete("a", "d/b", "e/c")
			s.put(files{"film": bulk("film", 1)})
			s.expectPast(then, site)
			if !f.Cramped() {
				s.Error("nobody is asked")
			}
			if !inodes {
				s.change(func(h *edition.Holder) { h.AcceptLosses(0) })
				time.Sleep(time.Minute)
				f.expect(files{"page": "1", "film": bulk("film", 1)})
			}
		})
	}
}

func TestAFollowerGoesOnOnceAnotherProgramFreesTheDisk(t *testing.T) {
	long.Test(t)
	if !isolate.Test(t) {
		return
	}
	onStage(t, func(s *stage) {
		top := mountDisk(s.T, s.TempDir(), "size=2m")
		f := s.follower(filepath.Join(top, "copy"))
		s.put(files{"page": "1"})
		free, _, err := disk.Room(top)
		must(s, err)
		write(s, top, files{"other": noise(1, int(free))})
		s.put(files{"page": "2"})
		time.Sleep(time.Hour)
		f.expect(files{"page": "1"})
		must(s, os.Remove(filepath.Join(top, "other")))
		time.Sleep(2 * defaultPoll)
		f.expect(files{"page": "2"})
	})
}

func TestAMirrorFillsADiskThatIsMountedInItsFolder(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	s := newScene(t, files{"scans/page": "a page", "scans/old": "old", "scans/edited": "theirs", "twin": "a page", "moved": "moved"})
	mountDisk(t, filepath.Join(s.copy, "scans"), "")
	write(t, s.copy, files{"scans/edited": "mine"})
	s.sync(s.deleting())
	s.rename("moved", "scans/moved")
	s.drop("scans/old")
	write(t, s.site.Path, files{"scans/page": "later"})
	m := s.deleting()
	if got := s.sync(m); got.Received != 5 || got.Replaced != 1 {
		t.Errorf("%+v", got)
	}
	s.expect(read(t, s.site.Path))
	if inner := read(t, filepath.Join(s.copy, "scans", BinFolder)); len(inner) != 2 || m.Bin().Files != 3 || len(m.Changed()) != 1 {
		t.Errorf("its own bin has %q, of %+v, and %q are set aside", inner, m.Bin(), m.Changed())
	}
}

func TestAConfirmedBinGivesWayOldestFirstAndOnlyToWhatFits(t *testing.T) {
	long.Test(t)
	if !isolate.Test(t) {
		return
	}
	onStage(t, func(s *stage) {
		f := s.follower(filepath.Join(mountDisk(s.T, s.TempDir(), "size=8m"), "copy"))
		s.put(files{"c": bulk("3", 2), "b": bulk("2", 2), "a": bulk("1", 2), "page": "1"})
		for _, name := range []string{"c", "b", "a"} {
			s.delete(name)
		}
		s.change(func(h *edition.Holder) { h.AcceptLosses(0) })
		s.put(files{"huge": bulk("huge", 9)})
		f.expect(files{"page": "1"})
		f.expectBin("c=3       ", "b=2       ", "a=1       ")
		s.put(files{"film": bulk("film", 3)}, "huge")
		f.expect(files{"page": "1", "film": bulk("film", 3)})
		f.expectBin("b=2       ", "a=1       ")
		if _, err := os.Stat(filepath.Join(f.Folder, erasedFile)); err != nil {
			s.Error("nobody is told")
		}
	})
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
		_, _ = s.deleting().Sync(t.Context()) // it may stop
		if free := filesLeft(t, top); free < 35 {
			t.Fatalf("after %d versions, the disk can take %d more files", i, free)
		}
	}
}

func TestAFollowerKeepsEveryVersionAndAsksBeforeTheLastInodes(t *testing.T) {
	long.Test(t)
	if !isolate.Test(t) {
		return
	}
	onStage(t, func(s *stage) {
		top := mountDisk(s.T, s.TempDir(), "size=64m,nr_inodes=400")
		f := s.follower(filepath.Join(top, "copy"))
		s.put(files{"log": "first"})
		for i := range 250 {
			s.put(files{"log": fmt.Sprint(i)})
		}
		oldest, _ := filepath.Glob(filepath.Join(f.Folder, BinFolder, "*", "*", "log"))
		if text, _ := os.ReadFile(oldest[0]); string(text) != "first" {
			s.Errorf("the bin begins with %q", text)
		}
		if free := filesLeft(s.T, top); free < 35 || !f.Cramped() {
			s.Fatalf("the disk can take %d more files, and the member is asked: %v", free, f.Cramped())
		}
		s.change(func(h *edition.Holder) { h.AcceptLosses(0) })
		time.Sleep(time.Minute)
		f.expect(files{"log": "249"})
	})
}

func filesLeft(t *testing.T, top string) int {
	var figures unix.Statfs_t
	must(t, unix.Statfs(top, &figures))
	return int(figures.Ffree)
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

func TestAFullDiskStrandsAVersionAtItsName(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	onStage(t, func(s *stage) {
		f := s.follower(filepath.Join(mountDisk(s.T, s.TempDir(), "size=6m"), "copy"))
		s.put(files{"diary": bulk("old", 4), "page": "1"})
		s.put(files{"diary": bulk("new", 4)})
		diary, _ := f.Has("diary")
		_, failed, stranded := f.Stranded(diary)
		if lacking, known := f.OutOfStep(9); !known || fmt.Sprint(lacking) != "[diary]" || !failed || !stranded {
			s.Errorf("%q are out of step, and the diary is stranded: %v, %v", lacking, stranded, failed)
		}
	})
}
