package claim

import (
	"bytes"
	"encoding/binary"
)

// Day is the number of a day in UTC, counted from the start of 1970.
type Day uint32

// Slot is the number of five minutes, counted likewise.
type Slot uint32

// The lengths of a Day and a Slot.
const (
	DaySeconds  = 24 * 60 * 60
	SlotSeconds = 5 * 60
	DaySlots    = DaySeconds / SlotSeconds
)

// DayOf returns the day that a Unix time falls in.
func DayOf(unix int64) Day { return Day(max(unix, 0) / DaySeconds) }

// SlotOf returns the slot that a Unix time falls in.
func SlotOf(unix int64) Slot { return Slot(max(unix, 0) / SlotSeconds) }

// A Master is the public key with which readers encrypt to any slot of one term.
type Master [96]byte

// A Term is a master with its slots, from Start up to but without End.
type Term struct {
	Master     Master
	Start, End Slot
}

// Has reports whether a slot is one of the term's.
func (t *Term) Has(s Slot) bool { return s >= t.Start && s < t.End }

const (
	// Terms is how many masters come with a beacon.
	Terms = 2
	// Days is how long they last together.
	Days = 15
	// firstTermDays is short, since a holder must derive those keys at once. It has a day or more for the rest.
	firstTermDays = 2
	// MastersSize is the length of a beacon's masters.
	MastersSize = 4 + Terms*len(Master{})
	// MaxMastersSize is that of the keys which releases 0.5 and 0.6 published in their place.
	MaxMastersSize = 4 + 15*32
)

// Masters are a first day, and a Master for each term from then on. They are empty for a door.
// A beacon of an earlier release has none, or other keys, which are kept only because it signs them.
type Masters string

// NewMasters encodes those of the terms that begin on a day.
func NewMasters(first Day, masters [Terms]Master) Masters {
	raw := binary.BigEndian.AppendUint32(make([]byte, 0, MastersSize), uint32(first))
	for i := range masters {
		raw = append(raw, masters[i][:]...)
	}
	return Masters(raw)
}

// MastersIn reads the masters at the start of some bytes, which zeros may follow. Every router reads the same ones
// from a message and from its disk, or it could store a record that its friends refuse.
func MastersIn(raw []byte) Masters {
	used := len(bytes.TrimRight(raw[:min(len(raw), MaxMastersSize)], "\x00"))
	for _, size := range []int{0, MastersSize, MaxMastersSize} {
		if used <= size && size <= len(raw) {
			return Masters(raw[:size])
		}
	}
	return ""
}

// First returns the first day that has a master, or 0.
func (m Masters) First() Day {
	if len(m) != MastersSize {
		return 0
	}
	return Day(binary.BigEndian.Uint32([]byte(m[:4])))
}

// Terms returns them in their order, or none.
func (m Masters) Terms() []Term {
	if len(m) != MastersSize {
		return nil
	}
	start := Slot(m.First()) * DaySlots
	terms := []Term{{Start: start, End: start + firstTermDays*DaySlots}, {Start: start + firstTermDays*DaySlots, End: start + Days*DaySlots}}
	for i := range terms {
		copy(terms[i].Master[:], m[4+i*len(Master{}):])
	}
	return terms
}

// Of returns the master of a slot, if there is one.
func (m Masters) Of(s Slot) (_ Master, ok bool) {
	for _, t := range m.Terms() {
		if t.Has(s) {
			return t.Master, true
		}
	}
	return Master{}, false
}
