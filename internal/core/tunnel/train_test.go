package tunnel

import (
	"testing"
	"time"
)

const streamLeeway = 12 * ms

func connectForTrains(t *testing.T, l line) (n *network, a, b *router) {
	n, a, b = connect(t, 1, l, l.mbit)
	n.run(time.Second) // until the path's size is known
	a.friends[0].leeway = streamLeeway
	return n, a, b
}

func TestAStreamWakesItsReceiverOnceForATrain(t *testing.T) {
	t.Parallel()
	n, a, b := connectForTrains(t, line{mbit: 25, delay: 15 * ms, jitter: 2 * ms, loss: 0.001})
	b.wakeUps, a.line.packets, b.line.packets = 0, 0, 0
	if used := saturate(n, a, b, 5*time.Second); used < 0.95 {
		t.Errorf("used %.2f of the line", used)
	}
	if packets := a.line.packets; b.wakeUps > packets/20 || b.line.packets > packets/40 {
		t.Errorf("%d packets took %d wake-ups and %d acknowledgements", packets, b.wakeUps, b.line.packets)
	}
}

func TestNoPayloadOutwaitsItsLeeway(t *testing.T) {
	t.Parallel()
	for _, mbit := range []float64{0.5, 10, 100} {
		l := line{mbit: mbit, delay: 15 * ms}
		n, a, b := connectForTrains(t, l)
		a.send(200 << 10)
		first := lineTime(l, maxPayload)
		n.expect("the first payload", first+streamLeeway+ms, func() bool { return b.friends[0].received > 0 })
		n.drain(a, b, lineTime(l, 200<<10)*21/20)
	}
}

func TestATrainWhoseDataIsWithdrawnStillEnds(t *testing.T) {
	t.Parallel()
	l := line{mbit: 10, delay: 15 * ms}
	n, a, b := connectForTrains(t, l)
	a.send(1 << 20)
	n.expect("a burst", ms, func() bool { return a.friends[0].sent > 0 })
	a.friends[0].backlog = 0
	n.drain(a, b, l.delay+streamLeeway+ms)
}

func TestATrainSurvivesTheLossOfItsEnd(t *testing.T) {
	t.Parallel()
	n, a, b := connectForTrains(t, homeLine)
	dropped := 0
	n.drop = func(d datagram) bool {
		if d.from != a.address || IsPatient(d.data) || dropped > 0 {
			return false
		}
		dropped++
		return true
	}
	n.transfer(a, b, 5000, 100*ms)
	if dropped == 0 {
		t.Error("no packet ended the train")
	}
}

func TestAnIdleTunnelWakesNobody(t *testing.T) {
	t.Parallel()
	n, _, b := connectForTrains(t, homeLine)
	waking := 0
	n.tap = func(d datagram) {
		if d.to == b.address && d.wakes() {
			waking++
		}
	}
	const minute = time.Minute
	if n.run(minute); waking > 3*int(minute/idlePingInterval) || !b.friends[0].up {
		t.Errorf("%d packets woke the friend in a minute; up: %v", waking, b.friends[0].up)
	}
}

func TestATrainIsDeliveredInOnePiece(t *testing.T) {
	t.Parallel()
	for _, foreseen := range []bool{false, true} {
		n, a, b := connectForTrains(t, line{mbit: 100, delay: 15 * ms})
		var train [][]byte
		n.drop = func(d datagram) bool { train = append(train, d.data); return true }
		a.send(5 * maxPayload)
		a.Flush(a.now())
		if foreseen {
			b.Foresee(train[len(train)-1])
		}
		for i, d := range train {
			b.Receive(b.now(), a.address, d)
			want := 0
			if foreseen || i == len(train)-1 {
				want = i + 1
			}
			if got := int(b.friends[0].delivered); got != want {
				t.Errorf("foreseen %v: %d payloads were delivered after packet %d of %d", foreseen, got, i+1, len(train))
			}
		}
	}
}
