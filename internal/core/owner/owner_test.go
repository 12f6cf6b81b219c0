package owner

import (
	"math/rand/v2"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/solo"
)

// rig is an owner among stub doors, of which the first two are its guards. It is its own directory.
type rig struct {
	*solo.Mesh
	owner   *Owner
	doors   []*solo.Stub
	records map[claim.Address]*claim.Record
	behind  bool
	// signedAt is when each block's newest record was posted.
	signedAt map[claim.Address]time.Duration
}

func newRig(t testing.TB, seed byte) *rig {
	r := &rig{Mesh: solo.New(t, seed), records: map[claim.Address]*claim.Record{}, signedAt: map[claim.Address]time.Duration{}}
	for range 40 {
		door := r.Stub()
		door.Called, r.doors = r.post, append(r.doors, door)
	}
	r.Settle()
	dialer, options := r.Dialer(), leg.Options{Role: leg.Guard, Keepalive: time.Minute}
	options.Visit = func(end *flow.End, over *leg.Leg, header []byte) { r.owner.Visit(end, over, header) }
	seats := []leg.Seat{{Door: r.doors[0].Address, Via: leg.Anyone, Pool: 40}, {Door: r.doors[1].Address, Via: leg.Anyone, Pool: 40}}
	teams := leg.NewTeams(dialer, r.Census, [32]byte{}, leg.TeamConfig{Options: options, Seats: seats},
		leg.TeamConfig{Options: leg.Options{Role: leg.Entry, Keepalive: time.Minute}}, func() {})
	r.owner = New(Config{
		Policy: Policy{Keepalive: time.Minute}, Network: solo.Network, Dialer: dialer, Teams: teams, Census: r.Census, Directory: r, Changed: func() {},
		Sessions: session.New(session.Config{
			Loop: r.Loop, Source: r.Source, Unix: func() int64 { return 0 }, Accept: func(*session.Stream) {},
			Published: func(claim.Address, session.Service) bool { return false },
		}),
	})
	teams.Guards.OnChange, teams.OnUsable = r.owner.GuardsChanged, func() {}
	r.Pass(time.Second)
	return r
}

func (r *rig) CaughtUp() bool                         { return !r.behind }
func (r *rig) Has(block claim.Address) bool           { return r.records[block] != nil }
func (r *rig) Saved(claim.Address, *claim.Claim) bool { return false }
func (r *rig) Price() int                             { return 0 }

func (r *rig) Get(block claim.Address) (*claim.Record, bool) { return r.records[block], r.Has(block) }

func (r *rig) Outranks(block claim.Address, c *claim.Claim) bool {
	return r.Has(block) && r.records[block].Claim.Version() > c.Version()
}

// post takes a record straight into the directory.
func (r *rig) post(_ *leg.Client, _ *flow.End, header []byte) {
	var call leg.Call
	if body, _ := fixed.Cut(header, &call); call.Kind == leg.CallPost {
		record := new(claim.Record)
		record.Decode(body)
		block := record.Claim.Address(solo.Network)
		r.records[block], r.signedAt[block] = record, r.Loop.Now()
		r.owner.RecordChanged(block)
	}
}

func holding(n byte, version uint64, legs int) (claim.Address, Holding) {
	serving := claim.ServingKey{n, byte(version)}
	c := claim.BlockKey{n}.Sign(solo.Network, version, serving)
	return c.Address(solo.Network), Holding{Claim: c, Key: serving, Legs: legs}
}

func (r *rig) hold(h Holding) {
	r.owner.Hold(h)
	r.Pass(time.Second)
}

// tetherAt returns the one of a block's tethers at that door which has the lowest herald.
func tetherAt(door *solo.Stub, h Holding) (first solo.Kept) {
	for _, k := range door.Tethers {
		if k.Claim == h.Claim && (first.Tether == nil || k.Herald.Compare(first.Herald) < 0) {
			first = k
		}
	}
	return first
}

// answers reports whether the owner replies to a hello that names a tether and comes down a guest's leg.
func (r *rig) answers(guest *leg.Client, tether *leg.Tether) bool {
	hello := make([]byte, 512)
	_, _ = rand.NewChaCha8([32]byte{}).Read(hello[:16])
	sealed, err := channel.Seal(r.Source, &tether.Claim, 0, hello)
	if err != nil {
		r.Fatal(err)
	}
	end := guest.Leg(nil).Branch(append(fixed.Append(nil, &leg.Visit{Tether: tether.ID()}), sealed...))
	r.Pass(time.Second)
	return end.Buffered() > 0
}

// A herald knows a tether. With its help, any door could ask a guest whether it holds that block.
func TestADoorGetsNoAnswerForAnotherDoorsTether(t *testing.T) {
	r := newRig(t, 0)
	_, hidden := holding(1, 1, 2)
	direct, open := holding(2, 1, 1)
	r.hold(hidden)
	r.hold(open)
	guarded := tetherAt(r.doors[0], hidden)
	if !r.answers(guarded.Guest, guarded.Tether) {
		t.Fatal("the guard gets no answer")
	}
	for _, door := range r.doors {
		if k := tetherAt(door, open); k.Tether != nil && r.answers(k.Guest, guarded.Tether) {
			t.Errorf("a herald of %v learns which other block its guest holds", direct)
		}
	}
}
