package daemon

import (
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// keepReleasing decides on each claim that was signed without news, once the router has that. See home.Undated.
func (d *Daemon) keepReleasing() {
	var block claim.Address
	due := func() bool {
		if len(d.state.Undated) == 0 {
			return false
		}
		block = d.state.Undated[0].Block.Block
		return d.node.CaughtUp() && d.friendUp()
	}
	for d.engine.Await(d.running, due) == nil {
		newest, err := d.Claims(d.running, []claim.Address{block})
		if err != nil {
			return
		}
		err = d.takeUp(d.dir.Update(func(s *home.State) error { s.Release(block, &newest[0]); return nil }))
		wait := restInterval
		if d.problems.note("undated", err) != nil {
			wait = diskRetry
		}
		if !sleep(d.running, wait) {
			return
		}
	}
}
