package session

import (
	"crypto/cipher"
	"maps"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
)

// A visit is the streams that one user opens by one link within minutes of each other. They go to the same holder, by
// a shortcut if there is one. That holder gives each a visit key, under which the next one's link and early data are encrypted.
// It derives those from a secret that it keeps only in memory, so visitors cost it nothing.

const (
	// visitLasts is how long a visit outlasts its last handshake. A holder's secret gives keys for as long, and is kept for twice that.
	visitLasts    = 5 * time.Minute
	coverOverhead = chacha20poly1305.Overhead
	maxVisits     = 1 << 12
)

// Opening says how a stream may begin.
type Opening struct {
	// Early is how many of its first bytes may travel with a hello.
	Early int
	// Fixed says that they hold no secret but the stream's link, so that they may do so without a visit key. The common pass then takes its place.
	Fixed bool
	// Nameless says that they hold no credential, although they may tell which page is read. They may then travel under a slot's key.
	Nameless bool
	// Awaited says that its program writes nothing before the handshake is over. The first hello then has the common pass, which saves a trip.
	Awaited bool
	// User keeps visits apart. Without one, the stream is part of no visit.
	User string
	// Continues lets the stream gain from the user's earlier ones. Whoever can time it then learns that there were some.
	Continues bool
	// Apart keeps it out of every visit, so that the user's later streams are not linked to it either.
	Apart bool
}

// VisitID names a visit to its entry. It is zero for none.
type VisitID [8]byte

type visitName struct {
	link claim.Link
	user string
}

// lastVisit is what a stream hands on to the next.
type lastVisit struct {
	id    VisitID
	pick  byte
	key   *visitKey
	until time.Duration
}

type keyID [8]byte

type visitKey struct {
	ID  keyID
	Key [32]byte
}

// Each hello has its own key.
var visitNonce [chacha20poly1305.NonceSize]byte

func (k *visitKey) cipher(head []byte) cipher.AEAD {
	key := claim.Derive(k.Key, "wick visit cover 1", head)
	aead, err := chacha20poly1305.New(key[:])
	if err != nil {
		panic(err) // only for a key of the wrong length
	}
	return aead
}

func (k *visitKey) seal(head, text []byte) []byte {
	return k.cipher(head).Seal(nil, visitNonce[:], text, nil)
}

// open returns nil for content that is under another key.
func (k *visitKey) open(head, covered []byte) []byte {
	text, _ := k.cipher(head).Open(nil, visitNonce[:], covered, nil)
	return text
}

// visits is what a router remembers of them.
type visits struct {
	own     map[visitName]lastVisit
	secrets [2][32]byte // as a holder, the newer first; zeros for none
	aging   sched.Task
}

// Open is Dial for a stream that may be part of a visit. It takes the early part of first.
func (m *Manager) Open(link claim.Link, service Service, first []byte, opening Opening) *Stream {
	s := m.Dial(link, service, first[:opening.Early])
	if pick, continued := s.dialer.opening.join(m, link, opening); continued {
		s.Prefer(pick)
	}
	return s
}

// noteVisit keeps what a stream hands on, if there is room.
func (m *Manager) noteVisit(name visitName, v lastVisit) {
	if _, known := m.visits.own[name]; known || len(m.visits.own) < maxVisits {
		m.visits.own[name] = v
		m.Loop.By(&m.visits.aging, m.Loop.Now()+visitLasts)
	}
}

// newVisitKey returns one that only encrypts. It admits nobody, so it may go to a visitor that is still unnamed.
func (m *Manager) newVisitKey() *visitKey {
	secret := &m.visits.secrets[0]
	if *secret == [32]byte{} {
		_, _ = m.Source.Read(secret[:])
		m.Loop.By(&m.visits.aging, m.Loop.Now()+visitLasts)
	}
	var id keyID
	_, _ = m.Source.Read(id[:])
	return deriveVisitKey(*secret, id)
}

func deriveVisitKey(secret [32]byte, id keyID) *visitKey {
	return &visitKey{id, claim.Derive(secret, "wick visit key 1", id[:])}
}

// open returns the content under a visit key, or nil if this holder does not have that.
func (v *visits) open(id keyID, head, covered []byte) []byte {
	for _, secret := range v.secrets {
		if text := deriveVisitKey(secret, id).open(head, covered); text != nil && secret != [32]byte{} {
			return text
		}
	}
	return nil
}

// ageVisits runs every visitLasts, while there is anything to forget.
func (m *Manager) ageVisits() {
	v, now := &m.visits, m.Loop.Now()
	v.secrets = [2][32]byte{1: v.secrets[0]}
	maps.DeleteFunc(v.own, func(_ visitName, old lastVisit) bool { return now >= old.until })
	if len(v.own) > 0 || v.secrets[1] != [32]byte{} {
		m.Loop.At(&v.aging, now+visitLasts)
	}
}

// ForgetVisits wipes the secrets that a holder derives visit keys from.
func (m *Manager) ForgetVisits() { clear(m.visits.secrets[:]) }
