package tunnel

import (
	"bytes"
	"crypto/cipher"
	"crypto/mlkem"
	"encoding/binary"
	"math"
	"time"

	"github.com/flynn/noise"

	"lanternwick.org/wick/internal/core/curve"
)

// Of two friends, the one with the greater key leads: only it initiates Noise
// handshakes, and the other asks for one by knocking. So dialling from both ends at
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
// It has the index (4 bytes), the uplink in kbit/s (4), the features (4), spare bytes (4), the sequence's name (8), and whether the sender is thrifty (1).
type terms struct {
	index uint32 // the sender's name for the session
	settings
	incarnation uint64 // it comes in the hello, and presharedKey vouches for it
	sequence    uint64 // the one that the sender could resume, or 0
	features    Features
}

func (t terms) encode() []byte {
	b := binary.BigEndian.AppendUint32(make([]byte, 0, termsSize), t.index)
	b = binary.BigEndian.AppendUint32(b, t.uplinkKbit)
	b = append(binary.BigEndian.AppendUint32(b, uint32(t.features)), 0, 0, 0, 0)
	b = binary.BigEndian.AppendUint64(b, t.sequence)
	if t.thrifty {
		return append(b, 1)
	}
	return append(b, 0)
}

func decodeTerms(b [termsSize]byte, incarnation uint64) terms {
	return terms{
		index:       binary.BigEndian.Uint32(b[:]) & indexMask,
		settings:    settings{min(binary.BigEndian.Uint32(b[4:]), math.MaxInt32), b[24]&1 != 0},
		incarnation: incarnation,
		sequence:    binary.BigEndian.Uint64(b[16:]),
		features:    Features(binary.BigEndian.Uint32(b[8:])),
	}
}

// attempt is the leader's half-done handshake.
type attempt struct {
	state   *noise.HandshakeState
	kem     *mlkem.DecapsulationKey768 // nil if the secret stays
	ours    terms
	message handshakeMessage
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
	settledAt               time.Duration // by when it has had the chance to work
	packets                 int
	confirmed               bool // a packet has arrived under it
	secret                  kemSecret
	response                handshakeMessage // the follower's
}

func (p *peer) newHandshake() (*noise.HandshakeState, error) {
	e := p.endpoint
	return noise.NewHandshakeState(noise.Config{
		CipherSuite:           cipherSuite,
		Random:                e.config.Rand,
		Pattern:               noise.HandshakeKK,
		PresharedKeyPlacement: 2,
		Initiator:             p.leader,
		Prologue:              append(append([]byte("wick tunnel"), e.version), e.config.Network...),
		StaticKeypair:         noise.DHKey{Private: e.config.Key.secret[:], Public: e.config.Key.public[:]},
		PeerStatic:            p.key[:],
	})
}

func (p *peer) ourTerms() terms {
	e := p.endpoint
	index := e.newIndex(p.id)
	for p.sessionByIndex(index) != nil {
		index = e.newIndex(p.id)
	}
	return terms{index, e.settings(), p.incarnation, p.sequence, e.features}
}

func (e *Endpoint) settings() settings {
	return settings{uint32(min(max(e.uplinkKbit(), 0), math.MaxInt32)), e.thrifty}
}

// mayExchange bounds the public-key work that one friend can cause.
func (p *peer) mayExchange(now time.Duration) bool {
	return p.exchanges.Admits(now, exchangesPerSecond, exchangeBurst)
}

// initiation returns the leader's message, or nil. It asks for a new secret, unless the friend holds ours and that is young.
func (p *peer) initiation(now time.Duration, theirSecret attemptName) *handshakeMessage {
	secret := p.secret()
	renews := secret.key == nil || secret.attempt != theirSecret || now-secret.made >= renewSecretAfter
	if p.attempt == nil || renews && p.attempt.kem == nil {
		p.attempt = p.newAttempt(now, renews)
	}
	if p.attempt == nil {
		return nil
	}
	return &p.attempt.message
}

func (p *peer) newAttempt(now time.Duration, renews bool) *attempt {
	if !p.mayExchange(now) {
		return nil
	}
	state, err := p.newHandshake()
	if err != nil {
		return nil
	}
	a := &attempt{state: state, ours: p.ourTerms(), began: now}
	payload := a.ours.encode()
	if renews {
		a.kem = p.endpoint.newKEMKey()
		payload = append(payload, a.kem.EncapsulationKey().Bytes()...)
	}
	message, _, _, err := state.WriteMessage(nil, payload)
	if err != nil {
		return nil
	}
	a.message = handshakeMessage{kind: kindInitiate, attempt: attemptName(message), bytes: message}
	return a
}

// responseTo returns the follower's message in a handshake that no packet has confirmed yet, or nil.
func (p *peer) responseTo(attempt attemptName) *handshakeMessage {
	for _, s := range [...]*session{p.offer, p.offerToOther} {
		if s != nil && s.response.attempt == attempt {
			return &s.response
		}
	}
	return nil
}

// receiveInitiation answers, but changes nothing until a packet confirms the
// session: only that shows the initiation to be no replay.
func (p *peer) receiveInitiation(now time.Duration, from Way, h hello) bool {
	t, ok := h.part()
	if !ok {
		return false
	}
	answered := func(s *session) bool { return s != nil && s.response.attempt == t.attempt }
	if answered(p.current) {
		return true
	}
	// A replay from an earlier incarnation must not displace a rekey in progress.
	offer := &p.offerToOther
	if h.incarnation == p.theirIncarnation() {
		offer = &p.offer
	}
	if !answered(*offer) {
		message := p.assembly.add(t)
		if message == nil {
			return true
		}
		s := p.respond(now, h.incarnation, message)
		if s == nil {
			return false
		}
		*offer = s
	}
	p.answer(now, from, h, &(*offer).response, knock{})
	return true
}

func (p *peer) respond(now time.Duration, incarnation uint64, initiation []byte) *session {
	if !p.mayExchange(now) {
		return nil
	}
	state, err := p.newHandshake()
	if err != nil {
		return nil
	}
	payload, _, _, err := state.ReadMessage(nil, initiation)
	if err != nil || len(payload) < termsSize {
		return nil
	}
	secret, ciphertext := p.followersSecret(now, attemptName(initiation), payload[termsSize:])
	if state.SetPresharedKey(secret.presharedKey(incarnation, p.incarnation)) != nil {
		return nil
	}
	ours, theirs := p.ourTerms(), decodeTerms([termsSize]byte(payload), incarnation)
	response, fromLeader, toLeader, err := state.WriteMessage(ciphertext, ours.encode())
	if err != nil {
		return nil
	}
	s := newSession(now, state, toLeader, fromLeader, ours, theirs)
	s.secret, s.response = secret, handshakeMessage{kind: kindRespond, attempt: attemptName(initiation), bytes: response}
	return s
}

func (p *peer) receiveResponse(now time.Duration, from Way, h hello) bool {
	a := p.attempt
	t, ok := h.part()
	if !ok || a == nil || t.attempt != a.message.attempt {
		return false
	}
	if p.shuns(now, from) {
		return true
	}
	message := p.assembly.add(t)
	if len(message) < noiseMessageSize {
		return message == nil
	}
	p.attempt = nil // Noise forbids going on after a failure, too
	split := len(message) - noiseMessageSize
	secret := p.leadersSecret(now, a, message[:split])
	if a.state.SetPresharedKey(secret.presharedKey(p.incarnation, h.incarnation)) != nil {
		return false
	}
	payload, toFollower, fromFollower, err := a.state.ReadMessage(nil, message[split:])
	if err != nil {
		return false
	}
	s := newSession(now, a.state, toFollower, fromFollower, a.ours, decodeTerms([termsSize]byte(payload), h.incarnation))
	s.secret, s.settledAt = secret, a.message.settledAt(now)
	if !p.adopt(now, s, from) {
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
	if !p.leader {
		s.response.bytes, s.settledAt = nil, s.response.settledAt(now)
	}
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
		p.lastHeard, p.deaf, p.stalls.resumedAt, p.hearingSince = now, false, now, now
		p.moveTo(now, from)
		p.forgetPath(now)
	}
	p.handshaken()
	rest := p.rest()
	p.previous, p.current = p.current, s
	if p.rest() < rest {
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
