package slotkey

import (
	"math/rand/v2"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// A secret gives one key each keyGap, so that no burst of work shows friends that a router has just signed.
	// A beacon's first term then takes up to 23 s, and its second 150 s.
	keyGap = 40 * time.Millisecond
	// A term that has not begun waits for about putOff, since a router that has just started or signed has more pressing work.
	putOff = 10 * time.Minute
	// keysPerJob is few, since a router has one thread.
	keysPerJob = 4
)

// pace says when each of a term's keys is due.
type pace struct {
	began time.Duration
	first claim.Slot
	whole bool // the keys in memory have come from the secret, and not from another holder
}

func (p *pace) due(s claim.Slot) time.Duration { return p.began + time.Duration(s-p.first)*keyGap }

// deriver turns secrets into keys, with at most half of a core.
type deriver struct {
	derivingNow bool
	restUntil   time.Duration
}

// takeSecret has a term's keys derived anew.
func (v *Vault) takeSecret(t *term, secret *Secret) {
	present := v.present()
	t.wipe()
	t.secret, t.from = *secret, max(t.First, present)
	ahead := time.Duration(max(t.from-present, 1)-1) * claim.SlotSeconds * time.Second
	t.pace = pace{v.Loop.Now() + min(sched.Between(rand.New(v.Source), putOff/2, putOff*3/2), ahead/8), t.from, true}
	v.Loop.Wake(&v.task)
}

// nextToDerive returns the most pressing term whose next key is due, or else when one will be.
func (v *Vault) nextToDerive() (next *term, due time.Duration) {
	now, present, size := max(v.Loop.Now(), v.restUntil), v.present(), v.Scheme.KeySize()
	// The secret of a term that has begun is about to go, so those take turns, and each gets its nearest keys. The others
	// have days, and go one after another, since each has all its keys in memory until it is whole.
	pressing := func(t *term) time.Duration {
		if t.First <= present+1 {
			return t.pace.due(t.until(size)) - sched.Never
		}
		return t.pace.began
	}
	due = sched.Never
	for _, t := range v.terms {
		if !v.derives(t) || t.unwanted != 0 || t.from >= t.End {
			continue
		}
		at := max(t.pace.due(t.until(size)), now)
		if at < due || at == due && pressing(t) < pressing(next) {
			next, due = t, at
		}
	}
	return next, due
}

// derive starts on the keys that are needed soonest, if they are due.
func (v *Vault) derive() {
	if v.derivingNow {
		return
	}
	next, due := v.nextToDerive()
	if next == nil {
		return
	}
	size, began := v.Scheme.KeySize(), v.Loop.Now()
	if began < due {
		v.Loop.By(&v.task, due)
		return
	}
	from := next.until(size)
	secret, count := new(next.secret), int(min(keysPerJob, next.End-from))
	keys := make([]byte, 0, count*size)
	v.derivingNow = true
	v.Work(func() { keys = v.Scheme.Derive(keys, secret, from, count) }, func() {
		if next.secret == *secret && next.until(size) == from {
			next.add(keys)
			next.unsaved = next.unsaved || v.complete(next)
		}
		clear(keys)
		*secret = Secret{}
		v.derivingNow, v.restUntil = false, 2*v.Loop.Now()-began
		v.Loop.Wake(&v.task)
	})
}
