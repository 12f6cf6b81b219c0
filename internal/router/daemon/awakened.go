package daemon

import (
	"time"

	"lanternwick.org/wick/internal/member/home"
)

const restInterval = 50 * time.Millisecond

// keepResting gives each awakened block up again once the mesh has all that it was awakened for. See home.Awakened.
func (d *Daemon) keepResting() {
	var done *home.Block
	for d.engine.Await(d.running, func() bool { done = d.doneAwake(); return done != nil }) == nil {
		err := d.takeUp(d.dir.Update(func(s *home.State) error { s.Rest(done.Address, done.Claim); return nil }))
		wait := restInterval
		if d.problems.note("awakened", err) != nil {
			wait = diskRetry
		}
		if !sleep(d.running, wait) {
			return
		}
	}
}

// doneAwake runs under the lock.
func (d *Daemon) doneAwake() *home.Block {
	for _, a := range d.state.Awakened {
		if b := d.blocks[a.Block.Block]; d.state.Awake(b) != nil && d.node.Block(b.Address).Saved && d.untold(b.Address) == 0 {
			return b
		}
	}
	return nil
}
