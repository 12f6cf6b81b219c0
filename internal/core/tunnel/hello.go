package tunnel

import (
	"encoding/binary"
	"time"
)

// A hello is any message of the handshake. It is sealed under a key that only
// the two friends can compute, so a stranger's datagram costs one AES-GCM check
// a friend and gets no answer. Its head is the same in every version, so that
// friends who cannot connect can still tell their members why.
//
// The datagram is typeHello, a nonce, and then sealed: the version, the kind, a byte with
// the flags, the next four fields (8 bytes each) and the body.
type hello struct {
	version     uint8
	kind        helloKind
	fromLeader  bool
	copied      bool
	cutOff      bool // the sender has no tunnel to us, and is cut off from the mesh
	network     [8]byte
	incarnation uint64 // drawn when the sender added us; new after each restart
	counter     uint64 // rises with each hello, and has a date; see dating
	answers     uint64 // the incarnation whose hello this answers, or 0
	body        []byte
}

type helloKind uint8

const (
	kindNotice    helloKind = iota // "we differ in version or network"; never answered
	kindKnock                      // asks for one of the next two
	kindInitiate                   // the first Noise message
	kindRespond                    // the second
	kindProbe                      // does a better carrier work?
	kindEcho                       // it does
	kindNote                       // the sender's addresses; only ever passed on by other friends
	kindIntroduce                  // a newcomer's key, under an Invitation; never answered
	kindWant                       // see release.go
	kindPiece
)

const (
	nonceSize     = 12
	helloHeadSize = 35
	helloOverhead = 1 + nonceSize + helloHeadSize + tagSize
	maxHelloSize  = 512

	helloFromLeader = 1
	helloCopied     = 2
	helloCutOff     = 4
)

func (h *hello) append(b []byte) []byte {
	var bits byte
	if h.fromLeader {
		bits |= helloFromLeader
	}
	if h.copied {
		bits |= helloCopied
	}
	if h.cutOff {
		bits |= helloCutOff
	}
	b = append(append(b, h.version, byte(h.kind), bits), h.network[:]...)
	b = binary.BigEndian.AppendUint64(b, h.incarnation)
	b = binary.BigEndian.AppendUint64(b, h.counter)
	b = binary.BigEndian.AppendUint64(b, h.answers)
	return append(b, h.body...)
}

func parseHello(b []byte) (hello, bool) {
	if len(b) < helloHeadSize {
		return hello{}, false
	}
	return hello{
		version:     b[0],
		kind:        helloKind(b[1]),
		fromLeader:  b[2]&helloFromLeader != 0,
		copied:      b[2]&helloCopied != 0,
		cutOff:      b[2]&helloCutOff != 0,
		network:     [8]byte(b[3:]),
		incarnation: binary.BigEndian.Uint64(b[11:]),
		counter:     binary.BigEndian.Uint64(b[19:]),
		answers:     binary.BigEndian.Uint64(b[27:]),
		body:        b[helloHeadSize:],
	}, true
}

func (p *peer) sendHello(now time.Duration, to Way, kind helloKind, answers uint64, body []byte) {
	p.transmitHello(to, p.nextHello(now, kind, answers, body))
}

func (p *peer) transmitHello(to Way, h hello) {
	b := p.sealHello(append(p.endpoint.wire.Buffer()[:0], typeHello), h, nil)
	p.transmit(to, b)
	p.sentBytes += uint64(len(b) + ipOverhead(to.Address))
}

func (p *peer) nextHello(now time.Duration, kind helloKind, answers uint64, body []byte) hello {
	e := p.endpoint
	return hello{
		version: e.version, kind: kind, fromLeader: p.leader, copied: now-p.duplicateAt < duplicateMemory, cutOff: !p.up && e.cutOff(),
		network: e.networkHash, incarnation: p.incarnation, counter: p.nextCounter(now), answers: answers, body: body,
	}
}

// sealHello appends a nonce and a sealed hello to b. Only the same label opens it.
func (p *peer) sealHello(b []byte, h hello, label []byte) []byte {
	start := len(b) + nonceSize
	b = append(b, make([]byte, nonceSize)...)
	_, _ = p.endpoint.config.Rand.Read(b[start-nonceSize:]) // cannot fail
	b = h.append(b)
	return p.pairKey.Seal(b[:start], b[start-nonceSize:start], b[start:], label)
}

// openHello returns the hello that follows a nonce, if this friend sealed it.
func (p *peer) openHello(sealed, label []byte) (hello, bool) {
	if p.pairKey == nil {
		return hello{}, false
	}
	plain, err := p.pairKey.Open(p.endpoint.scratch[:0], sealed[:nonceSize], sealed[nonceSize:], label)
	if err != nil {
		return hello{}, false
	}
	h, ok := parseHello(plain)
	return h, ok && h.fromLeader != p.leader // or else it is our own, reflected
}

// receiveHello reports whether the hello was of any use.
func (p *peer) receiveHello(now time.Duration, from Way, h hello) bool {
	if h.answers != 0 && h.answers != p.incarnation {
		return false
	}
	unmet := p.acquaintances.find(h.incarnation) == nil
	if !p.acquaintances.admit(h.incarnation, h.counter, p.theirIncarnation()) && !p.assembly.lacks(h) {
		return false
	}
	if !p.mayAnswer(now, from.Address.Addr(), h) {
		return false
	}
	if unmet {
		p.metAt = now
	}
	p.lastHello, p.lastCounter = now, h.counter
	if from.Carrier.Stream() {
		p.streamHeard = now
	}
	if h.copied && h.answers != 0 {
		p.copiedAt = now
	}
	e := p.endpoint
	mismatch := h.version != e.version || h.network != e.networkHash
	if p.mismatchAt = longAgo; mismatch {
		p.mismatchAt, p.mismatchVersion, p.mismatchWay = now, h.version, from
	}
	switch {
	case h.kind == kindWant || h.kind == kindPiece:
		return p.receiveOfRelease(h)
	case mismatch:
		if h.answers == 0 {
			p.sendHello(now, from, kindNotice, h.incarnation, nil)
		}
		return true
	case p.invited != nil:
		return p.receiveIntroduction(h)
	case h.kind == kindKnock:
		return p.receiveKnock(now, from, h)
	case h.kind == kindInitiate && !p.leader:
		return p.receiveInitiation(now, from, h)
	case h.kind == kindRespond && p.leader:
		return p.receiveResponse(now, from, h)
	case h.kind == kindProbe || h.kind == kindEcho:
		return p.receiveProbe(now, from, h)
	}
	return false
}

// LastHello is the newest hello that was seen from one run of a friend.
type LastHello struct {
	Incarnation uint64 `json:"incarnation,string"`
	Counter     uint64 `json:"counter"`
}

// LastHellos describes the hellos that a friend has sent. A router that forgot them would answer a recording.
func (e *Endpoint) LastHellos(id PeerID) (list []LastHello) {
	if p := e.byID[id]; p != nil {
		for _, known := range p.acquaintances {
			list = append(list, LastHello{known.incarnation, known.counter})
		}
	}
	return list
}

// RecallHellos gives back what LastHellos returned in an earlier run.
func (e *Endpoint) RecallHellos(id PeerID, list []LastHello) {
	p := e.byID[id]
	for _, last := range list {
		p.acquaintances.admit(last.Incarnation, last.Counter, p.theirIncarnation())
	}
}

// acquaintances remembers the friend's recent incarnations, oldest first.
// It filters replayed hellos without a clock.
type acquaintances []acquaintance

type acquaintance struct {
	incarnation, counter uint64
	replaced             bool // it had the tunnel, until another took over
}

const maxAcquaintances = 64

func (list acquaintances) find(incarnation uint64) *acquaintance {
	for i := range list {
		if list[i].incarnation == incarnation {
			return &list[i]
		}
	}
	return nil
}

// admit reports whether a hello is newer than all others of its incarnation.
// The incarnation keep is never forgotten.
func (list *acquaintances) admit(incarnation, counter, keep uint64) bool {
	if known := list.find(incarnation); known != nil {
		isNew := counter > known.counter
		known.counter = max(known.counter, counter)
		return isNew
	}
	if len(*list) == maxAcquaintances {
		oldest := 0
		if (*list)[0].incarnation == keep {
			oldest = 1
		}
		*list = append((*list)[:oldest], (*list)[oldest+1:]...)
	}
	*list = append(*list, acquaintance{incarnation: incarnation, counter: counter})
	return true
}
