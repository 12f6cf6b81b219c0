package folder

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fsnotify/fsnotify"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/knownbug"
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
	for seed := range uint64(4) {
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
	h, outside := published(t, t.TempDir()), filepath.Join(t.TempDir(), "link")
	h.restPerFile = time.Millisecond
	must(t, os.Link(filepath.Join(h.Path, "a.txt"), outside))
	h.memory = memory{}
	time.Sleep(2 * disk.FineTick)
	ended := make(chan struct{})
	t.Cleanup(func() { <-ended })
	go func() {
		defer close(ended)
		h.Watch(t.Context())
	}()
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

func TestAnEditByALinkThatIsNewerThanTheLastWholeScanArrivesInTime(t *testing.T) {
	h, scanHinted := notified(t)
	for range 3 {
		time.Sleep(2 * disk.FineTick)
		scanned(t, h)
	}
	outside := filepath.Join(t.TempDir(), "link")
	must(t, os.Link(filepath.Join(h.Path, "scans/c.txt"), outside))
	must(t, os.WriteFile(outside, []byte("unseen"), 0o600))
	h.hints.take(h.hints.notifier.top, false)
	h.hints.addUntold()
	scanHinted()
	var breach error
	if !isAsOnDisk(h) {
		breach = errors.New("it waits for the next whole scan")
	}
	knownbug.Expect(t, "untold-edit-waits-for-whole-scan", breach)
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
		first.restPerFile = time.Second
		first.notePace(walk)
		siteOf(follower).holder.SetMemo(PacesMemo, first.Site.Holder().Memo(PacesMemo))
		began := time.Now()
		for range 100 {
			listOf(t, follower)
		}
		if took := time.Since(began) / 100; (took - walk).Abs() > walk/8 {
			t.Errorf("a list takes it %v", took)
		}
	})
}
