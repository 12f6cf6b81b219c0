package reader

import (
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
	reader *Reader
	link   claim.Link
	record claim.Record
	last   sent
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
		door.Called = func(_ *leg.Client, _ *flow.End, header []byte) {
			fixed.Cut(header, &r.last.Call)
			r.last.entry = door.Address
		}
		doors = append(doors, door)
	}
	r.Settle()
	teams := r.Teams(r.Dialer(), nil, doors[:2], doors[2:4])
	r.reader = &Reader{
		Loop: r.Loop, Census: r.Census, Source: r.Source,
		Self: func() claim.Address { return claim.Address{} }, Team: func(claim.Address) *leg.Team { return &teams.Entries },
	}
	serving := claim.ServingKey{2}
	r.record.Claim = claim.BlockKey{1}.Sign(solo.Network, 1, serving)
	r.record.Beacon = serving.Announce(&r.record.Claim, nil, claim.Salt{}, []claim.Address{doors[4].Address, doors[5].Address, doors[6].Address})
	r.link.Block = r.record.Claim.Address(solo.Network)
	r.Pass(time.Second)
	return r
}

func (r *rig) send(failed int) sent {
	r.last.way = r.reader.Send(r.link, &r.record, session.Try{Failed: failed}, func(note session.Note) []byte {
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

func (r *rig) wentToFallbacks(s sent) bool {
	return slices.Equal(s.Doors(), r.Census.Closest(s.Name.Target(), leg.Fallbacks+1))
}

// A stranger can mint doors to become a fallback herald.
func TestFallbackHeraldsAreNeverTheFirstChoice(t *testing.T) {
	r := newRig(t)
	named := r.record.Beacon.Heralds()
	r.lose(named[0])
	if s := r.send(0); !slices.Equal(s.Doors(), named[1:]) || s.Name != leg.OpenName(&r.record.Claim) {
		t.Errorf("the first hello goes to %v", s.Doors())
	}
	if !r.wentToFallbacks(r.send(fallbackEvery - 1)) {
		t.Error("they are not tried when the named ones fail")
	}
	if r.lose(named[1:]...); !r.wentToFallbacks(r.send(0)) {
		t.Error("they are not tried when the named ones are lost")
	}
}

func TestAnOldBeaconIsReadByFallbackHeralds(t *testing.T) {
	r := newRig(t)
	r.record.Beacon = claim.ServingKey{2}.Originate(&r.record.Claim, 7).Beacon // laid out like a block's in release 0.1
	if s := r.send(0); !r.wentToFallbacks(s) || s.Name != leg.OpenName(&r.record.Claim) {
		t.Errorf("the hello goes to %v", s.Doors())
	}
}

func TestASecretLinkPassesTheGateAndIsVeiledFromFallbackHeralds(t *testing.T) {
	r := newRig(t)
	r.link.Secret = claim.Secret{3}
	gated := &leg.Tether{Claim: r.record.Claim, Gate: r.link.Secret.Signer(leg.GateKey, &r.record.Claim).Public()}
	veiled := &leg.Tether{Gate: r.link.Secret.Signer(leg.VeilKey, &r.record.Claim).Public()}
	for failed, tether := range map[int]*leg.Tether{0: gated, fallbackEvery - 1: veiled} {
		if s := r.send(failed); s.Name != tether.Name() || !tether.Admits(s.Proof, hello) {
			t.Errorf("after %d failures the hello does not fit its tether", failed)
		}
	}
}

func TestARetryTakesAnotherEntryAndAnotherWayBack(t *testing.T) {
	r := newRig(t)
	first, retry := r.send(0), r.send(1)
	if first.back.Entry != first.entry || first.back.Secret != first.Return || first.Return == (leg.ReturnSecret{}) {
		t.Errorf("the first hello asks for %+v", first.back)
	}
	if retry.entry == first.entry || retry.back != (leg.Return{Entry: first.entry}) || retry.Return != (leg.ReturnSecret{}) {
		t.Errorf("the retry goes by %v, and asks for %+v", retry.entry, retry.back)
	}
}

func TestAnEntryGoesFirstAfterItsRepliesComeInARow(t *testing.T) {
	r := newRig(t)
	first := r.send(0).entry
	for _, failed := range []int{1, 0, 1} {
		r.send(failed).way.Answered()
		if r.send(0).entry != first {
			t.Error("a single miss changes the entry")
		}
	}
	if r.send(1).way.Answered(); r.send(0).entry == first {
		t.Error("two in a row do not")
	}
}
