package door

import (
	"time"

	"lanternwick.org/wick/internal/core/sched"
)

const (
	// openWithin is how long doors take to open one by one in a mesh that has too few.
	openWithin = 2 * time.Second
	// Such a door closes again within closeWithin, once the mesh has twice enough.
	closeWithin = 24 * time.Hour
	// neededWithin bounds the wait of a door that its own router names as a herald.
	neededWithin = 250 * time.Millisecond
)

// Need says whether the router names its own door as a herald, which then must be open.
func (d *Door) Need(needed bool) {
	if needed && !d.needed {
		d.neededAt = d.loop.Now() + sched.Between(d.rand, 0, neededWithin)
	}
	d.needed = needed
}

// share returns the part of routers like this one that open a door.
func (d *Door) share() float64 {
	switch {
	case d.Force || d.needed && (d.open || d.loop.Now() >= d.neededAt):
		return 1
	case d.Share != 0:
		return d.Share
	}
	return shareByUplink(d.UplinkKbit)
}

// shareByUplink is the usual share for a line. It comes to about a tenth of all routers.
func shareByUplink(kbit int) float64 {
	switch mbit := kbit / 1000; {
	case kbit == 0:
		return 0.1
	case mbit < 20:
		return 0.005
	case mbit < 50:
		return 0.02
	}
	return 0.4
}

// enough returns the number of doors below which this one opens whatever its luck.
// More doors make legs and their padding shorter, but a narrow line makes a poor one.
func (d *Door) enough() int {
	if d.UplinkKbit != 0 && d.UplinkKbit < 20_000 {
		return d.MinDoors / 4
	}
	return d.MinDoors
}

// decide opens or closes the door. It opens at a secret time: at one that
// friends can foresee, its first route would stand apart from those passed on.
func (d *Door) decide() time.Duration {
	if d.unpaid && d.open && d.Census.OnlineFor(0) {
		d.payPrice()
		if d.unpaid {
			return d.loop.Now()
		}
	}
	now, regular := d.loop.Now(), d.luck < d.share()
	// Doors under repair still count, or one failure would open every door near it.
	scarce := d.Census.OnlineFor(0) && d.Census.Doors()+d.Dialer.Table.Stats().Repairing < d.enough()
	if !scarce {
		d.openAt = 0
	} else if d.openAt == 0 {
		// Those with wide lines come first.
		d.openAt = now + time.Duration(d.luck/(d.luck+8*d.share()*(1-d.luck))*float64(openWithin))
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
	case regular || d.WasOpen || scarce && now >= d.openAt:
		d.open = d.Dialer.Table.Originate(now, d.origin) == nil
		d.WasOpen = d.WasOpen || d.open
		d.Stored()
	case d.needed:
		return d.neededAt
	case scarce:
		return d.openAt
	}
	return sched.Never
}
