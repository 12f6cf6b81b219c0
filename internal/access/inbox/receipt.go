package inbox

import (
	"errors"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"lanternwick.org/wick/internal/disk"
)

// receiptWait is how long a delivery waits for the router's own receipt.
const receiptWait = 3 * time.Second

// A receiptWriter writes the router's own receipts. A router whose disk is full or hangs still receives, so
// a write's error is dropped, and a late one goes on by itself. A disk that hangs holds one thread.
type receiptWriter struct {
	turn  sync.Mutex
	paths singleflight.Group
}

func (w *receiptWriter) write(on Disk, path string) {
	written := w.paths.DoChan(path, func() (any, error) {
		w.turn.Lock()
		defer w.turn.Unlock()
		dir := filepath.Dir(path)
		return nil, errors.Join(disk.MakeDir(dir), on.Write(path, strings.NewReader("")), on.SyncDir(dir))
	})
	select {
	case <-written:
	case <-time.After(receiptWait):
	}
}
