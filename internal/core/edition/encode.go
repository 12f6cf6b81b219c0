package edition

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// docs/stored-formats.md has the layout. The same bytes serve on the wire and on the disk.

// The limits of a path. They are those of a folder's list.
const (
	MaxName = 4096
	MaxSize = 1 << 44
)

const (
	maxCount  = 1 << 62
	doubtFlag = 0x80
	// The number of an entry's earlier contents is below earlierUnit. Stored editions may add a multiple of that, which means nothing.
	earlierUnit = 128
)

// ErrMalformed is the error for bytes that no holder has written.
var ErrMalformed = errors.New("malformed edition")

// ValidName reports whether a folder could publish this name. No such name leads out of a copy, or into its hidden files.
func ValidName(name string) bool {
	for step := range strings.SplitSeq(strings.TrimSuffix(name, "/"), "/") {
		if step == "" || step[0] == '.' || strings.Contains(step, "\x00") {
			return false
		}
	}
	return len(name) <= MaxName
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (v Vector) MarshalBinary() ([]byte, error) { return appendVector(nil, v), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (v *Vector) UnmarshalBinary(data []byte) error {
	r := &reader{data: data}
	*v = r.vector()
	return r.end()
}

// MarshalText implements encoding.TextMarshaler.
func (v Vector) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, appendVector(nil, v)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (v *Vector) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	return v.UnmarshalBinary(data)
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (d Difference) MarshalBinary() ([]byte, error) {
	return d.appendChanges(appendVector(appendVector(nil, d.Base), d.Seen)), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler. It takes memory in proportion to the data.
func (d *Difference) UnmarshalBinary(data []byte) error {
	r := &reader{data: data}
	*d = Difference{Base: r.vector(), Seen: r.vector()}
	d.readChanges(r)
	return r.end()
}

func appendNumber[N int | int64 | uint64 | Folder](b []byte, n N) []byte {
	return binary.AppendUvarint(b, uint64(n))
}

func appendText(b []byte, text string) []byte { return append(appendNumber(b, len(text)), text...) }

func appendFlags(b []byte, flags ...bool) []byte {
	all := byte(0)
	for i, set := range flags {
		if set {
			all |= 1 << i
		}
	}
	return append(b, all)
}

func appendVector(b []byte, v Vector) []byte {
	b = appendNumber(b, len(v))
	for _, s := range v {
		b = appendNumber(append(b, s.Run[:]...), s.Count)
	}
	return b
}

// appendStamp names the run by its place in a vector that covers it.
func appendStamp(b []byte, s Stamp, in Vector) []byte {
	at, _ := slices.BinarySearchFunc(in, s, compareRuns)
	return appendNumber(appendNumber(b, at), s.Count)
}

func appendPath(b []byte, p Path) []byte { return appendText(appendNumber(b, p.Folder), p.Name) }

func appendContent(b []byte, c Content, flag bool) []byte {
	kind := byte(c.Kind)
	if flag {
		kind |= doubtFlag
	}
	b = append(b, kind)
	if c.IsFile() {
		b = appendNumber(b, c.Size)
	}
	if c.Kind == File {
		b = append(b, c.Sum[:]...)
	}
	return b
}

func (d Difference) appendChanges(b []byte) []byte {
	b = appendNumber(b, len(d.Latest))
	for _, s := range d.Latest {
		b = appendStamp(b, s, d.Seen)
	}
	b = appendNumber(b, len(d.Changes))
	for _, c := range d.Changes {
		b = appendChange(b, c, d.Seen)
	}
	return b
}

func appendChange(b []byte, c Change, seen Vector) []byte {
	b = appendNumber(appendPath(b, c.Path), len(c.Entries))
	for _, e := range c.Entries {
		b = appendEntry(appendStamp(b, e.Stamp, seen), e)
	}
	return b
}

// appendEntry leaves out the stamp.
func appendEntry(b []byte, e Entry) []byte {
	b = appendNumber(appendContent(binary.AppendVarint(b, e.At), e.Content, e.Doubt), uint64(len(e.Earlier)))
	for _, short := range e.Earlier {
		b = binary.BigEndian.AppendUint64(b, uint64(short))
	}
	return b
}

// A reader gives zeros once it has met a fault.
type reader struct {
	data     []byte
	err      error
	trusting bool // the bytes have never left this process
}

func (r *reader) need(ok bool, what string) bool {
	if !ok && r.err == nil && !r.trusting {
		r.data, r.err = nil, fmt.Errorf("%w: %s", ErrMalformed, what)
	}
	return r.err == nil
}

func (r *reader) end() error {
	r.need(len(r.data) == 0, "it goes on after its end")
	return r.err
}

func (r *reader) bytes(n int) []byte {
	if !r.need(n <= len(r.data), "it is cut short") {
		return make([]byte, n)
	}
	taken := r.data[:n]
	r.data = r.data[n:]
	return taken
}

func (r *reader) number(most uint64) uint64 {
	n, size := binary.Uvarint(r.data)
	if !r.need(size > 0 && n <= most, "a number is missing or too large") {
		return 0
	}
	r.data = r.data[size:]
	return n
}

func (r *reader) signed() int64 {
	n, size := binary.Varint(r.data)
	if r.need(size > 0, "a time is missing") {
		r.data = r.data[size:]
	}
	return n
}

func (r *reader) text() string { return string(r.bytes(int(r.number(uint64(len(r.data)))))) }

func (r *reader) flags(flags ...*bool) {
	all := r.bytes(1)[0]
	r.need(all>>len(flags) == 0, "an unknown flag is set")
	for i, flag := range flags {
		*flag = all&(1<<i) != 0
	}
}

// readList reads a length, and then that many items of at least a size.
func readList[T any](r *reader, least int, item func() T) []T {
	n := r.number(uint64(len(r.data) / least))
	if n == 0 {
		return nil
	}
	list := make([]T, 0, n)
	for ; n > 0 && r.err == nil; n-- {
		list = append(list, item())
	}
	return list
}

func ascends[T any](list []T, compare func(a, b T) int) bool {
	for i := 1; i < len(list); i++ {
		if compare(list[i-1], list[i]) >= 0 {
			return false
		}
	}
	return true
}

func (r *reader) run() Run { return Run(r.bytes(len(Run{}))) }

func (r *reader) vector() Vector {
	v := readList(r, len(Run{})+1, func() Stamp {
		s := Stamp{r.run(), r.number(maxCount)}
		r.need(s.Count > 0, "a count is zero")
		return s
	})
	r.need(ascends(v, compareRuns), "runs are out of order")
	return v
}

// stampFrom reads a stamp that the vector covers, and whose count is at least least.
func (r *reader) stampFrom(in Vector, least uint64) Stamp {
	at := r.number(maxCount)
	if !r.need(at < uint64(len(in)), "a stamp is of an unknown run") {
		return Stamp{}
	}
	s := Stamp{in[at].Run, r.number(in[at].Count)}
	r.need(s.Count >= least, "a count is zero")
	return s
}

func (r *reader) path() Path {
	p := Path{Folder(r.number(uint64(awaited))), r.text()}
	r.need(p.Folder >= reserved || ValidName(p.Name), "a name is none that a folder publishes")
	return p
}

func (r *reader) content(p Path) (c Content, flag bool) {
	kind := r.bytes(1)[0]
	c.Kind, flag = Kind(kind&^doubtFlag), kind&doubtFlag != 0
	r.need(c.Kind <= Unknown, "a content is of an unknown kind")
	if directory := strings.HasSuffix(p.Name, "/"); p.Folder < reserved {
		r.need(directory && !c.IsFile() || !directory && c.Kind != Directory, "a content does not fit its name")
	}
	if c.IsFile() {
		c.Size = int64(r.number(MaxSize))
	}
	if c.Kind == File {
		c.Sum = Sum(r.bytes(len(c.Sum)))
	}
	return c, flag
}

func (r *reader) entry(p Path, stamp Stamp) Entry {
	e := Entry{Stamp: stamp, At: r.signed()}
	e.Content, e.Doubt = r.content(p)
	earlier := int(r.number(maxCount) % earlierUnit)
	e.Earlier = slices.Grow(e.Earlier, earlier)
	for range earlier {
		e.Earlier = append(e.Earlier, ShortHash(binary.BigEndian.Uint64(r.bytes(8))))
	}
	r.need(len(e.Earlier) <= MaxEarlier, "an entry has too many earlier contents")
	r.need(e.Doubt || e.Content.Kind != Unknown, "an unknown content is not in doubt")
	return e
}

func (d *Difference) readChanges(r *reader) {
	const leastEntry, leastChange = 5, 8
	d.Latest = readList(r, 2, func() Stamp { return r.stampFrom(d.Seen, 1) })
	d.Changes = readList(r, leastChange, func() Change {
		p := r.path()
		entries := readList(r, leastEntry, func() Entry { return r.entry(p, r.stampFrom(d.Seen, 1)) })
		r.need(len(entries) > 0 && ascends(entries, func(a, b Entry) int { return CompareStamps(a.Stamp, b.Stamp) }), "entries are missing or out of order")
		return Change{p, entries}
	})
}
