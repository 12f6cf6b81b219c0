package disk

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestASaverWaitsForAHungDiskOnceAndWritesTheLatest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Saver
		var wanted, written, writes atomic.Int64
		thaw, began := make(chan struct{}), time.Now()
		write := func() error {
			value := wanted.Load()
			<-thaw
			written.Store(value)
			writes.Add(1)
			return nil
		}
		for range 100 {
			if wanted.Add(1); !errors.Is(s.Save(write), ErrSlow) {
				t.Fatal("it counts as written")
			}
		}
		if took := time.Since(began); took > saveWait {
			t.Errorf("it has waited for %v", took)
		}
		close(thaw)
		if synctest.Wait(); written.Load() != 100 || writes.Load() != 2 {
			t.Errorf("%d writes have left %d", writes.Load(), written.Load())
		}
		if failed := errors.New("full"); !errors.Is(s.Save(func() error { return failed }), failed) {
			t.Error("a failure is lost")
		}
	})
}
