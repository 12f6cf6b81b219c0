package tunnel

import (
	"encoding/binary"
	"time"
)

// A knock asks for the next message of a handshake, and says what the sender has. Only knocks are
// repeated blindly. A large message goes again when a knock shows it lost, and not just waiting in a slow line.
type knock struct {
	secret  attemptName // that of the sender's session
	attempt attemptName
	missing partSet // of the message that the sender awaits in that attempt
	seen    uint64  // the counter of the last hello that it received
}

const knockSize = 2*attemptSize + 1 + 8

func (k knock) encode() []byte {
	b := append(append(make([]byte, 0, knockSize), k.secret[:]...), k.attempt[:]...)
	return binary.BigEndian.AppendUint64(append(b, byte(k.missing)), k.seen)
}

func decodeKnock(b [knockSize]byte) knock {
	return knock{attemptName(b[:]), attemptName(b[attemptSize:]), partSet(b[2*attemptSize]), binary.BigEndian.Uint64(b[2*attemptSize+1:])}
}

func (p *peer) sendKnock(now time.Duration, to Way, answers uint64) {
	k := knock{p.secret().attempt, p.assembly.attempt, p.assembly.missing, p.lastCounter}
	if a := p.attempt; a != nil && a.message.attempt != k.attempt {
		k.attempt, k.missing = a.message.attempt, allParts
	}
	if k.missing == 0 && p.responseTo(k.attempt) == nil {
		k.missing = allParts
	}
	p.sendHello(now, to, kindKnock, answers, k.encode())
	p.knockedAt, p.knockedBy = now, to
}

// justKnocked keeps friends who both dial from knocking twice in a tick.
func (p *peer) justKnocked(now time.Duration, way Way) bool {
	return way == p.knockedBy && now-p.knockedAt < heartbeatInterval-heartbeatSlack
}

func (p *peer) receiveKnock(now time.Duration, from Way, h hello) bool {
	if len(h.body) != knockSize {
		return false
	}
	if p.current != nil && p.theirIncarnation() == h.incarnation && now < p.current.settledAt {
		return true // it crossed our own hello
	}
	k := decodeKnock([knockSize]byte(h.body))
	m := p.responseTo(k.attempt)
	if p.leader {
		m = p.initiation(now, k.secret)
	}
	p.answer(now, from, h, m, k)
	return true
}

// answer sends what a knock shows to be lost of a message, or else a knock. The leader ends an exchange of knocks.
func (p *peer) answer(now time.Duration, to Way, h hello, m *handshakeMessage, k knock) {
	if lost := m.lost(to.Carrier, k); lost != 0 {
		p.sendParts(now, to, h.incarnation, m, lost)
	} else if !p.leader || h.answers == 0 && !p.justKnocked(now, to) {
		p.sendKnock(now, to, h.incarnation)
	}
}
