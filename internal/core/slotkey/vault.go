package slotkey

import (
	"math/rand/v2"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/lock"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/witness"
)

const (
	// inMemory is how many slots ahead a vault has read its keys.
	inMemory = claim.DaySlots / 2
	// linger is how long keys outlast their beacon, for readers that have not heard the news.
	linger = 10 * time.Minute
	// lookEvery is how often a vault that has keys looks at the time unasked.
	lookEvery = 20 * time.Second
)

// Config connects a Vault to the rest of a router.
type Config struct {
	Loop    *sched.Loop
	Source  *rand.ChaCha8
	Clock   witness.Time
	Steward *lock.Steward
	Scheme  Scheme
	Disk    Disk
	Work    sched.Work
	// Changed says that Keys.Need may have.
	Changed func()
}

// Vault has the slot keys of all of a router's blocks. Those of past slots are in no memory, and on the disk only under a value that its lock has left behind.
type Vault struct {
	Config
	task  sched.Task
	sleep Sleep
	held  map[holderName]*Keys
	terms []*term
	clerk
	deposits
	deriver
}

// term is what a vault has of one master.
type term struct {
	label
	secrets                // the keys of the next hours, or all of them while they are derived or unsaved
	pace     pace          // of the derivation
	unwanted time.Duration // since when, or 0
	gone     bool          // it only waits to leave the disk
	filing
}

// New returns a vault that holds no block yet.
func New(config Config) *Vault {
	v := &Vault{Config: config, held: map[holderName]*Keys{}}
	v.task.Run = v.run
	v.Loop.Wake(&v.task)
	return v
}

// LockChanged is lock.Config.Changed.
func (v *Vault) LockChanged() {
	v.recheck = true
	v.Loop.Wake(&v.task)
}

// A Sleep says how a machine stands towards sleeping, in which it forgets nothing.
type Sleep int

const (
	// Awake says that it cannot sleep, or will give a warning first.
	Awake Sleep = iota
	// Imminent is that warning. The router has no key and no lock in memory, and throws new secrets away.
	Imminent
	// Unwarned says that it could sleep at any moment. That is the same while the disk has slot keys.
	// Once it has none, the router has a lock and keeps its friends' as any other does.
	Unwarned
)

func (v *Vault) shut() bool { return v.sleep != Awake }

// shutSteward keeps every lock out of a memory that may sleep beside stored keys.
func (v *Vault) shutSteward() {
	v.Steward.Shut(v.sleep == Imminent || v.sleep == Unwarned && (!v.listed || slices.ContainsFunc(v.terms, func(t *term) bool { return t.stored })))
}

// Heed takes a change of that standing. Each forgets all keys and locks in memory, so none that may have slept wraps a key.
func (v *Vault) Heed(sleep Sleep) {
	if v.sleep == sleep {
		return
	}
	v.sleep = sleep
	v.Steward.Forget()
	v.shutSteward()
	v.forgetDeposits()
	for _, t := range v.terms {
		t.wipe()
		t.unsaved, t.opened, t.dueAt = false, false, 0
	}
	v.Loop.Wake(&v.task)
	v.Changed()
}

// Idle reports whether no job beside the loop has a secret.
func (v *Vault) Idle() bool { return !v.filingNow && !v.derivingNow }

// present returns the earliest slot whose key may still be had.
func (v *Vault) present() claim.Slot {
	if own := v.Steward.Own(); own != nil {
		return own.At
	}
	return lock.Present(v.Clock.Unix())
}

// spent returns the slot before which keys may leave the disk. That takes the word of the router's own clock too,
// or three witnesses could give a site two trips for weeks.
func (v *Vault) spent() claim.Slot {
	if _, vouched := v.Clock.Started(); !vouched {
		return 0
	}
	return min(v.present(), claim.SlotOf(v.Clock.Own())+claim.DaySlots)
}

func (v *Vault) find(holder holderName, master *claim.Master) *term {
	for _, t := range v.terms {
		if t.Holder == holder && t.Master == *master && !t.gone {
			return t
		}
	}
	return nil
}

// complete reports whether all of a term's keys are at hand, in memory or on the disk.
func (v *Vault) complete(t *term) bool {
	return len(t.keys) > 0 && t.until(v.Scheme.KeySize()) >= t.End && t.pace.whole || t.opened && t.storedUntil >= t.End
}

// derives reports whether a term's keys in memory are the start of all that its secret is about to give.
func (v *Vault) derives(t *term) bool { return t.secret != Secret{} && !v.complete(t) }

// age forgets what a term must no longer have in memory. A slow machine has one more slot to finish with a secret.
func (v *Vault) age(t *term, present claim.Slot) {
	if derives := v.derives(t); t.secret != (Secret{}) && present > t.First && (!derives || present > t.First+1) {
		t.secret, t.unsaved = Secret{}, t.unsaved || derives
	}
	t.forget(present, v.Scheme.KeySize())
}

func (v *Vault) run() {
	now, present, spent := v.Loop.Now(), v.present(), v.spent()
	for _, t := range v.terms {
		v.age(t, present)
		if k := v.held[t.Holder]; k != nil && k.wants(t) {
			t.unwanted = 0
		} else if t.unwanted == 0 {
			t.unwanted = max(now, 1)
		}
		if spent >= t.End || t.unwanted != 0 && now >= t.unwanted+linger {
			t.drop()
		}
	}
	v.terms = slices.DeleteFunc(v.terms, func(t *term) bool { return t.gone && !t.stored })
	if len(v.terms) > 0 || !v.listed {
		v.Loop.At(&v.task, now+lookEvery)
	}
	v.shutSteward()
	v.file()
	v.derive()
}

func (t *term) drop() {
	if !t.gone {
		t.wipe()
		t.gone, t.unsaved, t.dueAt = true, false, 0
	}
}
