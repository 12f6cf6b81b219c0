package session

import (
	"bytes"
	"hash/maphash"
	"sort"
)

// An answer's start is kept, so that Config.Compare can judge it. That is headSize bytes, or as many more as its header takes.
const headSize, longestHead = 1 << 10, 64 << 10

// Likeness says how two holders' answers compare.
type Likeness byte

// The degrees of likeness.
const (
	Different Likeness = iota
	Alike              // the same so far, but perhaps of two versions, so they are never joined
	Same
)

// summary stands for the start of an answer. Its hash need not resist attack:
// only the block's holders choose the bytes.
type summary struct {
	size uint64
	head []byte
	rest maphash.Hash
}

func (a *summary) add(data []byte, inHeader func([]byte) bool) {
	for len(data) > 0 && a.size == uint64(len(a.head)) {
		if kept := len(a.head); kept > 0 && kept%headSize == 0 && (kept == longestHead || inHeader == nil || !inHeader(a.head)) {
			break
		}
		n := min(len(data), headSize-len(a.head)%headSize)
		a.head, a.size, data = append(a.head, data[:n]...), a.size+uint64(n), data[n:]
	}
	a.size += uint64(len(data))
	_, _ = a.rest.Write(data) // cannot fail
}

// likeness compares what is known of another holder's answer with the stream's own. Only their starts count until it has caught up.
func (m *Manager) likeness(other, own *summary) Likeness {
	switch {
	case other.size == own.size && other.rest.Sum64() != own.rest.Sum64():
	case other.size < uint64(len(own.head)), bytes.Equal(other.head, own.head):
		return Same
	case m.Compare != nil && len(other.head) != len(own.head):
		return min(Alike, m.Compare(other.head, own.head))
	case m.Compare != nil:
		return m.Compare(other.head, own.head)
	}
	return Different
}

// headerOf cuts the start of an answer after its header, if it has all of that.
func (m *Manager) headerOf(start []byte) (header []byte, whole bool) {
	n := sort.Search(len(start)+1, func(n int) bool { return !m.InHeader(start[:n]) && n > 0 })
	return start[:min(n, len(start))], n <= len(start)
}

// align lets a stand-in's header count as the stream's own, if they are the same but for their lengths.
// It reports false while more of the header is to come.
func (s *Stream) align(with *standIn) bool {
	m, other := s.m, with.stream
	if with.answer.size > 0 || m.InHeader == nil || m.Compare == nil {
		return true
	}
	own, whole := m.headerOf(s.dialer.repeat.answer.head)
	if !whole {
		return true
	}
	start := make([]byte, min(other.in.Len(), longestHead))
	theirs, whole := m.headerOf(start[:other.in.Peek(start, 0)])
	if !whole {
		return other.inEnded || other.err != nil || len(start) == longestHead
	}
	if len(theirs) != len(own) && m.Compare(theirs, own) == Same {
		_, _ = other.Read(theirs)
		with.answer.add(own, m.InHeader)
	}
	return true
}

// repeat is what a reader keeps of its latest request, so that the stream could move to another holder.
type repeat struct {
	request []byte
	from    uint64 // its offset in the stream
	upload  uint64 // how many bytes right before it were not safe to repeat
	early   int    // how much of it a hello may carry
	answer  summary
	whole   bool // the program has read all of the answer, so the next request stands alone
	void    bool // something has come that does not answer this request

	id       streamID // for its stand-ins
	asked    bool     // there has been one
	renamed  bool     // one has had to start again under the next ID
	standIn  *standIn
	spent    bool     // another holder has had the request, and must not get it again
	likeness Likeness // of that holder's answer, as far as it came
	lost     error    // set once the stream's own holder has said that it will not go on
}

// Repeatable says that request, which is all that was written since the start or
// since Answered, may reach a second holder without harm. Early data always may.
// The stream keeps the slice.
func (s *Stream) Repeatable(request []byte) {
	r, n := s.dialer.repeat, uint64(len(request))
	switch {
	case n == 0 || n > s.written():
	case r.whole:
		s.dismissStandIn()
		if r.asked {
			r.id = r.id.next()
		}
		from := s.written() - n
		*r = repeat{id: r.id, request: request, from: from, upload: from - min(from, r.end()), likeness: Same, lost: r.lost}
	case r.from+n == s.written() && len(request) > len(r.request):
		s.dismissStandIn()
		r.request = request
	}
}

// Answered says that the program has read a whole answer to all that it has written.
func (s *Stream) Answered() { s.dialer.repeat.whole = s.in.Len() == 0 }

// noteAnswer takes the bytes that have just arrived.
func (s *Stream) noteAnswer(data []byte) {
	if s.dialer == nil || s.dialer.repeat == nil || len(data) == 0 {
		return
	}
	r := s.dialer.repeat
	r.void, r.whole = r.void || r.whole || !s.keptAll(), false
	if !r.void {
		r.answer.add(data, s.m.InHeader)
	}
}

func (r *repeat) end() uint64 { return r.from + uint64(len(r.request)) }

func (s *Stream) keptAll() bool { return s.dialer.repeat.end() == s.written() }

// smallUpload fits in any program's socket, where it outlasts the router that put it there.
const smallUpload = 16 << 10

// owesUpload reports whether the stream's holder may yet lose bytes that came before the latest request. A program may
// answer an upload before it has read it, so only its answer to the next request shows that it has.
func (s *Stream) owesUpload() bool {
	r := s.dialer.repeat
	return r.upload > 0 && r.answer.size == 0 && (r.upload > smallUpload || s.peerConsumed < r.from)
}

// mayRepeat reports whether another holder's answer to the latest request could take the place of the stream's own.
func (s *Stream) mayRepeat() bool {
	r := s.dialer.repeat
	return r != nil && len(r.request) > 0 && s.keptAll() && !s.owesUpload() && !r.void && !s.inEnded && !s.closed
}
