package tunnel

import "time"

// Waking a router costs as much as relaying ten packets. So payloads that leave
// one behind the other form a train: patient packets, which wake nobody, and a
// last one that does. The friend takes a train in one piece, and so passes it on
// as one. See journal/trains.md.

// maxTrain packets make a wake-up's cost negligible, and cross the kernel in one piece.
const maxTrain = 44

// place is a packet's part in a train.
type place uint8

const (
	alone place = iota // it wakes the friend if it has a payload, or needs an answer
	inTrain
	endOfTrain
)

// train is the payloads that were sent since the friend was last woken.
type train struct {
	packets int
	dueAt   time.Duration // when the last should have passed the bottleneck
	// lastPatient is when a patient payload last left, whose acknowledgement may take longer.
	lastPatient time.Duration
}

// mark returns a packet's type. Only those that must be read at once wake the friend.
func (p *peer) mark(f flags, at place, size int) byte {
	if at == endOfTrain || f&flagPing != 0 || f&flagAck != 0 && p.arrivals.pressing || f&flagData != 0 && at == alone {
		p.train.packets = 0
		return typePacket
	}
	if at == inTrain {
		p.train.packets, p.train.lastPatient = p.train.packets+1, p.endpoint.now
	}
	return PatientType(size)
}

// placeInTrain ends the train with a new payload, unless the next would still be in time for all of it.
func (p *peer) placeInTrain(now time.Duration, size int) place {
	c, t := &p.congestion, &p.train
	sending := c.TimeFor(p.wireSize(size))
	sent := now + c.Backlog(now) + sending
	if due := sent + p.endpoint.leeway; t.packets == 0 || due < t.dueAt {
		t.dueAt = due
	}
	if p.endpoint.leeway == 0 || sent+sending > t.dueAt || t.packets+1 >= maxTrain || p.inFlight+size >= p.window() {
		return endOfTrain
	}
	return inTrain
}

// foresight counts the packets that Foresee has been shown since the last Flush.
type foresight struct {
	packets int
	ends    int // of trains, and not yet received
}

// Foresee takes a look at a datagram that will be received before the next Flush.
// That tells whether the payloads before it must be copied, to wait for their train's end.
func (e *Endpoint) Foresee(datagram []byte) {
	if len(datagram) < packetOverhead || !isPacket(datagram) {
		return
	}
	if p, _ := e.addressee(datagram); p != nil {
		p.ahead.packets++
		if !IsPatient(datagram) {
			p.ahead.ends++
		}
	}
}

// awaitsTrainsEnd is false once so much has come that it makes a good train by itself.
func (p *peer) awaitsTrainsEnd() bool {
	return p.ahead.ends <= 0 && p.ahead.packets < maxTrain && p.held < maxTrain
}

// endStrandedTrain wakes the friend if the payload that was to follow is gone or held up.
func (p *peer) endStrandedTrain(now time.Duration) {
	if p.train.packets > 0 && (!p.hasData() || p.resumeAt() > p.train.dueAt) {
		b, f := p.startPacket(now)
		p.finishPacket(now, b, f, sentPacket{place: endOfTrain})
	}
}
