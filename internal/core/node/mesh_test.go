package node_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/daykey"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/owner"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/virtual"
)

const (
	networkName = "test"
	linkDelay   = 10 * time.Millisecond
	byteTime    = 400 * time.Nanosecond // 20 Mbit/s
	socketRoom  = 200                   // datagrams
)

var (
	network = claim.NetworkNamed(networkName)
	web     = session.Service{Kind: session.TCP, Port: 80}
)

// Holding saves the tests from naming package owner, so they can call a router that.
type Holding = owner.Holding

// mesh runs whole routers in virtual time.
type mesh struct {
	t       testing.TB
	loop    sched.Loop
	rand    *rand.Rand
	routers []*router
	cut     map[[2]int]bool
	loss    map[[2]int]float64
	delay   time.Duration // of every link
	sent    int           // bytes, on all links
}

type router struct {
	m       *mesh
	number  int
	friends []int
	node    *node.Node
	archive *directory.MemoryStore
	state   []byte
	dayKeys daykey.Memory
	held    []Holding
	skew    int64
	adjust  func(*node.Config)
	paused  bool
	unread  []func() // datagrams that wait in a paused router's socket

	byteTime time.Duration // on its links
	delay    time.Duration // that its line adds
	busy     map[int]time.Duration
	buffer   [tunnel.MaxDatagram]byte
	alarm    sched.Task
	requests int
}

// newMesh makes a ring with chords, or a pair.
func newMesh(t testing.TB, size int, seed uint64) *mesh {
	m := &mesh{t: t, delay: linkDelay, rand: rand.New(rand.NewPCG(seed, 1)), cut: map[[2]int]bool{}}
	for i := range size {
		r := &router{m: m, number: i, archive: directory.NewMemoryStore(), byteTime: byteTime, busy: map[int]time.Duration{}}
		r.alarm.Run = r.flush
		m.routers = append(m.routers, r)
	}
	for i, a := range m.routers {
		for _, step := range []int{1, 3} {
			if b := m.routers[(i+step)%size]; a != b && !slices.Contains(a.friends, b.number) {
				a.friends, b.friends = append(a.friends, b.number), append(b.friends, i)
			}
		}
	}
	return m
}

func (m *mesh) start() *mesh {
	for _, r := range m.routers {
		r.start()
	}
	m.run(8 * time.Second)
	return m
}

func (m *mesh) secret() (s [32]byte) {
	for i := range s {
		s[i] = byte(m.rand.Uint32())
	}
	return s
}

func identity(number int) [32]byte { return [32]byte{1, byte(number)} }

func address(number int) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(1000+number))
}

func (r *router) start() {
	m := r.m
	config := node.Config{
		Network: networkName, Secret: identity(r.number), Rand: rand.NewChaCha8(m.secret()), UplinkKbit: 20_000,
		Store: r.archive, Wire: r, State: r.state, Save: func(state []byte) { r.state = state },
		Unix:      func() int64 { return 1e9 + r.skew + int64(m.loop.Now()/time.Second) },
		Published: func(_ claim.Address, s session.Service) bool { return s == web },
		Accept:    r.serve,
		DayKeys:   r.dayKeys.Content, DayKeyDisk: &r.dayKeys,
	}
	if r.adjust != nil {
		r.adjust(&config)
	}
	var err error
	if r.node, err = node.New(m.loop.Now(), config); err != nil {
		m.t.Fatal(err)
	}
	for id := range r.friends {
		r.befriend(id)
	}
	for _, h := range r.held {
		r.node.Hold(m.loop.Now(), h)
	}
	r.flush()
}

func (r *router) befriend(id int) {
	f := r.friends[id]
	r.node.SetFriend(r.m.loop.Now(), tunnel.PeerID(id), node.TunnelKey(identity(f)).Public(), []netip.AddrPort{address(f)})
}

func (r *router) kill() {
	r.node, r.paused, r.unread = nil, false, nil
}

func (r *router) resume() {
	for _, receive := range r.unread {
		receive()
	}
	r.paused, r.unread = false, nil
	r.flush()
}

func (r *router) flush() {
	if now := r.m.loop.Now(); r.node != nil && !r.paused {
		r.node.Flush(now)
		r.m.loop.At(&r.alarm, max(r.node.Deadline(), now+100*time.Microsecond))
	}
}

func (r *router) Buffer() []byte { return r.buffer[:] }

func (r *router) Send(to netip.AddrPort, datagram []byte) {
	m, peer := r.m, r.m.routers[to.Port()-1000]
	if way := [2]int{r.number, peer.number}; m.cut[way] || m.loss[way] > 0 && m.rand.Float64() < m.loss[way] {
		return
	}
	datagram, m.sent = slices.Clone(datagram), m.sent+len(datagram)
	r.busy[peer.number] = max(r.busy[peer.number], m.loop.Now()) + time.Duration(len(datagram))*max(r.byteTime, peer.byteTime)
	receive := func() { peer.node.Receive(m.loop.Now(), address(r.number), datagram) }
	virtual.At(&m.loop, r.busy[peer.number]+m.delay+r.delay+peer.delay, func() {
		switch {
		case peer.node != nil && !peer.paused:
			receive()
			peer.flush()
		case peer.paused && len(peer.unread) < socketRoom:
			peer.unread = append(peer.unread, receive)
		}
	})
}

func (m *mesh) run(d time.Duration) { virtual.Pass(&m.loop, d) }

func (m *mesh) until(limit time.Duration, done func() bool) bool {
	return virtual.Until(&m.loop, limit, done)
}

func (m *mesh) must(what string, limit time.Duration, done func() bool) {
	m.t.Helper()
	if !m.until(limit, done) {
		m.t.Fatalf("not within %v: %s", limit, what)
	}
}

// split cuts, or with false restores, the links between routers below n and the rest.
func (m *mesh) split(n int, cut bool) {
	for a := range n {
		for b := n; b < len(m.routers); b++ {
			m.cut[[2]int{a, b}], m.cut[[2]int{b, a}] = cut, cut
		}
	}
}

func (m *mesh) holding(key claim.BlockKey, version uint64, legs int) Holding {
	serving := claim.ServingKey(m.secret())
	return Holding{Claim: key.Sign(network, version, serving), Key: serving, Legs: legs}
}

// hold serves a claim, and waits until it is saved.
func (r *router) hold(h Holding) claim.Address {
	r.m.t.Helper()
	block := h.Claim.Address(network)
	r.held = append(r.held, h)
	r.node.Hold(r.m.loop.Now(), h)
	r.flush()
	r.m.must("saved and reachable", 5*time.Second, func() bool {
		status := r.node.Block(block)
		return status.Saved && status.Reachable
	})
	r.m.run(time.Second)
	return block
}

func (r *router) claim(legs int) claim.Address {
	r.m.t.Helper()
	return r.hold(r.m.holding(r.m.secret(), 1, legs))
}

// startWithHolders starts the mesh, and has the holders serve one block. Each gives its streams to accept.
func (m *mesh) startWithHolders(accept func(holder *router, s *session.Stream), holders ...*router) (block claim.Address) {
	m.t.Helper()
	for _, r := range holders {
		r.adjust = func(config *node.Config) {
			config.Accept = func(s *session.Stream) { accept(r, s) }
		}
	}
	m.start()
	holding := m.holding(m.secret(), 1, 2)
	holding.Shared = len(holders) > 1
	for _, r := range holders {
		block = r.hold(holding)
	}
	return block
}

func (m *mesh) doorOwner(door claim.Address) *router {
	return m.routers[slices.IndexFunc(m.routers, func(r *router) bool {
		return r.node != nil && r.node.Door().Address() == door
	})]
}

// record returns what a router's directory has of a block.
func (r *router) record(block claim.Address) (record claim.Record) {
	r.m.must("the record is read", time.Second, func() bool {
		found, ok := r.node.Directory().Get(block)
		if r.flush(); ok {
			record = *found
		}
		return ok || !r.node.Directory().Has(block)
	})
	return record
}

// document is what a router answers with: its number, then bytes that depend on their offset.
func document(server, kib int) []byte {
	body := make([]byte, kib<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(body)
	body[0] = byte(server)
	return body
}

// serve reads a size in KiB, and answers with that much.
func (r *router) serve(s *session.Stream) {
	var body []byte
	s.Notify = func() {
		var request [2]byte
		if body == nil {
			if n, _ := s.Read(request[:]); n == 0 {
				return
			}
			r.requests++
			body = document(r.number, int(request[0])<<8|int(request[1]))
		}
		n, _ := s.Write(body)
		if body = body[n:]; len(body) == 0 {
			s.Notify = nil
			s.Close()
		}
	}
}

type fetch struct {
	m           *mesh
	stream      *session.Stream
	kib         int
	body        bytes.Buffer
	err         error
	began, took time.Duration
}

func (r *router) fetch(block claim.Address, kib int) *fetch {
	return r.follow(claim.Link{Block: block}, kib)
}

func (r *router) follow(link claim.Link, kib int) *fetch {
	return r.read(r.node.Dial(r.m.loop.Now(), link, web, []byte{byte(kib >> 8), byte(kib)}), kib)
}

func (r *router) read(s *session.Stream, kib int) *fetch {
	f := &fetch{m: r.m, stream: s, kib: kib, began: r.m.loop.Now()}
	buf := make([]byte, 32<<10)
	s.Notify = func() {
		for n := 1; n > 0 && f.err == nil; {
			n, f.err = s.Read(buf)
			f.body.Write(buf[:n])
		}
		if f.err != nil {
			f.took, s.Notify = r.m.loop.Now()-f.began, nil
			s.Close()
		}
	}
	r.flush()
	return f
}

func (f *fetch) done() bool { return f.err != nil }

// from checks that the whole document came from that router in time.
func (f *fetch) from(server *router, limit time.Duration) time.Duration {
	f.m.t.Helper()
	f.m.must("the fetch ends", limit, f.done)
	if !errors.Is(f.err, io.EOF) || !bytes.Equal(f.body.Bytes(), document(server.number, f.kib)) {
		f.m.t.Fatalf("fetch gave %d bytes and %v, not router %d's %d KiB", f.body.Len(), f.err, server.number, f.kib)
	}
	return f.took
}
