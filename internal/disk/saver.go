package disk

import (
	"errors"
	"sync"
	"time"
)

// saveWait is how long a Saver's callers wait for one write.
const saveWait = time.Second

// ErrSlow is the error for a write that has not ended yet, and may still succeed.
var ErrSlow = errors.New("its disk is slow, or does not answer")

// A Saver writes one file for callers that must not hang with its disk. It holds one thread at most.
type Saver struct {
	mu      sync.Mutex
	running *save
	next    *save
}

type save struct {
	write func() error
	due   time.Time
	done  chan struct{}
	err   error
}

// Save has write run after any that is under way, and returns its outcome or ErrSlow. Callers
// that come meanwhile share one run, so write must store whatever is the latest by then.
func (s *Saver) Save(write func() error) error {
	ours, due := s.join(write)
	late := time.NewTimer(time.Until(due))
	defer late.Stop()
	select {
	case <-ours.done:
		return ours.err
	case <-late.C:
		return ErrSlow
	}
}

// Finish is Save, but waits however long the disk takes.
func (s *Saver) Finish(write func() error) error {
	ours, _ := s.join(write)
	<-ours.done
	return ours.err
}

// join returns the next run, and when the one under way is late.
func (s *Saver) join(write func() error) (_ *save, due time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.next = &save{write: write, done: make(chan struct{})}
	}
	ours := s.next
	if s.running == nil {
		s.advance()
	}
	return ours, s.running.due
}

// advance runs under the lock.
func (s *Saver) advance() {
	now := s.next
	if s.running, s.next = now, nil; now == nil {
		return
	}
	now.due = time.Now().Add(saveWait)
	go func() {
		now.err = now.write()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.advance()
		close(now.done)
	}()
}
