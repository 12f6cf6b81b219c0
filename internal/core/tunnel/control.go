package tunnel

import (
	"time"
)

// A control frame is a short message between the two Endpoints, in place of a packet's
// padding. It may be lost, so it is repeated. Unknown kinds are skipped.
const (
	controlWish     = 5 // the sender wants the tunnel on TCP; the kinds before it are those of package locate
	controlFindings = 6 // see ailing.go
	controlPair     = 7 // see width.go

	controlVolley, controlVolleyReport = 8, 9 // see measure.go

	// What one friend may have us read: twice a note for each other friend in each locate.NoteInterval, and the reports.
	controlsPerSecond = 24
	controlsBurst     = 10 * time.Second
)

func (p *peer) sendControlFrame(now time.Duration, kind byte, body []byte) {
	b, ackFlag := p.startPacket(now)
	p.finishPacket(now, append(append(b, kind), body...), ackFlag, sentPacket{})
}

// receiveControlFrame takes a frame that came gap after the packet before it, or Never if that is missing.
func (p *peer) receiveControlFrame(now time.Duration, control []byte, newest bool, gap time.Duration) {
	switch kind, body := control[0], control[1:]; {
	case kind == controlFindings && newest:
		p.hearFindings(now, body)
	case kind == controlPair:
		p.hearPair(now, body, gap)
	case kind == 0 || !p.taken.Admits(now, controlsPerSecond, controlsBurst):
	case kind == controlVolley:
		p.hearVolley(now, body)
	case kind == controlVolleyReport:
		p.hearVolleyReport(now, body)
	case p.endpoint.host == nil:
	case kind == controlWish:
		p.receiveWish(now)
	default:
		p.place.Receive(now, kind, body, newest)
	}
}
