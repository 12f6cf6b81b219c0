package directory

import "lanternwick.org/wick/internal/core/route"

// recovery decides when a router that has lost records has them all again.
//
// Each of them came from a friend or went to one, so it must hear every friend, however long one is off. That friend
// may have lost records too, so routers count depths as they count levels. One at depth n has all that is stored within
// n-1 hops. A router that has lost nothing is at wholeDepth. See journal/doors-of-old-disks.md.
type recovery struct {
	lacking bool
	heard   map[route.Friend]uint8 // the greatest depth at which we have had all of a friend's records
}

// NoteLoss says that the store may lack records that it once had.
func (d *Directory) NoteLoss() {
	d.recovery = recovery{lacking: true, heard: map[route.Friend]uint8{}}
	d.loop.Wake(&d.task)
}

// Lacking reports whether some records may still be missing since NoteLoss.
func (d *Directory) Lacking() bool { return d.recovery.lacking }

func (d *Directory) reviewRecovery() {
	r := &d.recovery
	if !r.lacking {
		return
	}
	for f := range d.each {
		r.heard[f.id] = max(r.heard[f.id], max(f.reached(), topLevel)-topLevel)
	}
	if d.catchUp.done() && d.depth() == wholeDepth && len(d.unwritten) == 0 {
		if *r = (recovery{}); d.config.Recovered != nil {
			d.config.Recovered()
		}
	}
}

func (d *Directory) depth() uint8 {
	depth := uint8(wholeDepth)
	for f := range d.each {
		if d.recovery.lacking && f.expected {
			depth = min(depth, d.recovery.heard[f.id]+1)
		}
	}
	return depth
}

// toldLevel is what friends hear: the level, to which a router that has caught up adds its depth.
func (d *Directory) toldLevel() uint8 {
	if !d.catchUp.done() {
		return d.catchUp.level
	}
	return topLevel + d.depth()
}
