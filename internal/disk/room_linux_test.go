package disk

import (
	"math"
	"testing"

	"golang.org/x/sys/unix"
)

func TestRoomIsCountedInBlocksAndNotInTransfers(t *testing.T) {
	share := unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Blocks: 8192, Bavail: 3072} // as virtiofs answers
	if free, total := roomIn(&share); free != 12<<20 || total != 32<<20 {
		t.Errorf("%d of %d bytes are free", free, total)
	}
}

func TestADiskThatCountsNoInodesIsNotShortOfThem(t *testing.T) {
	for _, files := range []uint64{0, 1000, math.MaxUint64} {
		if takesFewFiles(&unix.Statfs_t{Files: files, Ffree: math.MaxUint64}) {
			t.Errorf("it is, with %d files", files)
		}
	}
}
