// Package route is wick's loop-free distance-vector protocol. It spreads claims
// and beacons to every router, and keeps for each block the friends that lead
// strictly closer to it. docs/protocol/routing.md is the specification.
//
// A Table is a single-threaded state machine without sockets, clocks or
// goroutines. Input changes what it knows at once (receive.go, intake.go), but
// what it says changes only on a fixed tick (advertise.go, repair.go) and is
// encoded when a tunnel has room (send.go). An originated route enters as one
// more candidate, so nothing that is sent can tell it from a forwarded one.
//
// The package must not learn which blocks this router's member owns.
package route

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// Never is the Deadline of an idle table.
const Never = time.Duration(math.MaxInt64)

// Errors from Originate and Receive.
var (
	ErrOutdated  = errors.New("a better claim or beacon is known")
	ErrFull      = errors.New("the routing table is full")
	ErrMalformed = errors.New("malformed routing message")
)

// Friend numbers a tunnel. It is below MaxFriends.
type Friend int

// Verifier does the costly checks, so that a simulator can share their results.
// It must not keep its arguments.
type Verifier interface {
	Signed(claim.Network, *Record) bool
	Proves(b *claim.Beacon, token claim.Token, metric int) bool
}

// Signatures is the Verifier that computes every check.
type Signatures struct{}

// Signed reports whether both signatures of r hold.
func (Signatures) Signed(n claim.Network, r *Record) bool {
	return r.Claim.Verify(n) && r.Beacon.Verify(&r.Claim)
}

// batchVerifier is a Verifier that is quicker with many records at once.
type batchVerifier interface {
	allSigned(claim.Network, []*offer) bool
}

func (Signatures) allSigned(n claim.Network, offers []*offer) bool {
	batch := claim.NewBatch(len(offers))
	for _, o := range offers {
		batch.Add(n, &o.update.Record.Claim, &o.update.Record.Beacon)
	}
	return batch.Verify()
}

// Proves reports whether token is b's token for metric.
func (Signatures) Proves(b *claim.Beacon, token claim.Token, metric int) bool {
	return b.Proves(token, metric)
}

// Config is what a Table needs from its host. The callbacks may be nil, and
// must not call back into the table.
type Config struct {
	Network  claim.Network
	Archive  Archive // nil: a new MemoryArchive
	Rand     *rand.ChaCha8
	Verifier Verifier // nil: Signatures

	Wake     func(Friend)        // Fill has something for this friend
	Changed  func(claim.Address) // claim, beacon, reachability, repair state or Saved changed
	Replaced func(claim.Address) // a known claim gave way to a better one; Changed follows
}

// Stats counts what a table holds and what it has done since New.
type Stats struct {
	Routes    int // blocks with a route
	Doors     int // doors with a route
	Claims    int // blocks with a claim, routed or not
	Repairing int // blocks and doors that are retracted and waiting

	UpdatesSent, UpdatesReceived uint64
	BytesSent, BytesReceived     uint64
	Repairs                      uint64 // repairs begun
	Verified                     uint64 // claims and beacons whose signatures were checked
	Renewed                      uint64 // editions that replaced a known one
	Rejected                     uint64 // malformed messages, forgeries and bad tokens
	Refused                      uint64 // blocks and doors turned away by a full table
}

// Table is one router's routing state.
type Table struct {
	config Config
	rand   *rand.Rand
	watch  func(claim.Address)
	stats  Stats

	blocks paged[block]
	index  index
	free   []slot
	doors  map[slot]door
	record Record // scratch for reads from the archive

	links    []*link // ordered by friend
	byFriend [MaxFriends]*link
	offers   map[claim.Address]*offer // heads of lists
	turn     int                      // which link's record is verified next

	unsettled slotSet // to be looked at on the next tick
	repairing slotSet
	damaged   slotSet // the archive could not produce their records
	storing   bool    // the archive has yet to report some record durable

	transit, wantTransit bool
	catchUp              catchUp

	phase    time.Duration // ticks fall at phase + k*tickPeriod
	tickAt   time.Duration
	effort   effort
	intakeAt time.Duration
	repairAt time.Duration
	sweepAt  time.Duration
}

// New returns a table with the claims and beacons of the archive, and no routes.
func New(config Config) *Table {
	if config.Archive == nil {
		config.Archive = NewMemoryArchive()
	}
	if config.Verifier == nil {
		config.Verifier = Signatures{}
	}
	t := &Table{
		config: config, rand: rand.New(config.Rand),
		doors: map[slot]door{}, transit: true, wantTransit: true,
		catchUp: catchUp{firstDrained: Never, checkAt: Never},
		tickAt:  Never, intakeAt: Never, repairAt: Never, sweepAt: Never,
	}
	t.phase = time.Duration(t.rand.Int64N(int64(tickPeriod)))
	t.load()
	t.free = slices.Clone(t.free)
	return t
}

// Watch has changed called whenever a block's hops, rank or refusals may have
// changed. It is for loop checkers, and has the limits of Config's callbacks.
func (t *Table) Watch(changed func(claim.Address)) { t.watch = changed }

// Deadline returns when Tick is next needed. It may be in the past.
func (t *Table) Deadline() time.Duration { return min(t.intakeAt, t.nextTick()) }

func (t *Table) nextTick() time.Duration {
	return min(t.tickAt, t.repairAt, t.sweepAt, t.catchUp.checkAt)
}

// onTick returns the first tick after at.
func (t *Table) onTick(at time.Duration) time.Duration {
	return at + tickPeriod - (at+tickPeriod-t.phase)%tickPeriod
}

func (t *Table) scheduleTick(now time.Duration) {
	if t.tickAt == Never {
		t.tickAt = t.onTick(now)
	}
}

// Tick does the work that is due. Call it at Deadline, and when the archive has
// made more records durable. It is cheap when there is nothing to do.
func (t *Table) Tick(now time.Duration) {
	if t.damaged.len > 0 {
		t.scheduleSweep(now)
	}
	if now >= t.intakeAt {
		t.intake(now)
	}
	if now >= t.nextTick() {
		t.tick(now)
	} else if t.storing {
		t.scheduleTick(now)
	}
}

// tick is the only place where what we tell friends about a block changes.
func (t *Table) tick(now time.Duration) {
	if t.storing {
		t.storing = t.config.Archive.Durable(t.acknowledge)
	}
	if now >= t.sweepAt {
		t.sweep(now)
	}
	if now >= t.repairAt {
		t.wakeRepairs(now)
	}
	if t.transit != t.wantTransit {
		t.switchTransit()
	}
	for s := range t.unsettled.all() {
		t.settle(now, s)
	}
	t.unsettled.clear()
	if t.repairing.len == 0 {
		t.repairAt = Never
	}
	t.checkCaughtUp(now)
	t.tickAt = Never
	for _, l := range t.links {
		l.answerSync()
		t.wake(l)
	}
}

// Originate makes this router a destination of the block, until Withdraw or
// until a better claim or beacon arrives.
func (t *Table) Originate(now time.Duration, o claim.Origin) error {
	record := &Record{Claim: o.Claim, Beacon: o.Beacon}
	name := record.Name(t.config.Network)
	s, order := t.compare(&name)
	switch {
	case order < 0:
		return ErrOutdated
	case s == noSlot && t.full(name.Door):
		return ErrFull
	case order > 0 && !t.config.Verifier.Signed(t.config.Network, record),
		o.Metric < 0 || o.Metric > claim.MaxMetric,
		!t.config.Verifier.Proves(&record.Beacon, o.Token, o.Metric):
		return claim.ErrForged
	}
	if order > 0 {
		s = t.install(now, s, &name, record)
	}
	b := t.blocks.at(s)
	b.learnToken(o.Token, metric(o.Metric))
	b.set(local)
	t.touch(now, s)
	return nil
}

// Withdraw ends Originate. Friends see what they would if we had lost a next hop.
func (t *Table) Withdraw(now time.Duration, a claim.Address) {
	if s := t.find(a); s != noSlot && t.blocks.at(s).is(local) {
		t.blocks.at(s).unset(local)
		t.touch(now, s)
	}
}

// SetTransit says whether friends may send through this router. Without
// transit it advertises no route, but still uses routes and spreads claims.
func (t *Table) SetTransit(now time.Duration, transit bool) {
	if t.wantTransit != transit {
		t.wantTransit = transit
		t.scheduleTick(now)
	}
}

func notify[T any](callback func(T), about T) {
	if callback != nil {
		callback(about)
	}
}
