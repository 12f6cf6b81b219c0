// Package packed has a sorted map for millions of short keys and values, such as a large folder's names and hashes.
//
// They lie in pages of bytes, without the beginnings that neighbours share. So they take about a quarter of the
// memory of Go's own structures, and the garbage collector need not look at them. See journal/large-folders.md.
package packed

import (
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"github.com/google/btree"
)

// mostItems is where a page is split. A look-up goes through half of one.
const mostItems = 48

// A Map is cheap to copy, and a copy is a snapshot that any goroutine may read. Once it has been copied,
// Fork must come before the next change. The zero Map is empty.
type Map struct {
	pages *btree.BTreeG[slot]
	owner *byte // of the pages that no copy shares
	size  int
}

// A slot has the keys from its own up to the next one's. The first has the empty key.
type slot struct {
	from string
	*page
}

type page struct {
	key, value string // with which its items share their beginnings
	items      []byte
	count      int
	owner      *byte
}

// Fork has later changes leave all copies alone.
func (m *Map) Fork() {
	m.owner = new(byte)
	if m.pages != nil {
		shallow := *m.pages // Clone writes to its receiver, which other goroutines may be reading
		m.pages = shallow.Clone()
	}
}

// Len returns the number of keys.
func (m Map) Len() int { return m.size }

func (m Map) slotOf(key string) (found slot) {
	if m.pages != nil {
		m.pages.DescendLessOrEqual(slot{from: key}, func(s slot) bool {
			found = s
			return false
		})
	}
	return found
}

// Get appends a key's value to a buffer.
func (m Map) Get(buffer []byte, key string) (_ []byte, found bool) {
	return m.GetNext(&Finger{}, buffer, key)
}

// A Finger is where the last key was found. It is only for one snapshot.
type Finger struct {
	*page
	after int
}

// GetNext is Get, and several times as quick if the key is the one after the last.
func (m Map) GetNext(f *Finger, buffer []byte, key string) (_ []byte, found bool) {
	var from, to int
	if f.page != nil {
		from, to = f.find(f.after, key)
	}
	if from == to {
		*f = Finger{page: m.slotOf(key).page}
		if f.page != nil {
			from, to = f.find(0, key)
		}
	}
	f.after = to
	if from == to {
		return buffer, false
	}
	_, rest := cutText(f.items[from:])
	value, _ := cutText(rest)
	return value.appendTo(buffer, f.value), true
}

// From goes in order through the keys from one on, with their values. Both hold only until the next.
func (m Map) From(from string) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		first := m.slotOf(from)
		if first.page == nil {
			return
		}
		at, _ := first.find(0, from)
		var c cursor
		m.pages.AscendGreaterOrEqual(first, func(s slot) bool {
			for c.rest, at = s.items[at:], 0; c.next(s.page); {
				if !yield(c.key, c.value) {
					return false
				}
			}
			return true
		})
	}
}

// Put sets a key's value.
func (m *Map) Put(key string, value []byte) {
	if m.pages == nil {
		m.pages = btree.NewG(16, func(a, b slot) bool { return a.from < b.from })
		m.pages.ReplaceOrInsert(slot{"", &page{owner: m.owner}})
	}
	s := m.slotOf(key)
	from, to := s.find(0, key)
	var room [256]byte
	s = m.splice(s, from, to, s.appendItem(room[:0], key, value))
	if from == to {
		s.count++
		m.size++
	}
	if s.count > mostItems {
		m.split(s)
	}
}

// Delete removes a key, if it is there.
func (m *Map) Delete(key string) {
	s := m.slotOf(key)
	if s.page == nil {
		return
	}
	from, to := s.find(0, key)
	if from == to {
		return
	}
	s = m.splice(s, from, to, nil)
	s.count--
	m.size--
	if s.count == 0 && s.from != "" {
		m.pages.Delete(s)
	}
}

// splice replaces some bytes of a page, or of a copy if that is shared.
func (m *Map) splice(s slot, from, to int, item []byte) slot {
	size := len(s.items) - (to - from) + len(item)
	if s.owner != m.owner {
		s.page = &page{s.key, s.value, slices.Concat(s.items[:from], item, s.items[to:]), s.count, m.owner}
		m.pages.ReplaceOrInsert(s)
		return s
	}
	if size > cap(s.items) {
		s.items = append(make([]byte, 0, size+size/4), s.items...)
	}
	s.items = slices.Replace(s.items, from, to, item...)
	return s
}

func (m *Map) split(s slot) {
	c, scratch := cursor{rest: s.items}, make([]byte, 0, len(s.items))
	for half, count := range []int{s.count / 2, s.count - s.count/2} {
		next := slot{s.from, &page{count: count, owner: m.owner}}
		scratch = scratch[:0]
		for i := range count {
			c.next(s.page)
			if i == 0 {
				next.key, next.value = string(c.key), string(c.value)
			}
			scratch = appendText(appendText(scratch, c.key, next.key), c.value, next.value)
		}
		next.items = slices.Clone(scratch)
		if half == 1 {
			next.from = next.key
		}
		m.pages.ReplaceOrInsert(next)
	}
}

// find returns where a key's item lies in the page, from an item on. If it has none, that is the empty place where it would.
func (p *page) find(from int, key string) (_, to int) {
	common := sharedBy(key, p.key)
	for from < len(p.items) {
		own, rest := cutText(p.items[from:])
		_, rest = cutText(rest)
		to = len(p.items) - len(rest)
		switch {
		case own.shared > common: // it differs from the key just as the page's does
			if strings.Compare(p.key[common:], key[common:]) > 0 {
				return from, from
			}
		case string(own.rest) == key[own.shared:]:
			return from, to
		case string(own.rest) > key[own.shared:]:
			return from, from
		}
		from = to
	}
	return from, from
}

func (p *page) appendItem(b []byte, key string, value []byte) []byte {
	return appendText(appendText(b, key, p.key), value, p.value)
}

// A text is a key or a value: the length of what it shares with the page's, and the rest.
type text struct {
	shared int
	rest   []byte
}

func sharedBy[T string | []byte](whole T, base string) (n int) {
	for n < len(whole) && n < len(base) && whole[n] == base[n] {
		n++
	}
	return n
}

func appendText[T string | []byte](b []byte, whole T, base string) []byte {
	shared := sharedBy(whole, base)
	return append(binary.AppendUvarint(binary.AppendUvarint(b, uint64(shared)), uint64(len(whole)-shared)), whole[shared:]...)
}

func cutText(b []byte) (_ text, after []byte) {
	if b[0]|b[1] < 0x80 {
		return text{int(b[0]), b[2 : 2+int(b[1])]}, b[2+int(b[1]):]
	}
	shared, n := binary.Uvarint(b)
	size, more := binary.Uvarint(b[n:])
	b = b[n+more:]
	return text{int(shared), b[:size]}, b[size:]
}

func (t text) appendTo(b []byte, base string) []byte {
	return append(append(b, base[:t.shared]...), t.rest...)
}

type cursor struct{ key, value, rest []byte }

func (c *cursor) next(p *page) bool {
	if len(c.rest) == 0 {
		return false
	}
	key, rest := cutText(c.rest)
	value, rest := cutText(rest)
	c.key, c.value, c.rest = key.appendTo(c.key[:0], p.key), value.appendTo(c.value[:0], p.value), rest
	return true
}

// AppendNumbers adds numbers to a value, each in as few bytes as it needs.
func AppendNumbers(value []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		value = binary.AppendVarint(value, n)
	}
	return value
}

// CutNumbers reads what AppendNumbers has written, and returns the rest.
func CutNumbers(value []byte, numbers ...*int64) []byte {
	for _, n := range numbers {
		var size int
		*n, size = binary.Varint(value)
		value = value[max(size, 0):]
	}
	return value
}
