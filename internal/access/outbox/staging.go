package outbox

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// What the home page sends lies in a folder beside the outbox while it is sent. Whoever has such a folder shares stagingLock,
// so the folders that are there while nobody holds it were left by a program that has ended.
const stagingPrefix, stagingLock = "sending-", "sending.lock"

// Stage makes a folder in a router's directory for a file that is about to be sent. The caller removes it with end.
func Stage(dir string) (folder string, end func(), err error) {
	lock := flock.New(filepath.Join(dir, stagingLock))
	if err := lock.RLock(); err != nil {
		return "", nil, err
	}
	if folder, err = os.MkdirTemp(dir, stagingPrefix); err != nil {
		return "", nil, errors.Join(err, lock.Unlock())
	}
	return folder, func() {
		_ = os.RemoveAll(folder) // SweepStaged tries again
		_ = lock.Unlock()
	}, nil
}

// SweepStaged removes the folders of Stage, unless one is in use.
func SweepStaged(dir string) {
	folders, _ := fs.Glob(os.DirFS(dir), stagingPrefix+"*") // the pattern is well formed
	if len(folders) == 0 {
		return
	}
	lock := flock.New(filepath.Join(dir, stagingLock))
	if alone, _ := lock.TryLock(); !alone { // the next sweep tries again, as after each failure here
		return
	}
	for _, folder := range folders {
		_ = os.RemoveAll(filepath.Join(dir, folder))
	}
	_ = lock.Unlock()
}
