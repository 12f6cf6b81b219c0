package engine

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/owner"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/virtual"
)

// The processor is slow and the pages are small, so that an overload takes little real time.
const (
	turnCost, packetCost = 200 * time.Microsecond, 100 * time.Microsecond
	smallPage            = 20 << 10
	pageDeadline         = 5 * time.Second
)

// sharedCore runs whole nodes, each behind its admission, on one processor in virtual time.
// It is e2e's BenchmarkOverload with a result that no machine's speed changes.
type sharedCore struct {
	loop      sched.Loop
	tenants   []*tenant
	queue     []*tenant // those that wait for the processor
	busyUntil time.Duration
	serving   sched.Task
}

type tenant struct {
	core      *sharedCore
	address   netip.AddrPort
	node      *node.Node
	block     claim.Address
	admission admission
	fetches   []*pageFetch
	socket    []func(now time.Duration)
	alarm     sched.Task
	alarmAt   time.Duration
	buffer    [tunnel.MaxDatagram]byte
}

type pageFetch struct {
	place    *place
	block    claim.Address
	deadline time.Duration
	stream   *session.Stream
	got      int
	finished *int
}

func newSharedCore(t *testing.T, routers int) *sharedCore {
	c := &sharedCore{}
	c.serving.Run = c.serve
	for i := range routers {
		r := &tenant{core: c, address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(1+i))}
		var err error
		r.node, err = node.New(0, node.Config{
			Secret: [32]byte{1, byte(i)}, Rand: rand.NewChaCha8([32]byte{byte(i)}), Store: directory.NewMemoryStore(), Wire: r,
			Save: func([]byte) {}, Unix: func() int64 { return 1e9 + int64(c.loop.Now()/time.Second) },
			Published: func(claim.Address, session.Service) bool { return true },
			Accept: func(s *session.Stream) {
				_, _ = s.Write(make([]byte, smallPage)) // the reader counts
				s.Close()
			},
		})
		check(t, err)
		r.alarm.Run, c.tenants = r.wake, append(c.tenants, r)
	}
	for i, r := range c.tenants {
		for id, step := range []int{1, 5, routers - 5, routers - 1} {
			friend := (i + step) % routers
			r.node.SetFriend(0, tunnel.PeerID(id), node.TunnelKey([32]byte{1, byte(friend)}).Public(), []netip.AddrPort{c.tenants[friend].address})
		}
		serving := claim.ServingKey{2, byte(i)}
		held := claim.BlockKey{3, byte(i)}.Sign(claim.NetworkNamed(""), 1, serving)
		r.block = held.Address(claim.NetworkNamed(""))
		r.node.Hold(0, owner.Holding{Claim: held, Key: serving, Legs: 2})
		r.wake()
	}
	virtual.Pass(&c.loop, 30*time.Second)
	return c
}

func (c *sharedCore) serve() {
	r := c.queue[0]
	c.queue, c.busyUntil = c.queue[1:], c.loop.Now()+turnCost
	r.turn(c.loop.Now())
	if len(c.queue) > 0 {
		c.loop.At(&c.serving, c.busyUntil)
	}
}

func (r *tenant) wake() {
	if c := r.core; !slices.Contains(c.queue, r) {
		c.queue = append(c.queue, r)
		c.loop.At(&c.serving, c.busyUntil)
	}
}

func (r *tenant) Buffer() []byte { return r.buffer[:] }

func (r *tenant) Send(to netip.AddrPort, datagram []byte) {
	r.core.busyUntil += packetCost
	friend, sent := r.core.tenants[to.Port()-1], r.core.loop.Now()
	datagram = slices.Clone(datagram)
	friend.socket = append(friend.socket, func(now time.Duration) { friend.node.Tunnels().ReceiveAfter(now, now-sent, r.address, datagram) })
	if !tunnel.IsPatient(datagram) {
		friend.wake()
	}
}

func clockAt(now time.Duration) time.Time { return time.Unix(1, 0).Add(now) }

func (r *tenant) turn(now time.Duration) {
	if now >= r.alarmAt {
		r.admission.rang(now-r.alarmAt, clockAt(now))
	}
	socket := r.socket
	r.socket = nil
	for _, receive := range socket {
		receive(now)
	}
	r.node.Flush(now)
	r.fetches = slices.DeleteFunc(r.fetches, func(f *pageFetch) bool { return r.tend(f, now) })
	r.node.Flush(now)
	r.alarmAt = r.node.Deadline()
	r.core.loop.At(&r.alarm, max(r.alarmAt, now+1))
}

// tend does what a conn and its program would, and reports whether the fetch is over.
func (r *tenant) tend(f *pageFetch, now time.Duration) (over bool) {
	var err error
	if len(f.place.verdict) > 0 {
		if err = <-f.place.verdict; err == nil {
			f.stream = r.node.Dial(now, claim.Link{Block: f.block}, session.Service{Kind: session.TCP, Port: 80}, []byte("GET"))
		}
	}
	for n := 1; f.stream != nil && n > 0 && err == nil; f.got += n {
		n, err = f.stream.Read(r.buffer[:])
	}
	over = err != nil || now > f.deadline
	if over || f.stream != nil && f.stream.HasPage() {
		r.admission.leave(f.place, clockAt(now))
	}
	if errors.Is(err, io.EOF) && f.got == smallPage && now <= f.deadline {
		*f.finished++
		f.stream.Close()
	} else if over && f.stream != nil {
		f.stream.Abort()
	}
	return over
}

// offer returns the pages a second that were finished in time.
func (c *sharedCore) offer(perSecond, seconds int) int {
	finished, random := 0, rand.New(rand.NewPCG(1, 1))
	for range perSecond * seconds {
		virtual.Pass(&c.loop, time.Second/time.Duration(perSecond))
		r, now := c.tenants[random.IntN(len(c.tenants))], c.loop.Now()
		r.fetches = append(r.fetches, &pageFetch{
			place: r.admission.ask(claim.Link{}, clockAt(now)), block: c.tenants[random.IntN(len(c.tenants))].block, deadline: now + pageDeadline, finished: &finished,
		})
		r.wake()
	}
	virtual.Pass(&c.loop, pageDeadline)
	return finished / seconds
}

func TestRoutersThatShareACoreKeepFinishingPagesInAnOverload(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const bearable = 40
	c := newSharedCore(t, 30)
	began := c.loop.Now()
	before, during, after := c.offer(bearable, 3), c.offer(7*bearable, 12), c.offer(bearable, 3)
	t.Logf("%d, %d and %d pages a second", before, during, after)
	if min(before, after) < bearable*95/100 || during < bearable {
		t.Error("too few were finished")
	}
	for i, r := range c.tenants {
		for id := range tunnel.PeerID(4) {
			if info := r.node.Tunnels().Info(c.loop.Now(), id); info.Since > began {
				t.Errorf("router %d lost tunnel %d", i, id)
			}
		}
	}
}

func TestStarvedRoutersAnswerEveryPage(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const offered = 200
	var breach error
	if finished := newSharedCore(t, 30).offer(offered, 6); finished < offered {
		breach = fmt.Errorf("%d of %d pages a second were finished in time", finished, offered)
	}
	knownbug.Expect(t, "starved-routers-refuse-and-reset", breach)
}
