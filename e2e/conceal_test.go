package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
)

func TestAFirstFollowerLearnsNoNameThatIsGone(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 6)
		second, e := w.mesh[2], w.publishEssays(first)
		e.put("letter-to-a-lawyer.txt", "Private")
		w.run(reader, "mirror", e.main, filepath.Join(w.TempDir(), "mirror")) // so that it is scanned
		w.check(os.Remove(filepath.Join(e.folder, "letter-to-a-lawyer.txt")))
		e.invite(first, second)
		w.inStep(first, second)

		files, err := filepath.Glob(filepath.Join(second.Dir, "editions", "*.wick"))
		w.check(err)
		stored, err := os.ReadFile(files[0])
		w.check(err)
		if !strings.Contains(string(stored), "lamps.txt") || strings.Contains(string(stored), "lawyer") {
			t.Errorf("the follower has stored %q", stored)
		}
	})
}
