// Package node joins the core's state machines into one router. It owns no
// socket, disk, clock or goroutine, so the daemon and the simulator run the
// same code. Call Flush after any other method, also a stream's, and at Deadline.
package node

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"lanternwick.org/wick/internal/core/census"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/door"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/owner"
	"lanternwick.org/wick/internal/core/reader"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/core/tunnel"
)

// reviewEvery is how often choices are looked at again while routes change, and
// how long changes of the stored state are gathered.
const reviewEvery = 250 * time.Millisecond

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
	Store      directory.Store
	Verifier   claim.Verifier
	Wire       tunnel.Wire

	// Save is given the guards, the entries and the remembered doors when they
	// change, to be stored atomically and passed as State at the next start.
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
	Hiding    Policy
	Intercept func(tunnel.Handler) tunnel.Handler // sees every payload in the clear
	Links     func(tunnel.Handler) Links          // replaces the tunnels
}

// Node is one router.
type Node struct {
	changed   func()
	loop      sched.Loop
	links     Links
	table     *route.Table
	directory *directory.Directory
	flows     *flow.Switch
	sessions  *session.Manager
	census    *census.Census
	dialer    *leg.Dialer
	teams     *leg.Teams
	door      *door.Door
	owner     *owner.Owner
	reader    reader.Reader

	friends  []friend // by tunnel.PeerID
	caughtUp bool
	costsAt  time.Duration
	// reviewing looks at the router's choices, and saving stores them.
	reviewing, saving sched.Task
	// blocksSaw is the doors as they were when the blocks last looked at them.
	blocksSaw doorsSeen
}

type doorsSeen struct {
	online, settled          bool
	routed, known, repairing int
}

// TunnelKey returns the key that a router's friends know it by.
func TunnelKey(secret [32]byte) tunnel.PrivateKey {
	return tunnel.NewPrivateKey(claim.Derive(secret, "wick tunnel key 1"))
}

// New returns a router with no friends and no blocks. It fails only if State
// is unreadable; see ErrDamagedState.
func New(now time.Duration, config Config) (*Node, error) {
	config.fillDefaults()
	stored, err := decodeState(config.State)
	if err != nil {
		return nil, err
	}
	n := &Node{changed: config.Changed}
	n.loop.Advance(now)
	n.reviewing.Run = n.review
	n.saving.Run = func() {
		config.Save((&state{n.door.WasOpen, n.door.Number, n.teams.Guards.Stored(), n.teams.Entries.Stored(), n.census.Memory}).encode())
	}
	n.startLinks(&config)
	if err := n.startDoor(&config, &stored); err != nil {
		return nil, err
	}
	n.startOwnUse(&config, &stored)
	n.loop.Wake(&n.reviewing)
	return n, nil
}

func (c *Config) fillDefaults() {
	c.Hiding = c.Hiding.withDefaults()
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

// fork gives each part its own source, so that what one does cannot show in another's choices.
func (c *Config) fork() *rand.ChaCha8 {
	var seed [32]byte
	_, _ = c.Rand.Read(seed[:])
	return rand.NewChaCha8(seed)
}

// startLinks makes the parts that speak to friends.
func (n *Node) startLinks(c *Config) {
	network := claim.NetworkNamed(c.Network)
	wake := func(f route.Friend) { n.links.Wake(tunnel.PeerID(f)) }
	var handler tunnel.Handler = (*linkHandler)(n)
	if c.Intercept != nil {
		handler = c.Intercept(handler)
	}
	if source := c.fork(); c.Links != nil {
		n.links = c.Links(handler)
	} else {
		n.links = tunnel.New(tunnel.Config{Network: c.Network, Key: TunnelKey(c.Secret), Rand: source, UplinkKbit: c.UplinkKbit}, c.Wire, handler)
	}
	n.table = route.New(route.Config{
		Network: network, Verifier: c.Verifier, Rand: c.fork(), Wake: wake, Changed: n.routeChanged,
		Remembered: func(a claim.Address) bool { return n.census.Remembers(a) },
	})
	n.directory = directory.New(directory.Config{
		Network: network, Store: c.Store, Verifier: c.Verifier, Rand: c.fork(), Loop: &n.loop, Wake: wake, Heard: n.heard,
		Changed: n.recordChanged, Replaced: func(block claim.Address) { n.sessions.Void(block) },
	})
	n.flows = flow.New(flow.Config{
		Loop: &n.loop, Rand: rand.New(c.fork()), Routes: n.table, Health: n.health, Wake: wake,
		Accept: func(_ claim.Address, end *flow.End) { n.door.Accept(end) },
	})
}

// startDoor makes the parts that work for strangers.
func (n *Node) startDoor(c *Config, stored *state) (err error) {
	p, network := &c.Hiding, claim.NetworkNamed(c.Network)
	n.census = census.New(&n.loop, n.table, c.fork(), n.saveSoon)
	n.census.Memory = stored.memory
	origin, serving := door.Derive(network, c.Secret, stored.doorNumber)
	n.dialer = leg.NewDialer(leg.DialerConfig{
		Loop: &n.loop, Source: c.fork(), Table: n.table, Flows: n.flows, Cost: func(f route.Friend) int { return n.friends[f].cost },
		Self: origin.Claim.Address(network), SelfClaim: origin.Claim, Accept: func(end *flow.End) { n.door.Accept(end) },
	})
	n.door, err = door.New(door.Config{
		Policy: door.Policy{
			Share: p.DoorShare, Force: p.ForceDoor, MinDoors: p.MinDoors, Race: p.Race, Copies: p.Copies, Backtrack: p.Backtrack,
			Pools: [...]float64{leg.Guard: p.GuardPool, leg.Entry: p.EntryPool}, Learn: p.Learn,
		},
		Network: network, Secret: c.Secret, UplinkKbit: c.UplinkKbit, Dialer: n.dialer, Census: n.census, Directory: n.directory,
		WasOpen: stored.doorOpen, Number: stored.doorNumber, Stored: n.saveSoon,
	}, origin, serving)
	return err
}

// startOwnUse makes the parts that read and serve for the router's member.
func (n *Node) startOwnUse(c *Config, stored *state) {
	p := &c.Hiding
	n.sessions = session.New(session.Config{
		Loop: &n.loop, Source: c.fork(), Unix: c.Unix, EarlyFloor: c.EarlyFloor,
		Lookup: n.lookup, Send: n.send, Published: c.Published, Accept: c.Accept,
	})
	// The waits differ, or an entry and a guard could tell that they have the same guest.
	options := func(role leg.Role) leg.Options {
		secret := rand.New(rand.NewChaCha8(claim.Derive(c.Secret, "wick wait 2", []byte{byte(role)})))
		return leg.Options{Role: role, Wait: time.Duration(secret.Float64() * float64(max(p.Wait, 0))), Unpadded: p.NoPad, Keepalive: p.Keepalive}
	}
	guards := leg.TeamConfig{Options: options(leg.Guard), Share: p.GuardPool, First: p.FirstGuard, Seats: stored.guards}
	guards.Complete = func() bool { return n.owner.Complete() }
	guards.Visit = func(end *flow.End, over *leg.Leg, header []byte) { n.owner.Visit(end, over, header) }
	entries := leg.TeamConfig{Options: options(leg.Entry), Share: p.EntryPool, Local: p.NoEntry, Seats: stored.entries}
	entries.Unpadded = p.NoPad || p.NoEntry
	n.teams = leg.NewTeams(n.dialer, n.census, c.Secret, guards, entries, n.saveSoon)

	n.owner = owner.New(owner.Config{
		Policy:  owner.Policy{Heralds: p.Heralds, Keepalive: p.Keepalive, SelfTest: p.SelfTest, Draw: p.Draw, PostAt: p.PostAt},
		Network: claim.NetworkNamed(c.Network), Secret: c.Secret, Dialer: n.dialer, Teams: n.teams, Census: n.census,
		Directory: n.directory, Sessions: n.sessions, Changed: c.Changed,
	})
	n.reader = reader.Reader{Loop: &n.loop, Census: n.census, Source: c.fork(), Self: n.door.Address, ByHerald: p.ByHerald, Team: func(block claim.Address) *leg.Team {
		if n.owner.Holds(block) {
			return &n.teams.Guards // an entry must not see who is first to visit a new block
		}
		return &n.teams.Entries
	}}
	n.teams.Guards.OnChange = n.owner.GuardsChanged
	n.teams.OnUsable = n.sessions.RetryAll
}

func (n *Node) routeChanged(a claim.Address) {
	n.flows.Changed(a)
	n.dialer.Changed(a)
	n.reviewSoon()
}

func (n *Node) recordChanged(block claim.Address) {
	n.owner.RecordChanged(block)
	n.sessions.Retry(block)
}

func (n *Node) reviewSoon() { n.loop.By(&n.reviewing, n.loop.Now().Truncate(reviewEvery)+reviewEvery) }

func (n *Node) saveSoon() { n.loop.By(&n.saving, n.loop.Now()+reviewEvery) }

// review has each part look at the doors again.
func (n *Node) review() {
	next := n.census.Review(n.caughtUp)
	n.door.Need(n.owner.NamesOwnDoor())
	doorAt := n.door.Review()
	n.teams.Review()
	stats := n.table.Stats()
	if seen := (doorsSeen{n.caughtUp, n.census.Settled(), stats.Doors, len(n.census.Known), stats.Repairing}); seen != n.blocksSaw {
		n.blocksSaw = seen
		n.owner.Review()
	}
	n.loop.At(&n.reviewing, sched.Never)
	for _, at := range []time.Duration{next, doorAt} {
		if at <= n.loop.Now() {
			n.reviewSoon()
		} else {
			n.loop.By(&n.reviewing, at)
		}
	}
}

// lookup gives no claim until the router has caught up, since it may have been replaced.
func (n *Node) lookup(block claim.Address) (*claim.Claim, bool) {
	if record, ok := n.directory.Get(block); ok && n.directory.CaughtUp() {
		return &record.Claim, true
	}
	return nil, false
}

func (n *Node) send(link claim.Link, try session.Try, seal func(session.Note) []byte) session.Way {
	record, ok := n.directory.Get(link.Block)
	if !ok {
		return nil
	}
	way := n.reader.Send(link, record, try, seal)
	if way != nil {
		n.door.Note(way.End(), func() door.Fact { return door.Fact{Kind: door.OwnVisit, Block: link.Block} })
	}
	return way
}

// SetFriend adds a friend, or changes its key or addresses.
func (n *Node) SetFriend(now time.Duration, id tunnel.PeerID, key tunnel.PublicKey, addresses []netip.AddrPort) {
	n.loop.Advance(now)
	n.directory.Expect(route.Friend(id))
	n.links.SetPeer(now, id, key, addresses)
}

// RemoveFriend ends a friend's tunnel and forgets its routes.
func (n *Node) RemoveFriend(now time.Duration, id tunnel.PeerID) {
	n.loop.Advance(now)
	n.links.RemovePeer(now, id)
	n.table.Remove(now, route.Friend(id))
	n.directory.Remove(route.Friend(id))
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
	n.directory.Poll()
	// Sending makes room, which wakes writers, who have more to send.
	for again := true; again; again = n.loop.Busy() {
		n.loop.Run()
		if caughtUp := n.table.CaughtUp() && n.directory.CaughtUp(); caughtUp != n.caughtUp {
			n.caughtUp = caughtUp
			n.loop.Wake(&n.reviewing)
			n.sessions.RetryAll()
			n.changed()
		}
		n.links.Flush(now)
	}
}

// Deadline returns when Flush must next be called. It may be in the past.
func (n *Node) Deadline() time.Duration {
	return min(n.links.Deadline(), n.table.Deadline(), n.loop.Deadline())
}

// Hold starts to serve a claim; see owner.Owner.Hold.
func (n *Node) Hold(now time.Duration, holding owner.Holding) {
	n.loop.Advance(now)
	n.owner.Hold(holding)
	n.reviewSoon()
}

// Release stops serving a block.
func (n *Node) Release(now time.Duration, block claim.Address) {
	n.loop.Advance(now)
	n.owner.Release(block)
}

// Block returns the state of a held block.
func (n *Node) Block(block claim.Address) owner.Status { return n.owner.Block(block) }

// Dial starts a stream to a block's service; see session.Manager.Dial.
func (n *Node) Dial(now time.Duration, link claim.Link, service session.Service, early []byte) *session.Stream {
	n.loop.Advance(now)
	return n.sessions.Dial(link, service, early)
}

// SetFirstHops limits the friends that may carry an owner's legs. None means any.
func (n *Node) SetFirstHops(ids []tunnel.PeerID) {
	var friends []route.Friend
	for _, id := range ids {
		friends = append(friends, route.Friend(id))
	}
	n.owner.Restrict(friends)
}

// SetUplink changes Config.UplinkKbit. Link costs follow within costsEvery.
func (n *Node) SetUplink(kbit int) {
	if kbit == n.door.UplinkKbit {
		return
	}
	n.door.UplinkKbit = kbit
	n.reviewSoon()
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

// CaughtUp reports whether the router has its friends' routes and records.
func (n *Node) CaughtUp() bool { return n.table.CaughtUp() && n.directory.CaughtUp() }

// Table returns the routes to doors.
func (n *Node) Table() *route.Table { return n.table }

// Directory returns the blocks' records.
func (n *Node) Directory() *directory.Directory { return n.directory }

// Door returns the part that works for strangers.
func (n *Node) Door() *door.Door { return n.door }

// Guards returns the router's guards, starting with those that are in use.
func (n *Node) Guards() []claim.Address { return n.teams.Guards.Doors() }

// Entries returns the router's entries in the same way.
func (n *Node) Entries() []claim.Address { return n.teams.Entries.Doors() }

// Tunnels returns the tunnels, or nil if Config.Links has replaced them.
func (n *Node) Tunnels() *tunnel.Endpoint {
	endpoint, _ := n.links.(*tunnel.Endpoint)
	return endpoint
}

// Status counts what a router holds.
type Status struct {
	route.Stats
	Directory directory.Stats
	Duties    door.Stats
	CaughtUp  bool
	// Reading says that the router has caught up and has a leg to an entry.
	Reading     bool
	Streams     int
	FlowPorts   int // a flow has one on each of its links
	QueuedBytes int
	Malformed   uint64 // payloads from friends that did not parse
}

// Status is cheap.
func (n *Node) Status() Status {
	status := Status{
		Stats: n.table.Stats(), Directory: n.directory.Stats(), Duties: n.door.Stats(), Streams: n.sessions.Len(),
		CaughtUp: n.CaughtUp(), Reading: n.CaughtUp() && len(n.teams.Entries.Usable()) > 0,
	}
	status.FlowPorts, status.QueuedBytes = n.flows.Stats()
	for i := range n.friends {
		status.Malformed += n.friends[i].malformed
	}
	return status
}
