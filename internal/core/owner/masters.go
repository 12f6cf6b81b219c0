package owner

import (
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/witness"
)

// No beacon has a deadline, since that would date a restart and link an owner's blocks. Each block has its own
// chances to sign, as a Poisson process in running time. It takes any once its masters are old or it has never had their keys,
// and otherwise about one a week. A lost lock brings no beacon, or a friend who withheld the lock would learn the router's blocks.
const (
	chanceEvery  = 12 * time.Hour
	chancesAWeek = 14
	// oldAfter is the age, in days from the first of its masters, at which a beacon has five days left.
	oldAfter = claim.Days - 5
)

// keying is a block's part in the upkeep of slot keys.
type keying struct {
	masters  claim.Masters // the beacon's
	renewAt  time.Duration
	renewing bool // the chance at renewAt has been taken

	asked int           // how often it has searched for this beacon's keys
	askAt time.Duration // when it is next to, or 0 if it has no need
}

func (o *Owner) today() claim.Day { return claim.DayOf(o.Sessions.Clock.Unix()) }

// KnowsDate reports whether the router's own clock bears out the agreed time. Witnesses alone must not date a beacon,
// and a date from a wrong clock would mark all of its router's blocks.
func (o *Owner) KnowsDate() bool {
	apart := o.Sessions.Clock.Unix() - o.Sessions.Clock.Own()
	return max(apart, -apart) < claim.DaySeconds
}

// awaitsWitnesses reports whether the router has only just come online, and may be about to learn that its clock is wrong.
func (o *Owner) awaitsWitnesses() bool {
	_, vouched := o.Sessions.Clock.Started()
	return !vouched && !o.Census.OnlineFor(witness.Patience)
}

// drawMasters returns those for the next beacon.
func (b *block) drawMasters() claim.Masters {
	if !b.o.KnowsDate() {
		return b.masters
	}
	return b.holder.Keys.Draw()
}

func (b *block) adoptMasters(masters claim.Masters) {
	b.stopAsking()
	b.keying = keying{masters: masters}
	b.holder.Keys.Publish(masters)
	b.skipChance()
}

func (b *block) skipChance() {
	b.renewAt, b.renewing = b.o.loop.Now()+sched.Around(b.o.rand, chanceEvery), false
}

// renewal returns when the block may next sign for the sake of its keys. That is past if it is to do so now.
func (b *block) renewal() time.Duration {
	if o := b.o; !b.renewing && o.loop.Now() >= b.renewAt {
		stale := o.KnowsDate() && (b.holder.Keys.Need().Last || o.today()-b.masters.First() >= oldAfter)
		b.renewing = stale || o.rand.IntN(chancesAWeek) == 0
		if !b.renewing {
			b.skipChance()
		}
	}
	return b.renewAt
}
