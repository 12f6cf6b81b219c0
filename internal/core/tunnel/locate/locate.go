// Package locate lets friends find each other again after a change of address. They report where they see each other,
// learn which friends they have in common, and swap sealed notes by way of those.
package locate

import (
	"math"
	"net/netip"
	"slices"
	"time"
)

// MaxFriends is the most that a router has. Each has a slot below it.
const MaxFriends = 32

// The kinds of message. Each may be lost, so it is repeated.
const (
	Report  = 1 // where the sender sees the receiver, where it is itself, and its roll
	Matches = 2 // the friends that the two have in common
	Relay   = 3 // a slot of the sender's roll, and a note for that friend
	Pass    = 4 // the hops that a note has left, and the note
)

// longAgo stands for "not yet" in past times. Subtracting it cannot overflow.
const longAgo = -time.Duration(math.MaxInt64) / 4

// A Tunnel leads to one friend.
type Tunnel interface {
	Up() bool
	// Way returns the address that we send to, whether that is by the main ports, and our spare port for this friend or 0.
	Way() (to netip.AddrPort, main bool, spare uint16)
	// Send transmits a message, whose body is only lent.
	Send(now time.Duration, kind byte, body []byte)
	// Seal makes a note that only this friend can open.
	Seal(now time.Duration, addresses []byte) *Note
	// Open succeeds for a new note from this friend, unless the tunnel works.
	Open(*Note) (addresses []byte, ok bool)
	// Told says that the friend's own addresses have changed.
	Told()
}

// A Locator is one router's part. Unless it has been started, it only keeps what it is given.
type Locator struct {
	// Begun counts the notes that began to spread here.
	Begun int

	secret       func(purpose string) [32]byte
	fillerSecret [32]byte // makes the entries of a roll that stand for nobody
	friends      []*Friend
	bySlot       [MaxFriends]*Friend
	own          ownAddresses
	passed       []passedNote // the latest notes that were spread, oldest first
	room         [ReportSize]byte
}

// Start gives the locator a way to derive lasting secrets. Call it before Add.
func (l *Locator) Start(secret func(purpose string) [32]byte) {
	l.secret, l.fillerSecret = secret, secret("wick tunnel filler")
}

// Pair is what a router and one of its friends share.
type Pair struct {
	Key    [32]byte  // the friend's
	Secret *[32]byte // nil if that key is unusable
	Leader bool      // true at one end only
}

// A Friend is what is known of where one friend is.
type Friend struct {
	locator *Locator
	tunnel  Tunnel
	slot    int
	pair    Pair
	whereabouts
	mutual
	notes
}

// Add takes a new friend.
func (l *Locator) Add(now time.Duration, slot int, pair Pair, tunnel Tunnel) *Friend {
	f := &Friend{locator: l, tunnel: tunnel, slot: slot, pair: pair, whereabouts: whereabouts{toldAt: longAgo}, notes: l.newNotes(now)}
	l.friends, l.bySlot[slot] = append(l.friends, f), f
	l.changeRolls(slot)
	return f
}

// Remove forgets a friend.
func (l *Locator) Remove(f *Friend) {
	l.friends, l.bySlot[f.slot] = slices.DeleteFunc(l.friends, func(other *Friend) bool { return other == f }), nil
	l.changeRolls(f.slot)
}

// Receive takes a message from the friend, and skips what it does not know. A report counts only in the newest packet.
func (f *Friend) Receive(now time.Duration, kind byte, body []byte, newest bool) {
	switch {
	case kind == Report && newest && len(body) == ReportSize:
		f.receiveReport(now, body)
	case kind == Matches && len(body) <= MaxFriends*MatchSize:
		f.receiveMatches(body)
	case len(body) != 1+NoteSize:
	case kind == Relay:
		f.relayNote(now, body[0], (*Note)(body[1:]))
	case kind == Pass:
		f.receiveNote(now, body[0], (*Note)(body[1:]))
	}
}
