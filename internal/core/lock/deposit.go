package lock

import (
	"slices"
	"time"

	"golang.org/x/crypto/chacha20"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
)

// A deposit is a file with the locks that a router keeps for its friends, so that its own restart does not lose them.
// It has a Receipt, and then a row for each of the next hours. A row has the value that every lock will have at that hour,
// wrapped under the value that the router's own lock will have then. So the router's lock of any slot gives no friend's of an earlier one.
const (
	depositMagic = "wick kept locks\x01"
	rowSlots     = claim.DaySlots / 24
	depositRows  = 4 * 24
)

// A Name stands for a friend from one run to the next.
type Name [16]byte

// An Entry is one lock that is kept for a friend.
type Entry struct {
	Friend Name
	Lock
	End claim.Slot // at which it is forgotten
}

var entrySize = len(fixed.Append(nil, &Entry{}))

// A Receipt is what a deposit shows without its lock.
type Receipt struct {
	Magic [len(depositMagic)]byte
	Lock  ID
	Check [16]byte // the lock's, at Last
	Salt  [chacha20.NonceSizeX]byte
	First claim.Slot // of the first row
}

// Last returns the slot of the last row.
func (r *Receipt) Last() claim.Slot { return r.First + (depositRows-1)*rowSlots }

// NewReceipt returns that of a deposit under a lock. No two deposits may have the same salt.
func NewReceipt(under *Lock, salt [chacha20.NonceSizeX]byte) Receipt {
	return Receipt{Magic: [len(depositMagic)]byte([]byte(depositMagic)), Lock: under.ID, Salt: salt, First: (under.At + rowSlots - 1) / rowSlots * rowSlots}
}

// Deposit returns a file, and wipes the entries and the lock. It takes milliseconds.
func Deposit(r Receipt, entries []Entry, under *Lock) []byte {
	r.Check = under.Check(r.Last())
	content := slices.Grow(fixed.Append(nil, &r), depositRows*len(entries)*entrySize) // so that growing leaves no copies
	for slot := r.First; slot <= r.Last(); slot += rowSlots {
		for i := range entries {
			entries[i].MoveTo(slot)
		}
		row := len(content)
		content = fixed.Append(content, entries)
		under.MoveTo(slot)
		under.Wrap(r.Salt, content[row:])
	}
	clear(entries)
	*under = Lock{}
	return content
}

// ReadReceipt returns that of a file, if it is a deposit.
func ReadReceipt(content []byte) (r Receipt, ok bool) {
	rows, ok := fixed.Cut(content, &r)
	return r, ok && string(r.Magic[:]) == depositMagic && r.First < r.Last() && len(rows)%(depositRows*entrySize) == 0
}

// Withdraw returns the entries of the earliest row that a lock opens. They may be up to an hour ahead of it.
func Withdraw(content []byte, under Lock) (entries []Entry, ok bool) {
	defer func() { under = Lock{} }()
	var r Receipt
	rows, _ := fixed.Cut(content, &r)
	if _, ok = ReadReceipt(content); !ok || under.At > r.Last() || under.At+Lasts < r.Last() || under.Check(r.Last()) != r.Check {
		return nil, false
	}
	number, size := (max(under.At, r.First)-r.First+rowSlots-1)/rowSlots, len(rows)/depositRows
	row := slices.Clone(rows[int(number)*size:][:size])
	defer clear(row)
	under.MoveTo(r.First + number*rowSlots)
	under.Wrap(r.Salt, row)
	entries = make([]Entry, size/entrySize)
	fixed.Cut(row, entries)
	return entries, true
}

// Edition counts the changes to what Kept returns, but for the passing of time.
func (s *Steward) Edition() uint64 { return s.edition }

// Kept returns copies of the locks that are kept for friends, which the caller must wipe.
func (s *Steward) Kept() []Entry {
	now, count := s.now(), 0
	for i := range s.friends {
		s.friends[i].kept.follow(now)
		count += len(s.friends[i].kept)
	}
	entries := make([]Entry, 0, count)
	for i := range s.friends {
		for _, r := range s.friends[i].kept {
			entries = append(entries, Entry{s.friends[i].name, r.Lock, r.end})
		}
	}
	return entries
}

// Restore keeps what was withdrawn from a deposit, as older than all that friends have told since, and wipes it.
// It reports false if the router has no lock at present.
func (s *Steward) Restore(entries []Entry) bool {
	defer clear(entries)
	if s.follow(s.now()); s.own == nil {
		return false
	}
	for i := len(entries) - 1; i >= 0; i-- {
		e := &entries[i]
		id := slices.IndexFunc(s.friends, func(f friend) bool { return f.name == e.Friend })
		ahead := int64(e.At) - int64(s.own.At)
		if id < 0 || e.Friend == (Name{}) || ahead < -rowSlots || ahead > Lasts {
			continue
		}
		if f := &s.friends[id]; len(f.kept) < mostKept && !f.kept.has(e.ID) {
			f.kept = slices.Insert(f.kept, 0, &running{e.Lock, s.own.began + time.Duration(ahead)*slotLength, min(e.End, e.At+Lasts)})
			f.asked = true
			s.edition++
			s.Wake(id)
		}
	}
	return true
}
