package locate

import (
	"crypto/sha256"
	"crypto/subtle"
	"slices"
)

// Notes go by friends in common, so a router must know who those are, without
// telling its friends anything about the others. It gives each friend a roll
// with an entry for every slot, used or not. Two friends of one router give it
// the same tag for each other, and it returns to each the proof from the other's entry.
type rollEntry struct{ tag, proof [4]byte }

const (
	// RollSize is that of every roll.
	RollSize = MaxFriends * (4 + 4)
	// MatchSize is that of the receiver's slot for a friend in common, and that friend's proof.
	MatchSize = 1 + 4
)

// mutual is what we know of a friend's place among the others.
type mutual struct {
	roll    *[MaxFriends]rollEntry // its own; nil until it has come
	knownTo [MaxFriends]bool       // our friends who have proved to be its friends
}

// entries returns what the follower and the leader of a pair put on their rolls for one reader.
func entries(secret [32]byte, reader [32]byte, slot int) (follower, leader rollEntry) {
	// The input has a fixed length, so a plain hash is as good as HMAC, and leaves an idle router no garbage.
	var input [len(secret) + len(reader) + 1]byte
	sum := sha256.Sum256(append(append(append(input[:0], secret[:]...), reader[:]...), byte(slot)))
	return rollEntry{[4]byte(sum[:]), [4]byte(sum[4:])}, rollEntry{[4]byte(sum[:]), [4]byte(sum[8:])}
}

// entriesFor returns our entry for this friend on a reader's roll, and the friend's for us.
func (f *Friend) entriesFor(reader *Friend) (ours, theirs rollEntry) {
	if ours, theirs = entries(*f.pair.Secret, reader.pair.Key, 0); f.pair.Leader {
		return theirs, ours
	}
	return ours, theirs
}

func (f *Friend) appendRoll(b []byte) []byte {
	l := f.locator
	for slot, other := range l.bySlot {
		var entry rollEntry
		if other == nil || other == f || other.pair.Secret == nil {
			entry, _ = entries(l.fillerSecret, f.pair.Key, slot)
		} else {
			entry, _ = other.entriesFor(f)
		}
		b = append(append(b, entry.tag[:]...), entry.proof[:]...)
	}
	return b
}

func (f *Friend) receiveRoll(b []byte) {
	var roll [MaxFriends]rollEntry
	for slot := range roll {
		roll[slot], b = rollEntry{[4]byte(b), [4]byte(b[4:])}, b[8:]
	}
	if f.roll != nil && *f.roll == roll {
		return
	}
	f.roll = new(roll)
	for slot := range roll {
		if other, _ := f.match(slot); other != nil {
			f.reportsLeft, other.reportsLeft = reportRepeats, reportRepeats
		}
	}
}

// match returns the friend of ours that stands in a slot of this one's roll, and its entry for this one.
func (f *Friend) match(slot int) (*Friend, rollEntry) {
	for _, other := range f.locator.friends {
		if other == f || other.roll == nil || f.roll == nil {
			continue
		}
		if i := slices.IndexFunc(other.roll[:], func(entry rollEntry) bool { return entry.tag == f.roll[slot].tag }); i >= 0 {
			return other, other.roll[i]
		}
	}
	return nil, rollEntry{}
}

func (f *Friend) appendMatches(b []byte) []byte {
	for slot := range MaxFriends {
		if other, entry := f.match(slot); other != nil {
			b = append(append(b, byte(slot)), entry.proof[:]...)
		}
	}
	return b
}

func (f *Friend) receiveMatches(b []byte) {
	for match := range slices.Chunk(b, MatchSize) {
		if other := f.locator.bySlot[match[0]%MaxFriends]; other != nil && other != f && other.pair.Secret != nil && !other.knownTo[f.slot] {
			_, theirs := other.entriesFor(f)
			if subtle.ConstantTimeCompare(match[1:], theirs.proof[:]) == 1 {
				other.knownTo[f.slot], other.noteAt = true, longAgo
			}
		}
	}
}

// InCommon reports whether a friend that is up has proved to be this one's friend too.
func (f *Friend) InCommon() bool {
	return slices.ContainsFunc(f.locator.friends, func(other *Friend) bool { return other.tunnel.Up() && f.knownTo[other.slot] })
}

// changeRolls follows the coming or going of a friend.
func (l *Locator) changeRolls(id int) {
	for _, f := range l.friends {
		f.knownTo[id], f.reportsLeft = false, reportRepeats
	}
}
