package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestShelvesServeACrowdBehindOneEntry(t *testing.T) {
	c := newCrowdedSite(t, 1)
	var all []*fetch
	for range 15 * 12 {
		all = append(all, c.routers[8].fetch(c.block, 50))
		c.run(time.Second / 15)
	}
	c.run(15 * time.Second)
	var breach error
	if late := slices.DeleteFunc(all, func(f *fetch) bool { return f.body.Len() >= 50<<10 }); len(late) > 0 {
		breach = fmt.Errorf("%d pages are late, and %d routers keep shelves", len(late), len(c.keepers()))
	}
	knownbug.Expect(t, "one-entry-opens-no-shelves", breach)
}
