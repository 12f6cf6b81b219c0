package slotkey

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/lock"
)

// inLine returns an owner at the end of a line of routers, all of which have stored their friends' locks.
func inLine(t *testing.T, others int) (*world, *router) {
	t.Parallel()
	w := newShape(t, others, true)
	w.routers[0].sign(0)
	w.pass(30 * time.Minute)
	return w, w.routers[0]
}

func (r *router) sleep() {
	r.vault.Heed(Imminent)
	r.w.pass(time.Second)
	r.away = true
}

func (r *router) wake() {
	r.vault.Heed(Awake)
	r.connect()
	r.w.pass(time.Second)
}

func TestALockOutlastsTheAbsencesOfAllButOneRouterOfALine(t *testing.T) {
	for name, how := range map[string][2]func(*router){"killed": {(*router).kill, (*router).restart}, "asleep": {(*router).sleep, (*router).wake}} {
		t.Run(name, func(t *testing.T) {
			w, owner := inLine(t, 3)
			for _, off := range []time.Duration{time.Minute, 16 * time.Hour, 70 * time.Hour, 7 * time.Hour} {
				for _, r := range w.routers[:3] {
					how[0](r)
				}
				w.pass(off)
				for _, r := range w.routers[:3] {
					how[1](r)
				}
				w.pass(time.Hour + time.Minute)
				owner.mustOpen(fmt.Sprint("an hour after an absence of ", off), true)
				w.pass(5 * time.Minute)
			}
			for _, r := range w.routers {
				if deposits, _ := r.count(); deposits != 1 {
					t.Errorf("router %d has %d deposits", r.number, deposits)
				}
			}
		})
	}
}

func TestAFriendsRestartsCostAnAbsentOwnerNothing(t *testing.T) {
	w, owner := inLine(t, 2)
	owner.kill()
	for range 12 {
		w.routers[1].restart()
		w.pass(10 * time.Hour)
	}
	owner.restart()
	owner.mustOpen("at once", true)
}

func TestAllCopiesOfAllDisksAndPosingAsEachRouterOpenNoEarlierSlot(t *testing.T) {
	t.Parallel()
	for _, off := range []time.Duration{0, 7 * time.Minute, 55 * time.Minute, 16 * time.Hour} {
		w := newShape(t, 2, true)
		owner, keeper := w.routers[0], w.routers[1]
		owner.sign(0)
		var copies []Memory
		for i := range 12 {
			w.pass(13 * time.Minute)
			for _, r := range w.routers {
				copies = append(copies, maps.Clone(r.disk.(Memory)))
			}
			if i%5 == 0 {
				w.routers[i/5].restart()
			}
		}
		first, hostile := lock.Present(w.unix()), slices.Clone(w.routers[2].steward.Kept())
		owner.kill()
		keeper.kill()
		w.pass(off)
		present, said := lock.Present(w.unix()), []lock.Lock(nil)
		w.heard = func(_, _ int, messages []byte) {
			for message := range slices.Chunk(messages, lock.MessageSize) {
				l, _, _ := lock.Parse([lock.MessageSize]byte(message))
				said = append(said, l)
			}
		}
		keeper.restart()
		owner.restart()
		earliest := func(locks []lock.Lock) (slots []int) {
			locks = unseal(locks, copies...)
			for _, disk := range copies {
				if opened := plunder(disk, locks); len(opened) > 0 {
					slots = append(slots, int(opened[0])-int(present))
				}
			}
			return slots
		}
		if slots := earliest(nil); len(slots) > 0 {
			t.Errorf("after %v, the disks alone open slots %v from now", off, slots)
		}
		if slots := earliest(said); len(slots) == 0 || slices.Min(slots) < 0 {
			t.Errorf("after %v, they open slots %v from now", off, slots)
		}
		// This is the planted fault, and the price of deposits: the keeper's own friend has not forgotten.
		for _, e := range hostile {
			said = append(said, e.Lock)
		}
		if slots := earliest(said); present > first+12 && slices.Min(slots) >= 0 {
			t.Errorf("after %v, a hostile friend of the keeper's adds nothing", off)
		}
	}
}

func TestASleepingRouterHasNoFriendsLock(t *testing.T) {
	w, owner := inLine(t, 2)
	owner.vault.Heed(Imminent)
	w.routers[1].restart()
	if w.pass(time.Second); len(owner.steward.Kept()) > 0 {
		t.Error("it has one")
	}
	owner.vault.Heed(Awake) // by a tunnel that never went down
	w.pass(time.Second)
	if told := w.routers[1].steward.Own().ID; !slices.ContainsFunc(owner.steward.Kept(), func(e lock.Entry) bool { return e.ID == told }) {
		t.Error("it is not told the lock that it missed")
	}
}

func TestARouterThatMaySleepUnwarnedHasLocksOnlyWhileItsDiskHasNoKeys(t *testing.T) {
	w, owner := inLine(t, 2)
	keeper := w.routers[1]
	owner.vault.Heed(Unwarned)
	keeper.vault.Heed(Unwarned)
	if w.pass(2 * time.Hour); owner.steward.Own() != nil || len(owner.steward.Kept()) > 0 {
		t.Error("the owner has a lock")
	}
	keeper.restart()
	keeper.vault.Heed(Unwarned)
	w.pass(2 * time.Hour)
	owner.wake()
	owner.mustOpen("by a keeper that has no keys", true)
	slept := keeper.steward.Own().ID
	if keeper.wake(); keeper.steward.Own().ID == slept {
		t.Error("a lock that may have slept is to wrap keys")
	}
}

func TestADepositGoesWithItsLastFriendOrItsLastRow(t *testing.T) {
	w, owner := inLine(t, 1)
	friend := w.routers[1]
	friend.steward.Remove(0)
	owner.kill()
	if w.pass(2 * depositAfter); len(friend.disk.(Memory)) > 0 {
		t.Error("a removed friend's lock is still stored")
	}
	friend.kill()
	owner.restart()
	w.pass(4*day + time.Hour)
	if deposits, _ := owner.count(); deposits > 0 {
		t.Error("a deposit that nothing opened outlasts its rows")
	}
}

func TestALockIsRestoredOnlyForTheFriendWhoToldIt(t *testing.T) {
	w, owner := inLine(t, 2)
	keeper, owners := w.routers[1], owner.steward.Own().ID
	owner.kill()
	keeper.start()
	keeper.steward.Confirm(0, nameOfRouter(9), true)
	w.pass(time.Minute)
	if kept := keeper.steward.Kept(); len(kept) == 0 || slices.ContainsFunc(kept, func(e lock.Entry) bool { return e.ID == owners }) {
		t.Errorf("it keeps %d locks, and should have only its other friend's", len(kept))
	}
}
