package play

import (
	"context"
	"time"
)

// On a slow machine, commands and requests outlast the gaps that a plan leaves for them, and a check would have nothing to judge.
// So some steps wait for what they need. None of these waits holds up a step of a run that is on time.

const (
	// toldTime is a little more than a holder is given to hear of a revocation.
	toldTime = 16 * time.Second
	// aloneTime is a little more than a router is given to notice that it is cut off.
	aloneTime = 2500 * time.Millisecond
)

// afterSteps returns some time after the last of this machine's steps. It reports false if ctx ended first.
func (m *machine) afterSteps(ctx context.Context, wait time.Duration) bool {
	select {
	case <-m.stepsTaken:
		return m.clock.sleepUntil(ctx, m.lastStep+wait)
	case <-ctx.Done():
		return false
	}
}

// whileAlone calls visit once the router has been cut off for long enough, and keeps its next step from following at once.
func (r *router) whileAlone(ctx context.Context, visit func()) {
	r.clock.sleepUntil(ctx, r.lastCut+aloneTime)
	visit()
	sleep(ctx, time.Second/2)
}

func revokedNotice(block int) string { return "revoked-" + blockName(block) }

func (r *router) tellRevoked() {
	_ = r.notices.post(revokedNotice(r.id), nil) // or the wait for it runs out
}

// onceRevoked calls knock in the background, when a block's owner has tried to revoke its link, or has had ample time to.
func (r *router) onceRevoked(ctx context.Context, block int, knock func()) {
	r.clients.Go(func() {
		waiting, cancel := context.WithTimeout(ctx, calm)
		defer cancel()
		_, _ = r.notices.await(waiting, r.machineOf(block), revokedNotice(block)) // the record shows whether it has
		knock()
	})
}

// awaitReader waits until a client has begun to get a paced answer from this router.
func (r *router) awaitReader(ctx context.Context) {
	for limit := r.clock.now() + calm/2; !r.isHeard.Load() && r.clock.now() < limit; {
		if !sleep(ctx, pollGap) {
			return
		}
	}
}

// noteHeard is told of each order whose answer has begun to come.
func (m *machine) noteHeard(id string) {
	if holder, paced := m.pacedBy.Load(id); paced {
		m.routers[holder.(int)/len(m.Hosts)].isHeard.Store(true)
	}
}
