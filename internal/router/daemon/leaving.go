package daemon

import (
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/member/home"
)

// An old disk may hear of a friend's removal from that very friend, whom a later disk has added again. Only the sealed copy
// there says so. So a tunnel that is up outlasts such news until the copy has come. It carries none of the member's traffic, and no page.

// leavingWait bounds that, since a removed friend may send no copy.
const leavingWait = 20 * time.Second

// lingers reports whether a friend who has gone from a state keeps the tunnel for now. It runs under the lock.
func (d *Daemon) lingers(now time.Duration, f *friend, state *home.State) bool {
	heard := func() bool { return d.sealing.HeardAll([]home.Friend{f.Friend}) }
	if !state.LostOnly(f.Friend) || heard() {
		return false
	}
	if f.leavesAt == 0 && d.node.Link(f.ID).Up {
		f.leavesAt = now + leavingWait
		d.workers.Go(func() {
			_ = d.engine.AwaitFor(d.running, leavingWait, heard) // either ends it
			d.With(func(now time.Duration, _ *node.Node) {
				f.leavesAt = now
				d.applyFriends(now, d.state)
			})
		})
	}
	return now < f.leavesAt
}

// leaving returns the friends who linger. It runs under the lock.
func (d *Daemon) leaving() (friends []home.Friend) {
	for _, f := range d.friends {
		if f.leavesAt != 0 {
			friends = append(friends, f.Friend)
		}
	}
	return friends
}
