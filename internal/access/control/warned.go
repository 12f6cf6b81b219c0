package control

import (
	"context"
	"time"
)

// WarningWait is how long a revocation waits for a site's second routers. That outlasts every lease under which one may be serving.
const WarningWait = 30 * time.Second

// A Warner can tell what has become of a revocation that was made at a second router.
type Warner interface {
	// AwaitWarned returns how many other second routers of a host may still honour a revoked link. It waits up to WarningWait for none to be left.
	AwaitWarned(ctx context.Context, host string) (unwarned int, _ error)
}

// AwaitWarned implements Warner.
func (c Client) AwaitWarned(ctx context.Context, host string) (int, error) {
	r, err := c.call(ctx, request{Op: opWaitWarned, Name: host})
	return r.Unwarned, err
}
