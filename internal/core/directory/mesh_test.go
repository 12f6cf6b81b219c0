package directory

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

var network = claim.NetworkNamed("test")

// record makes a record that trusting accepts. Variants tie in version and sequence.
func record(block int, version uint64, sequence uint32, variant byte) *claim.Record {
	r := &claim.Record{Claim: claim.Claim{1}}
	binary.BigEndian.PutUint64(r.Claim[1:], uint64(block))
	binary.BigEndian.PutUint64(r.Claim[33:], version)
	binary.BigEndian.PutUint32(r.Beacon[:], sequence)
	r.Claim[41], r.Beacon[100] = variant/4, variant%4
	return r
}

func forged(r *claim.Record) *claim.Record {
	r.Beacon[claim.BeaconSize-1] = 1
	return r
}

func blockOf(r *claim.Record) claim.Address { return r.Claim.Address(network) }

type trusting struct{ claim.Signatures }

func (trusting) Signed(_ claim.Network, r *claim.Record) bool {
	return r.Beacon[claim.BeaconSize-1] == 0
}

func filled(blocks int) *MemoryStore {
	records := make([]*claim.Record, blocks)
	for i := range records {
		records[i] = record(i, 1, 1, 0)
	}
	s := NewMemoryStore()
	s.Preload(network, records...)
	return s
}

// mesh runs directories over links that behave like tunnels, on one clock.
type mesh struct {
	testing.TB
	rand    *rand.Rand
	now     time.Duration
	routers []*router
	links   []*link
	watch   func() // runs after every step
}

type router struct {
	*Directory // nil while it is off
	store      *MemoryStore
	loop       *sched.Loop
	ends       []*end
	paused     bool
	changed    map[claim.Address]int
	replaced   int
}

type link struct {
	ends      [2]*end
	delay     time.Duration
	up, begun bool
}

// end is one side of a link. One without a router is played by the test.
type end struct {
	link     *link
	router   *router
	id       route.Friend
	other    *end
	woken    bool
	incoming []payload
	hear     func(*Message)
}

type payload struct {
	at    time.Duration
	bytes []byte
}

func newMesh(t testing.TB, seed uint64) *mesh {
	return &mesh{TB: t, rand: rand.New(rand.NewPCG(seed, 0))}
}

func (m *mesh) add(store *MemoryStore) *router {
	r := &router{store: store}
	m.routers = append(m.routers, r)
	m.start(r)
	return r
}

func (m *mesh) start(r *router) {
	r.loop, r.changed, r.paused = &sched.Loop{}, map[claim.Address]int{}, false
	r.loop.Advance(m.now)
	r.Directory = New(Config{
		Network: network, Store: r.store, Verifier: trusting{}, Loop: r.loop, Rand: rand.NewChaCha8([32]byte{byte(m.rand.Uint64())}),
		Wake:     func(f route.Friend) { r.ends[f].woken = true },
		Changed:  func(block claim.Address) { r.changed[block]++ },
		Replaced: func(claim.Address) { r.replaced++ },
	})
	for _, e := range r.ends {
		r.Expect(e.id)
	}
}

func (m *mesh) kill(r *router) {
	for _, e := range r.ends {
		m.cut(e.link)
		e.link.begun = false
	}
	r.Directory = nil
}

// befriend makes a link that is down. b may be nil.
func (m *mesh) befriend(a, b *router, delay time.Duration) *link {
	l := &link{delay: delay}
	for i, r := range []*router{a, b} {
		l.ends[i] = &end{link: l, router: r}
		if r != nil {
			l.ends[i].id, r.ends = route.Friend(len(r.ends)), append(r.ends, l.ends[i])
			r.Expect(l.ends[i].id)
		}
	}
	l.ends[0].other, l.ends[1].other = l.ends[1], l.ends[0]
	m.links = append(m.links, l)
	return l
}

func (m *mesh) join(a, b *router, delay time.Duration) *link {
	l := m.befriend(a, b, delay)
	m.connect(l)
	return l
}

func (m *mesh) connect(l *link) {
	for _, e := range l.ends {
		if l.up || e.router != nil && e.router.Directory == nil {
			return
		}
	}
	for _, e := range l.ends {
		if !l.begun {
			e.incoming = nil
		}
		if e.router != nil {
			e.router.Up(e.id, !l.begun)
		}
	}
	l.up, l.begun = true, true
}

func (m *mesh) cut(l *link) {
	for _, e := range l.ends {
		if l.up && e.router != nil {
			e.router.Down(e.id)
		}
	}
	l.up = false
}

func (m *mesh) say(e *end, messages ...Message) {
	for _, message := range messages {
		e.other.incoming = append(e.other.incoming, payload{m.now + e.link.delay, message.Append(nil)})
	}
}

const (
	step = 5 * time.Millisecond
	// 9 payloads of this size in a step are 10 Mbit/s.
	payloadSize, payloadsPerStep = 700, 9
)

func (m *mesh) run(d time.Duration) { m.until(d, func() bool { return false }) }

// until returns how long it took for done to hold, or limit.
func (m *mesh) until(limit time.Duration, done func() bool) time.Duration {
	began := m.now
	for m.now-began < limit && !done() {
		m.now += step
		for _, r := range m.routers {
			if r.Directory != nil && !r.paused {
				r.loop.Advance(m.now)
			}
		}
		for _, l := range m.links {
			m.deliver(l.ends[0])
			m.deliver(l.ends[1])
		}
		for _, r := range m.routers {
			m.flush(r)
		}
		if m.watch != nil {
			m.watch()
		}
	}
	return m.now - began
}

func (m *mesh) within(limit time.Duration, what string, done func() bool) time.Duration {
	m.Helper()
	took := m.until(limit, done)
	if !done() {
		m.Fatalf("not within %v: %s", limit, what)
	}
	return took
}

func (m *mesh) deliver(e *end) {
	for e.link.up && len(e.incoming) > 0 && e.incoming[0].at <= m.now && (e.router == nil || !e.router.paused) {
		batch := pop(&e.incoming).bytes
		if e.router != nil {
			if err := e.router.Receive(e.id, batch); err != nil && e.other.router != nil {
				m.Fatal("between honest routers: ", err)
			}
		}
		for e.hear != nil && len(batch) > 0 {
			var message Message
			batch, _ = message.Cut(batch)
			e.hear(&message)
		}
	}
}

func (m *mesh) flush(r *router) {
	if r.Directory == nil || r.paused {
		return
	}
	for r.Poll(); r.loop.Deadline() <= r.loop.Now(); {
		r.loop.Run()
		for _, e := range r.ends {
			m.send(e)
		}
	}
	for _, e := range r.ends {
		m.send(e)
	}
}

func (m *mesh) send(e *end) {
	for e.link.up && e.woken {
		queue := e.other.incoming
		if n := len(queue) - payloadsPerStep; n >= 0 && queue[n].at == m.now+e.link.delay {
			return
		}
		buf := make([]byte, payloadSize)
		n := e.router.Fill(e.id, buf)
		if e.woken = n > 0; e.woken {
			e.other.incoming = append(e.other.incoming, payload{m.now + e.link.delay, buf[:n]})
		}
	}
}

func (m *mesh) settled() bool {
	for _, r := range m.routers {
		if !r.CaughtUp() || r.Digest() != m.routers[0].Digest() || r.Stats().Unwritten > 0 {
			return false
		}
	}
	return true
}

func (m *mesh) settle() time.Duration {
	m.Helper()
	return m.within(time.Minute, "all routers catch up and agree", m.settled)
}

// line returns settled routers in a row, 10 ms apart, which start from copies of store.
func (m *mesh) line(n int, store *MemoryStore) []*router {
	routers := []*router{m.add(store.Clone())}
	for i := range n - 1 {
		routers = append(routers, m.add(store.Clone()))
		m.join(routers[i], routers[i+1], 10*time.Millisecond)
	}
	m.settle()
	m.run(100 * time.Millisecond)
	return routers
}

// played joins r to a friend that the test plays. It says that it has caught up and is empty.
func (m *mesh) played(r *router) *end {
	e := m.join(r, nil, step).ends[1]
	e.hear = func(message *Message) {
		if message.Kind == KindExpand {
			m.say(e, Message{Kind: KindEnd})
		}
	}
	m.say(e, Message{Kind: KindLevel, Level: topLevel})
	return e
}

func (r *router) holds(want *claim.Record) bool {
	name, _ := r.Name(blockOf(want))
	return name.compare(new(NameOf(network, want))) == 0
}
