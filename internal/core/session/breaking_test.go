package session

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// establish returns the reader's and the holder's half of a stream.
func (r *rig) establish() (reader, holder *Stream) {
	reader = r.reader.Dial(claim.Link{}, Service{}, []byte("GET /"))
	r.step(5)
	_, _ = r.accepted[0].Read(make([]byte, 5))
	return reader, r.accepted[0]
}

func TestABreakFollowsTheLastWords(t *testing.T) {
	for _, size := range []int{0, 10, 70 << 10} {
		for _, byReader := range []bool{false, true} {
			for _, cut := range []bool{false, true} {
				r := newRig()
				to, from := r.establish()
				if byReader {
					to, from = from, to
				}
				words := bytes.Repeat([]byte{'x'}, size)
				if n, _ := from.Write(words); n != size {
					t.Fatalf("only %d of %d bytes fit", n, size)
				}
				if from.Break(); cut {
					r.paths[0].near.Close()
				}
				r.step(40)
				got := make([]byte, size+1)
				n, _ := to.Read(got)
				if _, err := to.Read(got); n != size || !errors.Is(err, ErrReset) {
					t.Errorf("by the reader %v, cut %v: %d of %d bytes came, and then %v", byReader, cut, n, size, err)
				}
				if left := r.reader.Len() + r.server.Len() + r.reader.buffered + r.server.buffered; left != 0 {
					t.Errorf("by the reader %v, cut %v, %d bytes: streams or bytes are left over", byReader, cut, size)
				}
			}
		}
	}
}

func TestABreakWaitsNeitherForEverNorForAStop(t *testing.T) {
	for _, stopping := range []bool{false, true} {
		r := newRig()
		_, holder := r.establish()
		r.blocked = func(*path) bool { return true }
		_, _ = holder.Write([]byte("unheard"))
		if holder.Break(); stopping {
			r.server.Leave()
		} else {
			r.step(int(maxSilence/(50*time.Millisecond)) + 1)
		}
		if r.server.Len() != 0 {
			t.Errorf("stopping %v: the stream is still there", stopping)
		}
	}
}
