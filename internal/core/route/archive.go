package route

import (
	"errors"
	"maps"
	"slices"
	"unique"
)

// Archive keeps records across restarts, under small keys that the table
// chooses anew at each start. No method may wait for a write.
type Archive interface {
	// Len returns at least the number of blocks that Load will show.
	Len() int
	// Load shows every durable record, once, before the other methods are used.
	// It may also show records that were replaced. A record that place keeps
	// takes over the key that place returns.
	Load(place func(*Record) (key int, keep bool))
	// Put replaces a key's record. The old one survives until the new one is durable.
	Put(key int, r *Record)
	// Get reads the record that was last put, durable or not.
	Get(key int, into *Record) error
	// Durable calls each for the keys whose last Put has become durable since
	// the previous call, and reports whether any are still to come.
	Durable(each func(key int)) (pending bool)
}

// ErrNoRecord is returned by Get for a key without a record.
var ErrNoRecord = errors.New("no record under this key")

// sharedRecord lets the thousands of tables in a simulator share one copy.
type sharedRecord = unique.Handle[Record]

// MemoryArchive is an Archive for simulators and tests. Records become durable
// at the table's next tick.
type MemoryArchive struct {
	// Stalled keeps new records from becoming durable, like a full disk.
	Stalled bool

	durable []sharedRecord
	pending map[int]sharedRecord
}

// NewMemoryArchive returns an empty archive.
func NewMemoryArchive() *MemoryArchive { return &MemoryArchive{} }

// Crash loses what is not durable. The archive can then serve a new table.
func (a *MemoryArchive) Crash() { a.pending = nil }

// Clone returns a copy of what is durable.
func (a *MemoryArchive) Clone() *MemoryArchive {
	return &MemoryArchive{durable: slices.Clone(a.durable)}
}

// Len implements Archive.
func (a *MemoryArchive) Len() (n int) {
	for _, shared := range a.durable {
		n += when(shared != sharedRecord{}, 1)
	}
	return n
}

// Load implements Archive.
func (a *MemoryArchive) Load(place func(*Record) (key int, keep bool)) {
	old := a.durable
	a.durable, a.pending = nil, nil
	var record Record
	for _, shared := range old {
		if shared == (sharedRecord{}) {
			continue
		}
		record = shared.Value()
		if key, keep := place(&record); keep {
			a.keep(key, shared)
		}
	}
}

func (a *MemoryArchive) keep(key int, shared sharedRecord) {
	if missing := key + 1 - len(a.durable); missing > 0 {
		a.durable = append(a.durable, make([]sharedRecord, missing)...)
	}
	a.durable[key] = shared
}

// Put implements Archive.
func (a *MemoryArchive) Put(key int, r *Record) {
	if a.pending == nil {
		a.pending = map[int]sharedRecord{}
	}
	a.pending[key] = unique.Make(*r)
}

// Get implements Archive.
func (a *MemoryArchive) Get(key int, into *Record) error {
	shared, ok := a.pending[key]
	if !ok && key < len(a.durable) {
		shared = a.durable[key]
	}
	if shared == (sharedRecord{}) {
		return ErrNoRecord
	}
	*into = shared.Value()
	return nil
}

// Durable implements Archive.
func (a *MemoryArchive) Durable(each func(key int)) (pending bool) {
	if a.Stalled {
		return len(a.pending) > 0
	}
	for _, key := range slices.Sorted(maps.Keys(a.pending)) {
		a.keep(key, a.pending[key])
		each(key)
	}
	a.pending = nil
	return false
}
