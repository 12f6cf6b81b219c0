package session

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

func TestTheWriterOfASlowDownloadNeverStandsStillForLong(t *testing.T) {
	r, piece := newRig(), make([]byte, maxUnsent)
	s := r.reader.Dial(claim.Link{}, Service{}, nil)
	r.step(5)
	wrote, longest := r.loop.Now(), time.Duration(0)
	for step := range 150 * second {
		if step == 30*second {
			r.reader.buffered += readerStock / 2 // other downloads have begun, so the window shrinks
		}
		if n, _ := r.accepted[0].Write(piece); n > 0 {
			wrote = r.loop.Now()
		}
		longest = max(longest, r.loop.Now()-wrote)
		_, _ = s.Read(piece[:20_000/second])
		r.step(1)
	}
	if longest > 10*time.Second || s.in.Len() > maxUnread*7/8 {
		t.Errorf("the writer stood still for %v, and %d bytes wait", longest, s.in.Len())
	}
}
