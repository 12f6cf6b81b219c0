package session

import (
	"testing"
	"time"
)

// A relay whose buffers are full passes the start of each flow, and then closes it.
func TestAPageThatAFullRelayKeepsDroppingAsksEverLessOften(t *testing.T) {
	t.Parallel()
	w, start := newSite(), make([]byte, 300)
	w.blocked = func(p *path) bool {
		switch {
		case p.far == nil:
			return false
		case p.answered:
			p.near.Close()
			p.far.Close()
			return false
		}
		p.near.Write(start[:p.far.Read(start)])
		return true
	}
	v := w.page()
	w.step(60 * second)
	if hellos := w.reader.Counts.Hellos; hellos > 25 || v.err != nil {
		t.Errorf("after a minute and %d hellos, the page has %v", hellos, v.err)
	}
	w.blocked = nil
	w.step(10 * second)
	v.expect(t, "the page", 50, 70*time.Second)
}
