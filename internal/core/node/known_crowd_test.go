package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestShelvesServeACrowdBehindOneEntry(t *testing.T) {
	c := newCrowdedSite(t, 1)
	var all []*nodemesh.Fetch
	for range 15 * 12 {
		all = append(all, c.Routers[8].Fetch(c.block, 50))
		c.Run(time.Second / 15)
	}
	c.Run(15 * time.Second)
	var breach error
	if late := slices.DeleteFunc(all, func(f *nodemesh.Fetch) bool { return f.Body.Len() >= 50<<10 }); len(late) > 0 {
		breach = fmt.Errorf("%d pages are late, and %d routers keep shelves", len(late), len(c.keepers()))
	}
	knownbug.Expect(t, "one-entry-opens-no-shelves", breach)
}
