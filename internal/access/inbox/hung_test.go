package inbox

import (
	"io"
	"os"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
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
	f.disk = watchedDisk{Machine, f.memory, func() {
		if !f.mu.TryLock() {
			t.Error("the router's receipt is written under the lock that every request takes")
			return
		}
		f.mu.Unlock()
	}}
	check(t, parcel{"a.txt", "one"}.send(h))
}

func TestDeliveriesComeOnceWhileTheRoutersOwnDiskHangs(t *testing.T) {
	long.Test(t)
	f, h := newFolder(t)
	thaw := make(chan struct{})
	f.disk = watchedDisk{Machine, f.memory, func() { <-thaw }}
	for range 2 {
		check(t, parcel{"a.txt", "one"}.send(h))
	}
	expectFiles(t, f, "a.txt=one")
	close(thaw)
	check(t, parcel{"a.txt", "one"}.send(h))
	if receipts, err := os.ReadDir(f.memory); len(receipts) != 1 {
		t.Errorf("once its disk is back, the router has the receipts %v, %v", receipts, err)
	}
}
