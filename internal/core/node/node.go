// Package node joins tunnels, routing, flows, sessions and hiding into one
// router. It owns no socket, disk, clock or goroutine, so the daemon and the
// simulator run the same code. Call Flush after any other method, also a
// stream's, and at Deadline.
package node

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/hide"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/core/tunnel"
)

// Links carries payloads to and from friends. *tunnel.Endpoint is the real one.
type Links interface {
	SetPeer(now time.Duration, p tunnel.PeerID, key tunnel.PublicKey, addresses []netip.AddrPort)
	RemovePeer(now time.Duration, p tunnel.PeerID)
	Receive(now time.Duration, from netip.AddrPort, datagram []byte)
	Wake(p tunnel.PeerID)
	Flush(now time.Duration)
	Deadline() time.Duration
	Info(now time.Duration, p tunnel.PeerID) tunnel.Info
}

// Config is what a router needs from its host. Callbacks run inside the node's
// methods; only Accept may use the node, through its stream.
type Config struct {
	Network    string
	Secret     [32]byte // the tunnel key, the door and all guest names derive from it
	Rand       *rand.ChaCha8
	UplinkKbit int // 0 if unknown
	Archive    route.Archive
	Verifier   route.Verifier
	Wire       tunnel.Wire

	// Save is given the guards and herald duties when they change, to be stored
	// atomically and passed as State at the next start.
	Save  func(state []byte)
	State []byte

	// Unix is the wall clock, which only decides whether early data is fresh.
	// Without it no early data is. See session.Stream.EarlyStamp for EarlyFloor.
	Unix       func() int64
	EarlyFloor int64

	// Published says whether a held block has a service. If nil, all are offered to Accept.
	Published func(claim.Address, session.Service) bool
	Accept    func(*session.Stream)
	// Changed says that the state of a friend or a held block may have changed.
	Changed func()

	// The rest is for the lab, and no setting of a member's router reaches it.
	Hiding    hide.Policy
	Intercept func(tunnel.Handler) tunnel.Handler // sees every payload in the clear
	Links     func(tunnel.Handler) Links          // replaces the tunnels
}

// Node is one router.
type Node struct {
	uplinkKbit int
	changed    func()
	loop       sched.Loop
	links      Links
	table      *route.Table
	flows      *flow.Switch
	sessions   *session.Manager
	hider      *hide.Hider

	friends  []friend // by tunnel.PeerID
	caughtUp bool
	replaced []claim.Address
	costsAt  time.Duration
}

// TunnelKey returns the key that a router's friends know it by.
func TunnelKey(secret [32]byte) tunnel.PrivateKey {
	return tunnel.NewPrivateKey(claim.Derive(secret, "wick tunnel key 1"))
}

// New returns a router with no friends and no blocks. It fails only if State
// is unreadable; see hide.ErrDamagedState.
func New(now time.Duration, config Config) (*Node, error) {
	config.fillDefaults()
	n := &Node{uplinkKbit: config.UplinkKbit, changed: config.Changed}
	n.loop.Advance(now)
	network := claim.NetworkNamed(config.Network)
	wake := func(f route.Friend) { n.links.Wake(tunnel.PeerID(f)) }

	// Each part draws from its own source, so that what one does cannot show in another's choices.
	fork := func() *rand.ChaCha8 {
		var seed [32]byte
		_, _ = config.Rand.Read(seed[:])
		return rand.NewChaCha8(seed)
	}

	var handler tunnel.Handler = (*linkHandler)(n)
	if config.Intercept != nil {
		handler = config.Intercept(handler)
	}
	if source := fork(); config.Links != nil {
		n.links = config.Links(handler)
	} else {
		n.links = tunnel.New(tunnel.Config{
			Network: config.Network, Key: TunnelKey(config.Secret), Rand: source, UplinkKbit: config.UplinkKbit,
		}, config.Wire, handler)
	}
	n.table = route.New(route.Config{
		Network: network, Archive: config.Archive, Verifier: config.Verifier, Rand: fork(),
		Wake: wake, Changed: n.routeChanged,
		Replaced: func(a claim.Address) { n.replaced = append(n.replaced, a) },
	})
	source := fork()
	n.flows = flow.New(flow.Config{
		Loop: &n.loop, Rand: rand.New(source), Routes: n.table, Health: n.health, Wake: wake,
		Accept: func(a claim.Address, end *flow.End) { n.hider.Accept(a, end) },
	})
	n.sessions = session.New(session.Config{
		Loop: &n.loop, Source: source, Unix: config.Unix, EarlyFloor: config.EarlyFloor,
		Lookup: n.lookup, Open: n.open, Published: config.Published, Accept: config.Accept,
	})
	var err error
	n.hider, err = hide.New(hide.Config{
		Policy: config.Hiding, Network: network, Secret: config.Secret, UplinkKbit: config.UplinkKbit,
		Loop: &n.loop, Source: fork(), Table: n.table, Flows: n.flows, Sessions: n.sessions,
		State: config.State, Save: config.Save, Changed: config.Changed,
	})
	if err != nil {
		return nil, err
	}
	return n, nil
}

func (c *Config) fillDefaults() {
	if c.Save == nil {
		c.Save = func([]byte) {}
	}
	if c.Unix == nil {
		c.Unix = func() int64 { return 0 }
	}
	if c.Published == nil {
		c.Published = func(claim.Address, session.Service) bool { return true }
	}
	if c.Accept == nil {
		c.Accept = (*session.Stream).Refuse
	}
	if c.Changed == nil {
		c.Changed = func() {}
	}
}

func (n *Node) routeChanged(a claim.Address) {
	if n.hider != nil { // the table may report what it loads
		n.flows.Changed(a)
		n.hider.RouteChanged(a)
	}
}

func (n *Node) lookup(a claim.Address) (claim.Claim, claim.Hash, bool) {
	// Without a route a hello is wasted work, and a router that has not caught up
	// might encrypt it to a claim that has been replaced.
	r := n.table.Route(a, nil)
	if routed := len(r.Hops) > 0 || n.table.CaughtUp() && (r.Local || r.Repairing); !routed {
		return claim.Claim{}, claim.Hash{}, false
	}
	current, ok := n.table.Claim(a)
	beacon, _ := n.table.Beacon(a)
	return current, beacon.Hash(), ok && !current.Door()
}

func (n *Node) open(a claim.Address, way session.Way) *flow.End {
	if way.Detour != 0 {
		return n.hider.Detour(a, way)
	}
	return n.flows.Open(a, flow.Options{Path: way.Path})
}

// SetFriend adds a friend, or changes its key or addresses.
func (n *Node) SetFriend(now time.Duration, id tunnel.PeerID, key tunnel.PublicKey, addresses []netip.AddrPort) {
	n.loop.Advance(now)
	n.links.SetPeer(now, id, key, addresses)
}

// RemoveFriend ends a friend's tunnel and forgets its routes.
func (n *Node) RemoveFriend(now time.Duration, id tunnel.PeerID) {
	n.loop.Advance(now)
	n.links.RemovePeer(now, id)
	n.table.Remove(now, route.Friend(id))
}

// Receive takes one datagram from the network, and may overwrite it.
func (n *Node) Receive(now time.Duration, from netip.AddrPort, datagram []byte) {
	n.loop.Advance(now)
	n.links.Receive(now, from, datagram)
}

// Flush does all the work that is due, and sends what it can.
func (n *Node) Flush(now time.Duration) {
	n.loop.Advance(now)
	if now >= n.costsAt {
		n.reviewCosts(now)
	}
	n.table.Tick(now)
	if caughtUp := n.table.CaughtUp(); caughtUp != n.caughtUp {
		n.caughtUp = caughtUp
		n.hider.LinksChanged()
		n.changed()
	}
	// Sending makes room, which wakes writers, who have more to send.
	for again := true; again; again = n.loop.Busy() {
		n.voidReplaced()
		n.loop.Run()
		n.links.Flush(now)
	}
}

func (n *Node) voidReplaced() {
	for _, a := range n.replaced {
		n.sessions.Void(a)
		n.flows.Void(a)
	}
	n.replaced = nil
}

// Deadline returns when Flush must next be called. It may be in the past.
func (n *Node) Deadline() time.Duration {
	return min(n.links.Deadline(), n.table.Deadline(), n.loop.Deadline())
}

// Hold starts to serve a claim.
func (n *Node) Hold(now time.Duration, holding hide.Holding) {
	n.loop.Advance(now)
	n.hider.Hold(holding)
}

// Release stops serving a block. With giveUp, its heralds stop advertising it too.
func (n *Node) Release(now time.Duration, block claim.Address, giveUp bool) {
	n.loop.Advance(now)
	n.hider.Release(block, giveUp)
}

// Block returns the state of a held block.
func (n *Node) Block(block claim.Address) hide.BlockStatus { return n.hider.Block(block) }

// Dial starts a stream to a block's service; see session.Manager.Dial.
func (n *Node) Dial(now time.Duration, link claim.Link, service session.Service, early []byte) *session.Stream {
	n.loop.Advance(now)
	return n.sessions.Dial(link, service, early)
}

// SetFirstHops limits the friends that may carry first legs. None means any.
func (n *Node) SetFirstHops(ids []tunnel.PeerID) {
	var friends []route.Friend
	for _, id := range ids {
		friends = append(friends, route.Friend(id))
	}
	n.hider.SetFirstHops(friends)
}

// SetUplink changes Config.UplinkKbit. Link costs follow within costsEvery.
func (n *Node) SetUplink(kbit int) {
	if kbit == n.uplinkKbit {
		return
	}
	n.uplinkKbit = kbit
	n.hider.SetUplink(kbit)
	if tunnels := n.Tunnels(); tunnels != nil {
		tunnels.SetUplink(kbit)
	}
}

// SetTransit says whether this router carries anything for others. Turning it
// off also breaks the flows that are open; its own resume.
func (n *Node) SetTransit(now time.Duration, transit bool) {
	n.loop.Advance(now)
	n.table.SetTransit(now, transit)
	n.flows.SetTransit(transit)
}

// Table returns the routing table.
func (n *Node) Table() *route.Table { return n.table }

// Hider returns the part that plays door, herald, guard and owner.
func (n *Node) Hider() *hide.Hider { return n.hider }

// Tunnels returns the tunnels, or nil if Config.Links has replaced them.
func (n *Node) Tunnels() *tunnel.Endpoint {
	endpoint, _ := n.links.(*tunnel.Endpoint)
	return endpoint
}

// Status counts what a router holds.
type Status struct {
	route.Stats
	Duties      hide.Stats
	CaughtUp    bool
	Streams     int
	FlowPorts   int // a flow has one on each of its links
	QueuedBytes int
	Malformed   uint64 // payloads from friends that did not parse
}

// Status is cheap.
func (n *Node) Status() Status {
	status := Status{Stats: n.table.Stats(), Duties: n.hider.Stats(), CaughtUp: n.caughtUp, Streams: n.sessions.Len()}
	status.FlowPorts, status.QueuedBytes = n.flows.Stats()
	for i := range n.friends {
		status.Malformed += n.friends[i].malformed
	}
	return status
}
