package tunnel

import "time"

// With ML-KEM, a message of the handshake is larger than the least datagram that every path passes. It goes
// in equal parts, as hellos with one counter.
const (
	// A part's body is the name of the attempt, the part's index, the number of parts, and its share of the message.
	partHeadSize = attemptSize + 2
	maxShare     = maxHelloSize - helloOverhead - partHeadSize
	maxParts     = 3
	allParts     = 1<<maxParts - 1
)

type attemptName [attemptSize]byte

type part struct {
	attempt      attemptName
	index, count int
	share        []byte
}

func (h *hello) part() (part, bool) {
	if h.kind != kindInitiate && h.kind != kindRespond || len(h.body) < partHeadSize {
		return part{}, false
	}
	t := part{attemptName(h.body), int(h.body[attemptSize]), int(h.body[attemptSize+1]), h.body[partHeadSize:]}
	return t, t.index < t.count && t.count <= maxParts
}

// handshakeMessage is one of ours, kept so that it can be repeated.
type handshakeMessage struct {
	kind    helloKind
	attempt attemptName
	bytes   []byte
	sentAt  time.Duration
	sentAs  [Accepted + 1]uint64 // the counter with which it last went by each carrier, or else first went by any
}

func (m *handshakeMessage) parts() int { return (len(m.bytes) + maxShare - 1) / maxShare }

// settledAt is by when a session should work, if the answer to this message has just come.
func (m *handshakeMessage) settledAt(now time.Duration) time.Duration {
	return now + min(max(3*(now-m.sentAt), settleTime), unansweredAfter)
}

// lost returns the parts that the sender of a knock should get. A message of one part is about as cheap as asking.
func (m *handshakeMessage) lost(by Carrier, k knock) partSet {
	switch {
	case m == nil || m.parts() > 1 && k.seen < m.sentAs[by]:
		return 0
	case m.parts() > 1 && k.attempt == m.attempt:
		return k.missing & allParts
	}
	return allParts
}

func (p *peer) sendParts(now time.Duration, to Way, answers uint64, m *handshakeMessage, wanted partSet) {
	h, count := p.nextHello(now, m.kind, answers, nil), m.parts()
	m.sentAt = now
	for by, counter := range m.sentAs {
		if counter == 0 || Carrier(by) == to.Carrier {
			m.sentAs[by] = h.counter
		}
	}
	for index := range count {
		if size := len(m.bytes) / count; wanted>>index&1 != 0 {
			h.body = append(append(h.body[:0], m.attempt[:]...), byte(index), byte(count))
			h.body = append(h.body, m.bytes[index*size:][:size]...)
			p.transmitHello(to, h)
		}
	}
}

// assembly is a message of which some parts have come.
type assembly struct {
	attempt attemptName
	missing partSet
	message []byte
}

func (a *assembly) holds(t part) bool {
	return a.missing != 0 && a.attempt == t.attempt && len(a.message) == t.count*len(t.share)
}

// lacks reports whether a hello is one of the missing parts.
func (a *assembly) lacks(h hello) bool {
	t, ok := h.part()
	return ok && a.holds(t) && a.missing>>t.index&1 != 0
}

// add returns the message once it is whole.
func (a *assembly) add(t part) []byte {
	if !a.holds(t) {
		*a = assembly{t.attempt, 1<<t.count - 1, make([]byte, t.count*len(t.share))}
	}
	copy(a.message[t.index*len(t.share):], t.share)
	a.missing &^= 1 << t.index
	if a.missing != 0 {
		return nil
	}
	message := a.message
	a.message = nil
	return message
}
