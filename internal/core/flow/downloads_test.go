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
	c.expectToPass(t, long...)
}

// expectToPass adds a download of 1 MiB, which must have the link to itself beside the others.
func (c *chain) expectToPass(t *testing.T, others ...*transfer) {
	t.Helper()
	short := c.transfer(1<<20, 1<<20)
	if c.carry(950, append(others, short)...); short.got != short.size {
		t.Errorf("it has %d bytes", short.got)
	}
}

func TestAShorterDownloadPassesALongOneThatHasJustBegun(t *testing.T) {
	c := newChain()
	long := c.transfer(5<<20, 5<<20)
	c.carry(500, long)
	c.expectToPass(t, long)
}

func TestAnOverloadedLinkFinishesShorterDownloadsFirst(t *testing.T) {
	c := newChain()
	backlog := c.downloads(30, 4<<20)
	c.carry(37_000, backlog...)
	c.expectToPass(t, backlog...)
}

func TestARunOfTransfersDoesNotGoBeforeAShorterDownload(t *testing.T) {
	c := newChain()
	run := c.transfer(200_000, 200_000)
	c.carry(1000, run)
	run.near.Expect(4 << 20)
	for range 12 {
		run.size += 10_000
		c.carry(1000, run)
	}
	run.size += 3 << 20
	c.expectToPass(t, run)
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
