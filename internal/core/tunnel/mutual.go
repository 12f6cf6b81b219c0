package tunnel

import (
	"crypto/sha256"
	"crypto/subtle"
	"slices"
)

// Notes go by friends in common, so a router must know who those are, without
// telling its friends anything about the others. It gives each friend a roll
// with an entry for every PeerID, used or not. Two friends of one router give it
// the same tag for each other, and it returns to each the proof from the other's entry.
type rollEntry struct{ tag, proof [4]byte }

const (
	rollSize = MaxPeers * (4 + 4)
	// A match is the receiver's PeerID for a friend in common, and that friend's proof.
	matchSize = 1 + 4
)

// mutual is what we know of a friend's place among the others.
type mutual struct {
	rollSecret [32]byte
	roll       *[MaxPeers]rollEntry // its own; nil until it has come
	knownTo    [MaxPeers]bool       // our friends who have proved to be its friends
}

// entries returns what the follower and the leader of a pair put on their rolls for one reader.
func entries(secret [32]byte, reader PublicKey, slot int) (follower, leader rollEntry) {
	// The input has a fixed length, so a plain hash is as good as HMAC, and leaves an idle router no garbage.
	var input [len(secret) + len(reader) + 1]byte
	sum := sha256.Sum256(append(append(append(input[:0], secret[:]...), reader[:]...), byte(slot)))
	return rollEntry{[4]byte(sum[:]), [4]byte(sum[4:])}, rollEntry{[4]byte(sum[:]), [4]byte(sum[8:])}
}

// entriesFor returns our entry for this friend on a reader's roll, and the friend's for us.
func (p *peer) entriesFor(reader *peer) (ours, theirs rollEntry) {
	if ours, theirs = entries(p.rollSecret, reader.key, 0); p.leader {
		return theirs, ours
	}
	return ours, theirs
}

func (p *peer) appendRoll(b []byte) []byte {
	e := p.endpoint
	for slot, other := range e.byID {
		var entry rollEntry
		if other == nil || other == p || other.pairKey == nil {
			entry, _ = entries(e.fillerSecret, p.key, slot)
		} else {
			entry, _ = other.entriesFor(p)
		}
		b = append(append(b, entry.tag[:]...), entry.proof[:]...)
	}
	return b
}

func (p *peer) receiveRoll(b []byte) {
	var roll [MaxPeers]rollEntry
	for slot := range roll {
		roll[slot], b = rollEntry{[4]byte(b), [4]byte(b[4:])}, b[8:]
	}
	if p.roll != nil && *p.roll == roll {
		return
	}
	p.roll = new(roll)
	for slot := range roll {
		if other, _ := p.match(slot); other != nil {
			p.reportsLeft, other.reportsLeft = reportRepeats, reportRepeats
		}
	}
}

// match returns the friend of ours that stands in a slot of this one's roll, and its entry for this one.
func (p *peer) match(slot int) (*peer, rollEntry) {
	for _, other := range p.endpoint.peers {
		if other == p || other.roll == nil || p.roll == nil {
			continue
		}
		if i := slices.IndexFunc(other.roll[:], func(entry rollEntry) bool { return entry.tag == p.roll[slot].tag }); i >= 0 {
			return other, other.roll[i]
		}
	}
	return nil, rollEntry{}
}

func (p *peer) appendMatches(b []byte) []byte {
	for slot := range MaxPeers {
		if other, entry := p.match(slot); other != nil {
			b = append(append(b, byte(slot)), entry.proof[:]...)
		}
	}
	return b
}

func (p *peer) receiveMatches(b []byte) {
	for match := range slices.Chunk(b, matchSize) {
		if other := p.endpoint.byID[match[0]%MaxPeers]; other != nil && other != p && !other.knownTo[p.id] {
			_, theirs := other.entriesFor(p)
			if subtle.ConstantTimeCompare(match[1:], theirs.proof[:]) == 1 {
				other.knownTo[p.id], other.noteAt = true, longAgo
			}
		}
	}
}

// changeRolls follows the coming or going of a friend.
func (e *Endpoint) changeRolls(id PeerID) {
	for _, p := range e.peers {
		p.knownTo[id], p.reportsLeft = false, reportRepeats
	}
}
