package shelf

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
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
	loop   sched.Loop
	flows  *flow.Switch
	stores []*Store
}

func newRig(doors int) *rig {
	r, source := &rig{}, rand.NewChaCha8([32]byte{})
	r.flows = flow.New(flow.Config{Loop: &r.loop})
	for range doors + 1 {
		r.stores = append(r.stores, NewStore(&r.loop, r.call))
	}
	r.Set = NewSet(&Common{Loop: &r.loop, Source: source}, Mesh{r.call, func() (claim.Address, bool) {
		return claim.Address{byte(1 + rand.New(source).IntN(doors))}, true
	}})
	return r
}

var (
	doorClaim  = claim.BlockKey{1}.Sign(claim.Network{}, 1, claim.ServingKey{2})
	doorKey, _ = channel.NewKey(&doorClaim, claim.ServingKey{2})
)

func (r *rig) call(door claim.Address, hello []byte) *channel.Channel {
	if int(door[0]) >= len(r.stores) {
		return nil
	}
	near, far := r.flows.Pipe()
	c, sealed, _ := channel.Begin(r.Source, &doorClaim, 0, hello)
	c.End = near
	virtual.At(&r.loop, r.loop.Now()+time.Millisecond, func() {
		answer, content, _ := channel.Answer(far, r.Source, doorKey, sealed)
		if goesOn := r.stores[door[0]].Serve(answer, content); !goesOn {
			far.Close()
		}
	})
	return c
}

func (r *rig) lend(body string) *Loan {
	return r.Lend(&Want{ID: sha256.Sum256([]byte(body)), Body: func() []byte { return []byte(body) }, Padded: MaxPiece})
}

func (r *rig) get(o Order) string {
	f := Get(o, r.call)
	defer f.Channel().End.Close()
	virtual.Pass(&r.loop, 10*time.Millisecond)
	piece, _ := f.Open()
	return string(piece)
}

func TestAPieceSpreadsToAsManyDoorsAsItsReadersNeed(t *testing.T) {
	r, doors := newRig(100), map[claim.Address]bool{}
	for range 10 * busyLoad {
		l := r.lend("an essay")
		if got := r.get(l.Order); got != "an essay" {
			t.Fatalf("a reader got %q", got)
		}
		doors[l.Door] = true
		if bytes.Contains(r.stores[l.Door[0]].pieces[l.Name], []byte("an essay")) {
			t.Fatal("the door can read it")
		}
	}
	if len(doors) != 10 {
		t.Errorf("it is at %d doors", len(doors))
	}
}

func TestADoorThatChangesAPieceGivesNoByteAndIsPassedOver(t *testing.T) {
	for name, change := range map[string]func([]byte) []byte{
		"a bit":   func(p []byte) []byte { p[0] ^= 1; return p },
		"shorter": func(p []byte) []byte { return p[:100] },
		"longer":  func(p []byte) []byte { return slices.Concat(p, p) },
		"empty":   func([]byte) []byte { return nil },
	} {
		r := newRig(10)
		first := r.lend("an essay")
		r.get(first.Order)
		pieces := r.stores[first.Door[0]].pieces
		pieces[first.Name] = change(pieces[first.Name])
		for range missesAllowed + 1 {
			l := r.lend("an essay")
			if got := r.get(l.Order); got != "" {
				t.Fatalf("%s: a reader got %q", name, got)
			}
			l.End(Missed)
		}
		if l := r.lend("an essay"); l.Door == first.Door || r.get(l.Order) != "an essay" {
			t.Errorf("%s: the next reader is not served elsewhere", name)
		}
	}
}

func TestAShelfIsBoundedAndUseDoesNotProlongAPiece(t *testing.T) {
	r := newRig(1)
	var last *Loan
	for i := range maxStored/MaxPiece + 10 {
		last = r.lend(string(rune('a' + i)))
		virtual.Pass(&r.loop, 2*time.Millisecond)
		last.End(Unknown)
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
	for _, kind := range []byte{kindGet, kindPut} {
		f.Add(fixed.Append(nil, &request{kind, Place{Name: sha256.Sum256(piece), From: claim.Address{1}}}), piece)
		f.Add(fixed.Append(nil, &request{Kind: kind}), piece)
	}
	f.Fuzz(func(t *testing.T, hello, piece []byte) {
		r := newRig(1)
		c, s := r.call(claim.Address{1}, hello[:min(len(hello), recordSize)]), r.stores[1]
		virtual.Pass(&r.loop, time.Second)
		if _, replied := c.Next(); replied {
			send(c, piece, false)
		}
		virtual.Pass(&r.loop, 2*transferWithin)
		for name, kept := range s.pieces {
			if sha256.Sum256(kept) != name {
				t.Error("it keeps a false piece")
			}
		}
		if s.gets != 0 || s.arrivals != 0 || len(s.waiting)+len(s.copying) > 0 {
			t.Error("a transfer has not ended")
		}
	})
}
