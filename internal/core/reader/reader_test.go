package reader

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/solo"
)

// rig is a reader with two entries, and a block with three heralds.
type rig struct {
	*solo.Mesh
	reader  *Reader
	doors   []*solo.Stub
	link    claim.Link
	record  claim.Record
	last    sent
	answers bool // to controls
}

// sent is what became of one hello.
type sent struct {
	leg.Call
	entry claim.Address
	back  leg.Return
	way   session.Way
}

var hello = []byte("hello")

func newRig(t *testing.T) *rig {
	r := &rig{Mesh: solo.New(t)}
	var doors []*solo.Stub
	for range 20 {
		door := r.Stub()
		door.Called = func(_ *leg.Client, end *flow.End, header []byte) {
			var call leg.Call
			body, _ := fixed.Cut(header, &call)
			switch c, errand, content := r.OpenControl(end, header); {
			case errand == leg.PassOn:
				var hidden leg.HiddenCall
				body, _ = fixed.Cut(content, &hidden)
				call.Wish, call.Heralds, call.Listed, body = hidden.Wish, hidden.Heralds, true, body[:hidden.HelloSize]
			case c != nil && r.answers:
				c.Send(nil)
			}
			if bytes.Equal(body, hello) {
				r.last.Call, r.last.entry = call, door.Address
			}
		}
		doors = append(doors, door)
	}
	r.doors = doors
	r.Settle()
	dialer := r.Dialer()
	sets := r.DoorSets(dialer, nil, doors[:2], doors[2:4])
	r.reader = New(Config{Dialer: dialer, Census: r.Census, DoorSets: sets, Holds: func(claim.Address) bool { return false }, Moved: func() {}})
	serving := claim.ServingKey{2}
	r.record.Claim = claim.BlockKey{1}.Sign(solo.Network, 1, serving)
	r.record.Beacon = serving.Announce(&r.record.Claim, nil, claim.Salt{}, []claim.Address{doors[4].Address, doors[5].Address, doors[6].Address}, "")
	r.link.Block = r.record.Claim.Address(solo.Network)
	r.Pass(time.Second)
	return r
}

func (r *rig) send(failed int) sent {
	r.last.way = r.reader.Send(r.link, &r.record, session.Try{Retry: failed, Service: session.Service{Port: 80}}, func(note session.Note) []byte {
		fixed.Cut(note[:], &r.last.back)
		return hello
	})
	r.Pass(time.Millisecond)
	return r.last
}

func (r *rig) lose(heralds ...claim.Address) {
	for _, door := range heralds {
		r.Table.Withdraw(r.Loop.Now(), door)
	}
	r.Until(time.Minute, func() bool { r.Settle(); return !slices.ContainsFunc(heralds, r.Census.Reaches) })
}

func (r *rig) wentToFallbacks(s sent) bool { return len(s.Doors()) == 0 }

// A stranger can mint doors to become a fallback herald.
func TestFallbackHeraldsAreNeverTheFirstChoice(t *testing.T) {
	r := newRig(t)
	named := r.record.Beacon.Heralds()
	r.lose(named[0])
	if s := r.send(0); !slices.Equal(s.Doors(), named) || s.Name != leg.OpenName(&r.record.Claim) {
		t.Errorf("the first hello goes to %v", s.Doors())
	}
	if !r.wentToFallbacks(r.send(session.Plans - 1)) {
		t.Error("they are not tried when the named ones fail")
	}
	if r.lose(named[1:]...); r.wentToFallbacks(r.send(0)) {
		t.Error("the site can tell that the reader has no route to its heralds")
	}
	var others []claim.Address
	for _, door := range r.doors[7:] {
		others = append(others, door.Address)
	}
	if r.lose(others...); !r.wentToFallbacks(r.send(0)) {
		t.Error("they are not tried when the named ones are beyond a split")
	}
}

func TestAnOldBeaconIsReadByFallbackHeralds(t *testing.T) {
	r := newRig(t)
	r.record.Beacon = claim.ServingKey{2}.Originate(&r.record.Claim, 7).Beacon // laid out like a block's in release 0.1
	if s := r.send(0); !r.wentToFallbacks(s) || s.Name != leg.OpenName(&r.record.Claim) {
		t.Errorf("the hello goes to %v", s.Doors())
	}
}

func TestASecretLinkPassesTheGateAndIsBlindedFromFallbackHeralds(t *testing.T) {
	r := newRig(t)
	r.link.Secret = claim.Secret{3}
	gated := &leg.Tether{Claim: r.record.Claim, Gate: r.link.Secret.Signer(leg.GateKey, &r.record.Claim).Public()}
	blinded := &leg.Tether{Gate: r.link.Secret.Signer(leg.BlindKey, &r.record.Claim).Public()}
	for failed, tether := range map[int]*leg.Tether{0: gated, session.Plans - 1: blinded} {
		if s := r.send(failed); s.Name != tether.Name() || !tether.Admits(s.Proof, hello) {
			t.Errorf("after %d failures the hello does not fit its tether", failed)
		}
	}
}

func TestRetriesKeepTheEntryAndTakeOtherWays(t *testing.T) {
	r := newRig(t)
	first := r.send(0)
	if first.back.Entry != first.entry || first.back.Secret != first.Return || first.Return == (leg.ReturnSecret{}) || first.Plan != (leg.Plan{}) {
		t.Errorf("the first hello asks for %+v, by %+v", first.back, first.Plan)
	}
	byHerald := 0
	for n := 1; n <= 20; n++ {
		retry := r.send(n)
		if retry.entry != first.entry || retry.back.Entry != first.entry || retry.Path == flow.Best || !retry.Listed {
			t.Errorf("retry %d goes by %v and %+v, and asks for %+v", n, retry.entry, retry.Plan, retry.back)
		}
		if retry.More+retry.Detours > 1 {
			t.Errorf("retry %d goes to %d more doors, though no control has shown that the mesh is quick", n, retry.More+retry.Detours)
		}
		if retry.Return == (leg.ReturnSecret{}) && retry.back == (leg.Return{Entry: first.entry}) {
			byHerald++
		}
	}
	if byHerald < 10 || byHerald > 15 {
		t.Errorf("%d of 20 retries do without the straight way back", byHerald)
	}
}

func TestAHelloFromOneHolderToAnotherNamesNoEntry(t *testing.T) {
	r := newRig(t)
	for retry := range session.Plans {
		r.reader.Send(r.link, &r.record, session.Try{Retry: retry}, func(note session.Note) []byte {
			if note != (session.Note{}) {
				t.Errorf("retry %d has the note %x", retry, note)
			}
			return hello
		})
	}
}

func TestBlocksThatAreDeadOrStallLeaveTheEntry(t *testing.T) {
	for _, stalled := range []bool{false, true} {
		r := newRig(t)
		first := r.send(0).entry
		for n := range 80 {
			r.link.Block[0] = byte(n)
			r.reader.Send(r.link, &r.record, session.Try{Retry: n % 10, Stalled: stalled, Service: session.Service{Port: 80}}, func(session.Note) []byte { return hello })
			if r.Pass(time.Millisecond); r.last.entry != first {
				t.Fatalf("stalled %v: block %d brought in a second entry", stalled, n)
			}
		}
	}
}
