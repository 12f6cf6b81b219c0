package shelf

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/harness/virtual"
)

// rig has one block's set, and doors that are numbered from 1.
type rig struct {
	*Set
	loop    sched.Loop
	flows   *flow.Switch
	stores  []*Store
	split   bool
	uploads int
}

func numbered(door int) channel.Peer { return channel.Peer{Address: claim.Address{byte(door)}} }

func newRig(doors int) *rig {
	r, source := &rig{}, rand.NewChaCha8([32]byte{})
	r.flows = flow.New(flow.Config{Loop: &r.loop})
	draw := func() channel.Peer { return numbered(1 + rand.New(source).IntN(doors)) }
	for i := range doors + 1 {
		r.stores = append(r.stores, NewStore(&r.loop, StoreConfig{Self: func() claim.Address { return numbered(i).Address }, Draw: draw, Call: r.call}))
	}
	r.Set = NewSet(&Common{Loop: &r.loop, Source: source}, Mesh{
		Upload: func(_ *flow.Bundle, door channel.Peer, hello []byte) *channel.Channel {
			r.uploads++
			return r.call(door, hello)
		},
		Draw:  func(_ *flow.Bundle, drawn func(channel.Peer)) { drawn(draw()) },
		Whole: func() bool { return !r.split },
	})
	return r
}

var (
	doorClaim  = claim.BlockKey{1}.Sign(claim.Network{}, 1, claim.ServingKey{2})
	doorKey, _ = channel.NewKey(&doorClaim, claim.ServingKey{2})
)

func (r *rig) call(door channel.Peer, hello []byte) *channel.Channel {
	if int(door.Address[0]) >= len(r.stores) {
		return nil
	}
	near, far := r.flows.Pipe()
	c, sealed, _ := channel.Begin(r.Source, &doorClaim, 0, hello)
	c.End = near
	virtual.At(&r.loop, r.loop.Now()+time.Millisecond, func() {
		answer, content, _ := channel.Answer(far, r.Source, doorKey, sealed)
		if goesOn := r.stores[door.Address[0]].Serve(answer, content); !goesOn {
			far.Close()
		}
	})
	return c
}

func want(body string) *Want {
	return &Want{ID: sha256.Sum256([]byte(body)), Body: func() []byte { return []byte(body) }, Padded: MaxPiece}
}

func (r *rig) lend(body string) *Loan { return r.Lend(want(body)) }

func (r *rig) get(o Order) string {
	f := Get(o, r.call)
	defer f.End().Close()
	virtual.Pass(&r.loop, 10*time.Millisecond)
	piece, _ := f.Open()
	return string(piece)
}

func TestAPieceCrossesTheLegOnceAndSpreadsToAsManyDoorsAsItsReadersNeed(t *testing.T) {
	r, doors := newRig(200), map[channel.Peer]bool{}
	for range 10 * usualLoad {
		l := r.lend("an essay")
		if got := r.get(l.Order); got != "an essay" {
			t.Fatalf("a reader got %q", got)
		}
		doors[l.Door] = true
		if bytes.Contains(r.stores[l.Door.Address[0]].pieces[l.Name].bytes, []byte("an essay")) {
			t.Fatal("the door can read it")
		}
	}
	if len(doors) != leastDoors+9 || r.uploads != 1 {
		t.Errorf("it is at %d doors after %d uploads", len(doors), r.uploads)
	}
}

// An entry sees which door its guest calls.
func TestTheDoorOfAnOrderDoesNotDependOnThePage(t *testing.T) {
	doorsFor := func(page func(i int) string) (doors []claim.Address) {
		r, draws := newRig(200), 0
		r.mesh.Draw = func(_ *flow.Bundle, drawn func(channel.Peer)) { draws++; drawn(numbered(draws)) }
		var loans []*Loan
		for i := range 100 {
			l := r.lend(page(i))
			if got := r.get(l.Order); got != page(i) {
				t.Fatalf("a reader got %q", got)
			}
			doors, loans = append(doors, l.Door.Address), append(loans, l)
			if i >= 30 {
				loans[i-30].End(true)
			}
		}
		return doors
	}
	one, several := doorsFor(func(int) string { return "an essay" }), doorsFor(func(i int) string { return strconv.Itoa(i * i % 11) })
	if !slices.Equal(one, several) {
		t.Errorf("readers of one page are sent to %x, and those of several to %x", one, several)
	}
}

func TestADoorThatIsToBeAvoidedIsNotAskedForACopyEither(t *testing.T) {
	r := newRig(200)
	for range leastDoors {
		l := r.lend("an essay")
		r.lend("another") // which keeps the next reader from the same door
		r.get(l.Order)
		l.End(true)
	}
	for _, entry := range r.list {
		w := want("an essay")
		w.Entry = entry.Address
		if l := r.Lend(w); l != nil && (l.Door.Address == entry.Address || l.From == entry.Address) {
			t.Errorf("%x has a part in %+v", entry.Address, l.Order)
		}
	}
}

func TestASplitLeavesTheDoorsAsTheyWere(t *testing.T) {
	for _, split := range []bool{false, true} {
		r := newRig(200)
		r.get(r.lend("an essay").Order)
		before := slices.Clone(r.list)
		r.split = split
		for range 2 * leastDoors {
			l := r.lend("an essay")
			r.get(l.Order)
			l.Miss()
			l.End(false)
		}
		if slices.Equal(before, r.list) != split {
			t.Errorf("split: %v, and the doors %v became %v", split, before, r.list)
		}
	}
}

func TestADoorThatChangesAPieceGivesNoByteAndIsPassedOver(t *testing.T) {
	for name, change := range map[string]func([]byte) []byte{
		"a bit":   func(p []byte) []byte { p[0] ^= 1; return p },
		"shorter": func(p []byte) []byte { return p[:100] },
		"longer":  func(p []byte) []byte { return slices.Concat(p, p) },
		"empty":   func([]byte) []byte { return nil },
	} {
		r := newRig(200)
		first := r.lend("an essay")
		first.End(false)
		for range 2 {
			l := r.lend("an essay")
			virtual.Pass(&r.loop, 10*time.Millisecond)
			pieces := r.stores[first.Door.Address[0]].pieces
			pieces[l.Name].bytes = change(pieces[l.Name].bytes)
			if got := r.get(l.Order); got != "" {
				t.Fatalf("%s: a reader got %q", name, got)
			}
			l.Miss()
			l.End(false)
		}
		if l := r.lend("an essay"); l.Door == first.Door || r.get(l.Order) != "an essay" {
			t.Errorf("%s: the next reader is not served elsewhere", name)
		}
	}
}

func TestReadersWhoMissEverywhereCannotLeaveABlockWithoutDoors(t *testing.T) {
	for _, entries := range []int{1, 100} {
		r := newRig(12)
		for i := range 100 {
			w := want("an essay")
			w.Entry = claim.Address{100, byte(i % entries)}
			if l := r.Lend(w); l != nil {
				r.get(l.Order)
				l.Miss()
				l.End(false)
			}
		}
		if (len(r.shunned) > 0) != (entries > 1) || r.get(r.lend("an essay").Order) != "an essay" {
			t.Errorf("after misses by %d entries, %d doors are shunned and %d are left", entries, len(r.shunned), len(r.list))
		}
	}
}

// A revoked reader keeps the orders that it was given.
func TestAnOrderOpensNothingAfterItsLifeHoweverPopularThePage(t *testing.T) {
	r := newRig(200)
	old := r.lend("an essay")
	for range 2 * Life / time.Minute {
		if got := r.get(r.lend("an essay").Order); got != "an essay" {
			t.Fatalf("a reader got %q", got)
		}
		virtual.Pass(&r.loop, time.Minute)
	}
	if slices.ContainsFunc(r.stores, func(s *Store) bool { return s.pieces[old.Name] != nil }) {
		t.Error("a door still has the old piece")
	}
}

func TestAShelfIsBoundedAndUseDoesNotProlongAPiece(t *testing.T) {
	r := newRig(1)
	var last *Loan
	for i := range maxStored/MaxPiece + 10 {
		last = r.lend(string(rune('a' + i)))
		virtual.Pass(&r.loop, 2*time.Millisecond)
		last.End(false)
	}
	virtual.Pass(&r.loop, Life-time.Minute)
	if r.get(last.Order) == "" || r.stores[1].Bytes() != maxStored {
		t.Errorf("the shelf has lost the newest piece, or holds %d bytes", r.stores[1].Bytes())
	}
	virtual.Pass(&r.loop, time.Minute)
	if r.get(last.Order) != "" || r.stores[1].Bytes() != 0 {
		t.Errorf("after their life, %d bytes are left", r.stores[1].Bytes())
	}
}

func FuzzAShelfKeepsOnlyWhatIsTrueToItsName(f *testing.F) {
	piece := []byte("a piece")
	name := nameOf(secret{}.mark(), piece)
	crypt([32]byte{}, piece)
	for _, kind := range []byte{kindGet, kindPut, kindDraw, kindCopy} {
		f.Add(fixed.Append(nil, &request{Kind: kind, Place: Place{Name: name, From: claim.Address{1}}, Size: uint32(len(piece)), LifeMS: 60_000}), piece)
		f.Add(fixed.Append(nil, &request{Kind: kind}), piece)
	}
	f.Fuzz(func(t *testing.T, hello, piece []byte) {
		r := newRig(1)
		c, s := r.call(numbered(1), hello[:min(len(hello), recordSize)]), r.stores[1]
		c.End.Write(slices.Clone(piece))
		virtual.Pass(&r.loop, 2*transferWithin)
		for name, kept := range s.pieces {
			if nameOf(kept.secret.mark(), kept.bytes) != name {
				t.Error("it keeps a false piece")
			}
		}
		if len(s.gets.taken)+len(s.copies.taken)+len(s.arrivals.taken) != 0 || len(s.waiting)+len(s.copying) > 0 {
			t.Error("a transfer has not ended")
		}
	})
}

// A reader that never acknowledges keeps each copy lent, and each of its misses has the piece put anew.
func TestMissesCannotMakeAHolderKeepMoreCopiesThanItsLimit(t *testing.T) {
	r, page := newRig(200), want(string(make([]byte, MaxPiece)))
	page.Entry = claim.Address{255}
	for range maxShared/MaxPiece + 10 {
		if l := r.Lend(page); l != nil {
			virtual.Pass(&r.loop, 2*time.Millisecond)
			l.Miss()
		}
	}
	if r.shared != maxShared {
		t.Errorf("it keeps %d bytes, and its limit is %d", r.shared, maxShared)
	}
}

func TestADoorThatKeepsNothingStillDraws(t *testing.T) {
	r, drawn := newRig(1), channel.Peer{}
	r.stores[1].SetOpen(false)
	Draw(&r.loop, func(hello []byte) *channel.Channel { return r.call(numbered(1), hello) }, func(door channel.Peer) { drawn = door })
	virtual.Pass(&r.loop, 10*time.Millisecond)
	if drawn != numbered(1) {
		t.Errorf("it drew %v", drawn)
	}
}
