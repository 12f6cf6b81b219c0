package folder

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fsnotify/fsnotify"
	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

// notified returns a first holder, and what has it scan by the hints for all that has happened so far.
func notified(t *testing.T) (h *Handler, scanHinted func()) {
	h, came, marks := published(t, t.TempDir()), make(chan struct{}, 1), 0
	h.hints.want(true, came)
	t.Cleanup(func() { h.hints.want(false, nil) })
	scanned(t, h)
	if !h.hints.want(true, came) {
		t.Skip("this disk or account has no notifications")
	}
	awaits := func(mark string) bool {
		h.hints.Lock()
		defer h.hints.Unlock()
		return h.hints.notifier != nil && !h.hints.names[mark]
	}
	return h, func() {
		marks++
		mark := fmt.Sprint("mark", marks)
		must(t, os.Symlink("nowhere", filepath.Join(h.Path, mark)))
		for awaits(mark) { // events come in order
			time.Sleep(time.Millisecond)
		}
		must(t, os.Remove(filepath.Join(h.Path, mark)))
		h.joinScan(withHashes).await(t.Context())
	}
}

func isAsOnDisk(h *Handler) bool {
	return string(listText(h.Site.Holder().Edition(), 0, nil)) == get(&Handler{Path: h.Path, Listed: true, Allowed: h.Allowed}, filelist.ListPath).Body.String()
}

func TestHintsAloneKeepTheEditionAsAWholeScanWould(t *testing.T) {
	long.Test(t)
	for seed := range uint64(8) {
		random, story := rand.New(rand.NewPCG(seed, 0)), ""
		h, scanHinted := notified(t)
		for range 40 {
			story += editAtRandom(random, h.Path) + "\n"
			time.Sleep(time.Duration(random.IntN(2)) * disk.FineTick)
			scanHinted()
			if !isAsOnDisk(h) {
				t.Fatalf("seed %d: the list is\n%safter\n%s", seed, listText(h.Site.Holder().Edition(), 0, nil), story)
			}
		}
	}
}

func TestAChangeArrivesWithoutItsHint(t *testing.T) {
	long.Test(t)
	for name, mend := range map[string]func(h *Handler){
		"a scan is asked for": func(h *Handler) { scanned(t, h) },
		"a reader finds it":   func(h *Handler) { get(h, "/scans/c.txt") },
		"the queue overflows": func(h *Handler) { h.hints.notifier.Errors <- fsnotify.ErrEventOverflow },
		"links are looked at": func(h *Handler) { h.hints.addUntold() },
		"there are none":      func(h *Handler) { h.hints.want(false, nil) },
	} {
		h, scanHinted := notified(t)
		outside := filepath.Join(t.TempDir(), "link")
		must(t, os.Link(filepath.Join(h.Path, "scans/c.txt"), outside))
		h.memory = memory{} // so that the link passes for no edit
		for range 3 {
			time.Sleep(2 * disk.FineTick)
			scanned(t, h)
		}
		must(t, os.WriteFile(outside, []byte("unseen"), 0o600))
		h.hints.take(h.hints.notifier.top, false)
		scanHinted()
		if isAsOnDisk(h) {
			t.Errorf("%s: a scan has looked where it had no hint", name)
		}
		mend(h)
		scanHinted()
		if !isAsOnDisk(h) {
			t.Errorf("%s: the edit has not arrived", name)
		}
	}
}

func TestWatchSweepsForWhatNoHintTells(t *testing.T) {
	long.Test(t)
	h, outside := published(t, t.TempDir()), filepath.Join(t.TempDir(), "link")
	h.sweepRest = time.Millisecond
	must(t, os.Link(filepath.Join(h.Path, "a.txt"), outside))
	h.memory = memory{}
	time.Sleep(2 * disk.FineTick)
	keepWatching(t, h)
	for h.memory.count() < len(archived) {
		time.Sleep(time.Millisecond)
	}
	must(t, os.WriteFile(outside, []byte("unseen"), 0o600))
	for !isAsOnDisk(h) {
		time.Sleep(50 * time.Millisecond)
	}
}

func TestADiskThatIsMountedNeedsNoHint(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	h, scanHinted := notified(t)
	point := filepath.Join(h.Path, "films")
	must(t, os.Mkdir(point, 0o700))
	scanHinted()
	must(t, syscall.Mount("tmpfs", point, "tmpfs", 0, ""))
	defer syscall.Unmount(point, syscall.MNT_DETACH) //nolint:errcheck // the namespace ends anyway
	put(t, h, "films/list.txt", "None yet")
	time.Sleep(2 * disk.FineTick)
	h.hints.addUntold()
	scanHinted()
	if !isAsOnDisk(h) {
		t.Error("its file has not arrived")
	}
}

// mapped returns a file's first byte, and what ends that mapping.
func mapped(t *testing.T, path string) (first *byte, unmap func()) {
	var system unix.Statfs_t
	must(t, unix.Statfs(path, &system))
	if system.Type != unix.EXT4_SUPER_MAGIC {
		t.Skip("other disks need not change a mapped file's times")
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	defer file.Close()
	mapping, err := syscall.Mmap(int(file.Fd()), 0, 1, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	must(t, err)
	unmap = sync.OnceFunc(func() { must(t, syscall.Munmap(mapping)) })
	t.Cleanup(unmap)
	return &mapping[0], unmap
}

func editByLink(t *testing.T, path string) {
	outside := filepath.Join(t.TempDir(), "link")
	must(t, os.Link(path, outside))
	must(t, os.WriteFile(outside, []byte("unseen"), 0o600))
}

// untoldArrives reports whether an edit to a file arrives with no whole scan. It comes after the folder has been left to rest.
func untoldArrives(t *testing.T, edit func(t *testing.T, h *Handler, path string, rest func())) bool {
	h, scanHinted := notified(t)
	look := func() {
		time.Sleep(2 * disk.FineTick)
		h.hints.addUntold()
		scanHinted()
	}
	edit(t, h, filepath.Join(h.Path, "scans/c.txt"), func() {
		look()
		h.memory = memory{} // so that no file counts as lately edited
		for range 3 {
			scanned(t, h)
			look()
		}
		h.hints.take(h.hints.notifier.top, false)
	})
	if h.hints.notifier.files == nil {
		t.Skip("this account has no further notifications")
	} else if isAsOnDisk(h) {
		t.Fatal("nothing was edited")
	}
	look()
	return isAsOnDisk(h)
}

func TestAnEditThatNoDirectoryTellsOfNeedsNoWholeScan(t *testing.T) {
	long.Test(t)
	for name, edit := range map[string]func(*testing.T, *Handler, string, func()){
		"by a new link": func(t *testing.T, _ *Handler, path string, rest func()) {
			rest()
			editByLink(t, path)
		},
		"by a link to a new file in a moved folder": func(t *testing.T, h *Handler, path string, rest func()) {
			put(t, h, "scans/new.txt", "new")
			rest()
			must(t, os.Rename(filepath.Dir(path), filepath.Join(h.Path, "moved")))
			rest()
			editByLink(t, filepath.Join(h.Path, "moved/new.txt"))
		},
		"by a link to a file that has replaced another": func(t *testing.T, _ *Handler, path string, rest func()) {
			must(t, os.WriteFile(path+".new", []byte("new"), 0o600))
			must(t, os.Rename(path+".new", path))
			rest()
			editByLink(t, path)
		},
		"by a mapping that has ended": func(t *testing.T, _ *Handler, path string, rest func()) {
			rest()
			first, unmap := mapped(t, path)
			*first = '!'
			unmap()
		},
		"by a mapping that outlasts a reader and a new name": func(t *testing.T, h *Handler, path string, rest func()) {
			first, _ := mapped(t, path)
			get(h, "/scans/c.txt")
			must(t, os.Rename(path, path+".txt"))
			rest()
			*first = '!'
		},
	} {
		t.Run(name, func(t *testing.T) {
			if !untoldArrives(t, edit) {
				t.Error("it has not arrived")
			}
		})
	}
}

func withNoSpareWatch(t *testing.T) {
	spareWatches().Add(-1 << 40)
	t.Cleanup(func() { spareWatches().Add(1 << 40) })
}

func TestAnEditByAMappingNeedsNoWatchOnItsFile(t *testing.T) {
	withNoSpareWatch(t)
	if !untoldArrives(t, func(t *testing.T, _ *Handler, path string, rest func()) {
		first, _ := mapped(t, path)
		must(t, os.Rename(path, path+".txt"))
		rest()
		*first = '!'
	}) {
		t.Error("it has not arrived")
	}
}

func TestFilesThatWereOnlyReadAreNotSuspected(t *testing.T) {
	h, _ := notified(t)
	_, err := os.ReadFile(filepath.Join(h.Path, "scans/c.txt"))
	must(t, err)
	if names := h.hints.notifier.files.suspects(); len(names) > 0 {
		t.Errorf("it suspects %q", names)
	}
}

func TestAnEditThatLinuxCannotReportArrivesInTime(t *testing.T) {
	long.Test(t)
	withNoSpareWatch(t)
	h := published(t, t.TempDir())
	for i := range 100_000 { // by which it takes the folder for a large one
		h.memory.put(fmt.Sprint("more/", i), facts{Stamp: disk.Stamp{File: 1}})
	}
	h.memory.pruned = h.memory.count()
	time.Sleep(2 * disk.FineTick)
	h.memory.known.Delete("scans/c.txt") // so that it does not count as lately edited
	keepWatching(t, h)
	time.Sleep(2 * leastScanRest)
	editByLink(t, filepath.Join(h.Path, "scans/c.txt"))
	expectArrival(t, h, "scans/c.txt", "unseen")
}

// promisedLag is how soon a second router is to have an edit.
const promisedLag = 15 * time.Second

func expectArrival(t *testing.T, h *Handler, name, text string) {
	t.Helper()
	for began := time.Now(); h.Site.Holder().Edition().At(h.pathOf(name)).Kept().Sum != sha256.Sum256([]byte(text)); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > promisedLag {
			t.Fatal("the edit has not arrived")
		}
	}
}

func keepWatching(t *testing.T, h *Handler) {
	ended := make(chan struct{})
	t.Cleanup(func() { <-ended })
	go func() {
		defer close(ended)
		h.Watch(t.Context())
	}()
}

func TestAnAgreementThatIsTakenBackNeedsNoHint(t *testing.T) {
	h, scanHinted := notified(t)
	allowed := true
	h.Allowed = func(string, int64, func(filelist.Sum) bool) bool { return allowed }
	put(t, h, "scans/signed", signed)
	time.Sleep(2 * disk.FineTick)
	scanHinted()
	allowed = false
	if isAsOnDisk(h) {
		t.Fatal("the file was never published")
	}
	h.Rejudge()
	scanHinted()
	if !isAsOnDisk(h) {
		t.Error("the file is still published")
	}
}

func TestAFollowerTakesAsLongForAListAsTheFirstHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const walk = 3 * time.Second
		first := published(t, t.TempDir())
		follower := followerOf(t, first)
		first.sweepRest = time.Second
		first.notePace(walk)
		siteOf(follower).holder.SetMemo(PacesMemo, first.Site.Holder().Memo(PacesMemo))
		siteOf(follower).other = nil // or it would have that scan
		began := time.Now()
		for range 100 {
			listOf(t, follower)
		}
		if took := time.Since(began) / 100; (took - walk).Abs() > walk/8 {
			t.Errorf("a list takes it %v", took)
		}
	})
}

func TestAWriteThatKeepsItsStampArrivesAtOnce(t *testing.T) {
	long.Test(t)
	h := published(t, t.TempDir())
	h.slow.busy.Store(true) // as in a large folder, where the file's turn is far off
	h.hints.sharedAt = time.Now()
	time.Sleep(2 * disk.FineTick)
	h.memory = memory{}
	scanned(t, h)
	keepWatching(t, h)
	for watching := false; !watching; time.Sleep(time.Millisecond) {
		h.hints.Lock()
		watching = h.hints.notifier != nil
		h.hints.Unlock()
	}
	scanned(t, h)
	h.Site.Change(func(*edition.Holder) { editUnseen(t, h, "a.txt") }) // which holds up the next scan
	expectArrival(t, h, "a.txt", strings.Repeat("x", 2*alwaysRead))
}

func TestToConfirmFindsAnEditThatLeavesNoTrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := published(t, t.TempDir())
		put(t, h, "a.txt", "first")
		settle(t, h)
		sum := editUnseen(t, h, "a.txt")
		settle(t, h)
		_, err := h.Confirm(t.Context())
		if must(t, err); h.Site.Holder().Edition().At(h.pathOf("a.txt")).Kept().Sum != sum {
			t.Error("the site still has the old bytes")
		}
	})
}

func TestAnEditThatLeavesNoTraceArrivesInTime(t *testing.T) {
	var breach error
	synctest.Test(t, func(t *testing.T) {
		h := published(t, t.TempDir())
		patch(t, filepath.Join(h.Path, "film"), 32<<20, 0, 'a')
		keepWatching(t, h)
		time.Sleep(2*leastSlowRest + leastScanRest/2)
		sum := editUnseen(t, h, "a.txt")
		time.Sleep(promisedLag)
		if h.Site.Holder().Edition().At(h.pathOf("a.txt")).Kept().Sum != sum {
			breach = errors.New("it waits for its turn to be hashed")
		}
	})
	knownbug.Expect(t, "traceless-edit-waits-for-hashing", breach)
}
