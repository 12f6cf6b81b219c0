package door

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
)

// survive sends hostile bytes to doors that serve a block. Once its flows have
// been closed, nothing may be left of them, and the block must still be served.
func survive(t *testing.T, send func(r *rig, owner *guest) []*flow.End) {
	r := newRig(t)
	owner := r.owner()
	ends := send(r, owner)
	r.Pass(time.Second)
	for _, end := range append(ends, owner.visits...) {
		end.Close()
	}
	if r.Pass(3 * leg.MaxSilence); r.splices() != 0 || len(r.herald.entry.awaiting) != 0 {
		t.Errorf("%d splices and %d tokens are left", r.splices(), len(r.herald.entry.awaiting))
	}
	reader := r.knock("an honest hello")
	r.answer(owner)
	if reply, _ := reader.ReadRecord(); string(reply) != "a reply" {
		t.Errorf("the next reader gets %q", reply)
	}
}

// clip returns a copy that a record has room for.
func clip(raw []byte) []byte { return slices.Clone(raw[:min(len(raw), flow.MaxRecord)]) }

func (r *rig) open(record []byte) []*flow.End {
	end := r.Flows.Open(r.herald.Address(), flow.Options{})
	end.WriteRecord(record)
	return []*flow.End{end}
}

func FuzzFirstRecord(f *testing.F) {
	f.Add([]byte{})
	f.Add([]byte{leg.TagReturn})
	f.Add(append([]byte{leg.TagReturn}, make([]byte, len(leg.ID{}))...))
	f.Add(append([]byte{leg.TagLeg}, make([]byte, 200)...))
	f.Fuzz(func(t *testing.T, record []byte) {
		survive(t, func(r *rig, _ *guest) []*flow.End { return r.open(clip(record)) })
	})
}

// Anyone can seal a hello to a door: a leg's, or a Knock.
func FuzzSealedHello(f *testing.F) {
	f.Add(leg.TagKnock, message(&leg.Knock{Wish: newRig(f).call("").Wish}, "hello"))
	f.Add(leg.TagKnock, []byte{1})
	f.Add(leg.TagLeg, slices.Repeat([]byte{3}, 100))
	f.Fuzz(func(t *testing.T, tag byte, hello []byte) {
		survive(t, func(r *rig, _ *guest) []*flow.End {
			sealed, err := channel.Seal(r.Source, &r.herald.origin.Claim, tag, clip(hello))
			if err != nil {
				t.Fatal(err)
			}
			return r.open(sealed)
		})
	})
}

func FuzzControl(f *testing.F) {
	call := newRig(f).call("")
	f.Add(append([]byte{byte(leg.Post)}, make([]byte, claim.RecordSize)...))
	f.Add(append([]byte{byte(leg.PassOn)}, message(&leg.HiddenCall{Wish: call.Wish, Heralds: call.Heralds, HelloSize: 5}, "hello")...))
	for errand := range byte(leg.PassOn) + 2 {
		f.Add([]byte{errand})
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		survive(t, func(r *rig, _ *guest) []*flow.End {
			return []*flow.End{r.reader.Call(r.control(content[:min(len(content), 8<<10)]))}
		})
	})
}

func FuzzCall(f *testing.F) {
	r := newRig(f)
	call := r.call("")
	call.Return, call.Plan = leg.ReturnSecret{1}, leg.Plan{More: 200, Detours: 200, Listed: true, Path: 200}
	f.Add(message(call, "hello"))
	f.Add(message(&leg.Call{}, ""))
	f.Fuzz(func(t *testing.T, header []byte) {
		survive(t, func(r *rig, _ *guest) []*flow.End { return []*flow.End{r.reader.Leg().Branch(clip(header))} })
	})
}

func FuzzVisit(f *testing.F) {
	f.Add(message(&leg.Visit{}, "hello"))
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, header []byte) {
		survive(t, func(r *rig, _ *guest) []*flow.End { return []*flow.End{r.second().Branch(clip(header))} })
	})
}

// A holder's records, which may be a Return, pass a guard, a herald and an entry.
// The bits of steps say what else happens between them, and whether a guard sends them itself.
func FuzzSplice(f *testing.F) {
	r := newRig(f)
	back := fixed.Append(nil, &leg.Return{Entry: r.herald.Address(), Secret: leg.ReturnSecret{1}})
	f.Add(back, []byte("a reply"), []byte("a page"), uint16(0))
	f.Add(back, []byte("a reply"), []byte("a page"), uint16(0x1000))
	f.Add([]byte{}, []byte{0}, []byte("a reply"), uint16(0x111))
	f.Add([]byte("a reply"), back, []byte{}, uint16(0xcc0))
	f.Add(make([]byte, leg.ReturnSize), back, []byte("a reply"), uint16(0xfff))
	f.Fuzz(func(t *testing.T, first, second, third []byte, steps uint16) {
		survive(t, func(r *rig, owner *guest) []*flow.End {
			site, call := owner, r.call("")
			if steps&0x1000 != 0 {
				site = r.guest(r.herald, leg.Herald, r.tether(1))
				r.Pass(time.Second)
				defer site.Close()
			}
			call.Return = leg.ReturnSecret{1}
			readers := []*flow.End{r.reader.Call(call, []byte("hello"))}
			r.Pass(time.Millisecond)
			for _, record := range [][]byte{first, second, third} {
				site.visits[0].WriteRecord(clip(record))
				if steps&1 != 0 {
					readers = append(readers, r.knock("hello"))
				}
				if steps&2 != 0 {
					r.Pass(holdFor)
				}
				if steps&4 != 0 {
					readers[0].Write(make([]byte, 4*maxLogged))
				}
				if steps&8 != 0 {
					site.visits[0].Write(make([]byte, 4*maxLogged))
				}
				steps >>= 4
				r.Pass(time.Millisecond)
			}
			return append(readers, site.visits...)
		})
	})
}

// The reader's entry sends these records along a shortcut.
func FuzzShortcut(f *testing.F) {
	f.Add([]byte("nonce"), message(&leg.Visit{Inner: 200}, "hello"))
	f.Add([]byte{}, []byte{})
	f.Fuzz(func(t *testing.T, nonce, header []byte) {
		survive(t, func(r *rig, owner *guest) []*flow.End {
			call := r.call("")
			call.Return, call.Visit = leg.ReturnSecret{1}, [8]byte{1}
			ends := []*flow.End{r.reader.Call(call, []byte("a first hello"))}
			r.Pass(time.Millisecond)
			owner.visits[0].WriteRecord(fixed.Append(nil, &leg.Return{Entry: r.herald.Address(), Secret: call.Return}))
			r.answer(owner)
			for _, s := range r.herald.entry.visits {
				end := s.end.Branch()
				end.WriteRecord(clip(nonce))
				end.Mask(s.mask(clip(nonce)))
				end.WriteRecord(clip(header))
				ends = append(ends, end)
			}
			if len(ends) != 2 {
				t.Fatal("there is no shortcut")
			}
			return ends
		})
	})
}
