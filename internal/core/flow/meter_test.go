package flow

import (
	"testing"
	"time"
)

func TestWaitsCountTheTimeThatALinkKeptEachSizeOfFlowWaiting(t *testing.T) {
	c := newChain()
	s := c.switches[0]
	request, _ := c.open()
	page, _ := c.open()
	download, _ := c.open()
	request.Write(make([]byte, 300))
	page.Write(make([]byte, 50<<10))
	for range 1000 { // its reader never reads, so it runs out of credit
		download.Write(make([]byte, download.Room()))
		if c.step(1); c.loop.Now() == 20*time.Millisecond {
			c.loop.Advance(time.Second) // the link stalls, with the request gone and the page half sent
		}
	}
	w := s.Waits(ahead)
	if w.Requests.Time > 20*time.Millisecond || w.Requests.Frames == 0 || w.Pages.Time < 980*time.Millisecond || w.Downloads.Frames < 100 {
		t.Errorf("after a stall of 980 ms: %+v", w)
	}
	c.step(500)
	if later := s.Waits(ahead); later != w {
		t.Errorf("with only a flow that has no credit, %+v became %+v", w, later)
	}
	page.Write(make([]byte, 10<<10))
	s.Down(ahead)
	c.step(500)
	if later := s.Waits(ahead); later.Pages.Time != w.Pages.Time {
		t.Errorf("a broken flow went on waiting: %+v became %+v", w, later)
	}
}
