package route

import (
	"time"
	"unique"

	"lanternwick.org/wick/internal/core/claim"
)

// flags is a set of facts about a block or a cell.
type flags[T ~uint16] struct{ bits T }

// is reports whether any of the facts holds.
func (f *flags[T]) is(facts T) bool { return f.bits&facts != 0 }
func (f *flags[T]) set(facts T)     { f.bits |= facts }
func (f *flags[T]) unset(facts T)   { f.bits &^= facts }
func (f *flags[T]) put(facts T, hold bool) {
	f.bits = f.bits&^facts | when(hold, facts)
}

type blockFact uint16

const (
	used       blockFact = 1 << iota
	isDoor               // the record is in Table.doors, not in the archive
	stored               // the claim is durable here
	saved                // the claim is durable at some friend
	local                // we originate the block
	advertised           // friends are told block.metric
	renewed              // the edition changed after the last tick, so nothing may be said of it yet
	reclaimed            // and so did the claim; see newClaim
	impatient            // the repair has lasted long enough to take any route on offer
	answered             // some friend has answered in the last repair
	sluggish             // and even the first took over slowAnswer
	lapsing              // a door that had no route at the last sweep, and none since

	// What Config.Changed last reported.
	reportedRouted
	reportedRepairing
)

// block is what a router keeps in memory of a block or door: 88 bytes.
type block struct {
	edition Edition
	token   claim.Token // for the metric proven
	chain   claim.Chain
	address claim.Address
	repair  repairPhase
	flags[blockFact]

	proven   metric // the lowest that we have had a token for
	metric   metric // the last that we advertised
	feasible metric // the lowest that we advertised since the last repair; noRoute if no friend may route through us

	parent      int8   // in repair: the friend whose retraction began it, or nobody
	relapses    uint8  // how many repairs in a row began soon after the one before
	repairWait  uint16 // in repair: when it ends, in ms after repairBegan
	repairBegan uint32 // ms, wrapping

	coolAt uint32 // s; the block's heat is the time until then
}

// door is what is kept of a door besides its block.
type door struct {
	record sharedRecord
	since  time.Duration
}

func seconds(now time.Duration) uint32 { return uint32(now / time.Second) }

func (b *block) established(now time.Duration) bool { return b.coolAt <= seconds(now)+calmHeat }

func (b *block) learnToken(token claim.Token, m metric) {
	if m < b.proven {
		b.token, b.proven = token, m
	}
}

// become starts a new edition, with no routes.
func (b *block) become(name *Name, record *Record) {
	keep := isDoor | reclaimed | reportedRouted | reportedRepairing | when(b.edition.SameClaim(name.Edition), stored|saved)
	*b = block{
		edition: name.Edition, chain: record.Beacon.Chain(), address: name.Address,
		flags:  flags[blockFact]{b.bits&keep | used},
		proven: noRoute, metric: noRoute, feasible: noRoute, coolAt: b.coolAt,
	}
}

// find returns a's slot, or noSlot.
func (t *Table) find(a claim.Address) slot { return *t.index.probe(t.blocks, a) - 1 }

// compare returns the slot of the named block, and a positive order if the name
// is news to us, 0 if it is what we hold, and a negative one if it is outdated.
func (t *Table) compare(name *Name) (s slot, order int) {
	if s = t.find(name.Address); s == noSlot {
		return s, 1
	}
	return s, name.Edition.Compare(t.blocks.at(s).edition)
}

// newClaim reports whether a name that is news to us brings a claim that may
// go ahead of other news. A heal brings a few among thousands of beacons and
// routes, and only they decide who gets a block's traffic. To a router that
// has never caught up, all claims are new.
func (t *Table) newClaim(name *Name) bool {
	s := t.find(name.Address)
	return t.catchUp.ever && !name.Door && (s == noSlot || !t.blocks.at(s).edition.SameClaim(name.Edition))
}

// full reports whether a new door, or a new block, must be turned away.
func (t *Table) full(door bool) bool {
	if door {
		return len(t.doors) >= MaxDoors
	}
	return t.stats.Claims >= MaxBlocks
}

// reserve makes sure of n free slots, and some to spare.
func (t *Table) reserve(n int) {
	const spare = 64
	for len(t.free) < n+spare {
		first := t.blocks.len()
		t.blocks.growTo(first + pageSize)
		for s := range slot(pageSize) {
			t.free = append(t.free, first+s)
		}
		for _, l := range t.links {
			l.cells.growTo(t.blocks.len())
		}
	}
	if len(t.index) <= int(t.blocks.len()*3/2) {
		t.index = newIndex(t.blocks)
	}
}

// add gives a new block a random free slot. Friends see slots as IDs, and those
// should not tell which blocks we knew first.
func (t *Table) add(name *Name) slot {
	t.reserve(1)
	i, last := t.rand.IntN(len(t.free)), len(t.free)-1
	s := t.free[i]
	t.free[i], t.free = t.free[last], t.free[:last]
	*t.blocks.at(s) = block{address: name.Address, flags: flags[blockFact]{used | when(name.Door, isDoor)}}
	*t.index.probe(t.blocks, name.Address) = s + 1
	t.stats.Claims += when(!name.Door, 1)
	return s
}

// load trusts the archive: its records were verified before they were put.
func (t *Table) load() {
	t.reserve(min(t.config.Archive.Len(), MaxBlocks))
	t.config.Archive.Load(func(record *Record) (key int, keep bool) {
		name := record.Name(t.config.Network)
		s, order := t.compare(&name)
		if order <= 0 || name.Door || s == noSlot && t.full(false) {
			return 0, false
		}
		if s == noSlot {
			s = t.add(&name)
		}
		t.blocks.at(s).become(&name, record)
		t.blocks.at(s).set(stored)
		return int(s), true
	})
}

// install takes in a verified record that is better than the one in slot s, or
// new if s is noSlot. All routes of the old one are void.
func (t *Table) install(now time.Duration, s slot, name *Name, record *Record) slot {
	newClaim := t.newClaim(name)
	if s == noSlot {
		s = t.add(name)
		t.blocks.at(s).coolAt = when(t.catchUp.ever, seconds(now)+newbornHeat)
	} else {
		t.retire(now, s, name.Edition)
	}
	b := t.blocks.at(s)
	b.become(name, record)
	b.set(renewed | when(newClaim, reclaimed))
	if name.Door {
		t.doors[s] = door{record: unique.Make(*record), since: now}
	} else {
		t.config.Archive.Put(int(s), record)
		t.storing = true
	}
	t.resolveOffers(now, s)
	t.touch(now, s)
	notify(t.config.Changed, b.address)
	return s
}

// retire ends all that concerns the edition in slot s, which next replaces.
func (t *Table) retire(now time.Duration, s slot, next Edition) {
	b := t.blocks.at(s)
	t.stats.Renewed++
	b.coolAt = min(max(b.coolAt, seconds(now))+beaconHeat, seconds(now)+maxHeat)
	t.repairing.remove(s)
	t.damaged.remove(s)
	for _, l := range t.links {
		c := l.cells.at(s)
		c.unset(^(bound | wantsRecord | toldRoute))
		c.demerits = 0
	}
	if !b.edition.SameClaim(next) {
		notify(t.config.Replaced, b.address)
	}
}

// acknowledge tells every friend that a claim has become durable.
func (t *Table) acknowledge(key int) {
	s := slot(key)
	if b := t.blocks.at(s); !b.is(stored) {
		b.set(stored)
		for _, l := range t.links {
			l.mark(s, unhurried)
		}
	}
}

// read returns slot s's record, valid until the next read, or nil if the disk
// cannot produce it. The next sweep then asks friends for it.
func (t *Table) read(s slot) *Record {
	if t.blocks.at(s).is(isDoor) {
		t.record = t.doors[s].record.Value()
	} else if t.config.Archive.Get(int(s), &t.record) != nil {
		t.damaged.add(s)
		return nil
	}
	return &t.record
}

// mend stores a friend's copy of a record that our disk has lost.
func (t *Table) mend(s slot, record *Record) {
	if t.config.Verifier.Signed(t.config.Network, record) {
		t.damaged.remove(s)
		t.config.Archive.Put(int(s), record)
		t.storing = true
	}
}
