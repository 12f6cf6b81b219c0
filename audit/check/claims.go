package check

import (
	"slices"

	"lanternwick.org/wick/audit/record"
)

// nextBoot is the first look at a router's disk after a claim was saved, unless
// the disk was replaced first.
func (h *history) nextBoot(router int, held record.Holding) *record.Census {
	for _, c := range h.censuses[router] {
		if c.Occasion == record.Booted && c.Begin > held.End {
			if h.diskReplaced(router, held.Begin, c.End) {
				break
			}
			return c
		}
	}
	return nil
}

// savedIsOnDisk cannot tell which friend acknowledged a claim, so it judges
// those of which all friends' disks were seen.
func savedIsOnDisk(h *history, v *Verdict) {
	for _, held := range h.saved() {
		if boot := h.nextBoot(held.Router, held); boot != nil {
			_, listed := boot.Own[held.Host]
			v.judge(listed, held.End, "router %d started without its block %s", held.Router, held.Host)
		}
		var boots []*record.Census
		for _, friend := range h.friends(held.Router) {
			boots = append(boots, h.nextBoot(friend, held))
		}
		if !slices.Contains(boots, nil) {
			kept := slices.ContainsFunc(boots, func(c *record.Census) bool { return has(c, held) })
			v.judge(kept, held.End, "no friend of router %d had %s on its disk", held.Router, held.Host)
		}
	}
}

func savedIsKept(h *history, v *Verdict) {
	for _, held := range h.saved() {
		var lacking []int
		for router := range h.Routers {
			if c := h.final[router]; c == nil || !has(c, held) {
				lacking = append(lacking, router)
			}
		}
		v.judge(lacking == nil, held.End, "routers %v lack router %d's claim on %s", lacking, held.Router, held.Host)
	}
}

func claimsAgree(h *history, v *Verdict) {
	for _, c := range h.Censuses {
		for host, claim := range c.Claims {
			for _, held := range h.holdings[host] {
				if from := c.Begin - repairLimit; held.Saved && held.End <= from && h.joined(c.Router, held.Router, from, c.End) {
					v.judge(!held.Claim.Beats(claim), c.End, "router %d has not taken router %d's claim on %s", c.Router, held.Router, host)
				}
			}
		}
	}
	for _, c := range h.final {
		for host := range h.holdings {
			if best := h.best(host, never); !h.diskReplaced(best.Router, best.Begin, never) || best.Saved {
				v.judge(c.Claims[host] == best.Claim, c.End, "router %d ends with %v on %s, not %v", c.Router, c.Claims[host], host, best.Claim)
			}
		}
	}
}

func standingIsTold(h *history, v *Verdict) {
	for host := range h.holdings {
		best := h.best(host, never)
		for router, held := range h.holders(host, never) {
			c := h.final[router]
			if c == nil {
				continue
			}
			own, listed := c.Own[host]
			switch {
			case !listed && h.diskReplaced(router, held.Begin, never):
			case held.Claim == best.Claim:
				v.judge(own == record.OwnBlock{Saved: true, Reachable: true}, c.End, "router %d holds the best claim on %s, and says %+v", router, host, own)
			default:
				v.judge(own.Superseded && !own.Reachable, c.End, "router %d has lost %s, and says %+v", router, host, own)
			}
		}
	}
}

// caughtUpIsTrue asks for the claims that the router had been seen with, or had
// had time to learn, before it went down, if their owner has been joined to it
// since it came up.
func caughtUpIsTrue(h *history, v *Verdict) {
	saved := h.saved()
	for router, censuses := range h.censuses {
		due := make([]record.Time, len(saved))
		for i, held := range saved {
			due[i] = min(h.knownSince(router, held), h.joinedLongEnough(router, held.Router, held.End))
		}
		for _, c := range censuses {
			if c.Occasion != record.CaughtUp {
				continue
			}
			up := h.lastUp(router, c.Begin)
			for i, held := range saved {
				if due[i] < up && h.joined(router, held.Router, up, c.End) {
					v.judge(has(c, held), c.End, "router %d lacks router %d's claim on %s", router, held.Router, held.Host)
				}
			}
		}
	}
}

func (h *history) lastUp(router int, before record.Time) (at record.Time) {
	for _, f := range h.faults[router] {
		if f.Kind == record.Up && f.At <= before {
			at = f.At
		}
	}
	return at
}
