// Package directory keeps every block's best claim and beacon, in agreement
// with the router's friends. Records stay in a Store behind an index of names.
//
// A record reaches a router in one of two ways. News floods from friend to
// friend (news.go). What news has missed is found by a walk, which compares
// digests of address ranges (walk.go). Both give offers, whose records are
// pulled, verified and installed (intake.go, verify.go), in a flood by merit
// (ration.go).
//
// Nothing that a directory sends depends on what its router reads or owns.
package directory

import (
	"math/rand/v2"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

// Config is what a Directory needs from its host. The callbacks may be nil.
// They run in Loop, and Changed and Replaced may use the directory.
type Config struct {
	Network  claim.Network
	Store    Store          // nil: NewMemoryStore
	Verifier claim.Verifier // nil: claim.Signatures
	Rand     *rand.ChaCha8
	Loop     *sched.Loop

	// Wake says that Fill has something for a friend.
	Wake func(route.Friend)
	// Heard returns when a friend whose tunnel is down last showed that it is there, or 0.
	Heard func(route.Friend) time.Duration
	// Listened, if not nil, is called at least every second while some friend is up. Missed may have changed.
	Listened func()
	// Incompatible, if not nil, reports whether a friend has said that it cannot talk to this router, as one of another release does.
	Incompatible func(route.Friend) bool
	// Changed says that Get or Saved may answer differently.
	Changed func(block claim.Address)
	// Replaced says that a known block has a better claim. Changed follows.
	Replaced func(block claim.Address)
	// Recovered says that Lacking has become false.
	Recovered func()
}

// Stats counts what a directory holds and has done.
type Stats struct {
	Blocks    int
	Unwritten int // records that are not yet durable
	Pending   int // offers of better records that are being fetched or checked
	Waiting   int // verified records that wait for a ration

	Sent, Received           uint64 // messages
	SentBytes, ReceivedBytes uint64
	Records                  uint64 // received, pushed or pulled
	Verified                 uint64
	Installed                uint64
	Rejected                 uint64 // forged records and malformed messages
	TurnedAway               uint64 // offers that a ration had no room for
	Damaged                  uint64 // records that the store could not read
}

// Directory is one router's directory. It does its work in Config.Loop.
type Directory struct {
	config  Config
	network claim.Network
	store   Store
	loop    *sched.Loop
	rand    *rand.Rand
	task    sched.Task
	stats   Stats

	index     Index
	unwritten map[claim.Address]*claim.Record
	reading   map[claim.Address]*reading
	cache     cache

	friends  []*friend                  // by route.Friend; nil for those that were never mentioned
	door     friend                     // stands for the callers of Offer
	offers   map[claim.Address][]*offer // at most one from each friend, and none that is closed
	checker  checker
	rations  rations
	news     news
	catchUp  catchUp
	recovery recovery
	saving   saving

	changed, replaced []claim.Address // for the callbacks
}

// New loads a directory from its store.
func New(config Config) *Directory {
	if config.Store == nil {
		config.Store = NewMemoryStore()
	}
	if config.Verifier == nil {
		config.Verifier = claim.Signatures{}
	}
	if config.Heard == nil {
		config.Heard = func(route.Friend) time.Duration { return 0 }
	}
	d := &Directory{
		config: config, network: config.Network, store: config.Store, loop: config.Loop,
		rand: rand.New(config.Rand), index: config.Store.Load(config.Network),
	}
	d.task.Run = d.run
	d.door.id, d.door.up = -1, true
	d.news.phase = time.Duration(d.rand.Int64N(int64(tickPeriod)))
	d.catchUp.level = 1
	d.saving.vetted = d.index.Len() == 0
	return d
}

// Poll takes in what the store has finished. It is cheap if there is nothing.
func (d *Directory) Poll() {
	if d.collect() {
		d.loop.Wake(&d.task)
	}
}

// run looks at everything that may have work, in the order that a record passes.
func (d *Directory) run() {
	d.loop.At(&d.task, sched.Never)
	d.noticePause()
	d.collect()
	d.verify()
	d.serveRations()
	for f := range d.each {
		d.advanceWalk(f)
		d.pull(f)
	}
	d.review()
	d.reviewRecovery()
	d.release()
	for f := range d.each {
		if f.up && d.hasWord(f) && d.config.Wake != nil {
			d.config.Wake(f.id)
		}
	}
	notify(&d.replaced, d.config.Replaced)
	notify(&d.changed, d.config.Changed)
}

func notify(blocks *[]claim.Address, callback func(claim.Address)) {
	for len(*blocks) > 0 {
		if block := pop(blocks); callback != nil {
			callback(block)
		}
	}
}

// due reports whether a time has come, and otherwise has the directory run then.
func (d *Directory) due(at time.Duration) bool {
	if at > d.loop.Now() {
		d.loop.By(&d.task, at)
	}
	return at <= d.loop.Now()
}

func (d *Directory) take(budget *sched.Budget, r rate) bool {
	return budget.Take(d.loop.Now(), r.gap, r.burst)
}

// Has reports whether a block is known.
func (d *Directory) Has(block claim.Address) bool {
	_, known := d.index.find(block)
	return known
}

// Outranks reports whether we hold a claim on block that beats c.
func (d *Directory) Outranks(block claim.Address, c *claim.Claim) bool {
	e, known := d.index.find(block)
	return known && e.name.compareClaim(new(claimName(block, c))) > 0
}

// Name returns the name of a block's record.
func (d *Directory) Name(block claim.Address) (Name, bool) {
	e, known := d.index.find(block)
	return e.name, known
}

// Holds reports whether c is the claim that we hold on block.
func (d *Directory) Holds(block claim.Address, c *claim.Claim) bool {
	e, _ := d.index.find(block)
	return e.name.compareClaim(new(claimName(block, c))) == 0
}

// Digest is equal at routers that hold the same records and have stored them.
func (d *Directory) Digest() claim.Hash { return d.index.root.hash() }

// Len returns the number of blocks.
func (d *Directory) Len() int { return d.index.Len() }

// Blocks returns every block, in order.
func (d *Directory) Blocks() []claim.Address {
	blocks := make([]claim.Address, 0, d.Len())
	for name := range d.index.root.names {
		blocks = append(blocks, name.Block())
	}
	return blocks
}

// Stats is cheap.
func (d *Directory) Stats() Stats {
	s := d.stats
	s.Blocks, s.Unwritten, s.Pending = d.Len(), len(d.unwritten), d.door.open
	for f := range d.each {
		s.Pending += f.open
	}
	for i := range d.rations.of {
		s.Waiting += len(d.rations.of[i].waiting)
	}
	return s
}
