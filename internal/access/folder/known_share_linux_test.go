package folder

import (
	"fmt"
	"net/http"
	"syscall"
	"testing"

	"lanternwick.org/wick/internal/harness/foreigndisk"
	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAShareThatHangsLeavesTheRestOfItsFolderUp(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	h, point := withDisk(t, "share")
	die := foreigndisk.Hang(t, point)
	if status := get(h, "/a.txt").Code; status != http.StatusOK {
		t.Errorf("before anybody has asked for the share, the status is %d", status)
	}
	crowd(h, 2*diskTurns, "/share/d.txt")
	var breach error
	if status := get(h, "/a.txt").Code; status != http.StatusOK {
		breach = fmt.Errorf("a file on a sound disk gets %d", status)
	}
	die()
	for range 2 {
		must(t, syscall.Unmount(point, syscall.MNT_DETACH))
	}
	knownbug.Expect(t, "hung-share-takes-folder", breach)
}
