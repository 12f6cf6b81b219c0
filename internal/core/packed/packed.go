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
)

const (
	// mostItems is where a page is split. A look-up goes through half of one.
	mostItems = 48
	// mostPages is where a chapter is. The first change after a fork copies the list of chapters, and one of them.
	mostPages = 256
)

// A Map is cheap to copy, and a copy is a snapshot that any goroutine may read. Once it has been copied,
// Fork must come before the next change. The zero Map is empty.
type Map struct {
	chapters *index[*index[*page]]
	owner    *byte // of all that no copy shares
	size     int
}

// An index has parts, each with the keys from its own up to the next one's. The first also has all before it.
type index[T any] struct {
	from  []string
	parts []T
	owner *byte
}

func (x *index[T]) find(key string) int {
	at, found := slices.BinarySearch(x.from[1:], key)
	if found {
		at++
	}
	return at
}

func (x *index[T]) ownedBy(owner *byte) *index[T] {
	if x.owner == owner {
		return x
	}
	return &index[T]{slices.Clone(x.from), slices.Clone(x.parts), owner}
}

func (x *index[T]) insert(at int, from string, part T) {
	x.from, x.parts = slices.Insert(x.from, at, from), slices.Insert(x.parts, at, part)
}

// remove reports whether the index is empty then.
func (x *index[T]) remove(at int) bool {
	x.from, x.parts = slices.Delete(x.from, at, at+1), slices.Delete(x.parts, at, at+1)
	return len(x.parts) == 0
}

type page struct {
	key, value string // with which its items share their beginnings
	items      []byte
	count      int
	owner      *byte
}

// Fork has later changes leave all copies alone.
func (m *Map) Fork() { m.owner = new(byte) }

// Len returns the number of keys.
func (m Map) Len() int { return m.size }

// pageOf returns nil if the map is empty.
func (m Map) pageOf(key string) *page {
	if m.size == 0 {
		return nil
	}
	chapter := m.chapters.parts[m.chapters.find(key)]
	return chapter.parts[chapter.find(key)]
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
		*f = Finger{page: m.pageOf(key)}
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
		if m.size == 0 {
			return
		}
		chapters := m.chapters.parts[m.chapters.find(from):]
		pagesBefore := chapters[0].find(from)
		bytesBefore, _ := chapters[0].parts[pagesBefore].find(0, from)
		room := make([]byte, 160)
		c := cursor{key: room[:0:64], value: room[64:]}
		for _, chapter := range chapters {
			for _, p := range chapter.parts[pagesBefore:] {
				for c.rest, bytesBefore = p.items[bytesBefore:], 0; c.next(p); {
					if !yield(c.key, c.value) {
						return
					}
				}
			}
			pagesBefore = 0
		}
	}
}

// own returns where a key's page is, once no copy shares that or the way to it.
func (m *Map) own(key string) (chapter *index[*page], chapterAt, pageAt int) {
	m.chapters = m.chapters.ownedBy(m.owner)
	chapterAt = m.chapters.find(key)
	chapter = m.chapters.parts[chapterAt].ownedBy(m.owner)
	m.chapters.parts[chapterAt], pageAt = chapter, chapter.find(key)
	if p := chapter.parts[pageAt]; p.owner != m.owner {
		chapter.parts[pageAt] = &page{p.key, p.value, slices.Clone(p.items), p.count, m.owner}
	}
	return chapter, chapterAt, pageAt
}

// Put sets a key's value.
func (m *Map) Put(key string, value []byte) {
	if m.size == 0 {
		m.chapters = &index[*index[*page]]{owner: m.owner}
		m.chapters.insert(0, "", &index[*page]{[]string{""}, []*page{{owner: m.owner}}, m.owner})
	}
	chapter, chapterAt, pageAt := m.own(key)
	p := chapter.parts[pageAt]
	from, to := p.find(0, key)
	p.splice(from, to, p.appendItem(make([]byte, 0, 256), key, value))
	if from == to {
		p.count++
		m.size++
	}
	if p.count > mostItems {
		first, second := p.halves()
		chapter.parts[pageAt] = first
		chapter.insert(pageAt+1, second.key, second)
	}
	if len(chapter.parts) > mostPages {
		const half = mostPages / 2
		m.chapters.parts[chapterAt] = &index[*page]{slices.Clone(chapter.from[:half]), slices.Clone(chapter.parts[:half]), m.owner}
		m.chapters.insert(chapterAt+1, chapter.from[half], &index[*page]{slices.Clone(chapter.from[half:]), slices.Clone(chapter.parts[half:]), m.owner})
	}
}

// Delete removes a key, if it is there.
func (m *Map) Delete(key string) {
	if m.size == 0 {
		return
	}
	chapter, chapterAt, pageAt := m.own(key)
	p := chapter.parts[pageAt]
	if from, to := p.find(0, key); from < to {
		p.splice(from, to, nil)
		p.count--
		m.size--
	}
	if p.count == 0 && chapter.remove(pageAt) {
		m.chapters.remove(chapterAt)
	}
}

func (p *page) splice(from, to int, item []byte) {
	if size := len(p.items) - (to - from) + len(item); size > cap(p.items) {
		p.items = append(make([]byte, 0, size+size/4), p.items...)
	}
	p.items = slices.Replace(p.items, from, to, item...)
}

func (p *page) halves() (first, second *page) {
	c, scratch := cursor{rest: p.items}, make([]byte, 0, 4<<10)
	next := func(count int) *page {
		half := &page{count: count, owner: p.owner}
		scratch = scratch[:0]
		for i := range count {
			c.next(p)
			if i == 0 {
				half.key, half.value = string(c.key), string(c.value)
			}
			scratch = appendText(appendText(scratch, c.key, half.key), c.value, half.value)
		}
		half.items = slices.Clone(scratch)
		return half
	}
	return next(p.count / 2), next(p.count - p.count/2)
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
