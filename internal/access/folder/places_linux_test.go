package folder

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/foreigndisk"
	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/long"
)

func TestAFolderWhoseDiskIsNotMountedIsMissing(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	for name, c := range map[string]struct {
		mountAt string // from the site's top
		bind    bool
		whole   bool
	}{
		"the top":            {".", false, true},
		"above the top":      {"..", false, true},
		"a subfolder":        {"scans", false, false},
		"from the same disk": {"scans", true, false},
	} {
		t.Run(name, func(t *testing.T) {
			site := filepath.Join(t.TempDir(), "disk", "site")
			point, source := filepath.Join(site, c.mountAt), t.TempDir()
			fill(t, site, "scans/stray.txt") // which the mount hides
			if !c.bind {
				must(t, syscall.Mount("tmpfs", source, "tmpfs", 0, ""))
				defer syscall.Unmount(source, 0) //nolint:errcheck // the namespace ends anyway
			}
			mount := func() { must(t, syscall.Mount(source, point, "", syscall.MS_BIND, "")) }
			mount()
			h := published(t, site)
			must(t, syscall.Unmount(point, 0))
			for _, h := range []*Handler{h, restarted(h)} {
				if err := h.Check(); (err != nil) != c.whole {
					t.Errorf("the check gives %v", err)
				}
				expectStatus(t, h, map[string]int{"/scans/c.txt": 503, "/scans/stray.txt": 503, "/a.txt": map[bool]int{true: 503, false: 200}[c.whole]})
				expectLoss(t, h, Unmounted)
			}
			mount()
			must(t, h.Check())
			expectLoss(t, h, "")

			// A member who has moved the files to the mount point has lost nothing.
			must(t, syscall.Unmount(point, 0))
			fill(t, site, archived...)
			must(t, h.Check())
			expectLoss(t, h, "")
		})
	}
}

// heedsPermissions reports whether this process does. If not, it runs the test in one that does.
func heedsPermissions(t *testing.T) bool {
	const marker = "WICK_TEST_HEEDS_PERMISSIONS"
	if os.Geteuid() != 0 || os.Getenv(marker) != "" {
		return true
	}
	runtime.LockOSThread() // for good, so that no other test starts a process without root's right to read all
	for _, right := range []uintptr{unix.CAP_DAC_OVERRIDE, unix.CAP_DAC_READ_SEARCH} {
		must(t, unix.Prctl(unix.PR_CAPBSET_DROP, right, 0, 0, 0))
	}
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	must(t, unix.Capset(&header, &new([2]unix.CapUserData)[0]))
	again := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), marker+"=1")
	if out, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
	return false
}

func TestWhatCanNoLongerBeReadIsNotTakenForDeleted(t *testing.T) {
	if !heedsPermissions(t) {
		return
	}
	h := published(t, t.TempDir())
	must(t, os.WriteFile(filepath.Join(h.Path, "private.txt"), nil, 0))
	expectLoss(t, h, "")
	for closed, file := range map[string]string{"scans": "/scans/c.txt", "b.txt": "/b.txt"} {
		must(t, os.Chmod(filepath.Join(h.Path, closed), 0))
		for _, h := range []*Handler{h, restarted(h)} {
			expectStatus(t, h, map[string]int{file: 503, "/a.txt": 200, "/private.txt": 404})
			expectLoss(t, h, Unreadable)
		}
		must(t, os.Chmod(filepath.Join(h.Path, closed), 0o700))
		expectLoss(t, h, "")
	}
}

func TestAFrontPageThatCanNoLongerBeReadIsNotDenied(t *testing.T) {
	if !heedsPermissions(t) {
		return
	}
	top := t.TempDir()
	fill(t, top, "index.html", "scans/Index.md")
	h := published(t, top)
	must(t, errors.Join(os.Chmod(filepath.Join(top, "index.html"), 0), os.Chmod(filepath.Join(top, "scans/Index.md"), 0)))
	expectStatus(t, h, map[string]int{"/": 503, "/scans/": 503, "/a.txt": 200})
}

// withDisk returns a published folder with a disk at a place, which has one file more.
func withDisk(t *testing.T, place string) (h *Handler, point string) {
	top := t.TempDir()
	point = filepath.Join(top, place)
	must(t, os.MkdirAll(point, 0o700))
	must(t, syscall.Mount(t.TempDir(), point, "", syscall.MS_BIND, ""))
	fill(t, point, "d.txt")
	return published(t, top), point
}

func TestADiskThatTakesItsMountPointAlongIsMissing(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	h, point := withDisk(t, "media/drive")
	top, err := os.Open(point)
	must(t, err)
	footing, err := disk.FootingOf(top)
	must(t, errors.Join(err, top.Close()))
	place := "/media/drive/d.txt"
	if footing.Born != 0 { // a disk that has only moved is known again
		must(t, os.Rename(filepath.Join(h.Path, "media"), filepath.Join(h.Path, "disks")))
		point, place = filepath.Join(h.Path, "disks/drive"), "/disks/drive/d.txt"
		expectLoss(t, h, "")
	}
	must(t, errors.Join(syscall.Unmount(point, 0), os.Remove(point)))
	for _, h := range []*Handler{h, restarted(h)} {
		expectStatus(t, h, map[string]int{place: 503, "/a.txt": 200})
		expectLoss(t, h, Unmounted)
	}
	_, err = h.Confirm(t.Context())
	must(t, err)
	expectLoss(t, h, "")
}

func TestAShareThatHangsOrDiesUnderAFolderLosesNoFile(t *testing.T) {
	long.Test(t)
	if !isolate.Test(t) {
		return
	}
	h, point := withDisk(t, "share")
	die := foreigndisk.Hang(t, point)
	expectLoss(t, h, Stalled)
	if loss := h.Away()[0]; loss.Place != "share" {
		t.Errorf("the loss is %v", loss)
	}
	must(t, os.Remove(filepath.Join(h.Path, "b.txt")))
	expectEdition(t, h, "a.txt", "scans/", "scans/c.txt", "share/", "share/d.txt")
	if _, err := h.Confirm(t.Context()); err == nil {
		t.Error("a folder that hangs is confirmed")
	}

	die()
	for len(h.stalls()) > 0 { // until the walk that hung has ended
		runtime.Gosched()
	}
	expectLoss(t, h, Failing)
	expectEdition(t, h, "a.txt", "scans/", "scans/c.txt", "share/", "share/d.txt")
	if _, err := h.Confirm(t.Context()); err == nil {
		t.Error("a folder that cannot be listed is confirmed")
	}
	must(t, errors.Join(syscall.Unmount(point, syscall.MNT_DETACH), syscall.Unmount(point, syscall.MNT_DETACH)))
	expectLoss(t, restarted(h), Unmounted)
}

func TestHoldersLearnWhatIsWithdrawnWhileADiskIsAway(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	h, point := withDisk(t, "drive")
	allowed := true
	open := func() *Handler {
		h = restarted(h)
		h.Listed, h.Allowed = false, func(string, int64, func(filelist.Sum) bool) bool { return allowed }
		return h
	}
	for _, folder := range []string{h.Path, point} {
		must(t, os.WriteFile(filepath.Join(folder, "index.md"), []byte("---\nauthor: Ada Quill\n---\n"), 0o600))
	}
	must(t, os.Symlink("drive/d.txt", filepath.Join(h.Path, "today.txt")))
	scanned(t, open())
	whole := h.Site.Holder().Edition().Vector()
	must(t, syscall.Unmount(point, 0))
	fill(t, point, "stray.txt")
	if scanned(t, open()); !slices.Equal(whole, h.Site.Holder().Edition().Vector()) {
		t.Error("the edition has changed")
	}

	must(t, os.Remove(filepath.Join(h.Path, "b.txt")))
	fill(t, h.Path, "new.txt")
	allowed = false
	for range 2 {
		expectEdition(t, open(), "a.txt", "drive/", "drive/d.txt", "drive/"+filelist.WithheldFront, filelist.WithheldFront, "new.txt", "scans/", "scans/c.txt", "today.txt")
	}
	for name, want := range map[string]int{"drive/d.txt": http.StatusFailedDependency, "today.txt": http.StatusFailedDependency, "new.txt": http.StatusOK} {
		c, _ := h.Site.Holder().Answer(h.pathOf(name))
		if reply := asHolder(h, filelist.ContentURL(entryOf(name, c), 0, 1)); reply.Code != want {
			t.Errorf("a part of %s has status %d", name, reply.Code)
		}
	}
}

func TestALinkToADiskThatIsAwayIsNotDenied(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	h, point := withDisk(t, "drive")
	for name, target := range map[string]string{"latest": "drive", "scans/today.txt": "../latest/d.txt", "whole": point, "loop": "loop", "out": "../drive", ".own": "drive"} {
		must(t, os.Symlink(target, filepath.Join(h.Path, name)))
	}
	must(t, syscall.Unmount(point, 0))
	expectStatus(t, h, map[string]int{"/latest/d.txt": 503, "/latest/": 503, "/scans/today.txt": 503, "/whole/d.txt": 503, "/loop": 404, "/out/d.txt": 404, "/.own/d.txt": 404})
}

func TestEveryLostDiskIsNamed(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	h, point := withDisk(t, "drive")
	other := filepath.Join(h.Path, "scans")
	must(t, syscall.Mount("tmpfs", other, "tmpfs", 0, ""))
	fill(t, other, "c.txt", "e.txt")
	expectLoss(t, h, "")
	must(t, errors.Join(syscall.Unmount(point, 0), syscall.Unmount(other, 0)))
	expectLoss(t, h, Unmounted)
	if lost := h.Away(); len(lost) != 2 || lost[0].Place != "drive" || lost[1].Place != "scans" {
		t.Errorf("the losses are %v", lost)
	}
}

// A ramfs has no times of birth. The edition is told that each one's top has the same inode, as on many shares.
func TestARestoreIsNoticedWithoutTimesOfBirth(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	for name, c := range map[string]struct {
		away     time.Duration // while the router runs
		replaced bool
		want     Cause
	}{
		"restored while it runs":  {time.Minute, true, Unfilled},
		"restored while it's off": {0, true, Unfilled},
		"deleted while it's off":  {0, false, ""},
	} {
		t.Run(name, func(t *testing.T) {
			top := t.TempDir()
			must(t, syscall.Mount("ramfs", top, "ramfs", 0, ""))
			defer syscall.Unmount(top, syscall.MNT_DETACH) //nolint:errcheck // the namespace ends anyway
			h := published(t, top)
			time.Sleep(disk.FineTick)
			if !c.replaced {
				must(t, os.Remove(filepath.Join(top, "b.txt")))
				fill(t, top, "a.txt")
			} else {
				must(t, syscall.Unmount(top, 0))
				if c.away > 0 {
					scanned(t, h)
					h.watch.of(".").awayFrom = time.Now().Add(-c.away)
					scanned(t, h)
				}
				must(t, syscall.Mount("ramfs", top, "ramfs", 0, ""))
				fill(t, top, archived[:2]...)
			}
			stamp, err := os.Stat(top)
			must(t, err)
			h.Site.Change(func(holder *edition.Holder) {
				was := h.recorded(holder).places["."]
				was.File = stamp.Sys().(*syscall.Stat_t).Ino //nolint:forcetypeassert // it is Linux
				RememberPlaces(holder, 0, top, map[string]Place{".": was})
			})
			if c.away == 0 {
				h = restarted(h)
			}
			expectLoss(t, h, c.want)
		})
	}
}
