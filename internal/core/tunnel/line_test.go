package tunnel

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/virtual"
)

// home is a router on a line of 10 Mbit/s with six friends. It sends endless downloads to all but the first, who reads pages.
type home struct {
	*network
	hub *router
}

func newHome(t *testing.T, seed uint64, toldMbit float64) home {
	n := newNetwork(t, seed)
	hub := n.addRouter(line{mbit: 10, delay: 5 * ms, jitter: 2 * ms}, toldMbit)
	for id := range PeerID(6) {
		r := n.addRouter(line{mbit: 10, delay: time.Duration(5+(uint64(id)+seed)%6*10) * ms}, 10)
		r.dial(0, hub)
		hub.await(id, r)
		hub.friends[id].backlog = min(int(id), 1) << 30
		hub.Wake(id)
	}
	n.run(5 * time.Second)
	return home{n, hub}
}

// offer puts a full packet of somebody else into the modem.
func (h home) offer() (wait time.Duration, taken bool) {
	l := &h.hub.line
	if wait = max(l.busyUntil-h.now, 0); wait > orDefault(l.queue, 100*ms) {
		return wait, false
	}
	l.busyUntil = h.now + wait + time.Duration(1514*8e3/l.mbit)
	return wait, true
}

// call has the household send at a steady rate.
func (h home) call(mbit float64) {
	h.offer()
	virtual.At(&h.transit, h.now+time.Duration(1514*8e3/mbit), func() { h.call(mbit) })
}

// upload has the household send as TCP does, which slows down only for a loss.
func (h home) upload() {
	const trip = 30 * ms
	window, flying, cutAt := 10.0, 0, time.Duration(0)
	var send func()
	send = func() {
		for ; float64(flying) < window; flying++ {
			wait, taken := h.offer()
			virtual.At(&h.transit, h.now+wait+trip, func() {
				if flying--; taken {
					window += 1 / window
				} else if h.now > cutAt+wait+trip {
					window, cutAt = max(window*0.7, 2), h.now
				}
				send()
			})
		}
	}
	send()
}

// read returns how long 30 pages of 50 KiB took to arrive, and each friend's share of the line meanwhile.
func (h home) read() (took []time.Duration, shares []float64) {
	const page, every, pages = 50 << 10, 700 * ms, 30
	for _, r := range h.routers {
		r.friends[0].received = 0
	}
	start, f := h.now, &h.hub.friends[0]
	for asked := 0; h.now < start+pages*every; h.run(2 * ms) {
		if h.now >= start+time.Duration(asked)*every {
			asked, f.urgent, f.backlog = asked+1, f.urgent+page, f.backlog+page
			h.hub.Wake(0)
		}
		for h.routers[1].friends[0].received >= (len(took)+1)*page {
			took = append(took, h.now-start-time.Duration(len(took))*every)
		}
	}
	for len(took) < pages { // these still wait
		took = append(took, h.now-start-time.Duration(len(took))*every)
	}
	for _, r := range h.routers[1:] {
		shares = append(shares, float64(r.friends[0].received)*8/(pages*every).Seconds()/(h.hub.line.mbit*1e6*payloadShare))
	}
	return took, shares
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}

// A page takes 43 ms of the whole line, and 10 ms or more to travel.
func TestPagesPassDownloadsWhateverTheLineDoes(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		toldMbit            float64
		change              func(home)
		ninth               time.Duration // of ten pages
		leastUsed, mostUsed float64
	}{
		"told the truth":        {10, func(home) {}, 100 * ms, 0.95, 1.01},
		"told a grade less":     {8, func(home) {}, 100 * ms, 0.95, 1.01},
		"told a grade more":     {12.5, func(home) {}, 100 * ms, 0.95, 1.01},
		"told a tenth":          {1, func(home) {}, 450 * ms, 0.95, 1.01},
		"told ten times":        {100, func(home) {}, 100 * ms, 0.9, 1.01},
		"told nothing":          {0, func(home) {}, 120 * ms, 0.9, 1.01},
		"falling to 3 Mbit/s":   {10, func(h home) { h.hub.line.mbit = 3 }, 350 * ms, 0.9, 1.01},
		"falling to 1.2 Mbit/s": {10, func(h home) { h.hub.line.mbit = 1.2 }, 700 * ms, 0.9, 1.01},
		"rising to 30 Mbit/s":   {10, func(h home) { h.hub.line.mbit = 30 }, 100 * ms, 0.8, 1.01},
		"with heavy jitter":     {10, func(h home) { h.hub.line.jitter = 30 * ms }, 160 * ms, 0.8, 1.01},
		"with a modem of 2 ms":  {30, func(h home) { h.hub.line.mbit, h.hub.line.queue = 30, 2*ms }, 100 * ms, 0.9, 1.02},
		"beside a call":         {10, func(h home) { h.call(5) }, 200 * ms, 0.44, 0.51},
		"beside an upload":      {10, home.upload, 500 * ms, 0.3, 0.8},
		"beside two slow friends": {10, func(h home) {
			h.routers[2].downlink, h.routers[3].downlink = &line{mbit: 1, queue: 100 * ms}, &line{mbit: 1, queue: 100 * ms}
			h.hub.friends[3].backlog, h.hub.friends[4].backlog, h.hub.friends[5].backlog = 0, 0, 0
		}, 140 * ms, 0.22, 0.27},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 2, func(t *testing.T, seed uint64) {
				h := newHome(t, 100+seed, c.toldMbit)
				c.change(h)
				h.run(15 * time.Second)
				took, shares := h.read()
				t.Logf("median %v, 90%% %v; shares %.2f", quantile(took, 0.5), quantile(took, 0.9), shares)
				if quantile(took, 0.9) > c.ninth || sum(shares) < c.leastUsed || sum(shares) > c.mostUsed {
					t.Fail()
				}
			})
		})
	}
}

func TestATunnelThatYieldsKeepsOneTurnIn32(t *testing.T) {
	long.Test(t)
	h := newHome(t, 1, 10)
	h.hub.friends[0].backlog, h.hub.friends[0].urgent = 1<<30, 1<<30
	_, shares := h.read()
	if least, most := slices.Min(shares[1:]), slices.Max(shares[1:]); least < 0.8/yieldEvery || most > 1.2/yieldEvery {
		t.Errorf("shares %.3f", shares)
	}
}

func TestAFriendInTheSameHomeNeitherWaitsForTheUplinkNorUsesItUp(t *testing.T) {
	long.Test(t)
	h := newHome(t, 1, 10)
	near := h.addRouter(line{mbit: 100, delay: ms / 4}, 100)
	h.hub.inHome = map[*router]*line{near: {mbit: 100, delay: ms / 4}}
	near.dial(0, h.hub)
	h.hub.await(6, near)
	h.hub.friends[6].backlog = 1 << 30
	h.run(5 * time.Second)
	if took, shares := h.read(); quantile(took, 0.9) > 100*ms || sum(shares[:6]) < 0.95 || shares[6] < 9 {
		t.Errorf("90%% of pages took %v; shares %.2f", quantile(took, 0.9), shares)
	}
}

func TestALoneTunnelsSpikesNeverSlowTheSharedPacer(t *testing.T) {
	long.Test(t)
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, line{mbit: 50, delay: 15 * ms}, 50)
		saturate(n, a, b, 3*time.Second)
		n.spike(spikeShapes["mostly short"], true, &a.line, &b.line)
		for range 100 {
			if saturate(n, a, b, 100*ms); a.Endpoint.line.Rate()*8 < 0.98*50e6 {
				t.Fatalf("it has fallen to %.1f Mbit/s", a.Endpoint.line.Rate()*8/1e6)
			}
		}
	})
}

func TestALineThatHadNarrowedIsSoonUsedAgain(t *testing.T) {
	long.Test(t)
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		h := newHome(t, seed, 10)
		h.hub.line.mbit = 1.2
		h.run(time.Duration(20+2*seed) * time.Second)
		h.hub.line.mbit = 10
		h.run(4 * time.Second)
		if mbit := h.hub.Endpoint.line.Rate() * 8 / 1e6; mbit < 2.4 {
			t.Errorf("after 4 s it sends %.1f Mbit/s", mbit)
		}
	})
}
