package flow

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/route"
)

// transfer is a flow that writes so many bytes as fast as it may.
type transfer struct {
	near, far       *End
	size, sent, got int
	ended           time.Duration
	heard, silence  time.Duration // when bytes last came, and the longest gap
}

func (c *chain) transfer(size, announced int) *transfer {
	near, far := c.open()
	near.Expect(uint64(announced))
	return &transfer{near: near, far: far, size: size, heard: c.loop.Now()}
}

// carry runs the chain, whose links take 1.4 MB/s, for so many milliseconds.
func (c *chain) carry(steps int, transfers ...*transfer) {
	buf := make([]byte, localWindow)
	for range steps {
		for _, t := range transfers {
			n := min(t.near.Room(), t.size-t.sent)
			t.near.Write(buf[:n])
			t.sent += n
			if n = t.far.Read(buf); n > 0 {
				t.got, t.heard = t.got+n, c.loop.Now()
			}
			if t.got < t.size {
				t.ended, t.silence = c.loop.Now(), max(t.silence, c.loop.Now()-t.heard)
			}
		}
		c.step(1)
	}
}

func (c *chain) downloads(n, size int) (all []*transfer) {
	for range n {
		all = append(all, c.transfer(size, size))
	}
	return all
}

func TestAShorterTransferGoesFirstAtEverySize(t *testing.T) {
	for _, size := range []int{50_000, 90_000, 150_000, 300_000, 600_000} {
		c := newChain()
		all := c.downloads(20, 1<<20)
		c.carry(100, all...)
		short, began := c.transfer(size, size), c.loop.Now()
		c.carry(1000, append(all, short)...)
		if alone := time.Duration(size/1350) * time.Millisecond; short.got != size || short.ended-began > alone*11/10+10*time.Millisecond {
			t.Errorf("%d of %d bytes took %v beside downloads; alone they take %v", short.got, size, short.ended-began, alone)
		}
	}
}

func TestLongTransfersShareALink(t *testing.T) {
	c := newChain()
	pieces, film := c.downloads(3, 4<<20), c.transfer(100<<20, 100<<20)
	if c.carry(2000, append(pieces, film)...); film.got < 2000*1350*2/5 {
		t.Errorf("the longer one has %d bytes", film.got)
	}
}

func TestTheLastBytesOfAClosedFlowDoNotWaitForShorterTransfers(t *testing.T) {
	c := newChain()
	long := c.transfer(20_000, 100<<20)
	c.carry(100, long)
	all := slices.Concat(c.downloads(40, 5<<20), c.downloads(40, 1<<20), c.downloads(40, 600_000), []*transfer{long})
	c.carry(1000, all...)
	long.size += 4000
	c.carry(1, all...)
	long.near.Close()
	began := c.loop.Now()
	for !long.far.Closed() {
		c.carry(1, all[:len(all)-1]...)
	}
	if took := c.loop.Now() - began; took > time.Second || long.got+long.far.Buffered() != long.size {
		t.Errorf("the close came after %v, and %d bytes of %d", took, long.got+long.far.Buffered(), long.size)
	}
}

func TestAShortTransferOfNoAnnouncedSizeGoesBeforeLongerOnes(t *testing.T) {
	c := newChain()
	all := c.downloads(20, 600_000)
	c.carry(100, all...)
	near, far := c.open()
	upload := &transfer{near: near, far: far, size: 300_000}
	if c.carry(300, append(all, upload)...); upload.got != upload.size {
		t.Errorf("it has %d bytes", upload.got)
	}
}

func TestALaterRouterKnowsADownloadByItsFirstBytes(t *testing.T) {
	c := newChain()
	download := c.transfer(1<<20, 1<<20)
	if c.carry(3, download); download.far.Size() != download.near.Announced() || download.far.Size() <= page || download.got > 5000 {
		t.Errorf("after %d bytes the far end has size %d, not %d", download.got, download.far.Size(), download.near.Announced())
	}
}

func TestADownloadThatCallsItselfAPageSoonLosesItsPlace(t *testing.T) {
	c := newChain()
	liar := c.transfer(100<<20, 1000)
	c.carry(100, liar)
	honest := c.transfer(600_000, 600_000)
	if c.carry(500, liar, honest); honest.got != honest.size {
		t.Errorf("the honest one has %d bytes, and the liar %d", honest.got, liar.got)
	}
}

func TestEqualDownloadsEndOneByOneAndThoseThatWaitGetATrickle(t *testing.T) {
	c := newChain()
	all := c.downloads(6, 1<<20)
	c.carry(2600, all...)
	for i, d := range all {
		if done := d.got == d.size; done != (i < 3) || d.silence > 1100*time.Millisecond || i > 3 && d.got > 8000 {
			t.Errorf("download %d has %d bytes, and was silent for %v", i, d.got, d.silence)
		}
	}
}

func TestInALastingOverloadANewcomerIsQuick(t *testing.T) {
	c := newChain()
	all := c.downloads(30, 1<<20)
	c.carry(6000, all...)
	newcomer := c.transfer(1<<20, 1<<20)
	if c.carry(1700, append(all, newcomer)...); newcomer.got != newcomer.size {
		t.Errorf("it has %d bytes", newcomer.got)
	}
}

func TestAPingDoesNotOvertakeABranchThatWasStartedBeforeIt(t *testing.T) {
	c := newChain()
	near, far := c.open()
	var branches []*End
	far.OnBranch = func(e *End) { branches = append(branches, e) }
	for range 50 {
		near.Branch().Write(make([]byte, 20))
	}
	for near.Write([]byte("ping")); far.Buffered() == 0; {
		c.step(1)
	}
	if len(branches) != 50 || slices.ContainsFunc(branches, func(e *End) bool { return !e.Heard() }) {
		t.Error("the ping came first")
	}
}

func TestAGaugeTellsOnlyTheOpenerTheNarrowestUplink(t *testing.T) {
	for want, uplinks := range map[int][3]int{10: {100, 10, 25}, 4: {25, 1000, 4}, WideEnough: {1000, 100, 1000}} {
		c := newChain()
		for i, s := range c.switches {
			s.UplinkMbit = uplinks[i]
		}
		near, far := c.open()
		for _, e := range []*End{near, far} {
			e.Gauge()
			e.Write([]byte("hello"))
		}
		if c.step(5); near.Width() != want || far.Width() != 0 {
			t.Errorf("%v: the opener has %d, and the door %d", uplinks, near.Width(), far.Width())
		}
	}
}

// twoWays has a second friend that is a little worse than the first.
type twoWays struct{ chainRoutes }

func (twoWays) Route(claim.Address, []route.Hop) route.Route {
	return route.Route{Hops: []route.Hop{{Friend: ahead, Metric: 20}, {Friend: back, Metric: 26}}}
}

func TestAClearPathGoesRoundPagesButNotRoundDownloads(t *testing.T) {
	for size, want := range map[int]route.Friend{60_000: back, 1 << 20: ahead} {
		c := newChain()
		all := c.downloads(8, size)
		c.carry(50, all...)
		s := c.switches[0]
		s.Routes = twoWays{}
		steered, _, _ := s.Open(claim.Address{1}, Options{Path: Clear}).Link()
		if best, _, _ := s.Open(claim.Address{1}, Options{}).Link(); steered != want || best != ahead {
			t.Errorf("behind transfers of %d bytes, a clear path takes friend %d and the best %d", size, steered, best)
		}
	}
}

func TestAFriendThatIsBehindGetsPagesAndOnlyTricklesOfDownloads(t *testing.T) {
	c := newChain()
	long, short := c.transfer(1<<20, 1<<20), c.transfer(50_000, 50_000)
	c.carry(20, long)
	long.near.Write(make([]byte, long.near.Room()))
	short.near.Write(make([]byte, short.size))
	sent := func() (bytes int) {
		for n, buf := 1, make([]byte, 1400); n > 0; bytes += n {
			n = c.switches[0].FillUrgent(ahead, buf)
		}
		return bytes
	}
	if n := sent(); n < short.size || n > short.size*21/20 {
		t.Errorf("%d bytes left for a page of %d", n, short.size)
	}
	c.loop.Advance(c.loop.Now() + time.Second)
	if n := sent(); n < trickleSize || n > 5*trickleSize {
		t.Errorf("%d bytes left a second later", n)
	}
}
