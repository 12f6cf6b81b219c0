package shelf

import (
	"crypto/hmac"
	"crypto/sha256"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// maxSpent bounds each of the two generations of tickets that a shelf remembers.
// To fill one within a piece's Life takes a gigabyte of the shelf's share of its line.
const maxSpent = 1 << 18

// A secret goes with a piece from its holder to doors, and from door to door. No reader gets it.
type secret [32]byte

// A Ticket shows that the holder has sent one reader to one door for a piece. A shelf honours it once.
type Ticket struct {
	Serial [6]byte // random, or it would count the piece's readers
	Tag    tag
}

type tag [8]byte

func (s secret) tag(door claim.Address, serial [6]byte) tag {
	sum := claim.Derive(s, "wick shelf ticket 1", door[:], serial[:])
	return tag(sum[:])
}

func (s secret) issued(t Ticket, door claim.Address) bool {
	right := s.tag(door, t.Serial)
	return hmac.Equal(right[:], t.Tag[:])
}

// mark is what a reader is told of the secret, so that it can check the piece's Name.
func (s secret) mark() []byte {
	sum := claim.Derive(s, "wick shelf mark 1")
	return sum[:]
}

// nameOf covers the mark, or a reader could put the piece at other doors under a secret that its holder's tickets do not fit.
func nameOf(mark, piece []byte) Name {
	sum := sha256.New()
	sum.Write(mark)
	sum.Write(piece)
	return Name(sum.Sum(nil))
}

// spent remembers tickets for at least a Life.
type spent struct {
	newer, older map[tag]struct{}
	since        time.Duration
}

// spend reports whether a ticket was still unspent.
func (s *spent) spend(now time.Duration, t Ticket) bool {
	_, lately := s.newer[t.Tag]
	if _, earlier := s.older[t.Tag]; lately || earlier {
		return false
	}
	if s.newer == nil || now >= s.since+Life || len(s.newer) >= maxSpent {
		*s = spent{map[tag]struct{}{}, s.newer, now}
	}
	s.newer[t.Tag] = struct{}{}
	return true
}
