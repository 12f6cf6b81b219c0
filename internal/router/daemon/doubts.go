package daemon

import (
	"fmt"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/member/home"

	"lanternwick.org/wick/internal/access/control"
)

// The only friend who is up may be one whom a later disk has removed, and may keep that notice back. So on a known copy
// the router neither reads nor serves until a second friend has brought it up to date, or one whom the member has confirmed.

var errDoubted = fmt.Errorf("%w: this router's directory is a copy, and waits for a second friend; see \"wick status\"", control.ErrUnreachable)

// doubting reports whether that is still so. It runs under the lock.
func (d *Daemon) doubting() bool {
	if d.vouched || !d.state.Doubts() {
		return false
	}
	heard := slices.DeleteFunc(d.state.Peers(), func(f home.Friend) bool {
		d.heardFrom[f.Key] = d.heardFrom[f.Key] || d.node.Directory().HasAllOf(route.Friend(f.ID))
		return !d.heardFrom[f.Key]
	})
	d.vouched = home.Vouch(heard) && !d.outOfDate(claim.Address{})
	return !d.vouched
}

// recordVouched keeps the next start from waiting again.
func (d *Daemon) recordVouched() {
	var stored bool
	if d.engine.Await(d.running, func() bool {
		stored = slices.ContainsFunc(d.state.Friends, func(f home.Friend) bool { return f.Doubted })
		return !stored || d.settled.Load() && !d.doubting()
	}) == nil && stored {
		_ = d.takeUp(d.dir.Update(func(s *home.State) error { s.EndDoubts(); return nil })) // or else it waits again
	}
}

// knowsPassword reports whether no friend may yet give back a later password for the proxy than the one in force. It runs under the lock.
func (d *Daemon) knowsPassword() bool { return d.config.ProxyPassword == "" || d.sealing.HeardAny() }
