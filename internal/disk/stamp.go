package disk

import (
	"io/fs"
	"time"
)

// A file may change twice within a tick of its file system's clock, and keep its stamp.
const (
	FineTick   = 20 * time.Millisecond
	coarseTick = 2 * time.Second
)

// A Stamp is what the file system says of a file. No program can set the time of the last change, as it can the other.
// The device is left out, since its number may change at a restart.
type Stamp struct {
	Type              fs.FileMode // 0, fs.ModeDir, fs.ModeSymlink or fs.ModeIrregular
	Links             uint32
	File              uint64
	Size              int64
	Modified, Changed int64 // Unix nanoseconds
}

// Unsettled returns how long a further change might still leave the stamp as it is.
func (s Stamp) Unsettled() time.Duration {
	tick := FineTick
	if s.Changed%int64(10*time.Millisecond) == 0 {
		tick = coarseTick
	}
	if age := time.Since(time.Unix(0, s.Changed)); age.Abs() < tick {
		return min(tick, tick-age)
	}
	return 0
}
