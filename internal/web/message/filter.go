package message

import (
	"bufio"
	"errors"
	"io"
	"slices"
	"time"
)

// ErrPassRest is for the functions of a Filter to return. The parser then sees no more of the stream, which passes as it is.
var ErrPassRest = errors.New("no more HTTP follows")

// A Filter is the stream of a Reader with its parts edited. One Read takes all that has arrived, up to the end of a message.
// An error of one of its functions, other than ErrPassRest, ends the stream in the place of what that function was shown.
type Filter struct {
	*Reader
	// Edit sees each part before the last of it goes out.
	Edit func(*Part) error
	// Arrived, unless nil, is called when bytes have come that are not content, before they are read.
	Arrived func() error
	// Unreadable, unless nil, is called at an error of the parser or an end within a message. It returns what goes out for the bytes that were held.
	Unreadable func(held []byte, cause error) ([]byte, error)
	// Eager lets a first line out as it comes, since a speaker of another protocol may wait before it ends one. Edit must then leave that line alone.
	Eager bool

	lines *Lines // see EditRequests
	out   []byte
	early int  // how much of what is held has been passed on
	ended bool // out ends a message
	err   error
}

// EditRequests returns a filter for a client that may speak any protocol. Heads go out as they come, changed only by lines,
// which also gets all that follows a head that the parser has refused. So the filter's Edit changes no head.
func EditRequests(client io.Reader, buffer int, lines Lines) Filter {
	lines.Input = &Input{Reader: client}
	return Filter{Reader: &Reader{Parser{Lenient: true}, bufio.NewReaderSize(lines.Input, buffer)}, lines: &lines}
}

func (f *Filter) Read(p []byte) (n int, err error) {
	for {
		copied := copy(p[n:], f.out)
		n, f.out = n+copied, f.out[copied:]
		switch {
		case n == len(p), n > 0 && (f.ended || f.err != nil || f.In.Buffered() == 0):
			return n, nil
		case errors.Is(f.err, ErrPassRest) && (f.lines == nil || f.lines.raw):
			return f.In.Read(p)
		case errors.Is(f.err, ErrPassRest):
			f.out, f.err = f.unparsed(p)
			continue
		case f.err != nil:
			return 0, f.err
		}
		f.out, f.err = f.edited(p[n:])
		if f.err != nil && !errors.Is(f.err, ErrPassRest) {
			f.out = nil
		}
	}
}

// Drained reports whether Read has returned all of every part that Edit has seen.
func (f *Filter) Drained() bool { return len(f.out) == 0 }

// Midway reports whether some of a head has been passed on, and not all of it.
func (f *Filter) Midway() bool { return f.early > 0 && !f.Idle() }

func (f *Filter) edited(buffer []byte) ([]byte, error) {
	if f.Arrived != nil && f.state != inContent {
		if _, err := f.In.Peek(1); err != nil {
			_, _, err = f.end(err)
			return f.failed(err)
		}
		if err := f.Arrived(); err != nil {
			out := f.held[f.early:]
			if l := f.lines; l != nil {
				out, f.lines = slices.Concat(l.line.Text[l.line.Sent:], out), nil
			}
			return out, err
		}
	}
	part, whole, err := f.step(buffer)
	from := f.early
	f.ended = part.Last
	switch {
	case err != nil:
		return f.failed(err)
	case whole && part.Head != nil && f.lines != nil:
		f.early = 0
		if err := f.Edit(&part); err != nil {
			return nil, err
		}
		return f.lines.pass(part.Head.Text[from:], true)
	case whole:
		f.early, err = 0, f.Edit(&part)
		out := part.Bytes()
		return out[min(from, len(out)):], err
	case f.lines != nil && f.BeforeBody():
		f.early = len(f.held)
		return f.lines.pass(f.held[from:], true)
	case f.Eager && f.state == inFirstLine:
		f.early = len(f.held)
		return f.held[from:], nil
	}
	return nil, nil
}

// Arrives is Input.Arrives, for a filter from EditRequests.
func (f *Filter) Arrives(wait time.Duration) bool { return f.lines.Input.Arrives(wait) }

// BeforeBody reports whether the parser is between messages or in a head.
func (f *Filter) BeforeBody() bool { return f.state == inFirstLine || f.state == inFields }

func (f *Filter) failed(cause error) ([]byte, error) {
	unreadable := slices.ContainsFunc([]error{ErrNotHTTP, ErrMalformed, ErrTooLong, io.ErrUnexpectedEOF}, func(err error) bool { return errors.Is(cause, err) })
	if errors.Is(cause, io.EOF) && f.lines != nil && f.lines.line.Sent < len(f.lines.line.Text) {
		return nil, ErrPassRest // which lets out what is held
	} else if f.Unreadable == nil || !unreadable {
		return nil, cause
	}
	if !f.BeforeBody() {
		f.lines = nil
	}
	out, err := f.Unreadable(f.held[f.early:], cause)
	if f.lines == nil || !errors.Is(err, ErrPassRest) {
		return out, err
	}
	out, failure := f.lines.pass(out, f.In.Buffered() == 0)
	if failure != nil {
		return nil, failure
	}
	return out, err
}

// unparsed takes the next bytes of a stream that only lines still follows.
func (f *Filter) unparsed(buffer []byte) ([]byte, error) {
	n, ending := f.In.Read(buffer)
	out, err := f.lines.pass(buffer[:n], ending == nil && f.In.Buffered() == 0)
	if err == nil && errors.Is(ending, io.EOF) {
		out, err = f.lines.end(out)
	}
	switch {
	case err != nil:
		return nil, err
	case ending != nil:
		return out, ending
	}
	return out, ErrPassRest
}
