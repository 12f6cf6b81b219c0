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
	// A visitor gets a snapshot only of a file that has changed within restlessFor, so a folder at rest costs no writes.
	restlessFor = time.Minute
	// All visitors' snapshots together take at most one part in visitorsShare of the room that is left.
	visitorsShare = 4
)

var (
	errNoSnapshot = errors.New("no snapshot is made for this request")
	// lentToVisitors is how many bytes their snapshots hold, for all folders.
	lentToVisitors atomic.Int64
)

// snapshot copies a version to a file in the router's directory. Where the system allows it, that has no name.
func (h *Handler) snapshot(v *version, holder bool) (_ *os.File, release func(), _ error) {
	if h.Private == "" {
		return nil, nil, errNoSnapshot
	}
	var lent int64
	if !holder {
		free, _, err := disk.Room(h.Private)
		if err != nil || time.Since(time.Unix(0, v.stamp.Changed)) > restlessFor {
			return nil, nil, errNoSnapshot
		}
		if lent = v.size; lentToVisitors.Add(lent) > free/visitorsShare {
			lentToVisitors.Add(-lent)
			return nil, nil, errNoSnapshot
		}
	}
	folder := filepath.Join(h.Private, memoryFolder)
	_ = os.Mkdir(folder, 0o700) // the next step tells
	kept, err := os.CreateTemp(folder, "snapshot-")
	if err != nil {
		lentToVisitors.Add(-lent)
		return nil, nil, err
	}
	unnamed := os.Remove(kept.Name()) == nil
	release = func() {
		if kept.Close(); !unnamed {
			_ = os.Remove(kept.Name()) // the folder may be deleted at any time
		}
		lentToVisitors.Add(-lent)
	}
	for from := int64(0); from < v.size && err == nil; from += pieceSize {
		if _, err = io.Copy(kept, io.NewSectionReader(v, from, min(pieceSize, v.size-from))); err == nil {
			err = v.source.errand.giveWay()
		}
	}
	if err != nil {
		release()
		return nil, nil, err
	}
	return kept, release, nil
}
