package daemon

import (
	"maps"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// A follower hears of a newer claim before it is given its key, and cannot tell meanwhile whether it has been retired.
// So its services rest: they take no visitor, but keep those whose streams the node has suspended. All of this runs under the lock.

// restFor outlasts those streams.
const restFor = time.Minute

func (d *Daemon) awaitsKey(block claim.Address) bool {
	b := d.state.BlockAt(block)
	return b != nil && b.Standing == home.Superseded && d.state.Following(block) != nil
}

func (d *Daemon) rest(p port, s *service) {
	if d.resting == nil {
		d.resting = map[port]*service{}
	}
	d.resting[p] = s
	time.AfterFunc(restFor, func() {
		d.engine.Lock()
		defer d.engine.Unlock()
		if d.resting[p] == s {
			delete(d.resting, p)
			s.withdraw()
		}
	})
}

// withRested returns the services, together with those whose rest is now over.
func (d *Daemon) withRested() map[port]*service {
	services := map[port]*service{}
	maps.Copy(services, d.services)
	for p, s := range d.resting {
		if !d.awaitsKey(p.block) {
			services[p] = s
			delete(d.resting, p)
		}
	}
	return services
}
