//go:build unix

package folder

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestHoldersGetNoWholeFileThatMayBeABackups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := stocked(t, filepath.Join(t.TempDir(), "site"))
		expect := func(name string, status int) {
			t.Helper()
			reply := httptest.NewRecorder()
			h.ServeHolder(reply, httptest.NewRequest(http.MethodGet, filelist.WholePrefix+name, nil))
			if reply.Code != status {
				t.Errorf("%s has status %d, want %d", name, reply.Code, status)
			}
		}
		expect("a.txt", http.StatusOK)

		swapForEmpty(t, h.Path)
		for range 2 {
			expectLoss(t, h, Emptied)
			time.Sleep(time.Minute)
		}
		must(t, os.WriteFile(filepath.Join(h.Path, "a.txt"), []byte("old"), 0o600))
		expect("a.txt", http.StatusFailedDependency) // before any list has shown it

		fill(t, h.Path, "further.txt")
		must(t, os.Chtimes(filepath.Join(h.Path, "further.txt"), time.Time{}, time.Unix(1, 0))) // a fresh one would end the loss
		expectLoss(t, h, Unfilled)
		expectDoubted(t, h, "a.txt")
		expect("a.txt", http.StatusFailedDependency)
		expect("further.txt", http.StatusOK) // it takes nothing from a copy

		_, err := h.Confirm()
		must(t, err)
		expect("a.txt", http.StatusOK)
	})
}

func TestABackupThatHasEveryNameSetsNoCopyBack(t *testing.T) {
	var breach error
	synctest.Test(t, func(t *testing.T) {
		h := stocked(t, filepath.Join(t.TempDir(), "site"))
		must(t, os.WriteFile(filepath.Join(h.Path, "a.txt"), []byte("a later text"), 0o600))
		expectLoss(t, h, "")
		swapForEmpty(t, h.Path)
		for range 2 {
			expectLoss(t, h, Emptied)
			time.Sleep(time.Minute)
		}
		fill(t, h.Path, archived...)
		for _, name := range archived {
			must(t, os.Chtimes(filepath.Join(h.Path, name), time.Time{}, time.Unix(1, 0)))
		}
		if get(h, filelist.ListPath).Code == http.StatusOK {
			breach = errors.New("copies are given the backup's version as the latest")
		}
	})
	knownbug.Expect(t, "whole-backup-sets-follower-back", breach)
}
