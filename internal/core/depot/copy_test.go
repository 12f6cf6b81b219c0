package depot

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
)

// herald has a Store of its own, and is its guard's Leg.
type herald struct {
	*Store
	rig      *rig
	door     claim.Address
	branches int // that its guard has started
}

func (h *herald) Keep(header []byte) *flow.End {
	h.branches++
	near, far := h.rig.flows.Pipe()
	h.Serve([16]byte{}, nil, far, header)
	return near
}

func (*herald) Bundle() *flow.Bundle { return nil }

// heralded is a holder whose block has heralds.
type heralded struct {
	*holder
	doors []*herald
}

func (r *rig) herald(number byte) *herald {
	return &herald{Store: NewStore(&r.loop, &cachingDisk{Memory{}, &r.loop, map[uint64]bool{}}, [32]byte{number}), rig: r, door: claim.Address{number}}
}

func newHeralded(heralds int, documents ...[]byte) *heralded {
	r := newRig()
	h := &heralded{holder: &holder{rig: r, guest: 1, documents: documents}}
	for i := range heralds {
		h.doors = append(h.doors, r.herald(byte(2+i)))
	}
	h.heralds = func(Block) (all []Herald) {
		for _, door := range h.doors {
			all = append(all, Herald{door.door, door})
		}
		return all
	}
	h.stock(1)
	r.run(2 * copyAfter)
	return h
}

// cachingDisk is quicker for what it has given before.
type cachingDisk struct {
	Memory
	loop   *sched.Loop
	cached map[uint64]bool
}

func (d *cachingDisk) Read(number uint64, done func([]byte)) {
	wait := 10 * time.Millisecond
	if d.cached[number] {
		wait = 0
	}
	d.cached[number] = true
	d.loop.At(&sched.Task{Run: func() { d.Memory.Read(number, done) }}, d.loop.Now()+wait)
}

// read has a document of one piece go by a herald. It returns what the reader makes of it, when that came, and how much the guard has sent.
func (h *heralded) read(by *herald, document []byte) (got []byte, took time.Duration, fromGuard int) {
	r, began := h.rig, h.rig.loop.Now()
	holder, atGuard := r.flows.Pipe()
	relay, atHerald := r.flows.Pipe()
	to, reader := r.flows.Pipe()
	expand(r.store, atGuard, relay).Herald = by.door
	expand(by.Store, atHerald, to)
	reader.OnArrival = func(int) { took = r.loop.Now() - began }
	n, o, _ := h.Find(Piece{len(document), 0, document})
	o.Send(holder)
	r.run(time.Second)
	var records [][]byte
	for record, ok := reader.ReadRecord(); ok; record, ok = reader.ReadRecord() {
		records = append(records, slices.Clone(record))
	}
	got, _ = open(n, records)
	return got, took, int(atHerald.Arrived())
}

func TestAHeraldGivesThePiecesOfItsCopyAndTheGuardTheRest(t *testing.T) {
	documents := [][]byte{noise(1, 50<<10), noise(2, MaxCopy), noise(3, 50<<10)}
	h := newHeralded(2, documents...)
	h.doors[1].SetRoom(0)
	for _, c := range []struct {
		herald, document int
		copied           bool
	}{{0, 0, true}, {0, 2, false}, {1, 0, false}} {
		want := documents[c.document]
		if got, _, sent := h.read(h.doors[c.herald], want); !bytes.Equal(got, want) || c.copied != (sent < 100) {
			t.Errorf("in %+v, the reader has %d bytes, and the guard has sent %d", c, len(got), sent)
		}
	}
	if kept := h.doors[0].Bytes(); kept > MaxCopy || kept < MaxCopy-maxSealed {
		t.Errorf("a herald keeps %d bytes", kept)
	}
}

func TestCopiesFollowTheirDepotAndItsHeralds(t *testing.T) {
	h := newHeralded(claim.MaxHeralds+1, noise(1, 50<<10), noise(2, 50<<10))
	all := slices.Clone(h.doors)
	expect := func(when string, keepers []*herald) {
		t.Helper()
		h.rig.run(2 * copyAfter)
		for i, door := range all {
			if kept := door.Bytes(); slices.Contains(keepers, door) && kept != h.rig.store.Bytes() || !slices.Contains(keepers, door) && kept > 0 {
				t.Errorf("%s, herald %d has %d bytes, and the guard %d", when, i, kept, h.rig.store.Bytes())
			}
		}
	}
	expect("at first", all[:claim.MaxHeralds])
	h.documents = [][]byte{noise(3, 20<<10)}
	h.Renew()
	expect("after a change", all[:claim.MaxHeralds])
	h.doors = all[1:]
	h.rig.store.Review([16]byte{1})
	expect("with other heralds", all[1:])
	all[1].SetRoom(0)
	all[1].SetRoom(DefaultRoom)
	expect("after a loss", all[1:])
	h.Close()
	expect("in the end", nil)
}

func TestAHeraldSeesNothingOfAHoldersAbsence(t *testing.T) {
	h := newHeralded(1, noise(1, 50<<10))
	door := h.doors[0]
	kept, branches := door.Bytes(), door.branches
	h.hangUp()
	h.closed = true
	h.rig.run(5 * keptFor)
	h.stock(1)
	if h.rig.run(2 * copyAfter); kept == 0 || door.Bytes() != kept || door.branches != branches {
		t.Errorf("it had %d bytes by %d branches, and has %d by %d", kept, branches, door.Bytes(), door.branches)
	}
	h.hangUp()
	h.closed, h.doors = true, nil
	h.rig.store.Review([16]byte{1})
	if h.rig.run(2 * keptFor); h.rig.store.Bytes()+door.Bytes() > 0 {
		t.Error("pieces outlast the block's tethers")
	}
}

// Two crowds read different documents by one herald, which has room for half of them. A third reader then asks for each, by both heralds.
func TestTwoHistoriesOfReadingLeaveTheSameAtHeralds(t *testing.T) {
	documents := [][]byte{noise(1, 50<<10), noise(2, 50<<10), noise(3, 50<<10), noise(4, 50<<10)}
	type sight struct {
		took      time.Duration
		fromGuard int
	}
	after := func(history ...int) (seen []sight) {
		h := newHeralded(2, documents...)
		h.doors[0].SetRoom(110 << 10)
		h.rig.run(2 * copyAfter)
		for range 10 {
			for _, i := range history {
				h.read(h.doors[0], documents[i])
			}
		}
		for _, by := range h.doors {
			for _, want := range documents {
				got, took, sent := h.read(by, want)
				if seen = append(seen, sight{took, sent}); !bytes.Equal(got, want) {
					t.Errorf("the reader has %d other bytes", len(got))
				}
			}
		}
		return seen
	}
	if a, b := after(0, 2), after(1, 3); !slices.Equal(a, b) || a[1].fromGuard >= a[2].fromGuard {
		t.Errorf("it sees %v after one, and %v after the other", a, b)
	}
}
