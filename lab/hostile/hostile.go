// Package hostile turns a lab router into a friend who misbehaves.
//
// An ordinary node runs underneath. A Router sits between it and its tunnels,
// and rewrites, drops and adds routing messages, directory messages and flow
// frames. It works the same in the simulator and in a real process. No member's router links it.
package hostile

import (
	"math/rand/v2"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/directory"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/tunnel"
)

// TickPeriod is how often the host calls Tick.
const TickPeriod = 50 * time.Millisecond

// Config says what a Router does.
type Config struct {
	Misdeed Misdeed // may be empty, for a router that only forges what Forge says
	From    time.Duration
	Seed    [32]byte
	// Targets are the blocks that floods aim at and that a forger starts with.
	Targets []claim.Address
	// Stolen is called if a forger ever decrypts the start of a reader's session.
	Stolen func(block claim.Address, hello []byte)
}

// Router is the hostile part of one process.
type Router struct {
	Config
	tunnel.Handler // the node's

	network claim.Network
	source  *rand.ChaCha8
	rand    *rand.Rand
	links   [tunnel.MaxPeers]*link  // nil unless a sequence has begun
	proofs  map[claim.Address]proof // by door
	forger  *forger
	tactics []tactic
	acts    int

	// Set by Tick, and nil until the misdeeds have begun.
	node        *node.Node
	now, before time.Duration // of this tick and the last

	scratch [tunnel.MaxDatagram]byte
}

// A tactic has hooks, each of which may be nil. Those that return false drop
// what they were shown. Routing messages come with the door that their ID stands for.
type tactic struct {
	hear, say           func(l *link, m *route.Message, door claim.Address) bool
	hearNews            func(l *link, m *directory.Message) bool
	hearFrame, sayFrame func(l *link, f *flow.Frame) bool
	tick                func()
}

// proof is the best metric that any friend has proved for a door.
type proof struct {
	metric uint16
	token  claim.Token
}

// New makes the router that node configures hostile, from the time given in config.
func New(config Config, nodeConfig *node.Config) *Router {
	r := &Router{
		Config: config, network: claim.NetworkNamed(nodeConfig.Network),
		source: rand.NewChaCha8(config.Seed), proofs: map[claim.Address]proof{},
	}
	r.rand = rand.New(r.source)
	r.forger = &forger{r: r, forgeries: map[claim.Address]*forgery{}}
	r.tactics = []tactic{r.forger.tactic(nodeConfig)}
	if build := misdeeds[config.Misdeed]; build != nil {
		r.tactics = append(r.tactics, build(r, nodeConfig))
	}
	inner := nodeConfig.Intercept
	nodeConfig.Intercept = func(handler tunnel.Handler) tunnel.Handler {
		if r.Handler = handler; inner != nil {
			r.Handler = inner(handler)
		}
		return r
	}
	return r
}

// Tick lets the router act of its own accord. Flush the node afterwards.
func (r *Router) Tick(now time.Duration, n *node.Node, wake func(tunnel.PeerID)) {
	if now < r.From {
		return
	}
	if r.node == nil {
		r.now = now - TickPeriod
	}
	r.node, r.now, r.before = n, now, r.now
	for _, t := range r.tactics {
		if t.tick != nil {
			t.tick()
		}
	}
	for l := range r.upLinks {
		if l.waiting() > 0 {
			wake(l.id)
		}
	}
}

// Acts counts the things that the router has forged, changed, dropped or added.
func (r *Router) Acts() int { return r.acts }

// drop counts an act if bad holds, and returns what a hook should.
func (r *Router) drop(bad bool) (keep bool) {
	if bad {
		r.acts++
	}
	return !bad
}

// every reports whether this is the tick for something done once in a period.
// A real process's ticks come late, or not at all.
func (r *Router) every(period time.Duration) bool { return (r.now-r.From)%period < r.now-r.before }

func (r *Router) secret() (secret [32]byte) {
	_, _ = r.source.Read(secret[:]) // cannot fail
	return secret
}

func (r *Router) noise(size int) []byte {
	bytes := make([]byte, size)
	_, _ = r.source.Read(bytes)
	return bytes
}

func (r *Router) learn(m *route.Message, door claim.Address) {
	if best, known := r.proofs[door]; m.HasToken && (!known || m.Metric < best.metric) {
		r.proofs[door] = proof{m.Metric, m.Token}
	}
}

// heralds returns a block's record and the doors that it names, if that is at hand.
func (r *Router) heralds(block claim.Address) (*claim.Record, []claim.Address) {
	if record, ok := r.node.Directory().Get(block); ok {
		return record, record.Beacon.Heralds()
	}
	return nil, nil
}
