package session

import (
	"errors"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

// keepAsking opens connections one by one. Each asks for another answer as soon as it has the last.
func (w *site) keepAsking(connections, size int) {
	service, accept := Service{Port: 1}, w.server.Accept
	w.server.Accept = func(s *Stream) {
		if s.Service() != service {
			accept(s)
			return
		}
		left := 0
		s.Notify = func() {
			n, _ := s.Read(make([]byte, 1))
			for left, n = left+n*size, 1; left > 0 && n > 0; left -= n {
				n, _ = s.Write(zeros[:min(left, len(zeros))])
			}
		}
	}
	buffer := make([]byte, 16<<10)
	for range connections {
		s, left := w.reader.Dial(claim.Link{}, service, nil), 0
		s.Notify = func() {
			for n := 1; n > 0; left -= n {
				n, _ = s.Read(buffer)
			}
			if left == 0 {
				left = size
				_, _ = s.Write([]byte{0})
			}
		}
		s.Notify()
		w.step(12)
	}
}

// newcomers asks for so many small pages at once.
func (w *site) newcomers(n int) (visits []*visit) {
	for range n {
		visits = append(visits, w.ask(w.dial(), []byte{0, 2}))
	}
	return visits
}

// newKeptBusySite has open connections that have filled its leg for a while.
func newKeptBusySite(connections int) *site {
	w := newSite()
	w.leg.mbit = 8
	w.keepAsking(connections, 50_000)
	w.step(10 * second)
	return w
}

func TestNewcomersGetPastOpenConnectionsThatOnceOvertook(t *testing.T) {
	t.Parallel()
	w := newKeptBusySite(70)
	visits := w.newcomers(6)
	w.step(5 * second)
	for _, v := range visits {
		v.expect(t, "a newcomer's page", 2, 3*time.Second)
	}
}

func TestOneReadersBurstBehindOpenConnectionsIsServedOrRefusedInTime(t *testing.T) {
	t.Parallel()
	w := newKeptBusySite(40)
	visits := w.newcomers(30)
	w.step(30 * second)
	for _, v := range visits {
		if !errors.Is(v.err, ErrOverloaded) {
			v.expect(t, "a page that was not refused", 2, promised)
		}
	}
}

func TestALateNewcomerGetsPastOpenConnections(t *testing.T) {
	t.Parallel()
	w := newKeptBusySite(40)
	visits := w.newcomers(1)
	w.step(2)
	late := w.server.pool.visitors[40]
	late.cameLate, late.outwaited = true, true
	w.step(5 * second)
	visits[0].expect(t, "a page that an outage held up", 2, 3*time.Second)
}

func TestConnectionsThatKeepAskingAreNotAdmittedWithoutEnd(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := newKeptBusySite(250)
	if o := w.server.pool.overshoot; o.waiting+o.overtaking > 4*maxBacklog {
		t.Errorf("the backlog is %+v", o)
	}
}
