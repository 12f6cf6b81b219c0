package holders

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
)

func TestAFollowerWritesNothingUnderAnEmptyMountPoint(t *testing.T) {
	long.Test(t)
	if !isolate.Test(t) {
		return
	}
	for _, within := range []string{".", "copy", "sites/copy"} {
		play(t, func(t *testing.T) {
			point, drive := t.TempDir(), t.TempDir()
			mount := func() { must(0, syscall.Mount(drive, point, "", syscall.MS_BIND, "")) }
			unmount := func() { must(0, syscall.Unmount(point, syscall.MNT_DETACH)) }
			mount()
			first, copied := newFirst(t), filepath.Join(point, within)
			must(0, os.MkdirAll(copied, 0o700))
			second := first.inviteTo(copied)
			second.serves("one")
			unmount()
			for range 2 { // while it runs, and after a start
				if second.files.Check() == nil {
					t.Errorf("%s: it would tell readers that files do not exist", within)
				}
				time.Sleep(time.Minute)
				if names := must(os.ReadDir(point)); len(names) > 0 || second.describe().InStep || second.describe().Problem == "" {
					t.Fatalf("%s: it has written %v, and is %+v", within, names, second.describe())
				}
				second.stop()
				second.start()
			}

			first.stop()
			time.Sleep(time.Minute)
			mount()
			second.serves("one")

			// Its member can give that disk up.
			unmount()
			first.start()
			time.Sleep(time.Minute)
			if within != "sites/copy" && !strings.Contains(second.describe().Problem, "second-router join") {
				t.Errorf("%s: it is %+v", within, second.describe())
			}
			must(0, os.MkdirAll(copied, 0o700))
			must(0, second.Update(func(s *home.State) error {
				_, err := home.Owner{Network: network, State: s, Ring: &home.Keyring{}}.Join(second.Following.Invitation(), "copy", copied)
				return err
			}))
			second.serves("one")
		})
	}
}
