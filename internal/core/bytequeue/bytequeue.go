// Package bytequeue is a first-in, first-out queue of bytes that holds no
// memory while empty. A router has thousands of queues, nearly all idle.
package bytequeue

import (
	"math/bits"
	"sync"
)

// Chunks grow with their queue. Small ones keep a waiting hello cheap, and the
// processor reads ahead in large ones, which halves the cost of a copy that misses the cache.
const (
	leastBits = 6
	mostBits  = 14
	// chunkHeader is the memory of a chunk apart from its bytes.
	chunkHeader = 48
)

type chunk struct {
	next *chunk
	data []byte // full, in all but a queue's last chunk
	// start and memory count the bytes and the memory of all earlier chunks. They wrap.
	start, memory int32
}

var pools [mostBits + 1]sync.Pool

func newChunk(wanted int) *chunk {
	class := min(max(bits.Len(uint(wanted-1)), leastBits), mostBits)
	if c, ok := pools[class].Get().(*chunk); ok {
		return c
	}
	return &chunk{data: make([]byte, 0, 1<<class)}
}

func (c *chunk) release() {
	*c = chunk{data: c.data[:0]}
	pools[bits.TrailingZeros(uint(cap(c.data)))].Put(c)
}

func (c *chunk) memoryAfter() int32 { return c.memory + chunkHeader + int32(cap(c.data)) }

// Queue is ready to use at its zero value.
type Queue struct {
	first, last *chunk
	peeked      *chunk // where the last Peek ended, or nil
	head, size  int32  // head is an offset in first
}

// Len returns the number of bytes held.
func (q *Queue) Len() int { return int(q.size) }

// Memory returns how many bytes of the heap the queue keeps in use.
func (q *Queue) Memory() int {
	if q.first == nil {
		return 0
	}
	return int(q.last.memoryAfter() - q.first.memory)
}

// Write appends p.
func (q *Queue) Write(p []byte) {
	for len(p) > 0 {
		c := q.last
		if c == nil || len(c.data) == cap(c.data) {
			c = q.grow(max(len(p), q.Len()))
		}
		n := min(len(p), cap(c.data)-len(c.data))
		c.data, p = append(c.data, p[:n]...), p[n:]
		q.size += int32(n)
	}
}

func (q *Queue) grow(wanted int) *chunk {
	c := newChunk(wanted)
	if last := q.last; last == nil {
		q.first = c
	} else {
		last.next, c.start, c.memory = c, last.start+int32(len(last.data)), last.memoryAfter()
	}
	q.last = c
	return c
}

// Peek copies bytes from offset onwards into p, and returns how many. It is
// quick near the front, and where the last Peek ended.
func (q *Queue) Peek(p []byte, offset int) int {
	p = p[:min(len(p), q.Len()-offset)]
	if len(p) == 0 {
		return 0
	}
	c, at := q.first, int(q.head)+offset
	if q.peeked != nil {
		if before := int(q.peeked.start - c.start); before <= at {
			c, at = q.peeked, at-before
		}
	}
	for at >= len(c.data) {
		c, at = c.next, at-len(c.data)
	}
	for done := copy(p, c.data[at:]); done < len(p); done += copy(p[done:], c.data) {
		c = c.next
	}
	q.peeked = c
	return len(p)
}

// Read moves the oldest bytes into p, and returns how many.
func (q *Queue) Read(p []byte) int {
	n := q.Peek(p, 0)
	q.Drop(n)
	return n
}

// Drop forgets the oldest n bytes.
func (q *Queue) Drop(n int) {
	q.head, q.size = q.head+int32(n), q.size-int32(n)
	for c := q.first; c != nil && int(q.head) >= len(c.data); c = q.first {
		q.first, q.head = c.next, q.head-int32(len(c.data))
		if q.peeked == c {
			q.peeked = nil
		}
		c.release()
	}
	if q.first == nil {
		q.last = nil
	}
}

// Reset forgets everything.
func (q *Queue) Reset() { q.Drop(q.Len()) }
