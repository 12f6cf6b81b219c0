package disk

import (
	"os"
	"path/filepath"
	"slices"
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

func TestAFileSystemThatCannotSyncDirectoriesIsNoError(t *testing.T) {
	if _, err := os.Stat("/proc/self"); err != nil {
		t.Skip("needs /proc as an example")
	}
	if err := SyncDir("/proc/self"); err != nil {
		t.Error(err)
	}
}
