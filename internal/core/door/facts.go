package door

import (
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/route"
)

// Fact is what a router learns about a flow on one of its links.
type Fact struct {
	Kind   FactKind
	Friend route.Friend
	Label  flow.Label
	Guest  leg.ID        // if the flow is a guest's
	Herald claim.Address // of a tether, or of a visit to a guard
	Block  claim.Address // zero if the router cannot tell
	// Name is what a guest has asked its entry for, and Role what the guest has this door for.
	Name leg.Name
	Role leg.Role
}

// FactKind says what a flow is. The lab's logs store it, so new kinds go last.
type FactKind byte

// The flow of a tether is its leg, and that of a visit is the one that it came by.
const (
	Guarded FactKind = iota
	Heralded
	EntryVisit
	HeraldVisit
	GuardVisit
	OwnVisit // the router's own hello, on the flow that it leaves by
	Returned // a guard's flow, at the entry that it answers
)

func (d *Door) noteTether(c *leg.Client, t *leg.Tether) {
	kind := Guarded
	if c.Role() == leg.Herald {
		kind = Heralded
	}
	if friend, label, ok := c.Link(); ok {
		d.Learn(d.loop.Now(), Fact{Kind: kind, Friend: friend, Label: label, Guest: c.Name(), Herald: t.Herald, Block: d.blockOf(t)})
	}
}

// Note tells the lab what the router has learnt about the flow at end.
func (d *Door) Note(end *flow.End, fact func() Fact) {
	if friend, label, ok := end.Link(); ok && d.Learn != nil {
		f := fact()
		f.Friend, f.Label = friend, label
		d.Learn(d.loop.Now(), f)
	}
}
