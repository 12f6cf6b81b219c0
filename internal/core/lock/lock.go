// Package lock keeps the secret without which a router's stored slot keys open nothing.
//
// A router that is off erases nothing, so something outside its disk has to forget. A lock is a hash chain that steps
// once a slot and is never stored. Friends step it in memory while the router is off, and give back only its present value.
// They also store its later values under their own locks, which their friends keep in turn.
// Every router has one and keeps its friends' alike, whether or not it owns a block. See journal/slot-keys.md.
package lock

import (
	"crypto/sha256"
	"slices"
	"time"

	"golang.org/x/crypto/chacha20"

	"lanternwick.org/wick/internal/core/claim"
)

const (
	// Grace is how many seconds after the end of its slot a lock steps, for the hellos that are under way.
	Grace = 40
	// Lasts is the most slots that a lock is of use for without its router, since no key lies further ahead.
	Lasts = claim.Days * claim.DaySlots

	slotLength = claim.SlotSeconds * time.Second
)

// Present returns the earliest slot whose hellos may be opened at a Unix time.
func Present(unix int64) claim.Slot { return claim.SlotOf(unix - Grace) }

// ID names a chain. No router draws zeros.
type ID [8]byte

// A Lock is a chain's value for one slot. It gives those of all later slots, and of no earlier one.
type Lock struct {
	ID    ID
	At    claim.Slot
	Value [32]byte
}

// MoveTo forgets the values of all earlier slots.
func (l *Lock) MoveTo(s claim.Slot) {
	for ; l.At < s; l.At++ {
		l.Value = sha256.Sum256(l.Value[:])
	}
}

// Wrap encrypts or decrypts, in place, a secret that is to last as long as the lock's slot. Within a slot, a name stands for one secret.
func (l *Lock) Wrap(name [chacha20.NonceSizeX]byte, secret []byte) {
	stream, _ := chacha20.NewUnauthenticatedCipher(l.Value[:], name[:]) // both have the right length
	stream.XORKeyStream(secret, secret)
}

// Check returns what tells this chain from a false one of the same ID, up to a slot.
func (l Lock) Check(until claim.Slot) (check [16]byte) {
	l.MoveTo(until)
	l.Wrap([chacha20.NonceSizeX]byte{}, check[:])
	l = Lock{}
	return check
}

// moment is the time by both of the clocks that move a lock.
type moment struct {
	age  time.Duration // which runs on while the machine sleeps
	unix int64         // the agreed time, or 0 unless witnesses vouch for it
}

// running is a lock that follows the time.
type running struct {
	Lock
	began time.Duration // the age at which it came to its slot, or will
	end   claim.Slot    // at which it is forgotten
}

// start returns a lock that came to its slot so many seconds ago.
func start(l *Lock, into int64, now moment) *running {
	return &running{Lock: *l, began: now.age - time.Duration(into)*time.Second, end: l.At + Lasts}
}

// follow steps by the time that has passed, and at least to the agreed time, since all the clocks of a paused machine may stand
// still: this one's, or those of the friend who told the lock. It reports whether the lock is still of use, and wipes it otherwise.
func (r *running) follow(now moment) bool {
	passed := max(now.age-r.began, 0).Truncate(slotLength)
	to, began := int64(r.At)+int64(passed/slotLength), r.began+passed
	if present := Present(now.unix); int64(present) > to {
		to, began = int64(present), now.age-time.Duration(into(now.unix))*time.Second
	}
	if to >= int64(r.end) {
		*r = running{}
		return false
	}
	r.MoveTo(claim.Slot(to))
	r.began = began
	return true
}

// into returns for how many seconds Present has had its value.
func into(unix int64) int64 { return (unix - Grace) % claim.SlotSeconds }

// mostKept is how many of one router's locks are kept. The earlier ones open a disk that is old, or that a short run did not wrap anew.
const mostKept = 8

// locks has the latest last.
type locks []*running

func (list *locks) keep(wanted func(*running) bool) {
	kept := (*list)[:0]
	for _, r := range *list {
		if wanted(r) {
			kept = append(kept, r)
		} else {
			*r = running{}
		}
	}
	*list = kept
}

func (list *locks) has(id ID) bool {
	return slices.ContainsFunc(*list, func(r *running) bool { return r.ID == id })
}

func (list *locks) add(r *running) {
	list.keep(func(old *running) bool { return old.ID != r.ID })
	if len(*list) == mostKept {
		oldest := (*list)[0]
		list.keep(func(old *running) bool { return old != oldest })
	}
	*list = append(*list, r)
}

func (list *locks) follow(now moment) { list.keep(func(r *running) bool { return r.follow(now) }) }

func (list *locks) wipe() { list.keep(func(*running) bool { return false }) }
