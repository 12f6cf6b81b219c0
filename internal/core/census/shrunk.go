package census

import "lanternwick.org/wick/internal/core/route"

// Shrunk reports whether over a third of the doors that were in reach at the last count have no route now.
// Unlike CutOff it needs no Review, and takes no friend's word, so a router may ask while it catches up.
func (c *Census) Shrunk() bool {
	var hops [8]route.Hop
	had, has := 0, 0
	for _, d := range c.Known {
		if d.Missed > 0 {
			continue
		}
		had++
		if r := c.table.Route(d.Door, hops[:0]); r.Local || len(r.Hops) > 0 {
			has++
		}
	}
	return short(has, had)
}
