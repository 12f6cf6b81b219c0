package leg

import (
	"crypto/sha256"
	"slices"

	"lanternwick.org/wick/internal/core/flow"
)

// A bulletin is a herald's word on all its tethers, so that an owner can learn
// about one without saying which. It is a sorted list of marks, one for each tether.
const (
	markSize = 3
	// MaxMarks is how many fit in a record. A tether that is left out only gets tested.
	MaxMarks = (flow.MaxRecord - 256) / markSize
)

// Poll asks a herald for its bulletin. It is the content of a hello to the herald's own door.
type Poll struct {
	Wanted bool // false in a reader's control
	Salt   [16]byte
}

// Mark stands for a tether in one bulletin. Only those who know the tether can tell it from noise.
type Mark [markSize]byte

// Mark returns a tether's mark. It is troubled if readers have lately needed many hellos.
func (p *Poll) Mark(tether ID, troubled bool) Mark {
	state := []byte("wick calm 1")
	if troubled {
		state = []byte("wick troubled 1")
	}
	sum := sha256.Sum256(slices.Concat(p.Salt[:], tether[:], state))
	return Mark(sum[:])
}

// Bulletin encodes marks. It is never as short as a door's signals.
func Bulletin(marks []Mark) []byte {
	slices.SortFunc(marks, func(a, b Mark) int { return slices.Compare(a[:], b[:]) })
	bulletin := make([]byte, ControlReplySize, ControlReplySize+len(marks)*markSize)
	for _, mark := range marks {
		bulletin = append(bulletin, mark[:]...)
	}
	return bulletin
}

// In reports whether a bulletin has the mark.
func (m Mark) In(bulletin []byte) bool {
	for other := range slices.Chunk(bulletin[min(len(bulletin), ControlReplySize):], markSize) {
		if slices.Equal(other, m[:]) {
			return true
		}
	}
	return false
}
