package tunnel

import (
	"testing"
	"time"
)

// surveyor returns a router that was not told its uplink, and its friends. They are all up, and it has had time to measure.
func surveyor(t *testing.T, seed uint64, l line, friends, storedKbit int, prepare func(a *router, friends []*router)) (*network, *router, []*router) {
	n := newNetwork(t, seed)
	a := n.addRouter(l, 0)
	a.config.Measure, a.config.MeasuredKbit = true, storedKbit
	a.restart()
	var others []*router
	for id := range PeerID(friends) {
		b := n.addRouter(line{mbit: 100, delay: l.delay}, 100)
		a.dial(id, b)
		b.dial(0, a)
		others = append(others, b)
	}
	if prepare != nil {
		prepare(a, others)
	}
	n.run(5 * time.Second)
	return n, a, others
}

func measured(r *router) int {
	kbit, _ := r.Measured(r.now())
	return kbit
}

func TestAnUntoldRouterMeasuresItsUplinkAndTellsItsFriends(t *testing.T) {
	for seed, mbit := range []float64{0.25, 1, 4, 10, 25, 100, 1000} {
		_, a, friends := surveyor(t, uint64(seed), line{mbit: mbit, delay: 15 * ms, jitter: 2 * ms}, 3, 0, nil)
		if want := Graded(1000 * mbit); measured(a) != want || friends[0].info().PeerUplinkKbit != want {
			t.Errorf("%g Mbit/s was measured as %d kbit/s, and a friend heard %d", mbit, measured(a), friends[0].info().PeerUplinkKbit)
		}
	}
}

func TestTrafficDoesNotMoveTheMeasure(t *testing.T) {
	for seed := range uint64(3) {
		n, a, _ := surveyor(t, seed, line{mbit: 10, delay: 15 * ms, jitter: 2 * ms}, 3, 0, func(a *router, friends []*router) {
			for id := range friends {
				a.friends[id].backlog = 1 << 30
				a.Wake(PeerID(id))
			}
		})
		if n.run(5 * time.Second); a.line.bytes < 8<<20 || measured(a) != 10_000 {
			t.Errorf("a line of 10 Mbit/s that carried %d bytes was measured as %d kbit/s", a.line.bytes, measured(a))
		}
	}
}

func TestTheStoredMeasureYieldsOnlyToAClearChange(t *testing.T) {
	for stored, want := range map[int]int{Graded(16_000): Graded(16_000), Graded(25_000): 10_000, Graded(4000): 10_000} {
		if _, a, _ := surveyor(t, 1, line{mbit: 10, delay: 15 * ms}, 2, stored, nil); measured(a) != want {
			t.Errorf("a stored %d kbit/s became %d, not %d", stored, measured(a), want)
		}
	}
}

func TestAFriendInTheSameHomeIsNoMeasure(t *testing.T) {
	if _, a, _ := surveyor(t, 1, line{mbit: 1000, delay: ms / 4}, 2, 0, nil); measured(a) != 0 {
		t.Errorf("measured %d kbit/s", measured(a))
	}
}

func TestNoOneFriendDecidesTheMeasure(t *testing.T) {
	for _, results := range [][]float64{{1e9, 10_000, 10_000}, {1, 10_000, 10_000}, {300, 300, 10_000, 10_000}} {
		_, a, _ := surveyor(t, 1, line{mbit: 10, delay: 15 * ms}, 1, 0, nil)
		a.survey.results = nil
		for _, kbit := range results {
			a.peers[0].volleys.best = kbit
			a.peers[0].endVolleys()
		}
		if measured(a) != 10_000 {
			t.Errorf("%v gave %d kbit/s", results, measured(a))
		}
	}
}

func TestAVolleysReportMayBeAnything(t *testing.T) {
	_, a, _ := surveyor(t, 1, line{mbit: 10, delay: 15 * ms}, 1, 0, nil)
	p := a.peers[0]
	for _, body := range []string{"", "\x01", "\x01\x00\x00\x00\x00\x00\x00\x00\x00", "\x01\xff\xff\xff\xff\x00\x00\x00\x00", "\x01\xff\xff\xff\xff\xff\xff\xff\xff"} {
		for _, packets := range []int{1, 25, largestVolley} {
			p.volleys = volleys{wanted: true, awaited: true, sent: 1, packets: packets}
			p.hearVolleyReport(a.now(), []byte(body))
			if kbit := measured(a); p.volleys.packets < 1 || p.volleys.packets > min(volleyGrowth*packets, largestVolley) || kbit < leastKbit || kbit > mostKbit {
				t.Errorf("%q after %d packets: %d more, and %d kbit/s", body, packets, p.volleys.packets, kbit)
			}
		}
	}
}

func TestAPolicedLineIsNotMeasuredAsFast(t *testing.T) {
	for _, burst := range []float64{15e3, 30e3, 45e3, 70e3, 100e3} {
		_, a, _ := surveyor(t, 1, line{mbit: 200, delay: 15 * ms}, 2, 0, func(a *router, _ []*router) {
			n, credit, at := a.net, burst, a.net.now
			n.drop = func(d datagram) bool {
				if d.from != a.address {
					return false
				}
				credit, at = min(burst, credit+(n.now-at).Seconds()*10e6/8), n.now
				if credit < float64(len(d.data)) {
					return true
				}
				credit -= float64(len(d.data))
				return false
			}
		})
		if measured(a) > 30_000 {
			t.Errorf("a line of 10 Mbit/s that passes bursts of %g bytes was measured as %d kbit/s", burst, measured(a))
		}
	}
}
