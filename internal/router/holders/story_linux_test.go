package holders

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/long"
)

func TestCopiesLoseNothingAndAgreeOnDisksThatFill(t *testing.T) {
	long.Test(t)
	if !isolate.Test(t, fmt.Sprint("-stories=", *stories)) {
		return
	}
	const size = 2 << 20
	playStories(t, *stories, func(t *testing.T) string {
		point := t.TempDir()
		must(0, syscall.Mount("tmpfs", point, "tmpfs", 0, fmt.Sprint("size=", size)))
		t.Cleanup(func() { must(0, syscall.Unmount(point, syscall.MNT_DETACH)) })
		must(0, os.Mkdir(filepath.Join(point, "copy"), 0o700))
		return filepath.Join(point, "copy")
	}, func(folder string, full bool) {
		if ballast := folder + "-ballast"; full {
			_ = os.WriteFile(ballast, make([]byte, size), 0o600) // it takes what room there is
		} else {
			must(0, os.Remove(ballast))
		}
	})
}
