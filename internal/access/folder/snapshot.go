package folder

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/disk"
)

const (
	// A visitor gets a snapshot only of a file that has changed within changedLately, so a folder at rest costs no writes.
	changedLately = time.Minute
	// The snapshots for visitors together take at most one part in roomShare of the room that is left, and so do those for followers.
	roomShare = 4
)

var (
	errNoSnapshot = errors.New("no snapshot is made of this file")
	// How many bytes snapshots hold, for all folders.
	lentToVisitors, lentToFollowers atomic.Int64
)

// A snapshot is a passing copy of a version in the router's directory. Where the system allows it, that has no name.
type snapshot struct {
	*os.File
	release func()
}

func (h *Handler) snapshotForVisitor(v *version) (*snapshot, error) {
	if v == nil || time.Since(time.Unix(0, v.stamp.Changed)) > changedLately {
		return nil, errNoSnapshot
	}
	return h.snapshot(v, &lentToVisitors)
}

func (h *Handler) snapshot(v *version, lent *atomic.Int64) (*snapshot, error) {
	if h.Private == "" {
		return nil, errNoSnapshot
	}
	size := v.size
	free, _, err := disk.Room(h.Private)
	if lent.Add(size) > free/roomShare || err != nil {
		lent.Add(-size)
		return nil, errNoSnapshot
	}
	folder := filepath.Join(h.Private, memoryFolder)
	_ = os.Mkdir(folder, 0o700) // the next step tells
	kept, err := os.CreateTemp(folder, "snapshot-")
	if err != nil {
		lent.Add(-size)
		return nil, err
	}
	unnamed := os.Remove(kept.Name()) == nil
	s := &snapshot{kept, func() {
		kept.Close()
		if !unnamed {
			_ = os.Remove(kept.Name()) // the folder may be deleted at any time
		}
		lent.Add(-size)
	}}
	for from := int64(0); from < size && err == nil; from += pieceSize {
		if _, err = io.Copy(kept, io.NewSectionReader(v, from, min(pieceSize, size-from))); err == nil {
			err = v.source.errand.giveWay()
		}
	}
	if err != nil {
		s.release()
		return nil, err
	}
	return s, nil
}
