package outbox

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/access/inbox"
)

// KeepForwarding sends on what this router has taken for inboxes that have since retired it, since its senders were told that it is
// delivered. It picks its times as for the member's own files. retired returns those spools, each with a link to its inbox.
func (c *Courier) KeepForwarding(random *rand.Rand, retired func() map[*inbox.Spool]string) {
	refusals := map[*inbox.Spool]int{}
	for pause(c.running, nextChance(random)) {
		for spool, host := range retired() {
			left := spool.Uncollected()
			if len(left) == 0 {
				continue
			}
			var e Entry
			e.Queued, e.Reached = slices.MaxFunc(left, func(a, b inbox.Spooled) int { return a.Taken.Compare(b.Taken) }).Taken, refusals[spool]
			if !e.due(time.Now(), random) || !c.mesh.Online() {
				continue
			}
			var reached atomic.Bool
			if spool.Forward(c.running, c.dialer([]string{host}, &reached), left) > 0 {
				delete(refusals, spool)
			} else if reached.Load() {
				refusals[spool]++
			}
		}
	}
}
