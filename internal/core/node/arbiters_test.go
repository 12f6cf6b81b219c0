package node_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/arbiter"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// A court is a mesh of doors, with a first holder and a follower that count the same arbiters.
type court struct {
	*nodemesh.Mesh
	first, follower *nodemesh.Router
	signpost        claim.BlockKey
	question        arbiter.Question
	withheld        bool // the follower gets no message of the directory
	onLine          int  // bytes that its friends and it have sent each other, with the headers of IPv6 and UDP
}

func newCourt(t *testing.T, size, arbiters int, prepare func(*nodemesh.Mesh)) *court {
	c := &court{Mesh: nodemesh.New(t, size, 1)}
	c.first, c.follower, c.signpost = c.Routers[0], c.Routers[size/2], c.Secret()
	for _, r := range c.Routers {
		r.Adjust = func(config *node.Config) {
			config.Hiding.ForceDoor, config.Wire = true, meter{r, c}
			if r == c.follower {
				config.Intercept = func(h tunnel.Handler) tunnel.Handler { return withholding{h, c} }
			}
		}
	}
	if prepare != nil {
		prepare(c.Mesh)
	}
	c.Start().Run(time.Minute)
	c.question = arbiter.Question{Doors: c.first.Node.RememberedDoors()[:arbiters], Many: arbiters/2 + 1, About: []claim.Address{c.signpost.Address(nodemesh.Network)}}
	return c
}

type meter struct {
	*nodemesh.Router
	c *court
}

func (m meter) Send(to netip.AddrPort, datagram []byte) {
	if m.Router == m.c.follower || int(to.Port())-1000 == m.c.follower.Number {
		m.c.onLine += len(datagram) + 48
	}
	m.Router.Send(to, datagram)
}

type withholding struct {
	tunnel.Handler
	c *court
}

func (h withholding) Deliver(now time.Duration, p tunnel.PeerID, payload []byte) {
	if parts, _ := node.SplitPayload(payload); h.c.withheld && len(parts.Directory) > 0 {
		parts.Directory = nil
		payload = parts.Append(nil)
	}
	h.Handler.Deliver(now, p, payload)
}

func (c *court) ask(r *nodemesh.Router) arbiter.Verdict {
	q := c.question
	q.Leasing = r == c.follower
	defer r.Flush()
	return r.Node.AskArbiters(c.Loop.Now(), q)
}

// leased has the follower ask for a time, and returns the share of it in which that had a lease.
func (c *court) leased(length time.Duration, meanwhile func()) float64 {
	const every = 250 * time.Millisecond
	had := 0
	for range length / every {
		if v := c.ask(c.follower); v.Agreed && v.Age < arbiter.Lease {
			had++
		}
		if meanwhile != nil {
			meanwhile()
		}
		c.Run(every)
	}
	return float64(had) / float64(length/every)
}

func (c *court) post(key claim.BlockKey, version uint64, at *nodemesh.Router) {
	h := c.Holding(key, version, 1)
	at.Node.Directory().Offer(at.Node.Unheld(h.Claim, h.Key))
	at.Flush()
}

func (c *court) isClear() bool {
	v := c.ask(c.first)
	return v.Agreed && v.Wait <= 0
}

func TestAFollowerFromWhichARecordIsWithheldHasNoLeaseOnceThatCounts(t *testing.T) {
	long.Test(t)
	for _, addresses := range []int{1, 3000} {
		c := newCourt(t, 8, 5, nil)
		for len(c.question.About) < addresses {
			secret := c.Secret()
			c.question.About = append(c.question.About, claim.Address(secret[:]))
		}
		if c.leased(5*time.Second, nil); c.leased(20*time.Second, nil) < 1 {
			t.Fatalf("with %d addresses, the follower lacks a lease", addresses)
		}
		c.withheld = true
		c.post(c.signpost, 1, c.first)
		c.Run(time.Second)
		counted := false
		c.leased(30*time.Second, func() {
			if counted = counted || c.isClear(); counted && c.ask(c.follower).Age < arbiter.Lease {
				t.Fatalf("with %d addresses, the signpost counts while the follower has a lease", addresses)
			}
		})
		if !counted {
			t.Errorf("with %d addresses, the signpost never counts", addresses)
		}
	}
}

func TestARecordWaitsOnlyForLeasesThatMayHaveBeenGranted(t *testing.T) {
	long.Test(t)
	c := newCourt(t, 8, 3, nil)
	c.post(c.signpost, 1, c.first)
	c.Run(time.Second)
	c.Must("the signpost counts against a follower that has not asked", 2*time.Second, c.isClear)

	c.leased(5*time.Second, nil)
	restarted := c.Loop.Now()
	for _, door := range c.question.Doors {
		r := c.DoorOwner(door)
		r.Kill()
		r.Start()
	}
	c.post(c.signpost, 2, c.first)
	c.Must("the first holder has the next", 5*time.Second, func() bool {
		name, _ := c.first.Node.Directory().Name(c.question.About[0])
		return name.Version() == 2
	})
	if c.Must("that counts", time.Minute, c.isClear); c.Loop.Now()-restarted < arbiter.Lease {
		t.Errorf("doors that have restarted keep their leases for only %v", c.Loop.Now()-restarted)
	}
}

func TestAnArbiterThatHasLostRecordsAgreesToNothing(t *testing.T) {
	long.Test(t)
	c := newCourt(t, 8, 1, nil)
	c.question.Doors = []claim.Address{c.Routers[2].Node.Door().Address()}
	c.Routers[3].Kill() // so that it cannot recover
	c.leased(20*time.Second, nil)
	c.Routers[2].Node.Directory().NoteLoss() // its door stays open until a review
	if c.leased(arbiter.Lease, nil); c.leased(10*time.Second, nil) > 0 {
		t.Error("the follower has a lease")
	}
}

func TestAFloodOfClaimsStopsNoLoneFollower(t *testing.T) {
	long.Heavy(t)
	c := newCourt(t, 8, 7, nil)
	c.leased(5*time.Second, nil)
	if share := c.leased(30*time.Second, func() {
		for range 10 { // 40 a second
			c.post(c.Secret(), 1, c.Routers[c.Rand.IntN(len(c.Routers))])
		}
	}); share < 1 {
		t.Errorf("it has a lease for %.1f%% of the time", 100*share)
	}
}

// costOfAsking returns the gigabytes a month that a follower with 15 arbiters pays on its line, and fails unless it keeps its lease.
func costOfAsking(t *testing.T, oneWay time.Duration, loss float64) float64 {
	const length, month = 10 * time.Minute, 31 * 24 * time.Hour
	c := newCourt(t, 18, 15, func(m *nodemesh.Mesh) {
		follower := m.Routers[9]
		follower.Delay, m.Loss = oneWay, map[[2]int]float64{}
		for _, friend := range follower.Friends {
			m.Loss[[2]int{9, friend}], m.Loss[[2]int{friend, 9}] = loss, loss
		}
	})
	c.onLine = 0
	c.Run(length)
	idle := c.onLine
	c.leased(10*time.Second, nil)
	c.onLine = 0
	share := c.leased(length, nil)
	gigabytes := float64(c.onLine-idle) * float64(month/length) / 1e9
	if t.Logf("with %v each way and a loss of %v, it has a lease for %.2f%% of the time, for %.2f GB a month", oneWay, loss, 100*share, gigabytes); share < 0.995 {
		t.Fail()
	}
	return gigabytes
}

const longLine, lossyLine = 300 * time.Millisecond, 0.04

func TestALoneFollowerKeepsItsLeaseForUnderAGigabyteAMonth(t *testing.T) {
	long.Heavy(t)
	if max(costOfAsking(t, 0, 0), costOfAsking(t, longLine, 0), costOfAsking(t, 0, lossyLine)) > 1 {
		t.Fail()
	}
}

func TestAskingCostsNoMoreOnALineThatIsLongAndLossy(t *testing.T) {
	long.Heavy(t)
	var breach error
	if gigabytes := costOfAsking(t, longLine, lossyLine); gigabytes > 1 {
		breach = fmt.Errorf("it costs %.2f GB a month", gigabytes)
	}
	knownbug.Expect(t, "asking-can-cost-over-a-gigabyte", breach)
}

// visitAfterFreeze returns whether a visitor who comes after a pause of the holder's machine is known to have come by a new way.
func visitAfterFreeze(t *testing.T, length time.Duration, prepare func(holder *nodemesh.Router)) (isNew bool) {
	m := nodemesh.New(t, 8, 1)
	holder, newest := m.Routers[0], time.Duration(0)
	holder.Adjust = func(c *node.Config) { c.NewWay = func(began time.Duration) { newest = began } }
	m.Start()
	block := holder.Claim(2)
	prepare(holder)
	m.Run(time.Minute)
	nodemesh.PagesArrive(m.Routers[4], holder, block, 1)
	m.Run(3 * time.Second)
	stopped := m.Loop.Now()
	holder.Freeze(length)
	m.Routers[5].Fetch(block, 1).From(holder, nodemesh.Promised)
	return newest >= stopped
}

func TestAVisitorToAPausedRouterComesByANewWay(t *testing.T) {
	long.Test(t)
	if !visitAfterFreeze(t, arbiter.Lease/2, func(*nodemesh.Router) {}) {
		t.Error("its leases would count for that visitor")
	}
}

func TestAPauseShowsOnTunnelsThatSaveTraffic(t *testing.T) {
	long.Test(t)
	var breach error
	for length := 2 * time.Second; length < arbiter.Lease && breach == nil; length += time.Second {
		if !visitAfterFreeze(t, length, func(holder *nodemesh.Router) { holder.Node.Tunnels().SetThrifty(true) }) {
			breach = fmt.Errorf("its leases would count for a visitor after a pause of %v", length)
		}
	}
	knownbug.Expect(t, "unnoticed-pause-stretches-a-lease", breach)
}

func TestAFollowerWithManyLinksGetsItsLeaseOnANarrowLine(t *testing.T) {
	long.Test(t)
	c := newCourt(t, 8, 7, func(m *nodemesh.Mesh) { m.Routers[4].ByteTime = 125 * time.Microsecond }) // 64 kbit/s
	for range 400 {
		secret := c.Secret()
		c.question.About = append(c.question.About, claim.Address(secret[:]))
	}
	if c.leased(15*time.Second, nil); c.leased(20*time.Second, nil) < 1 {
		t.Error("it lacks one")
	}
}

func TestManyLinksDoNotDelayALease(t *testing.T) {
	long.Test(t)
	c := newCourt(t, 8, 7, func(m *nodemesh.Mesh) { m.Routers[4].ByteTime = 125 * time.Microsecond })
	c.question.About = make([]claim.Address, 4000)
	var breach error
	if c.leased(15*time.Second, nil) == 0 {
		breach = fmt.Errorf("with %d addresses, it has none within 15 s", len(c.question.About))
	}
	knownbug.Expect(t, "many-links-keep-a-slow-router-from-serving", breach)
}

func TestALongQuestionGoesToJustEnoughArbitersAtFirst(t *testing.T) {
	long.Test(t)
	c := newCourt(t, 8, 7, nil)
	c.question.About = make([]claim.Address, 1000)
	before, list := c.onLine, 1024*claim.AddressSize
	if c.leased(2*time.Second, nil) == 0 {
		t.Error("it has no lease")
	}
	if sent := c.onLine - before; sent > (c.question.Many+2)*list {
		t.Errorf("its line has carried %.1f times the list", float64(sent)/float64(list))
	}
}
