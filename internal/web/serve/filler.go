package serve

import (
	"io"
	"sync"
	"sync/atomic"

	"lanternwick.org/wick/internal/web/hiding"
	"lanternwick.org/wick/internal/web/message"
)

// longestFollowed bounds the copy of a request's head. Behind a longer one, no request is taken for HEAD.
const longestFollowed = 16 << 10

// A Stream is a visit from the mesh.
type Stream interface {
	io.ReadWriter
	hiding.Sender
	// Acknowledge lets the reader know that its upload has been read. Only then may its next request go to another holder.
	Acknowledge()
}

// A Filler tells a stream where each HTTP/1 answer on it ends, so that filler hides the answer's size. It changes no byte,
// and so serves folders, programs and Go listeners alike. It follows the requests too, since an answer to HEAD has no body.
type Filler struct {
	// Body, if not nil, is told of each body that other readers may get too; see session.Stream.Body.
	Body func(skip, n uint64)

	stream Stream

	reading  sync.Mutex
	requests *message.Parser // nil once they are no HTTP/1
	unsafe   bool            // to repeat the latest
	uploaded atomic.Bool     // some of such a request has been read since the last answer began

	mu    sync.Mutex
	asked []asked // the requests that await an answer

	writing sync.Mutex
	answers *message.Parser // likewise
	method  string          // to which the last head has answered
	unsized atomic.Bool     // an answer is under way, and its end has not been told
}

// asked is what is kept of a request.
type asked struct {
	method string
	shared bool // other readers may get the same answer
}

// NewFiller returns what to read and write in the place of a stream.
func NewFiller(stream Stream) *Filler {
	f := &Filler{stream: stream, requests: &message.Parser{}}
	f.answers = &message.Parser{Asked: func() string {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.method = ""
		if len(f.asked) > 0 {
			f.method = f.asked[0].method
		}
		return f.method
	}}
	return f
}

func (f *Filler) Read(p []byte) (int, error) {
	f.reading.Lock()
	defer f.reading.Unlock()
	n, err := f.stream.Read(p)
	for rest := p[:n]; len(rest) > 0 && f.requests != nil; {
		taken, part, _, unreadable := f.requests.Parse(rest)
		rest = rest[taken:]
		if part.Head != nil {
			f.unsafe = !part.Head.IsSafe()
		}
		if f.unsafe && (part.Head != nil || part.Last) {
			f.uploaded.Store(true)
		}
		f.mu.Lock()
		if unreadable != nil || len(f.asked) == mostWaiting || len(f.requests.Held()) > longestFollowed {
			f.requests = nil
		} else if part.Head != nil {
			f.asked = append(f.asked, asked{brief(part.Head.Method), hiding.AsksShared(part.Head)})
		}
		f.mu.Unlock()
	}
	return n, err
}

func (f *Filler) Write(p []byte) (written int, err error) {
	f.writing.Lock()
	defer f.writing.Unlock()
	for written < len(p) && err == nil {
		var n int
		n, err = f.stream.Write(p[written : written+f.follow(p[written:])])
		written += n
	}
	return written, err
}

// follow takes p up to the end of the next final answer, and returns how much that is.
func (f *Filler) follow(p []byte) (n int) {
	for n < len(p) && f.answers != nil {
		taken, part, _, err := f.answers.Parse(p[n:])
		n += taken
		switch head := part.Head; {
		case err != nil:
			f.answers = nil
		case head != nil && head.Interim():
			continue
		case head != nil:
			f.beginAnswer(head, n)
		case part.Trailer != nil:
			f.unsized.Store(false)
			hiding.Answer(f.stream, uint64(n))
		}
		if part.Last {
			return n
		}
	}
	return len(p)
}

// beginAnswer takes a final head, of which n bytes are still to be written.
func (f *Filler) beginAnswer(head *message.Head, n int) {
	if f.uploaded.Swap(false) {
		f.stream.Acknowledge()
	}
	if head.Length >= 0 {
		hiding.Answer(f.stream, uint64(n)+uint64(head.Length))
	}
	if head.Switches(f.method) {
		f.answers = nil
	}
	f.unsized.Store(head.Length < 0)
	f.mu.Lock()
	shared := false
	if len(f.asked) > 0 {
		shared, f.asked = f.asked[0].shared && hiding.AnswersShared(head), f.asked[1:]
	}
	f.mu.Unlock()
	if shared && f.Body != nil {
		f.Body(uint64(n), uint64(head.Length))
	}
}

// End comes before the stream is closed or half-closed, which ends an answer that nothing else has.
func (f *Filler) End() {
	if f.unsized.Swap(false) {
		f.stream.EndMessage(1)
	}
}
