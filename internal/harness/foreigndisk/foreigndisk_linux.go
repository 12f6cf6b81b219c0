// Package foreigndisk mounts real disks of other systems for tests that run under isolate.Test.
// A test is skipped if the machine lacks the driver: Debian's ntfs-3g, btrfs-progs, or exfat-fuse and exfatprogs.
package foreigndisk

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// NTFS returns the top of an empty disk on which files can have short names.
func NTFS(t *testing.T) string {
	image := format(t, "mkntfs", "-F", "-f", "-q")
	return mount(t, "ntfs-3g", image)
}

// Shorten gives a file on an NTFS disk the short name that Windows would.
func Shorten(t *testing.T, path, short string) {
	if err := unix.Setxattr(path, "system.ntfs_dos_name", []byte(short), 0); err != nil {
		t.Fatal(err)
	}
}

// ExFAT returns the top of an empty disk that ignores case, and has no hard links.
func ExFAT(t *testing.T) string {
	device := run(t, "losetup", "--find", "--show", format(t, "mkfs.exfat"))
	defer run(t, "losetup", "--detach", device) // which takes effect once the driver has ended
	return mount(t, "mount.exfat-fuse", device)
}

// Btrfs returns the top of an empty disk that copies on writing, and a function that takes a snapshot of it.
func Btrfs(t *testing.T) (top string, snapshot func()) {
	image := filepath.Join(t.TempDir(), "image")
	run(t, "truncate", "--size", "128M", image)
	run(t, "mkfs.btrfs", "-q", image)
	top = mount(t, "mount", image)
	return top, func() { run(t, "btrfs", "subvolume", "snapshot", "-r", top, filepath.Join(top, "snapshot")) }
}

func format(t *testing.T, command ...string) string {
	image := filepath.Join(t.TempDir(), "image")
	if err := os.WriteFile(image, make([]byte, 8<<20), 0o600); err != nil {
		t.Fatal(err)
	}
	run(t, append(command, image)...)
	return image
}

func mount(t *testing.T, driver, source string) string {
	top := t.TempDir()
	run(t, driver, source, top)
	t.Cleanup(func() {
		if err := unix.Unmount(top, unix.MNT_DETACH); err != nil {
			t.Error(err)
		}
	})
	return top
}

func run(t *testing.T, command ...string) string {
	t.Helper()
	out, err := exec.Command(command[0], command[1:]...).Output()
	if err != nil {
		t.Skipf("needs %s: %v", command[0], err)
	}
	return strings.TrimSpace(string(out))
}
