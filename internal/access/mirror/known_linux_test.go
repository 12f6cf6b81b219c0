package mirror

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAMirrorFillsADiskThatIsMountedInItsFolder(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	s := newScene(t, files{"scans/page": "a page"})
	scans := filepath.Join(s.copy, "scans")
	must(t, os.MkdirAll(scans, 0o700))
	must(t, unix.Mount("tmpfs", scans, "tmpfs", 0, ""))
	t.Cleanup(func() { must(t, unix.Unmount(scans, unix.MNT_DETACH)) })
	_, err := s.mirror().Sync(t.Context())
	if failed, _ := errors.AsType[FilesError](err); err != nil && !errors.Is(failed["scans/page"], unix.EXDEV) {
		t.Fatal(err)
	}
	knownbug.Expect(t, "mending-a-second-disk-freezes-site", err)
}
