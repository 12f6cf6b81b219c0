package depot

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// DefaultRoom is how much a door keeps for all its guests together.
	DefaultRoom = 1 << 30
	// The bounds on accounts bound the pieces that are on their way, and so in memory, to 33 MiB.
	maxAccounts, maxOfAGuest = 32, 8
	// An account outlasts its line by this much, for a holder that restarts. It also lasts for as long as its block
	// has tethers here, or the end of its copies would tell the heralds when the holder had left.
	keptFor = time.Hour
)

// Store is what a guard or a herald keeps for its guests. Each account has an equal share of its room, and loses its newest pieces if that shrinks.
// Neither an order nor its absence changes what is kept.
type Store struct {
	// Given counts the pieces that have been put into answers.
	Given int

	loop     *sched.Loop
	disk     Disk
	secret   [32]byte
	room     int
	accounts []*tenant // oldest first
	pieces   map[slot]*stored
	numbers  uint64 // given out so far
	reading  int    // pieces that are being fetched from the disk
}

// tenant is an account, as its guard knows it.
type tenant struct {
	store  *Store
	name   account
	guest  [16]byte
	pieces map[slot]*stored
	used   int // by those, and by the ones on their way
	puts   []*put

	copies copies

	line     *flow.End // nil while its holder is away
	room     int       // that the line has told
	unlisted [][]byte  // records that the line has yet to take
	leftAt   time.Duration
	task     sched.Task
}

type stored struct {
	tenant *tenant
	slot   slot
	first  hash
	number uint64
	cost   int
	sum    uint32 // of what was written
}

// put is a piece on its way to the disk.
type put struct {
	request
	end     *flow.End
	sealed  []byte
	writing bool
	task    sched.Task
}

// NewStore returns an empty store with DefaultRoom. The secret must be new, and is never stored, so a seized disk shows nothing.
func NewStore(loop *sched.Loop, disk Disk, secret [32]byte) *Store {
	if disk == nil {
		disk = Memory{}
	}
	return &Store{loop: loop, disk: disk, secret: secret, room: DefaultRoom, pieces: map[slot]*stored{}}
}

// SetRoom bounds what the store keeps. With 0 it refuses everybody.
func (s *Store) SetRoom(bytes int) {
	s.room = bytes
	for bytes == 0 && len(s.accounts) > 0 {
		s.accounts[0].forget()
	}
	s.reshare()
}

// Bytes returns how much the store keeps, as it counts that.
func (s *Store) Bytes() (n int) {
	for _, t := range s.accounts {
		n += t.used
	}
	return n
}

func (s *Store) share() int { return min(s.room/max(len(s.accounts), 1), MaxRoom) }

// reshare brings each account within its share, and has its holder ask again if that is news.
func (s *Store) reshare() {
	for _, t := range s.accounts {
		if t.room == s.share() {
			continue
		}
		t.hangUp()
		t.room = s.share()
		for _, p := range slices.Backward(t.inOrder()) {
			if t.used > t.room {
				t.drop(p)
			}
		}
	}
}

// Serve takes a branch from a guest. Its pieces are copied to its heralds, unless that is nil.
func (s *Store) Serve(guest [16]byte, heralds Heralds, end *flow.End, header []byte) {
	var r request
	_, ok := fixed.Cut(header, &r)
	var t *tenant
	if i := slices.IndexFunc(s.accounts, func(t *tenant) bool { return t.name == r.Account }); i >= 0 {
		t = s.accounts[i]
	} else if ok && r.Length == 0 {
		t = s.open(guest, r.Account)
	}
	switch {
	case !ok || t == nil:
		end.Close()
	case r.Length == 0:
		t.copies.heralds, t.copies.block = heralds, Block(r.Slot)
		t.list(end)
		t.changed()
	default:
		t.take(end, r)
	}
}

// open returns nil if there is no place. An account whose holder is there never gives way to a newer one.
func (s *Store) open(guest [16]byte, name account) *tenant {
	rivals := slices.DeleteFunc(slices.Clone(s.accounts), func(t *tenant) bool { return t.guest != guest })
	full := len(rivals) == maxOfAGuest
	if !full {
		rivals, full = slices.Clone(s.accounts), len(s.accounts) == maxAccounts
	}
	absent := slices.DeleteFunc(rivals, func(t *tenant) bool { return t.line != nil || s.loop.Now() < t.leftAt+mostRetry })
	if s.room == 0 || full && len(absent) == 0 {
		return nil
	} else if full {
		absent[0].forget()
	}
	t := &tenant{store: s, name: name, guest: guest, pieces: map[slot]*stored{}}
	t.task.Run, s.accounts = t.run, append(s.accounts, t)
	s.reshare()
	return t
}

func (t *tenant) inOrder() []*stored {
	return slices.SortedFunc(maps.Values(t.pieces), func(a, b *stored) int { return cmp.Compare(a.number, b.number) })
}

// list makes a flow the account's line.
func (t *tenant) list(line *flow.End) {
	t.hangUp()
	t.line, t.unlisted = line, [][]byte{binary.BigEndian.AppendUint32(nil, uint32(t.room))}
	for some := range slices.Chunk(t.inOrder(), perRecord) {
		var record []byte
		for _, p := range some {
			record = fixed.Append(record, &listed{p.slot, uint32(p.cost)})
		}
		t.unlisted = append(t.unlisted, record)
	}
	t.unlisted = append(t.unlisted, nil)
	line.Watch(&t.task)
}

func (t *tenant) run() {
	loop := t.store.loop
	for t.line != nil && len(t.unlisted) > 0 && t.line.Room() > 0 {
		t.line.WriteRecord(t.unlisted[0])
		t.unlisted = t.unlisted[1:]
	}
	for t.line != nil {
		record, ok := t.line.ReadRecord()
		switch {
		case ok && len(record) == 0:
			t.forget()
			t.store.reshare()
			return
		case ok:
			for ; len(record) >= len(slot{}); record = record[len(slot{}):] {
				t.drop(t.pieces[slot(record)])
			}
		case t.line.Closed():
			t.hangUp()
		default:
			return
		}
	}
	switch {
	case loop.Now() < t.leftAt+keptFor:
		loop.At(&t.task, t.leftAt+keptFor)
	case len(t.copies.wanted()) > 0:
		loop.At(&t.task, loop.Now()+keptFor)
	default:
		t.forget()
		t.store.reshare()
	}
}

// hangUp ends the line and the puts. A holder that is there then asks anew what the account has.
func (t *tenant) hangUp() {
	for _, p := range slices.Clone(t.puts) {
		p.end.Close()
		if !p.writing {
			t.endPut(p)
		}
	}
	if t.line != nil {
		t.line.Close()
		t.line, t.unlisted, t.leftAt = nil, nil, t.store.loop.Now()
		t.store.loop.Wake(&t.task)
	}
}

func (t *tenant) forget() {
	s := t.store
	t.hangUp()
	t.endCopies()
	for _, p := range t.inOrder() {
		t.drop(p)
	}
	t.task.Run = func() {} // it may have been woken
	s.loop.At(&t.task, sched.Never)
	s.accounts = slices.DeleteFunc(s.accounts, func(other *tenant) bool { return other == t })
}

// drop does nothing for a piece that is nil, or gone already.
func (t *tenant) drop(p *stored) {
	if p != nil && t.pieces[p.slot] == p {
		delete(t.pieces, p.slot)
		delete(t.store.pieces, p.slot)
		t.used -= p.cost
		t.store.disk.Remove(p.number)
		t.changed()
	}
}

func (t *tenant) take(end *flow.End, r request) {
	if t.line == nil || len(t.puts) == maxPuts || r.Length > maxSealed || t.used+costOf(int(r.Length)) > t.room {
		end.Close()
		return
	}
	p := &put{request: r, end: end, sealed: make([]byte, 0, r.Length)}
	t.puts, t.used = append(t.puts, p), t.used+costOf(int(r.Length))
	p.task.Run = func() {
		p.sealed = p.sealed[:len(p.sealed)+end.Read(p.sealed[len(p.sealed):r.Length])]
		if len(p.sealed) == int(r.Length) {
			t.write(p)
		} else if end.Closed() {
			t.endPut(p)
		}
	}
	end.Watch(&p.task)
}

// write stores a piece that has come whole. Routers on the leg can change its bytes, but not the header with its slot.
func (t *tenant) write(p *put) {
	s, line := t.store, t.line
	first, whole := firstOf(p.sealed)
	if !whole || t.name.slotOf(first) != p.Slot {
		t.endPut(p)
		return
	}
	s.numbers++
	p.writing, p.task.Run = true, func() {}
	s.veil(s.numbers, p.sealed)
	piece := &stored{t, p.Slot, first, s.numbers, costOf(len(p.sealed)), crc32.ChecksumIEEE(p.sealed)}
	s.disk.Write(piece.number, p.sealed, func(ok bool) {
		if ok && t.line == line {
			t.drop(t.pieces[p.Slot])
			t.pieces[p.Slot], s.pieces[p.Slot], t.used = piece, piece, t.used+piece.cost
			p.end.WriteRecord(nil)
			t.changed()
		} else {
			s.disk.Remove(piece.number)
		}
		t.endPut(p)
	})
}

func (t *tenant) endPut(p *put) {
	p.end.Close()
	p.task.Run = func() {}
	t.puts, t.used = slices.DeleteFunc(t.puts, func(other *put) bool { return other == p }), t.used-costOf(int(p.Length))
}

// veil encrypts a piece for the disk, or decrypts it. Otherwise whoever had the disk and a link would know whose guard this was.
func (s *Store) veil(number uint64, data []byte) {
	raw := claim.Derive(s.secret, "wick depot disk 1", binary.BigEndian.AppendUint64(nil, number))
	key(raw[:]).stream().XORKeyStream(data, data)
}

// read gives a piece's records, or nil if the disk has spoilt them.
func (s *Store) read(p *stored, done func(sealed []byte)) {
	s.disk.Read(p.number, func(data []byte) {
		if len(data) == 0 || crc32.ChecksumIEEE(data) != p.sum {
			done(nil)
			return
		}
		s.veil(p.number, data)
		done(data)
	})
}

// lose drops a piece that the disk does not give, and has its holder find that out.
func (p *stored) lose() {
	if t := p.tenant; t.pieces[p.slot] == p {
		t.drop(p)
		t.hangUp()
	}
}
