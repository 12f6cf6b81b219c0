package daemon

import (
	"context"
	"slices"
	"sync/atomic"
	"time"
)

// A keeper writes the newest content of one file in the background.
type keeper struct {
	path     string
	store    func(path string, content []byte) error
	problems *problems
	pending  atomic.Pointer[[]byte]
	wake     signal
}

func newKeeper(path string, store func(string, []byte) error, problems *problems) *keeper {
	return &keeper{path: path, store: store, problems: problems, wake: newSignal()}
}

// Save begins to write new content.
func (k *keeper) Save(content []byte) {
	content = slices.Clone(content)
	k.pending.Store(&content)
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
	if k.problems.note(k.path, k.store(k.path, *content)) != nil {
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
