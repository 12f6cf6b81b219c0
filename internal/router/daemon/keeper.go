package daemon

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/member/store"
)

// A keeper writes the newest content of one file in the background.
type keeper struct {
	path     string
	problems *problems
	pending  atomic.Pointer[[]byte]
	wake     signal
}

func newKeeper(path string, problems *problems) *keeper {
	return &keeper{path: path, problems: problems, wake: newSignal()}
}

func (k *keeper) save(content []byte) {
	k.pending.Store(new(slices.Clone(content)))
	k.wake.raise()
}

func (k *keeper) run(ctx context.Context) {
	for wait := never; k.wake.pause(ctx, wait); {
		wait = retryAfter(k.write())
	}
}

// write reports whether the file is up to date.
func (k *keeper) write() bool {
	content := k.pending.Swap(nil)
	if content == nil {
		return true
	}
	if k.problems.note(k.path, store.WriteFile(k.path, *content)) != nil {
		k.pending.CompareAndSwap(nil, content)
		return false
	}
	return true
}

// retryAfter is the wait before a worker next goes to the disk unprompted.
func retryAfter(succeeded bool) time.Duration {
	if succeeded {
		return never
	}
	return diskRetry
}
