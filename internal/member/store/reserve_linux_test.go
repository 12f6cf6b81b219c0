package store

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/foreigndisk"
	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

// fill takes all the room of a disk, also what has just been freed.
func fill(t *testing.T, top string) {
	filler := must(os.OpenFile(filepath.Join(top, "filler"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer filler.Close()
	for _, step := range []int{1 << 20, 4 << 10, 4 << 10} {
		check(t, unix.Syncfs(int(filler.Fd())))
		var err error
		for err == nil {
			_, err = filler.Write(make([]byte, step))
		}
		if !disk.Full(err) {
			t.Fatal(err)
		}
	}
}

// dirWithEarlierSpares has such as release 0.7.0 made, and has then been opened by this one.
func dirWithEarlierSpares(t *testing.T, top string) *Dir {
	d := At(top)
	check(t, d.Save(StateFile, state{1, "ada"}))
	for _, spare := range d.sparesFor(StateFile) {
		check(t, os.WriteFile(spare, make([]byte, 32<<10), 0o600))
	}
	check(t, d.Reserve())
	return d
}

func TestTheReserveServesOnABtrfsDiskThatKeepsFilling(t *testing.T) {
	long.Test(t)
	if !isolate.Test(t) {
		return
	}
	top, _ := foreigndisk.Btrfs(t)
	d := dirWithEarlierSpares(t, top)
	for i := range 2 * spares {
		fill(t, top)
		next := fmt.Sprint("friend-", i)
		if err := d.writeInSpare(StateFile, must(json.Marshal(state{1, next}))); err != nil || friendIn(d) != next {
			t.Fatalf("change %d: %v", i, err)
		}
	}
}

func TestTheReserveServesOnAFullDiskThatHasASnapshot(t *testing.T) {
	long.Test(t)
	if !isolate.Test(t) {
		return
	}
	top, snapshot := foreigndisk.Btrfs(t)
	d := dirWithEarlierSpares(t, top)
	snapshot()
	fill(t, top)
	knownbug.Unsteady(t, "snapshot-shares-the-reserve", d.writeInSpare(StateFile, must(json.Marshal(state{1, "bea"}))))
}
