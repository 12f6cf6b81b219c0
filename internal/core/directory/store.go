package directory

import (
	"lanternwick.org/wick/internal/core/claim"
)

// Place is where a Store keeps one record. Zero is nowhere.
type Place uint32

// Store keeps records across restarts. Only Load may wait for the disk. Records
// are never changed, so both sides may keep those that they pass.
type Store interface {
	// Load returns the best durable record of each block. It is called first.
	Load(claim.Network) Index
	// Write begins to put r in a free place, and goes on until it is durable.
	// Then the place that it replaces, if any, becomes free.
	Write(block claim.Address, r *claim.Record, replaces Place)
	// Read begins to read a place.
	Read(block claim.Address, at Place)
	// Done returns the reads and writes that have finished since the last call.
	Done() []Result
}

// Result is a finished read or write.
type Result struct {
	Block   claim.Address
	Record  *claim.Record // nil if it could not be read
	Written Place         // zero for a read
}

// reading is a read that has begun, and those who wait for it.
type reading struct {
	name    Name
	local   bool // Get asked
	pullers []*friend
}

// cache holds the records that Get has been asked for lately. Friends are never
// served from it, since a quick answer would tell them what we read.
type cache struct {
	recent, older map[claim.Address]*claim.Record
}

func (c *cache) get(block claim.Address) *claim.Record {
	if r := c.older[block]; r != nil {
		c.put(block, r)
	}
	return c.recent[block]
}

func (c *cache) put(block claim.Address, r *claim.Record) {
	delete(c.older, block)
	set(&c.recent, block, r)
}

// age is called before reads are taken in, so that each outlasts its Changed.
func (c *cache) age() {
	if len(c.recent) >= cacheSize {
		c.recent, c.older = nil, c.recent
	}
}

// Get returns a block's record, which must not be changed. It reports false if
// the block is unknown or its record is being read; Changed follows when it is there.
func (d *Directory) Get(block claim.Address) (*claim.Record, bool) {
	r := d.cache.get(block)
	if r == nil {
		r = d.unwritten[block]
	}
	if r != nil {
		d.cache.put(block, r)
	} else if read := d.read(block); read != nil {
		read.local = true
	}
	return r, r != nil
}

// read begins or joins the read of a block's record. It returns nil if there is none.
func (d *Directory) read(block claim.Address) *reading {
	if read := d.reading[block]; read != nil {
		return read
	}
	e, known := d.index.find(block)
	if !known || e.damaged() {
		return nil
	}
	read := &reading{name: e.name}
	set(&d.reading, block, read)
	d.store.Read(block, e.place)
	d.loop.Wake(&d.task)
	return read
}

// write has r stored. A block has one write at a time, and the latest record follows it.
func (d *Directory) write(block claim.Address, r *claim.Record, replaces Place) {
	if d.unwritten[block] == nil {
		d.store.Write(block, r, replaces)
		d.loop.Wake(&d.task)
	}
	set(&d.unwritten, block, r)
	if d.cache.get(block) != nil {
		d.cache.put(block, r)
	}
}

// collect takes in what the store has finished, and reports whether there was any.
func (d *Directory) collect() bool {
	done := d.store.Done()
	if len(done) == 0 {
		return false
	}
	d.cache.age()
	for _, result := range done {
		if result.Written != 0 {
			d.finishWrite(result)
		} else {
			d.finishRead(result)
		}
	}
	if len(d.unwritten) == 0 {
		d.index.share()
	}
	return true
}

func (d *Directory) finishWrite(w Result) {
	e, _ := d.index.find(w.Block)
	e.place = w.Written
	latest := d.unwritten[w.Block]
	if !e.name.Stored() && w.Record.Claim == latest.Claim {
		e.name.setStored(true)
		d.tell(item{block: w.Block}, acknowledgement)
	}
	d.index.put(e)
	if latest == w.Record {
		unset(&d.unwritten, w.Block)
	} else {
		d.store.Write(w.Block, latest, e.place)
	}
}

func (d *Directory) finishRead(r Result) {
	read := d.reading[r.Block]
	unset(&d.reading, r.Block)
	e, _ := d.index.find(r.Block)
	switch {
	case e.name.compare(&read.name) != 0:
		r.Record = nil // replaced meanwhile, so those who wait ask again
	case r.Record == nil || !d.current(r.Record):
		r.Record = nil
		d.writeOff(e)
	case read.local:
		d.cache.put(r.Block, r.Record)
	}
	if read.local {
		d.changed = append(d.changed, r.Block)
	}
	for _, f := range read.pullers {
		f.answers = append(f.answers, item{block: r.Block, record: r.Record})
	}
}

// current reports whether r is the record that the index names.
func (d *Directory) current(r *claim.Record) bool {
	name := NameOf(d.network, r)
	e, _ := d.index.find(name.Block())
	return name.compare(&e.name) == 0
}

// writeOff deals with a record that the disk has lost. The claim keeps its
// rank, so an older one cannot return, and any beacon of it is news again.
func (d *Directory) writeOff(e entry) {
	d.stats.Damaged++
	clear(e.name[nameSequence:])
	d.index.put(e)
	for f := range d.each {
		f.walk.missed = true
	}
}

func (e *entry) damaged() bool {
	return [NameSize - nameSequence]byte(e.name[nameSequence:]) == [NameSize - nameSequence]byte{}
}

// set and unset keep no empty map, since maps never shrink.
func set[V any](m *map[claim.Address]V, block claim.Address, v V) {
	if *m == nil {
		*m = map[claim.Address]V{}
	}
	(*m)[block] = v
}

func unset[V any](m *map[claim.Address]V, block claim.Address) {
	delete(*m, block)
	if len(*m) == 0 {
		*m = nil
	}
}

// pop takes the head of a queue, and lets go of one that is empty.
func pop[T any](queue *[]T) T {
	var zero T
	head := (*queue)[0]
	(*queue)[0], *queue = zero, (*queue)[1:]
	if len(*queue) == 0 {
		*queue = nil
	}
	return head
}
