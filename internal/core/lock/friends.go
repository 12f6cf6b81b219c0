package lock

import (
	"encoding/binary"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// A router tells each confirmed friend its lock, and the friend answers with the others that it keeps for that router.
// A message is its kind, a lock's ID, slot and value, and for how many seconds the lock has been at that slot.
const (
	kindKeep = iota
	kindReturn

	// MessageSize is the length of each message.
	MessageSize = 1 + len(ID{}) + 4 + 32 + 2
	// MostFilled is the most that Fill writes.
	MostFilled = mostKept * MessageSize
)

// friend is what a router and one friend have of each other's locks.
type friend struct {
	name      Name
	confirmed bool
	told      bool // the router's present lock, since the tunnel began
	knows     bool // one of this run's locks
	awaited   int  // how many more it may give back
	returned  locks

	kept  locks
	asked bool // for those but the latest
}

func (s *Steward) friend(id int) *friend {
	for id >= len(s.friends) {
		s.friends = append(s.friends, friend{})
	}
	return &s.friends[id]
}

// Confirm names a friend, and says whether it may be told the router's lock. One that may not any longer makes the router draw another.
func (s *Steward) Confirm(id int, name Name, confirmed bool) {
	f := s.friend(id)
	if f.name = name; f.confirmed == confirmed {
		return
	}
	if f.confirmed = confirmed; f.knows {
		f.knows = false
		s.retire()
	}
	s.Review()
}

// Remove forgets a friend, and the locks that were kept for it.
func (s *Steward) Remove(id int) {
	s.Confirm(id, Name{}, false)
	f := s.friend(id)
	if len(f.kept) > 0 {
		s.edition++
		s.Changed()
	}
	f.kept.wipe()
	f.returned.wipe()
	*f = friend{}
}

// Restart says that a friend's tunnel has begun afresh, so either end may have lost its memory.
func (s *Steward) Restart(id int) {
	f := s.friend(id)
	f.told, f.asked = false, false
}

func (s *Steward) tells(f *friend) bool { return s.own != nil && f.confirmed && !f.told }

// Fill writes what is due to a friend into at least MostFilled bytes, and returns its length.
func (s *Steward) Fill(id int, buf []byte) int {
	f, messages := s.friend(id), buf[:0]
	if !s.tells(f) && !f.asked {
		return 0
	}
	now := s.now()
	if s.follow(now); s.tells(f) {
		f.told, f.knows, f.awaited = true, true, mostKept
		messages = s.own.appendTo(messages, kindKeep, now)
	}
	// A router that has been paused knows only from witnesses for how long. Until then it would give values of the past.
	if f.asked && now.unix != 0 {
		f.asked = false
		f.kept.follow(now)
		for _, r := range f.kept[:max(len(f.kept)-1, 0)] {
			messages = r.appendTo(messages, kindReturn, now)
		}
	}
	return len(messages)
}

func (r *running) appendTo(to []byte, kind byte, now moment) []byte {
	to = binary.BigEndian.AppendUint32(append(append(to, kind), r.ID[:]...), uint32(r.At))
	return binary.BigEndian.AppendUint16(append(to, r.Value[:]...), uint16(max(now.age-r.began, 0)/time.Second))
}

// Parse reads one message. Given says that it has a lock of its receiver's.
func Parse(message [MessageSize]byte) (l Lock, into int64, given bool) {
	l = Lock{ID(message[1:]), claim.Slot(binary.BigEndian.Uint32(message[9:])), [32]byte(message[13:])}
	return l, int64(binary.BigEndian.Uint16(message[45:])), message[0] == kindReturn
}

// Receive takes a friend's messages, and wipes them. It skips those of other kinds.
func (s *Steward) Receive(id int, messages []byte) {
	f, now := s.friend(id), s.now()
	for message := range slices.Chunk(messages, MessageSize) {
		if len(message) < MessageSize || message[0] > kindReturn {
			continue
		}
		switch l, into, given := Parse([MessageSize]byte(message)); {
		case s.shut:
		case !given:
			if !f.kept.has(l.ID) {
				f.told = false // it may have slept, and forgotten ours
				s.edition++
				s.Changed()
			}
			f.kept.add(start(&l, min(into, claim.SlotSeconds), now))
			f.asked = true
			s.Wake(id)
		case f.awaited > 0 && s.own != nil && !f.returned.has(l.ID):
			f.awaited--
			f.returned.add(&running{Lock: l, end: l.At + Lasts})
			s.Changed()
		}
	}
	clear(messages)
}
