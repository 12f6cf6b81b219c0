package message

import (
	"bufio"
	"errors"
	"io"
	"regexp"
	"slices"
)

// A Reader reads the messages of one direction of a connection. It takes nothing from In beyond the parts that it has
// returned and what it has Held, so In can go on with another protocol.
type Reader struct {
	Parser
	In *bufio.Reader
}

// Requests reads what a client sends.
func Requests(in *bufio.Reader) *Reader { return &Reader{In: in} }

// Answers reads what a server sends. See Parser for asked.
func Answers(in *bufio.Reader, asked func() (method string)) *Reader {
	return &Reader{Parser{Asked: asked}, in}
}

// Next returns the next part. Content goes into buffer if that has any room, and otherwise stays in In's.
//
// The stream's end is io.EOF between messages, and io.ErrUnexpectedEOF within one. A body that lasts ToTheEnd ends in an
// empty part that is the Last. After an error of In, such as a deadline, Next can be called again.
func (r *Reader) Next(buffer []byte) (Part, error) {
	for {
		part, whole, err := r.step(buffer)
		if whole || err != nil {
			return part, err
		}
	}
}

// step waits for bytes only if none has arrived.
func (r *Reader) step(buffer []byte) (part Part, whole bool, err error) {
	if r.state == inContent && len(buffer) > 0 && r.In.Buffered() == 0 {
		if r.left != ToTheEnd {
			buffer = buffer[:min(int64(len(buffer)), r.left)]
		}
		n, err := r.In.Read(buffer)
		if n > 0 || err == nil { // a connection repeats its error
			return r.content(buffer[:n]), n > 0, nil
		}
		return r.end(err)
	}
	if _, err := r.In.Peek(1); err != nil {
		return r.end(err)
	}
	arrived, _ := r.In.Peek(r.In.Buffered())
	n, part, whole, err := r.Parse(arrived)
	_, _ = r.In.Discard(n) // they have arrived
	return part, whole, err
}

func (r *Reader) end(cause error) (part Part, whole bool, err error) {
	switch {
	case !errors.Is(cause, io.EOF) || r.Idle():
		return Part{}, false, cause
	case r.state == inContent && r.left == ToTheEnd:
		r.state = inFirstLine
		return Part{Last: true}, true, nil
	}
	return Part{}, false, io.ErrUnexpectedEOF
}

// namesHost matches the start of a request whose target is a whole address. The rest of such a line is waited for.
var namesHost = regexp.MustCompile(`^\s*[A-Z-]+ (?i:https?|wss?)://`)

// ErrPassRest is for the functions of a Filter to return. All that is left of the stream then passes unread.
var ErrPassRest = errors.New("no more HTTP follows")

// A Filter is the stream of a Reader with its parts edited. One Read takes all that has arrived, up to the end of a message.
// An error of one of its functions, other than ErrPassRest, ends the stream in the place of what that function was shown.
type Filter struct {
	*Reader
	// Edit sees each part before it goes out.
	Edit func(*Part) error
	// Arrived, unless nil, is called when bytes have come that are not content, before they are read.
	Arrived func() error
	// Unreadable, unless nil, is called at an error of the parser or an end within a message. It returns what goes out for the bytes that were held.
	Unreadable func(held []byte, cause error) ([]byte, error)
	// Eager lets a first line out as it comes, since a speaker of another protocol may wait before it ends one. Edit must then
	// leave that line alone, but for a target that names a host: see namesHost.
	Eager bool

	out   []byte
	early int  // how much of what is held has gone out
	ended bool // out ends a message
	err   error
}

func (f *Filter) Read(p []byte) (n int, err error) {
	for {
		copied := copy(p[n:], f.out)
		n, f.out = n+copied, f.out[copied:]
		switch {
		case n == len(p), n > 0 && (f.ended || f.err != nil || f.In.Buffered() == 0):
			return n, nil
		case errors.Is(f.err, ErrPassRest):
			return f.In.Read(p)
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

func (f *Filter) edited(buffer []byte) ([]byte, error) {
	if f.Arrived != nil && f.state != inContent {
		if _, err := f.In.Peek(1); err != nil {
			_, _, err = f.end(err)
			return f.failed(err)
		}
		if err := f.Arrived(); err != nil {
			return f.held[f.early:], err
		}
	}
	part, whole, err := f.step(buffer)
	from := f.early
	f.ended = part.Last
	switch {
	case err != nil:
		return f.failed(err)
	case whole:
		f.early, err = 0, f.Edit(&part)
		out := part.Bytes()
		return out[min(from, len(out)):], err
	case f.Eager && f.state == inFirstLine && !namesHost.Match(f.held):
		f.early = len(f.held)
		return f.held[from:], nil
	}
	return nil, nil
}

func (f *Filter) failed(cause error) ([]byte, error) {
	unreadable := slices.ContainsFunc([]error{ErrNotHTTP, ErrMalformed, ErrTooLong, io.ErrUnexpectedEOF}, func(err error) bool { return errors.Is(cause, err) })
	if f.Unreadable == nil || !unreadable {
		return nil, cause
	}
	return f.Unreadable(f.held[f.early:], cause)
}
