package session

import (
	"slices"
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

// Links finish transfers one by one, so a fast download may next wait for long, with megabytes on their way.
func TestDownloadsThatOvertakeEachOtherAreNotEvicted(t *testing.T) {
	t.Parallel()
	const downloads = 20
	w, queued := newSite(), make([]byte, 64<<10)
	w.blocked = func(p *path) bool { return !p.try.First }
	for range downloads {
		w.ask(w.dial(), []byte{255, 255})
		w.step(2 * second)
		p := w.paths[slices.IndexFunc(w.paths, func(p *path) bool { return p.try.First && !p.stalled })]
		p.stalled = true
		w.loop.Run()
		for p.far.Read(queued) > 0 {
			w.loop.Run()
		}
	}
	w.step(5 * second)
	if w.open != downloads {
		t.Errorf("%d of %d downloads are left", w.open, downloads)
	}
}
