package tunnel

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/harness/virtual"
)

const ms = time.Millisecond

// line is one direction of a simulated link: a drop-tail queue, then loss and delay.
type line struct {
	mbit          float64
	delay, jitter time.Duration
	queue         time.Duration // 100 ms if zero
	bucket        time.Duration // the line saves up so much idle time, as a shaper's tokens do
	loss          float64
	reorder       float64 // share of packets held for 10 ms more
	duplicate     float64
	mtu           int // 1500 if zero
	cut           bool
	spikes        *spikes

	busyUntil, lastArrival time.Duration
	waits                  []time.Duration // in the queue, by packet
	bytes, packets         int
	overflows              int
}

type datagram struct {
	at       time.Duration
	from, to netip.AddrPort
	data     []byte
	carrier  Carrier // as the receiver sees it
}

// wakes is as on Linux, where a patient packet on the main port waits for the router's next turn.
func (d datagram) wakes() bool { return d.carrier != 0 || !IsPatient(d.data) }

// network runs routers in virtual time. Each has its own uplink.
type network struct {
	tb      testing.TB
	rand    *rand.Rand
	now     time.Duration
	routers []*router
	transit sched.Loop // the datagrams on their way
	tap     func(datagram)
	drop    func(datagram) bool
}

func newNetwork(tb testing.TB, seed uint64) *network {
	return &network{tb: tb, rand: rand.New(rand.NewPCG(seed, 1))}
}

// router is an Endpoint with its host: the Wire, and a Handler that checks the contract.
type router struct {
	wallError time.Duration
	cutOff    bool // from most of the mesh
	*Endpoint
	net      *network
	config   Config
	address  netip.AddrPort
	aliases  []netip.AddrPort
	line     line
	downlink *line                   // what all that it receives shares, if anything
	inHome   map[*router]*line       // the lines to friends on this side of the uplink
	nat      map[netip.AddrPort]bool // if set, only those we have written to get in
	clock    time.Duration           // added to the network's time
	drift    float64
	dead     bool
	machine  *machine // nil if there is only the main port
	reading  *reading // nil if it reads all at once

	pausedUntil time.Duration
	buffered    []datagram
	wakeUps     int
	buffer      [MaxDatagram]byte
	friends     [MaxPeers]friend
}

// friend is the traffic with one peer. Each payload begins with its number.
type friend struct {
	order
	backlog, received int
	urgent            int // the part of backlog that goes while the friend is Behind
	payloadSize       func(room int) int
	leeway            time.Duration // of each payload that has another behind it
	lastDelivery      time.Duration
	ups, downs, fresh int
	changed           time.Duration
}

// order checks the promises that Handler makes.
type order struct {
	up, begun       bool
	sent, delivered uint32
}

func (o *order) goUp(fresh bool) error {
	if o.up || !fresh && !o.begun {
		return errors.New("misplaced Up")
	}
	if fresh {
		*o = order{begun: true}
	}
	o.up = true
	return nil
}

func (o *order) goDown() error {
	if !o.up {
		return errors.New("misplaced Down")
	}
	o.up = false
	return nil
}

var pattern = func() []byte {
	b := make([]byte, MaxDatagram+256)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

func (o *order) fill(buf []byte) {
	binary.BigEndian.PutUint32(buf, o.sent)
	binary.BigEndian.PutUint16(buf[4:], uint16(len(buf)))
	copy(buf[6:], pattern[o.sent%256:])
	o.sent++
}

func (o *order) deliver(payload []byte) error {
	if !o.begun {
		return errors.New("delivery before Up")
	}
	if n := binary.BigEndian.Uint32(payload); n != o.delivered {
		return fmt.Errorf("got payload %d, want %d", n, o.delivered)
	}
	if int(binary.BigEndian.Uint16(payload[4:])) != len(payload) || !bytes.HasPrefix(pattern[o.delivered%256:], payload[6:]) {
		return fmt.Errorf("payload %d is damaged", o.delivered)
	}
	o.delivered++
	return nil
}

func (n *network) check(err error) {
	if err != nil {
		n.tb.Fatalf("at %v: %v", n.now, err)
	}
}

func (r *router) Fill(_ time.Duration, p PeerID, buf []byte) int {
	f := &r.friends[p]
	if !f.up || len(buf) < MinPayload {
		r.net.check(fmt.Errorf("asked to fill %d bytes, up: %v", len(buf), f.up))
	}
	if f.backlog <= 0 || r.Behind(p) && f.urgent == 0 {
		return 0
	}
	size := max(min(len(buf), f.backlog), 6)
	if f.payloadSize != nil {
		size = f.payloadSize(size)
	}
	f.backlog, f.urgent = max(f.backlog-size, 0), max(f.urgent-size, 0)
	f.fill(buf[:size])
	if f.backlog > 0 {
		r.Patient(f.leeway)
	}
	return size
}

func (r *router) Deliver(_ time.Duration, p PeerID, payload []byte) {
	f := &r.friends[p]
	r.net.check(f.deliver(payload))
	f.received += len(payload)
	f.lastDelivery = r.net.now
}

func (r *router) Up(_ time.Duration, p PeerID, fresh bool) {
	f := &r.friends[p]
	r.net.check(f.goUp(fresh))
	f.ups++
	f.changed = r.net.now
	if fresh {
		f.fresh++
	}
}

func (r *router) Down(_ time.Duration, p PeerID) {
	f := &r.friends[p]
	r.net.check(f.goDown())
	f.downs++
	f.changed = r.net.now
}

func (r *router) Buffer() []byte { return r.buffer[:] }

func (r *router) Send(to netip.AddrPort, data []byte) {
	if r.nat != nil {
		r.nat[to] = true
	}
	r.transmit(datagram{from: r.address, to: to, data: slices.Clone(data)})
}

func (r *router) transmit(d datagram) {
	n, l := r.net, &r.line
	for friend, near := range r.inHome {
		if d.to == friend.address {
			l = near
		}
	}
	if n.tap != nil {
		n.tap(d)
	}
	size := len(d.data) + ipOverhead(d.to)
	l.bytes += size + ethernetHeader
	l.packets++
	start := l.spikes.sendable(n.now)
	wait := max(l.busyUntil-start, 0)
	if l.cut || n.drop != nil && n.drop(d) || size > orDefault(l.mtu, 1500) {
		return
	}
	if wait > orDefault(l.queue, 100*ms) {
		l.overflows++
		return
	}
	l.waits = append(l.waits, wait)
	if start += wait; l.spikes == nil || !l.spikes.finishes {
		start = l.spikes.sendable(start)
	}
	if l.bucket > 0 {
		start = max(l.busyUntil, n.now-l.bucket)
	}
	l.busyUntil = start + time.Duration(float64(size)*8e3/l.mbit)
	if n.rand.Float64() < l.loss {
		return
	}
	l.lastArrival = max(l.lastArrival, max(l.busyUntil, n.now)+l.delay+time.Duration(n.rand.Int64N(int64(l.jitter)+1)))
	d.at = l.spikes.deliverable(l.lastArrival)
	if n.rand.Float64() < l.reorder {
		d.at += 10 * ms
	}
	n.inject(d)
	if n.rand.Float64() < l.duplicate {
		n.inject(d)
	}
}

func orDefault[T comparable](value, otherwise T) T {
	var zero T
	if value == zero {
		return otherwise
	}
	return value
}

func (n *network) inject(d datagram) {
	d.at, d.data = max(d.at, n.now), slices.Clone(d.data)
	virtual.At(&n.transit, d.at, func() { n.arrive(d) })
}

func (n *network) seed() (seed [32]byte) {
	binary.BigEndian.PutUint64(seed[8:], n.rand.Uint64())
	return seed
}

func (n *network) addRouter(l line, uplinkMbit float64) *router {
	r := &router{
		net: n, line: l, clock: time.Duration(n.rand.Int64N(int64(1000 * time.Hour))),
		address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(len(n.routers) + 1)}), 7000),
		config:  Config{Network: "test", Key: NewPrivateKey(n.seed()), UplinkKbit: int(uplinkMbit * 1000)},
	}
	r.restart()
	n.routers = append(n.routers, r)
	return r
}

// restart loses all state, friends included.
func (r *router) restart() {
	r.config.Rand = rand.NewChaCha8(r.net.seed())
	r.config.Unix = func() int64 { return 1_800_000_000 + int64((r.net.now+r.wallError)/time.Second) }
	r.config.CutOff = func() bool { return r.cutOff }
	r.config.Urgency = func(p PeerID) int { return 1 - min(r.friends[p].urgent, 1) }
	r.Endpoint, r.friends, r.dead = New(r.config, r, r), [MaxPeers]friend{}, false
}

func (r *router) now() time.Duration {
	return r.clock + r.net.now + time.Duration(float64(r.net.now)*r.drift)
}

func (r *router) dial(id PeerID, other *router) {
	r.SetPeer(r.now(), id, other.config.Key.Public(), []netip.AddrPort{other.address})
}

func (r *router) await(id PeerID, other *router) {
	r.SetPeer(r.now(), id, other.config.Key.Public(), nil)
}

func (r *router) send(bytes int) {
	r.friends[0].backlog += bytes
	r.Wake(0)
}

func (r *router) info() Info { return r.Info(r.now(), 0) }

func (r *router) pause(d time.Duration) { r.pausedUntil = r.net.now + d }

func (r *router) wakeAt() time.Duration {
	if slices.ContainsFunc(r.buffered, datagram.wakes) {
		return max(r.pausedUntil, r.net.now)
	}
	deadline := r.Deadline()
	if r.dead || deadline == Never {
		return Never
	}
	const timerSlack = 50 * time.Microsecond
	return max(r.net.now+max(deadline-r.now(), 0)+timerSlack, r.pausedUntil)
}

func (r *router) wake() {
	r.wakeUps++
	if len(r.buffered) > 0 && r.pausedUntil == r.net.now && r.net.rand.IntN(2) == 0 {
		r.Flush(r.now()) // the timer may win the race with the socket
	}
	batch := r.buffered
	if r.reading != nil {
		batch = batch[:min(len(batch), readAtOnce)]
		r.pause(time.Duration(len(batch)) * r.reading.each)
	}
	for _, d := range batch {
		if d.wakes() && r.reading == nil {
			r.ReceiveBy(r.now(), Way{d.from, d.carrier}, d.data)
		} else {
			r.ReceiveAfter(r.now(), r.net.now-d.at, d.from, d.data)
		}
	}
	r.buffered = slices.Delete(r.buffered, 0, len(batch))
	r.Flush(r.now())
	if r.Deadline() <= r.now() {
		r.net.check(errors.New("still due after Flush"))
	}
}

// runUntil runs until done says so or limit has passed, and returns the time taken.
func (n *network) runUntil(limit time.Duration, done func() bool) time.Duration {
	start := n.now
	for !done() {
		at, next := start+limit, (*router)(nil)
		for _, r := range n.routers {
			if wake := r.wakeAt(); wake < at {
				at, next = wake, r
			}
		}
		switch {
		case n.transit.Deadline() <= at:
			n.now = n.transit.Deadline()
			n.transit.Advance(n.now)
			n.transit.Run()
		case next != nil:
			n.now = at
			next.wake()
		default:
			n.now = at
			return limit
		}
	}
	return n.now - start
}

func (n *network) arrive(d datagram) {
	for _, r := range n.routers {
		if l := r.downlink; l != nil && d.to.Addr() == r.address.Addr() {
			size := len(d.data) + ipOverhead(d.to)
			if l.bytes += size; l.busyUntil-n.now <= l.queue {
				l.busyUntil = max(l.busyUntil, n.now) + time.Duration(float64(size)*8e3/l.mbit)
				d.at = l.busyUntil
				virtual.At(&n.transit, l.busyUntil, func() { n.deliver(d) })
			}
			return
		}
	}
	n.deliver(d)
}

func (n *network) deliver(d datagram) {
	for _, r := range n.routers {
		if r.reading != nil && len(r.buffered) >= r.reading.socket {
			continue
		}
		if r.machine != nil && r.machine.takes(&d) {
			r.buffered = append(r.buffered, d)
		} else if (r.address == d.to || slices.Contains(r.aliases, d.to)) && !r.dead && (r.nat == nil || r.nat[d.from]) {
			r.buffered = append(r.buffered, d)
		}
	}
}

func (n *network) run(d time.Duration) { n.runUntil(d, func() bool { return false }) }

// expect fails the test unless done comes true within limit.
func (n *network) expect(what string, limit time.Duration, done func() bool) time.Duration {
	n.tb.Helper()
	took := n.runUntil(limit, done)
	if !done() {
		n.tb.Fatalf("at %v: not within %v: %s", n.now, limit, what)
	}
	return took
}

func bothUp(a, b *router) func() bool {
	return func() bool { return a.friends[0].up && b.friends[0].up }
}

func bothDown(a, b *router) func() bool {
	return func() bool { return !a.friends[0].up && !b.friends[0].up }
}

// connect returns two friends with a tunnel that is up, over equal lines.
func connect(tb testing.TB, seed uint64, l line, uplinkMbit float64) (n *network, a, b *router) {
	tb.Helper()
	n = newNetwork(tb, seed)
	a, b = n.addRouter(l, uplinkMbit), n.addRouter(l, uplinkMbit)
	a.dial(0, b)
	b.dial(0, a)
	n.expect("up", 10*time.Second, bothUp(a, b))
	return n, a, b
}

// transfer sends size bytes from a to b, and returns how long they took.
func (n *network) transfer(a, b *router, size int, limit time.Duration) time.Duration {
	n.tb.Helper()
	a.send(size)
	return n.drain(a, b, limit)
}

func (n *network) drain(a, b *router, limit time.Duration) time.Duration {
	n.tb.Helper()
	from, to := &a.friends[0], &b.friends[0]
	return n.expect("all delivered", limit, func() bool { return from.backlog == 0 && to.delivered == from.sent })
}

func quantile(values []time.Duration, q float64) time.Duration {
	return slices.Sorted(slices.Values(values))[int(q*float64(len(values)-1))]
}

var homeLine = line{mbit: 10, delay: 15 * ms, jitter: 2 * ms}

func TestOrderCheckerCatchesFaults(t *testing.T) {
	var sender, receiver order
	first, second := make([]byte, 20), make([]byte, 20)
	sender.fill(first)
	sender.fill(second)
	faults := map[string]error{
		"delivery before Up": receiver.deliver(first),
		"Down before Up":     receiver.goDown(),
		"resuming nothing":   receiver.goUp(false),
	}
	if err := receiver.goUp(true); err != nil {
		t.Fatal(err)
	}
	faults["Up twice"] = receiver.goUp(true)
	faults["gap"] = receiver.deliver(second)
	faults["truncation"] = receiver.deliver(first[:19])
	first[19]++
	faults["damage"] = receiver.deliver(first)
	for name, err := range faults {
		if err == nil {
			t.Errorf("%s went unnoticed", name)
		}
	}
}
