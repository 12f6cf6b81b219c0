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
	// A filter has 4 bits for each tether, within these bounds, and sets 3. So it shows 6 of 7 absences.
	// Anyone can fill a herald with tethers. That may delay a test, and cannot bring one about.
	leastFilter, maxFilter = 16, 2 << 10
	filterHashes           = 3
	// MaxMarks is how many marks fit in a record beside those.
	MaxMarks = (flow.MaxRecord - 256 - MaxShown - maxFilter) / markSize
)

// Poll asks a herald for its bulletin. It is the content of a hello to the herald's own door.
type Poll struct {
	Wanted bool // false in a reader's control
	Salt   [16]byte
}

// Mark stands for a tether in one bulletin. Only those who know the tether can tell it from noise.
type Mark [markSize]byte

// Mark returns a tether's mark.
func (p *Poll) Mark(tether ID) Mark {
	sum := p.hash(tether)
	return Mark(sum[2*filterHashes:])
}

func (p *Poll) hash(tether ID) [sha256.Size]byte {
	return sha256.Sum256(append(append(append(make([]byte, 0, 64), p.Salt[:]...), tether[:]...), "wick bulletin 1"...))
}

// Filter is a Bloom filter of tethers. Each poll's salt makes it err about other ones.
type Filter []byte

// NewFilter returns an empty filter with room for so many tethers.
func NewFilter(tethers int) Filter { return make(Filter, min(leastFilter+tethers/2, maxFilter)) }

// Add puts a tether in the filter.
func (f Filter) Add(p *Poll, tether ID) {
	for _, bit := range f.bits(p, tether) {
		f[bit/8] |= 1 << (bit % 8)
	}
}

// Lacks reports whether a tether is certainly not in the filter.
func (f Filter) Lacks(p *Poll, tether ID) bool {
	if len(f) == 0 {
		return true
	}
	bits := f.bits(p, tether)
	return slices.ContainsFunc(bits[:], func(bit int) bool { return f[bit/8]&(1<<(bit%8)) == 0 })
}

func (f Filter) bits(p *Poll, tether ID) (bits [filterHashes]int) {
	sum := p.hash(tether)
	for i := range bits {
		bits[i] = int(binary.BigEndian.Uint16(sum[2*i:])) % (8 * len(f))
	}
	return bits
}

// Bulletin is a herald's word on all its tethers, so that an owner can learn about one without saying which.
type Bulletin struct {
	// Unix is the door's agreed time. Its own clock would tell it from other routers, and so could name the owner of a site that shows its clock.
	Unix    int64
	Present Filter // the tethers that have a leg
	Marks   []Mark // of those whose readers have lately needed many hellos
	// Hellos have troubled unlisted blocks. Only a block's holder can open one, and see if its link is good.
	Hellos [][]byte
}

// bulletinHead makes a bulletin longer than a door's signals, and an empty one as long as a holder's reply.
type bulletinHead struct {
	Filter, Marks uint16
	Unix          int64
	_             [ControlReplySize - 12]byte
}

// ShownSize returns how much of MaxShown a hello takes up.
func ShownSize(hello []byte) int { return 2 + len(hello) }

// Encode sorts the marks, and returns the bulletin with as many as fit. Each poll's salt makes those others.
func (b Bulletin) Encode() []byte {
	slices.SortFunc(b.Marks, func(a, b Mark) int { return slices.Compare(a[:], b[:]) })
	b.Marks = b.Marks[:min(len(b.Marks), MaxMarks)]
	record := append(fixed.Append(nil, &bulletinHead{Unix: b.Unix, Filter: uint16(len(b.Present)), Marks: uint16(len(b.Marks))}), b.Present...)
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
	b := Bulletin{Unix: head.Unix}
	ok = ok && len(rest) >= int(head.Filter)
	if ok && head.Filter > 0 {
		b.Present, rest = rest[:head.Filter], rest[head.Filter:]
	}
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
