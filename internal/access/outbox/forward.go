package outbox

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/access/inbox"
	"lanternwick.org/wick/internal/member/naming"
)

var errUntried = errors.New("it has not been tried yet")

// A Retired follower is this router, for a site whose first holder has shut it off.
type Retired struct {
	inbox.Keeper
	Name, Host string // of the site
}

// A forwarding is how one spool has fared.
type forwarding struct {
	refusals int
	failure  error
}

// KeepForwarding sends on what this router has taken for inboxes that have since retired it, since its senders were told that it is
// delivered. It picks its times as for the member's own files. After each look it tells report of what remains, or gives it nil.
func (c *Courier) KeepForwarding(random *rand.Rand, retired func() map[*inbox.Spool]Retired, report func(error)) {
	fared := map[*inbox.Spool]*forwarding{}
	for pause(c.running, nextChance(random)) {
		var trouble error
		spools := retired()
		maps.DeleteFunc(fared, func(spool *inbox.Spool, _ *forwarding) bool { return spools[spool] == Retired{} })
		for spool, site := range spools {
			if fared[spool] == nil {
				fared[spool] = &forwarding{failure: errUntried}
			}
			trouble = errors.Join(trouble, c.forward(random, spool, site, fared[spool]))
		}
		report(trouble)
	}
}

// forward takes a chance if one is due, and says what remains.
func (c *Courier) forward(random *rand.Rand, spool *inbox.Spool, site Retired, f *forwarding) error {
	left, err := spool.Uncollected()
	if err != nil && spool.Waiting() > 0 {
		return fmt.Errorf("the deliveries that this router has kept for %s cannot be read, so they are not sent on: %w", site.Name, err)
	} else if len(left) == 0 {
		return nil
	}
	var e Entry
	e.Queued, e.Reached = slices.MaxFunc(left, func(a, b inbox.Spooled) int { return a.Taken.Compare(b.Taken) }).Taken, f.refusals
	if e.due(time.Now(), random) && c.mesh.Online() {
		var reached atomic.Bool
		var stored int
		if stored, f.failure = spool.Forward(c.running, c.dialer([]string{site.Host}, &reached), site.Keeper, left); stored > 0 {
			f.refusals = 0
		} else if reached.Load() {
			f.refusals++
		}
		if !reached.Load() {
			f.failure = errAway // the router's own words have the link
		}
	}
	if f.failure == nil {
		return nil
	}
	return fmt.Errorf("deliveries for %s are yet to be sent on (%d in all), since %w: keep this router running, and do not forget the site."+
		" If that lasts, have its owner invite this router again, and join with the same folder", naming.Quote(site.Name), spool.Waiting(), f.failure)
}
