package inbox

import (
	"errors"
	"io"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

// watchedDisk calls a function amid each write below a path.
type watchedDisk struct {
	Disk
	below   string
	writing func()
}

func (d watchedDisk) Write(path string, content io.Reader) error {
	if strings.HasPrefix(path, d.below) {
		d.writing()
	}
	return d.Disk.Write(path, content)
}

func TestNoVisitorWaitsForTheRoutersOwnDisk(t *testing.T) {
	f, h := newFolder(t)
	var breach error
	f.disk = watchedDisk{Machine, f.memory, func() {
		if !f.mu.TryLock() {
			breach = errors.New("the router's receipt is written under the lock that every request takes")
			return
		}
		f.mu.Unlock()
	}}
	check(t, parcel{"a.txt", "one"}.send(h))
	knownbug.Expect(t, "hung-disk-stops-an-inbox-on-another", breach)
}
