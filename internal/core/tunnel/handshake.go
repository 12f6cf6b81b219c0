package tunnel

import (
	"bytes"
	"crypto/cipher"
	"encoding/binary"
	"math"
	"time"

	"github.com/flynn/noise"

	"lanternwick.org/wick/internal/core/curve"
)

// Of two friends, the one with the greater key leads: only it initiates Noise
// handshakes, and the other dials by knocking. So dialling from both ends at
// once, or to several addresses, still yields one session.

func (e *Endpoint) leads(friend PublicKey) bool {
	return bytes.Compare(e.config.Key.public[:], friend[:]) > 0
}

var cipherSuite = noise.NewCipherSuite(curve.X25519, noise.CipherAESGCM, noise.HashSHA256)

const (
	termsSize        = 25
	noiseMessageSize = 32 + termsSize + tagSize
	attemptSize      = 8

	// attemptLifetime is how long one initiation is repeated.
	attemptLifetime = 30 * time.Second
	// settleTime gives a new session the chance to work before it is replaced.
	settleTime = time.Second
	// One friend gets this many key exchanges a second from us, a few of them at once.
	exchangesPerSecond = 10
	exchangeBurst      = time.Second
	// duplicateMemory is how long evidence of a copied key is reported.
	duplicateMemory = 30 * time.Second
)

// settings is what a friend must know of a member's choices. A change starts a new handshake.
type settings struct {
	uplinkKbit uint32
	thrifty    bool
}

// terms is the payload of both Noise messages.
type terms struct {
	index uint32 // the sender's name for the session
	settings
	incarnation uint64
	sequence    uint64 // the one that the sender could resume, or 0
}

func (t terms) encode() []byte {
	b := binary.BigEndian.AppendUint32(make([]byte, 0, termsSize), t.index)
	b = binary.BigEndian.AppendUint32(b, t.uplinkKbit)
	b = binary.BigEndian.AppendUint64(b, t.incarnation)
	b = binary.BigEndian.AppendUint64(b, t.sequence)
	if t.thrifty {
		return append(b, 1)
	}
	return append(b, 0)
}

func decodeTerms(b [termsSize]byte) terms {
	return terms{
		index:       binary.BigEndian.Uint32(b[:]) & indexMask,
		settings:    settings{min(binary.BigEndian.Uint32(b[4:]), math.MaxInt32), b[24]&1 != 0},
		incarnation: binary.BigEndian.Uint64(b[8:]),
		sequence:    binary.BigEndian.Uint64(b[16:]),
	}
}

// attempt is the leader's half-done handshake.
type attempt struct {
	state   *noise.HandshakeState
	ours    terms
	message []byte
	began   time.Duration
}

// session is the outcome of one handshake.
type session struct {
	send, receive           cipher.AEAD
	localIndex, remoteIndex uint32
	sequence                uint64
	theirs                  terms
	ours                    settings // as the friend was told
	began                   time.Duration
	packets                 int
	confirmed               bool   // a packet has arrived under it
	response                []byte // the follower's: the attempt's name, then the second message
}

func (p *peer) newHandshake() (*noise.HandshakeState, error) {
	e := p.endpoint
	return noise.NewHandshakeState(noise.Config{
		CipherSuite:   cipherSuite,
		Random:        e.config.Rand,
		Pattern:       noise.HandshakeKK,
		Initiator:     p.leader,
		Prologue:      append(append([]byte("wick tunnel"), e.version), e.config.Network...),
		StaticKeypair: noise.DHKey{Private: e.config.Key.secret[:], Public: e.config.Key.public[:]},
		PeerStatic:    p.key[:],
	})
}

func (p *peer) ourTerms() terms {
	e := p.endpoint
	index := e.newIndex(p.id)
	for p.sessionByIndex(index) != nil {
		index = e.newIndex(p.id)
	}
	return terms{index, e.settings(), p.incarnation, p.sequence}
}

func (e *Endpoint) settings() settings {
	return settings{uint32(min(max(e.config.UplinkKbit, 0), math.MaxInt32)), e.thrifty}
}

// mayExchange bounds the public-key work that one friend can cause.
func (p *peer) mayExchange(now time.Duration) bool {
	return p.exchanges.Admits(now, exchangesPerSecond, exchangeBurst)
}

func (p *peer) initiate(now time.Duration, to Way, answers uint64) bool {
	if p.attempt == nil {
		if !p.mayExchange(now) {
			return false
		}
		state, err := p.newHandshake()
		if err != nil {
			return false
		}
		ours := p.ourTerms()
		message, _, _, err := state.WriteMessage(nil, ours.encode())
		if err != nil {
			return false
		}
		p.attempt = &attempt{state, ours, message, now}
	}
	p.sendHello(now, to, kindInitiate, answers, p.attempt.message)
	return true
}

func (p *peer) receiveKnock(now time.Duration, from Way, h hello) bool {
	if p.current != nil && p.current.theirs.incarnation == h.incarnation && now-p.current.began < settleTime {
		return true // it crossed our own hello
	}
	return p.initiate(now, from, h.incarnation)
}

// receiveInitiation answers, but changes nothing until a packet confirms the
// session: only that shows the initiation to be no replay.
func (p *peer) receiveInitiation(now time.Duration, from Way, h hello) bool {
	if len(h.body) != noiseMessageSize {
		return false
	}
	name := [attemptSize]byte(h.body)
	answered := func(s *session) bool { return s != nil && [attemptSize]byte(s.response) == name }
	if answered(p.current) {
		return true
	}
	// A replay from an earlier incarnation must not displace a rekey in progress.
	offer := &p.offerToOther
	if h.incarnation == p.theirIncarnation() {
		offer = &p.offer
	}
	if !answered(*offer) {
		s := p.respond(now, h)
		if s == nil {
			return false
		}
		*offer = s
	}
	p.sendHello(now, from, kindRespond, h.incarnation, (*offer).response)
	return true
}

func (p *peer) respond(now time.Duration, h hello) *session {
	if !p.mayExchange(now) {
		return nil
	}
	state, err := p.newHandshake()
	if err != nil {
		return nil
	}
	payload, _, _, err := state.ReadMessage(nil, h.body)
	if err != nil {
		return nil
	}
	ours, theirs := p.ourTerms(), decodeTerms([termsSize]byte(payload))
	name := append([]byte(nil), h.body[:attemptSize]...)
	response, fromLeader, toLeader, err := state.WriteMessage(name, ours.encode())
	if err != nil || theirs.incarnation != h.incarnation {
		return nil
	}
	s := newSession(now, state, toLeader, fromLeader, ours, theirs)
	s.response = response
	return s
}

func (p *peer) receiveResponse(now time.Duration, from Way, h hello) bool {
	a := p.attempt
	if a == nil || len(h.body) != attemptSize+noiseMessageSize || [attemptSize]byte(h.body) != [attemptSize]byte(a.message) {
		return false
	}
	if p.shuns(now, from) {
		return true
	}
	p.attempt = nil // Noise forbids going on after a failure, too
	payload, toFollower, fromFollower, err := a.state.ReadMessage(nil, h.body[attemptSize:])
	if err != nil {
		return false
	}
	theirs := decodeTerms([termsSize]byte(payload))
	if theirs.incarnation != h.incarnation || !p.adopt(now, newSession(now, a.state, toFollower, fromFollower, a.ours, theirs), from) {
		return false
	}
	p.ping(now)
	return true
}

func newSession(now time.Duration, state *noise.HandshakeState, send, receive *noise.CipherState, ours, theirs terms) *session {
	s := &session{
		send: newAEAD(send.UnsafeKey()), receive: newAEAD(receive.UnsafeKey()),
		localIndex: ours.index, remoteIndex: theirs.index, sequence: ours.sequence, theirs: theirs,
		ours: ours.settings, began: now,
	}
	if ours.sequence == 0 || ours.sequence != theirs.sequence {
		s.sequence = binary.BigEndian.Uint64(state.ChannelBinding()) | 1
	}
	return s
}

// adopt starts to use a session whose other end has shown itself to be alive.
// A new incarnation takes over at once, as it is nearly always a restart. If the
// one it replaced then turns out to be alive too, the key has been copied, and
// the tunnel stays where it is.
func (p *peer) adopt(now time.Duration, s *session, from Way) bool {
	switch s {
	case p.offer:
		p.offer = nil
	case p.offerToOther:
		p.offerToOther = nil
	}
	if old := p.theirIncarnation(); old != s.theirs.incarnation {
		if known := p.acquaintances.find(s.theirs.incarnation); known != nil && known.replaced && p.current != nil && !p.deaf {
			p.duplicateAt = now
			return false
		}
		if known := p.acquaintances.find(old); known != nil {
			known.replaced = true
		}
	}
	if s.sequence != p.sequence {
		p.endSequence(now)
		p.sequence = s.sequence
		p.lastHeard, p.deaf, p.stalls.resumedAt = now, false, now
		p.moveTo(now, from)
		p.forgetPath(now)
	}
	rest := p.rest()
	if p.previous, p.current = p.current, s; p.rest() < rest {
		p.lastHeard = now // the silence so far was agreed
	}
	p.theirUplinkKbit = int(s.theirs.uplinkKbit)
	p.choose(now, from)
	return true
}

func (p *peer) theirIncarnation() uint64 {
	if p.current == nil {
		return 0
	}
	return p.current.theirs.incarnation
}

func (p *peer) sessionByIndex(index uint32) *session {
	for _, s := range [...]*session{p.current, p.previous, p.offer, p.offerToOther} {
		if s != nil && s.localIndex == index {
			return s
		}
	}
	return nil
}

// expireKeys erases keys that have served their time.
func (p *peer) expireKeys(now time.Duration) {
	if p.attempt != nil && now-p.attempt.began > attemptLifetime {
		p.attempt = nil
	}
	for _, offer := range [...]**session{&p.offer, &p.offerToOther} {
		if *offer != nil && now-(*offer).began > sequenceLifetime {
			*offer = nil
		}
	}
	s := p.current
	if s == nil {
		return
	}
	if s.confirmed && now-s.began > settleTime {
		p.previous = nil
	}
	if now-s.began > rejectAfter || !p.up && now-p.resumableFrom > sequenceLifetime {
		p.endSequence(now)
	}
}
