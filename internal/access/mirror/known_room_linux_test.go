package mirror

import (
	"os"
	"path/filepath"
	"testing"

	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAFullFollowerCatchesUpUnasked(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	var breach error
	onStage(t, func(s *stage) {
		f := s.follower(filepath.Join(mountDisk(s.T, s.TempDir(), "size=6m"), "copy"))
		s.put(files{"old": bulk("old", 4), "page": "1"})
		s.put(files{"new": bulk("new", 4)}, "old")
		_, breach = os.Stat(filepath.Join(f.Folder, "new"))
	})
	knownbug.Expect(t, "full-follower-waits-for-consent", breach)
}
