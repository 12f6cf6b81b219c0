package flow

import (
	"fmt"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAShortDownloadPassesLongOnesOfAnyAge(t *testing.T) {
	c := newChain()
	long := c.downloads(4, 9<<20)
	c.carry(25_000, long...)
	short := c.transfer(1<<20, 1<<20)
	if c.carry(950, append(long, short)...); short.got != short.size {
		t.Errorf("it has %d bytes", short.got)
	}
}

func TestALongDownloadEndsThoughShorterOnesKeepALinkFull(t *testing.T) {
	c := newChain()
	long := c.transfer(5<<20, 5<<20)
	all := []*transfer{long}
	for range 34 {
		all = append(all, c.transfer(1<<20, 1<<20))
		c.carry(750, all...)
	}
	var breach error
	if long.got != long.size {
		breach = fmt.Errorf("after 25 s it has %d bytes", long.got)
	}
	knownbug.Expect(t, "downloads-fail-on-home-uplinks", breach)
}
