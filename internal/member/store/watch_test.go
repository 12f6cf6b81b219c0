package store

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"sync"
	"testing"
)

func TestAWatchSeesAChangeThatLeavesTheSameStamp(t *testing.T) {
	d := dirWithState(t)
	path, w := d.Path(StateFile), d.WatchState()
	if first, second := w.Changed(), w.Changed(); !first || second {
		t.Fatalf("changed: %v, then %v", first, second)
	}
	written := must(os.Stat(path)).ModTime()
	edited := bytes.Replace(must(os.ReadFile(path)), []byte("ada"), []byte("bob"), 1)
	if err := errors.Join(os.WriteFile(path, edited, 0o600), os.Chtimes(path, written, written)); err != nil {
		t.Fatal(err)
	}
	if !w.Changed() && !w[0].trusted { // only a test that stood still for seconds finds it trusted
		t.Error("it saw no change")
	}
}

func TestLookingForARouterKeepsNoneFromStarting(t *testing.T) {
	d := dirWithState(t)
	done := make(chan struct{})
	var looking sync.WaitGroup
	defer looking.Wait()
	defer close(done)
	looking.Go(func() {
		for {
			select {
			case <-done:
				return
			default:
				_, _ = Running(d.path)
			}
		}
	})
	for range 20 {
		unlock := must(d.LockRouter())
		during := must(Running(d.path))
		if unlock(); !during || must(Running(d.path)) {
			t.Fatalf("running while locked: %v, or still afterwards", during)
		}
	}
}

func TestARouterTakesADeletedLockAgain(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("an open file cannot be deleted")
	}
	d := dirWithState(t)
	lock := must(d.BeRouter())
	defer lock.Unlock()
	if err := errors.Join(os.Remove(d.Path(routerLock)), lock.Renew()); err != nil || !must(Running(d.path)) {
		t.Errorf("another router could start: %v", err)
	}
}
