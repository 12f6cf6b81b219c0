package mirror

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestABinKeepsItsThirtyDaysOnAFullDisk(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	restores := func(size string) (err error) {
		onStage(t, func(s *stage) {
			s.follower(filepath.Join(mountDisk(s.T, s.TempDir(), "size="+size), "copy"))
			then, to := s.put(files{"old": bulk("old", 4), "a": "1", "b": "2"}), s.TempDir()
			time.Sleep(2 * time.Minute)
			s.delete("old")
			s.put(files{"new": bulk("new", 4)})
			time.Sleep(2 * time.Minute)
			_, _ = s.restore(then, to)
			if _, err = os.Stat(filepath.Join(to, "old")); err != nil {
				err = fmt.Errorf("a file that was deleted minutes ago is gone: %w", err)
			}
		})
		return err
	}
	if err := restores("64m"); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "full-disk-empties-the-bin", restores("6m"))
}
