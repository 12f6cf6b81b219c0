// Package bytequeue is a first-in, first-out queue of bytes that holds no
// memory while empty. A router has thousands of queues, nearly all idle.
package bytequeue

import "sync"

const chunkSize = 2048

type chunk [chunkSize]byte

var chunks = sync.Pool{New: func() any { return new(chunk) }}

// Queue is ready to use at its zero value.
type Queue struct {
	chunks     []*chunk
	head, size int32
}

// Len returns the number of bytes held.
func (q *Queue) Len() int { return int(q.size) }

// Write appends p.
func (q *Queue) Write(p []byte) {
	for len(p) > 0 {
		end := int(q.head + q.size)
		if end == len(q.chunks)*chunkSize {
			q.chunks = append(q.chunks, chunks.Get().(*chunk))
		}
		n := copy(q.chunks[end/chunkSize][end%chunkSize:], p)
		q.size += int32(n)
		p = p[n:]
	}
}

// Peek copies bytes from offset onwards into p, and returns how many.
func (q *Queue) Peek(p []byte, offset int) int {
	p = p[:min(len(p), q.Len()-offset)]
	for done := 0; done < len(p); {
		at := int(q.head) + offset + done
		done += copy(p[done:], q.chunks[at/chunkSize][at%chunkSize:])
	}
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
	spent := int(q.head) / chunkSize
	q.head %= chunkSize
	if q.size == 0 {
		spent, q.head = len(q.chunks), 0
	}
	if spent == 0 {
		return
	}
	for _, c := range q.chunks[:spent] {
		chunks.Put(c)
	}
	// Moving a few pointers down saves an allocation; moving many would cost more.
	if len(q.chunks)-spent > 8 {
		clear(q.chunks[:spent])
		q.chunks = q.chunks[spent:]
		return
	}
	kept := copy(q.chunks, q.chunks[spent:])
	clear(q.chunks[kept:])
	q.chunks = q.chunks[:kept]
}

// Reset forgets everything.
func (q *Queue) Reset() { q.Drop(q.Len()) }
