package message

import (
	"bytes"
	"errors"
	"io"
	"sync"
)

// ErrNeedsEdit ends a stream that may neither be edited nor pass as it is.
var ErrNeedsEdit = errors.New("this looks like HTTP that must be edited, but its port is not known to speak HTTP")

// EditedMark follows each line that a reader's router has edited for a program that may not speak HTTP.
// Its holder must take that out, which is an edit too.
const EditedMark = "Wick-Edited: 1\r\n"

// Verbatim stands on both sides of a filter, and ends its stream in the place of any edit.
// The filter reads from it, and what the filter returns goes through Check.
type Verbatim struct {
	Source io.Reader
	// MayEdit is asked at the first edit whether that and all later ones are allowed after all.
	MayEdit func() bool

	mu      sync.Mutex // an Input reads in the background
	due     bytes.Buffer
	allowed bool
}

func (v *Verbatim) Read(p []byte) (int, error) {
	n, err := v.Source.Read(p)
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.allowed {
		v.due.Write(p[:n])
	}
	return n, err
}

// Check takes the outcome of the filter's Read, and returns what stands for it. A nil Verbatim allows all.
func (v *Verbatim) Check(out []byte, err error) (int, error) {
	if v == nil || v.passes(out, errors.Is(err, io.EOF)) {
		return len(out), err
	}
	if !v.MayEdit() {
		return 0, ErrNeedsEdit
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.allowed, v.due = true, bytes.Buffer{}
	return len(out), err
}

func (v *Verbatim) passes(out []byte, last bool) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.allowed || bytes.Equal(v.due.Next(len(out)), out) && (!last || v.due.Len() == 0)
}
