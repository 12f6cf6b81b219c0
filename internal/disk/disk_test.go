package disk

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

func TestEveryNewDirectoryIsSyncedIntoItsParent(t *testing.T) {
	top := t.TempDir()
	var synced []string
	err := makeDir(filepath.Join(top, ".config", "wick"), func(path string) error {
		synced = append(synced, path)
		return SyncDir(path)
	})
	if want := []string{top, filepath.Join(top, ".config")}; err != nil || !slices.Equal(synced, want) {
		t.Errorf("synced %q, want %q: %v", synced, want, err)
	}
}

func TestRemovalIsSyncedOnceItIsDone(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "a"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	left := -1
	err := remove(dir, []string{"missing", "a"}, func(path string) error {
		entries, err := os.ReadDir(path)
		left = len(entries)
		return err
	})
	if err != nil || left != 0 {
		t.Errorf("synced with %d files left: %v", left, err)
	}
}

func TestAFileSystemThatCannotSyncDirectoriesIsNoError(t *testing.T) {
	for code, fails := range map[syscall.Errno]bool{syscall.ENOTSUP: false, syscall.ENOSYS: false, syscall.EIO: true, syscall.ENOSPC: true} {
		if err := unlessUnsupported(&os.PathError{Op: "sync", Err: code}); (err != nil) != fails {
			t.Errorf("%v gives %v", code, err)
		}
	}
	if _, err := os.Stat("/proc/self"); err != nil {
		t.Skip("needs /proc as an example")
	}
	if err := SyncDir("/proc/self"); err != nil {
		t.Error(err)
	}
}
