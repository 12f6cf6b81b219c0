package folder

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/harness/isolate"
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
			h := stocked(t, site)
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
	h := stocked(t, t.TempDir())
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
