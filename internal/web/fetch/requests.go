package fetch

import (
	"slices"

	"lanternwick.org/wick/internal/web/message"
)

const (
	// A client that runs further ahead of its answers than this is no longer followed.
	maxWaiting, maxKept = 1 << 10, 256 << 10
	// smallUpload fits in any program's socket, where it outlasts the router that put it there.
	smallUpload = 16 << 10
)

// A request awaits the end of its answer.
type request struct {
	method string
	serial int
	size   int           // of what is kept
	head   *message.Head // nil unless it is safe to repeat
	had    []Stream      // those that it was written to
}

// upload is the latest request that was not safe to repeat, until the answer to a later one has begun.
// A program may answer an upload before it has read it, so only that shows that it has.
type upload struct {
	serial     int
	start, end uint64 // in the stream
}

// requests follows what a program writes.
type requests struct {
	raw     bool
	parser  message.Parser
	waiting []*request // oldest first
	count   int
	kept    int    // bytes of heads
	written uint64 // to the present stream
	ended   uint64 // where in that the last whole request did
	upload  upload
}

func (rs *requests) turnRaw() { *rs = requests{raw: true} }

// wrote takes bytes that are about to be written to a stream. If they begin an upload, it returns how far from their start that reaches.
func (rs *requests) wrote(p []byte, to Stream) (expected uint64) {
	for start := rs.written; len(p) > 0 && !rs.raw; {
		n, part, _, err := rs.parser.Parse(p)
		if err != nil || len(rs.waiting) == maxWaiting || rs.kept > maxKept {
			rs.turnRaw()
			break
		}
		p, rs.written = p[n:], rs.written+uint64(n)
		if part.Head != nil {
			rs.add(part.Head, to)
			if part.Head.Length > 0 {
				expected = rs.written - start + uint64(part.Head.Length)
			}
		}
		if rs.upload.serial == rs.count && rs.upload.start == rs.ended {
			rs.upload.end = rs.written
		}
		if part.Last {
			rs.ended = rs.written
		}
	}
	return expected
}

func (rs *requests) add(head *message.Head, to Stream) {
	rs.count++
	r := &request{method: head.Method, serial: rs.count, had: []Stream{to}}
	if head.IsSafe() {
		r.head, r.size = head, int(rs.written-rs.ended)
	} else {
		rs.upload = upload{serial: rs.count, start: rs.ended}
	}
	rs.waiting, rs.kept = append(rs.waiting, r), rs.kept+r.size
}

// method is that of the request whose answer is due, if any.
func (rs *requests) method() string {
	if len(rs.waiting) == 0 {
		return ""
	}
	return rs.waiting[0].method
}

// beginAnswer takes the head of the oldest request's final answer, and reports whether that request is safe to repeat.
func (rs *requests) beginAnswer(head *message.Head) (safe bool) {
	r := rs.waiting[0]
	if r.serial > rs.upload.serial {
		rs.upload = upload{}
	}
	if head.Switches(r.method) {
		rs.turnRaw()
	}
	return r.head != nil
}

// endAnswer reports whether no other is due.
func (rs *requests) endAnswer() (last bool) {
	if len(rs.waiting) > 0 {
		rs.kept -= rs.waiting[0].size
		rs.waiting = slices.Delete(rs.waiting, 0, 1)
	}
	return len(rs.waiting) == 0
}

// allSafe reports whether answers are due, and all that has been written since the last one is safe to repeat.
func (rs *requests) allSafe() bool {
	return len(rs.waiting) > 0 && rs.parser.Idle() && !slices.ContainsFunc(rs.waiting, func(r *request) bool { return r.head == nil })
}

// owesUpload reports whether leaving the stream may lose bytes that were written before the requests that wait.
func (rs *requests) owesUpload(stream Stream) bool {
	u := rs.upload
	return u.serial > 0 && (u.end-u.start > smallUpload || stream.Taken() < u.end)
}

// oldest returns the request that another holder may be asked, if there is one.
func (rs *requests) oldest(stream Stream) *request {
	if !rs.allSafe() || rs.owesUpload(stream) {
		return nil
	}
	return rs.waiting[0]
}

// idle reports whether the connection has been used, and every request on it has arrived and had its whole answer.
func (rs *requests) idle(stream Stream) bool {
	return rs.count > 0 && len(rs.waiting) == 0 && rs.parser.Idle() && !rs.owesUpload(stream)
}

// move goes on with a stream that has been sent so many bytes for the oldest request. It returns the others, to be sent too.
func (rs *requests) move(to Stream, sent int) (others []byte) {
	for _, r := range rs.waiting[1:] {
		others, r.had = append(others, r.head.Bytes()...), append(r.had, to)
	}
	rs.written, rs.upload = uint64(sent+len(others)), upload{}
	rs.ended = rs.written
	return others
}
