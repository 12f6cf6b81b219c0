package door

import (
	"time"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// openWithin is how long doors take to open one by one in a mesh that has too few.
	openWithin = 2 * time.Second
	// lastResortAfter outlasts that, so that the door of a router that has lost records opens only if no other does.
	lastResortAfter = 3 * openWithin
	// Such a door closes again within closeWithin, once the mesh has twice enough.
	closeWithin = 24 * time.Hour
	// neededWithin bounds the wait of a door that its own router names as a herald.
	neededWithin = 250 * time.Millisecond

	narrowKbit, wideKbit = 20_000, 50_000
	leastFriends         = 5
	// unknownShare is the part of routers with an unknown uplink that count as wide.
	unknownShare = 0.25
	// A router whose nearest friend is remoteTrip away adds its door only to fewer than fewestDoors.
	remoteTrip  = 500 * time.Millisecond
	fewestDoors = 8
	// A door that leaves and returns costs the mesh as much as 15 other routers do. So where there are enough, a router opens one only if
	// it has been absent for under opensBelow of the last week, and keeps it up to keptBelow, which no single outage reaches.
	opensBelow, keptBelow = 0.10, 0.15
)

// Need says whether the router names its own door as a herald, which then must be open.
func (d *Door) Need(needed bool) {
	if needed && !d.needed {
		d.neededAt = d.loop.Now() + sched.Between(d.rand, 0, neededWithin)
	}
	d.needed = needed
}

// called reports whether the door opens whatever its line and friends.
func (d *Door) called() bool {
	return d.Force || d.needed && (d.open || d.loop.Now() >= d.neededAt)
}

// regular reports whether the door is open in a mesh that has enough. Losing
// friends closes none, since owners rely on it.
func (d *Door) regular() bool {
	switch {
	case d.called():
		return true
	case d.Share != 0:
		return d.luck < d.Share
	case d.open:
		return d.Census.Absence.Share() < keptBelow && suits(d.luck, d.UplinkKbit, leastFriends)
	case d.sleeps():
		return false
	}
	return !d.Measuring && suits(d.luck, d.UplinkKbit, d.Friends())
}

func (d *Door) sleeps() bool { return d.Census.Absence.Share() >= opensBelow }

// suits picks about a tenth of all routers. Those with wide lines and many
// friends have the shortest paths, and room for others' pages.
func suits(luck float64, uplinkKbit, friends int) bool {
	return friends >= leastFriends && (uplinkKbit >= wideKbit || uplinkKbit == 0 && luck < unknownShare)
}

// eagerness orders the doors that open because there are too few: wide lines come first.
func (d *Door) eagerness() float64 {
	switch kbit := d.UplinkKbit; {
	case d.Share != 0:
		return 8 * d.Share
	case kbit == 0:
		return 0.8
	case kbit < narrowKbit:
		return 0.04
	case kbit < wideKbit:
		return 0.16
	}
	return 3.2
}

// enough returns the number of doors below which this one opens whatever its luck.
// More doors make legs and their padding shorter, but a narrow line makes a poor one.
// So does a remote one: in a small mesh others draw it however far it is, and their every page then crosses its line twice.
func (d *Door) enough() int {
	if d.remoteness() > 0 || d.Thin() {
		return min(d.MinDoors, fewestDoors)
	}
	if d.UplinkKbit != 0 && d.UplinkKbit < narrowKbit {
		return d.MinDoors / 4
	}
	return d.MinDoors
}

// Thin reports whether the line has been measured to be so. Such a door too is added only to fewer than fewestDoors, and after all others.
func (d *Door) Thin() bool {
	return d.Untold && d.UplinkKbit > 0 && d.UplinkKbit < 1000*flow.ThinBelow
}

// remoteness returns the round trip to the nearest friend, or 0 if that is an ordinary one.
func (d *Door) remoteness() time.Duration {
	if d.Nearest == nil || d.Nearest() < remoteTrip {
		return 0
	}
	return d.Nearest()
}

// staysShut reports whether the router has lost records, and until when at the latest that shuts the door. To holders of release 0.7.0,
// a route stands for every record that its router has stored. But a mesh without any door serves nobody, so the door then opens anyway.
func (d *Door) staysShut() (shut bool, until time.Duration) {
	now := d.loop.Now()
	switch {
	case !d.Directory.Lacking():
		d.lastResortAt = 0
		return false, 0
	case d.lastResortAt != 0 && now >= d.lastResortAt:
		return false, 0
	case !d.Census.OnlineFor(0) || d.Census.Routed() > 0:
		d.lastResortAt = 0
		return true, sched.Never
	case d.lastResortAt == 0:
		d.lastResortAt = now + lastResortAfter
	}
	return true, d.lastResortAt
}

// decide opens or closes the door. It opens at a secret time: at one that
// friends can foresee, its first route would stand apart from those passed on.
func (d *Door) decide() time.Duration {
	if shut, until := d.staysShut(); shut {
		if d.open {
			d.Dialer.Table.Withdraw(d.loop.Now(), d.Address())
		}
		d.open, d.openAt = false, 0
		return until
	}
	if d.unpaid && d.open && d.Census.OnlineFor(0) {
		d.payPrice()
		if d.unpaid {
			return d.loop.Now()
		}
	}
	now, regular := d.loop.Now(), d.regular()
	// Doors under repair still count, or one failure would open every door near it.
	scarce := !d.Measuring && d.Census.OnlineFor(0) && d.Census.Routed()+d.Dialer.Table.Stats().Repairing < d.enough()
	if !scarce {
		d.openAt = 0
	} else if d.openAt == 0 {
		d.openAt = now + time.Duration(d.luck/(d.luck+d.eagerness()*(1-d.luck))*float64(openWithin))
		d.openAt += 3 * d.remoteness() // the others' doors take that long to become known
	}
	openAt := d.openAt
	if d.Thin() || d.sleeps() { // the first may be known only since then
		openAt += openWithin
	}
	switch {
	case d.open && (regular || d.Census.Doors() < 2*d.MinDoors):
		d.closeAt = 0
	case d.open && d.closeAt == 0:
		d.closeAt = now + sched.Between(d.rand, closeWithin/24, closeWithin)
		return d.closeAt
	case d.open && now < d.closeAt:
		return d.closeAt
	case d.open:
		d.Dialer.Table.Withdraw(now, d.Address())
		d.open, d.WasOpen, d.closeAt = false, false, 0
		d.Stored()
	case regular || d.WasOpen || scarce && now >= openAt:
		d.open = d.Dialer.Table.Originate(now, d.origin) == nil
		d.WasOpen = d.WasOpen || d.open
		d.Stored()
	case d.needed:
		return d.neededAt
	case scarce:
		return openAt
	}
	return sched.Never
}
