package e2e

import (
	"testing"
	"time"
)

// A slow line that fills has a long round trip. Only that is played here.
func TestTheFastStartOfPagesSparesALineWithALongRoundTrip(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		far := t.(bubble)
		far.farther = 150 * time.Millisecond
		w := newWorld(far, 2, [][2]int{{0, 1}})
		time.Sleep(30 * time.Second)
		if pages := w.pagesKept(w.mesh[1]); len(pages) != 1 || pages[0] < 8 || pages[0] > 18 {
			t.Errorf("in 30 s a friend has had %v pages, where the steady pace gives 8 to 15", pages)
		}
	})
}
