package node_test

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestADepotServesACrowdBehindOneEntry(t *testing.T) {
	long.Test(t)
	c := newCrowdedSite(t, 1)
	var all []*nodemesh.Fetch
	for range 15 * 12 {
		all = append(all, c.Routers[8].Fetch(c.block, 50))
		c.Run(time.Second / 15)
	}
	c.Run(15 * time.Second)
	if late := slices.DeleteFunc(all, func(f *nodemesh.Fetch) bool { return f.Body.Len() >= 50<<10 }); len(late) > 0 {
		t.Errorf("%d pages are late, and %d routers keep a depot", len(late), len(c.keepers()))
	}
}

// The entry's line carries under five pages a second, which its router has not been told.
func TestACrowdIsServedThoughAReaderHasDrawnANarrowEntry(t *testing.T) {
	long.Test(t)
	c := newCrowdedSite(t, 1)
	reader := c.Routers[8]
	c.DoorOwner(reader.Node.Entries()[0]).ByteTime = 4 * time.Microsecond
	var all []*nodemesh.Fetch
	for i := range 15 * 30 {
		all = append(all, reader.Fetch(c.block, 50))
		c.Routers[9+i%7].Fetch(c.block, 50)
		c.Run(time.Second / 15)
	}
	var breach error
	for i := 0; i < len(all) && breach == nil; i++ {
		breach = all[i].Late()
	}
	knownbug.Expect(t, "crowds-plan-fails", breach)
}
