package flow

import (
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/route"
)

// arrivals adds a download of 1 MiB every so many milliseconds, for as long as it carries all.
func (c *chain) arrivals(every, count int, all ...*transfer) (added []*transfer) {
	for range count {
		added = append(added, c.transfer(1<<20, 1<<20))
		c.carry(every, append(all, added...)...)
	}
	return added
}

func TestALongDownloadEndsThoughShorterOnesKeepALinkFull(t *testing.T) {
	c := newChain()
	long := c.transfer(5<<20, 5<<20)
	if c.arrivals(750, 34, long); long.got != long.size {
		t.Errorf("after 25 s it has %d bytes", long.got)
	}
}

func TestAShorterDownloadPassesALongOneThatIsNotYetDue(t *testing.T) {
	c := newChain()
	long := c.transfer(5<<20, 5<<20)
	c.carry(500, long)
	if short := c.arrivals(950, 1, long)[0]; short.got != short.size {
		t.Errorf("it has %d bytes", short.got)
	}
}

func TestAnOverloadedLinkFinishesShorterDownloadsFirst(t *testing.T) {
	c := newChain()
	backlog := c.downloads(30, 4<<20)
	c.carry(37_000, backlog...)
	if short := c.arrivals(950, 1, backlog...)[0]; short.got != short.size {
		t.Errorf("it has %d bytes", short.got)
	}
}

func TestARunOfTransfersDoesNotGoBeforeAShorterDownload(t *testing.T) {
	c := newChain()
	run := c.transfer(200_000, 200_000)
	c.carry(1000, run)
	run.near.Expect(4 << 20)
	for range 12 { // it is slow, and so becomes overdue
		run.size += 10_000
		c.carry(1000, run)
	}
	run.size += 3 << 20
	if short := c.arrivals(950, 1, run)[0]; short.got != short.size {
		t.Errorf("it has %d bytes", short.got)
	}
}

func TestARunEndsWithARest(t *testing.T) {
	c := newChain()
	long := c.transfer(200_000, 200_000)
	c.carry(1000, long)
	long.near.Expect(500_000)
	long.size += 500_000
	c.carry(7000, long)
	long.near.Expect(5 << 20)
	long.size += 5 << 20
	if c.arrivals(750, 34, long); long.got != long.size {
		t.Errorf("after 25 s it lacks %d bytes", long.size-long.got)
	}
}

// toward has one friend as the only way.
type toward struct {
	chainRoutes
	friend route.Friend
}

func (r toward) Route(claim.Address, []route.Hop) route.Route {
	return route.Route{Hops: []route.Hop{{Friend: r.friend}}}
}

func TestLinksRankByTheirDownloadsUnlessTheRouterCarriesBulk(t *testing.T) {
	c := newChain()
	s, buf := c.switches[1], make([]byte, 1400)
	begin := func(friend route.Friend, size uint64) {
		s.Routes = toward{friend: friend}
		end := s.Open(claim.Address{1}, Options{})
		end.Expect(size)
		end.Write(make([]byte, end.Room()))
		for range 8 {
			s.Fill(friend, buf)
		}
	}
	begin(ahead, 5<<20)
	begin(back, 1<<20)
	if s.Urgency(back) >= s.Urgency(ahead) {
		t.Error("the longer download ranks as high as one that is due sooner")
	}
	if begin(ahead, 100<<20); s.Urgency(back) != s.Urgency(ahead) {
		t.Error("the link with bulk does not take turns with the other")
	}
}
