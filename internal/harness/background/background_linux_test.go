package background

import (
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOldAndNewThreadsGiveWay(t *testing.T) {
	const threads = 20
	var started, ended sync.WaitGroup
	started.Add(threads)
	for range threads {
		ended.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			if got, err := nicenessOf(unix.Gettid()); err != nil || got < niceness {
				t.Errorf("a thread has the niceness %d (%v)", got, err)
			}
			started.Done()
			started.Wait()
		})
	}
	ended.Wait()
}
