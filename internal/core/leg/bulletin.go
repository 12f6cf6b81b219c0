package leg

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
)

const (
	markSize = 3
	// MaxShown bounds the bytes that a bulletin's hellos take up. The longest real one fits.
	MaxShown = 5 << 10
	// MaxMarks is how many marks fit in a record beside those.
	MaxMarks = (flow.MaxRecord - 256 - MaxShown) / markSize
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

// Bulletin is a herald's word on all its tethers, so that an owner can learn about one without saying which.
type Bulletin struct {
	// Unix is the door's agreed time. Its own clock would tell it from other routers, and so could name the owner of a site that shows its clock.
	Unix  int64
	Marks []Mark
	// Partial says that there are more tethers than fit.
	Partial bool
	// Hellos have troubled unlisted blocks. Only a block's holder can open one, and see if its link is good.
	Hellos [][]byte
}

// bulletinHead makes a bulletin longer than a door's signals, and an empty one as long as a holder's reply.
type bulletinHead struct {
	Partial bool
	Marks   uint16
	Unix    int64
	_       [ControlReplySize - 11]byte
}

// ShownSize returns how much of MaxShown a hello takes up.
func ShownSize(hello []byte) int { return 2 + len(hello) }

// Encode sorts the marks, and returns the bulletin with as many as fit. Each poll's salt makes those others.
func (b Bulletin) Encode() []byte {
	slices.SortFunc(b.Marks, func(a, b Mark) int { return slices.Compare(a[:], b[:]) })
	b.Marks = b.Marks[:min(len(b.Marks), MaxMarks)]
	record := fixed.Append(nil, &bulletinHead{Unix: b.Unix, Partial: b.Partial, Marks: uint16(len(b.Marks))})
	for _, mark := range b.Marks {
		record = append(record, mark[:]...)
	}
	for _, hello := range b.Hellos {
		record = append(binary.BigEndian.AppendUint16(record, uint16(len(hello))), hello...)
	}
	return record
}

// ReadBulletin returns as much of a bulletin as is whole.
func ReadBulletin(record []byte) Bulletin {
	var head bulletinHead
	rest, ok := fixed.Cut(record, &head)
	b := Bulletin{Unix: head.Unix, Partial: head.Partial}
	for ; ok && len(rest) >= markSize && len(b.Marks) < int(head.Marks); rest = rest[markSize:] {
		b.Marks = append(b.Marks, Mark(rest))
	}
	for ok && len(rest) > 2 {
		end := 2 + int(binary.BigEndian.Uint16(rest))
		if end == 2 || end > len(rest) {
			break
		}
		b.Hellos, rest = append(b.Hellos, rest[2:end]), rest[end:]
	}
	return b
}

// Lists reports whether the bulletin has a mark.
func (b Bulletin) Lists(m Mark) bool { return slices.Contains(b.Marks, m) }
