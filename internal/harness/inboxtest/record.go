package inboxtest

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
)

// An Outcome is what a sender was told.
type Outcome string

// The outcomes.
const (
	Delivered Outcome = "delivered"
	Waits     Outcome = "waiting in the outbox" // so it must arrive in the end
	Unknown   Outcome = "cut off"               // it may have arrived
	Refused   Outcome = "refused"
)

// A Record has what was sent, and what an inbox's owner has found. No two files that are sent may have the same content.
type Record struct {
	mu    sync.Mutex
	files map[[sha256.Size]byte]*file
}

type file struct {
	name    string
	outcome Outcome
	found   int
}

func (r *Record) note(name string, content []byte, change func(*file)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.files == nil {
		r.files = map[[sha256.Size]byte]*file{}
	}
	sum := sha256.Sum256(content)
	if r.files[sum] == nil {
		r.files[sum] = &file{name: name}
	}
	change(r.files[sum])
}

// Sent records the last that a sender was told of a file.
func (r *Record) Sent(name string, content []byte, outcome Outcome) {
	r.note(name, content, func(f *file) { f.outcome = outcome })
}

// Empty takes all files out of an inbox, as its owner may at any time.
func (r *Record) Empty(folder string) error {
	entries, err := os.ReadDir(folder)
	for _, entry := range entries {
		if path := filepath.Join(folder, entry.Name()); !entry.IsDir() {
			content, unread := os.ReadFile(path)
			err = errors.Join(err, unread, os.Remove(path))
			r.note(entry.Name(), content, func(f *file) { f.found++ })
		}
	}
	return err
}

// Count returns how many files have each outcome.
func (r *Record) Count() map[Outcome]int {
	counts := map[Outcome]int{}
	for _, f := range r.files {
		counts[f.outcome]++
	}
	return counts
}

// The ways in which a record can be wrong.
var (
	ErrLost     = errors.New("lost")
	ErrRepeated = errors.New("stored more than once")
	ErrUnsent   = errors.New("stored although it was refused, or nobody has sent just that")
)

// Check is for when all outboxes are empty, and everything has been collected.
func (r *Record) Check() (broken error) {
	for _, f := range r.files {
		var err error
		switch {
		case f.found > 1:
			err = ErrRepeated
		case f.found == 0 && (f.outcome == Delivered || f.outcome == Waits):
			err = ErrLost
		case f.found == 1 && (f.outcome == Refused || f.outcome == ""):
			err = ErrUnsent
		default:
			continue
		}
		broken = errors.Join(broken, fmt.Errorf("%s (%s) is %w", f.name, f.outcome, err))
	}
	return broken
}
