package slotkey

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/lock"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

// withSite returns an owner whose keys are all derived.
func withSite(t *testing.T, friends int) (*world, *router) {
	t.Parallel()
	w := newWorld(t, friends)
	w.routers[0].sign(0)
	w.pass(30 * time.Minute)
	return w, w.routers[0]
}

func TestEverySlotOpensThroughNightsUntilTheMastersEnd(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := newWorld(t, 1)
	owner := w.routers[0]
	owner.sign(0)
	for range claim.Days {
		for range 15 * 60 / 4 {
			w.pass(time.Second)
			owner.mustOpen(fmt.Sprint("after ", w.loop.Now()), true)
			w.pass(4*time.Minute - time.Second)
		}
		owner.kill()
		w.pass(9*time.Hour - time.Second)
		owner.restart()
	}
	if w.pass(time.Minute); owner.terms() > 0 {
		t.Error("keys outlast their masters")
	}
}

func TestADiskAndPosingToItsFriendsOpenNoEarlierSlot(t *testing.T) {
	t.Parallel()
	for _, ran := range []time.Duration{time.Second, 4 * time.Minute, 30 * time.Minute, 41 * time.Hour} {
		for _, off := range []time.Duration{0, 6 * time.Minute, 3 * day} {
			w := newWorld(t, 2)
			owner := w.routers[0]
			owner.sign(0)
			w.pass(ran)
			disk := maps.Clone(owner.disk.(Memory))
			owner.kill()
			if w.pass(off); len(plunder(disk, nil)) > 0 {
				t.Errorf("after %v, the disk alone opens a slot", ran)
			}
			given := w.overhear(0)
			owner.restart()
			opened, present := plunder(disk, *given), lock.Present(w.unix()-2)
			if len(opened) > 0 && opened[0] < present || len(opened) == 0 && ran > 20*time.Minute {
				t.Errorf("on for %v and off for %v, it opens %d slots: %v, in slot %d", ran, off, len(opened), opened[:min(1, len(opened))], present)
			}
		}
	}
}

func TestAHostileFriendAndASeizureOpenNothing(t *testing.T) {
	w, owner := withSite(t, 2)
	told := w.overhear(1)
	owner.restart()
	owner.kill()
	w.pass(9 * time.Hour)
	var breach error
	if opened := plunder(owner.disk.(Memory), *told); len(opened) > 0 && opened[0] < lock.Present(w.unix()) {
		breach = fmt.Errorf("they open %d past slots", lock.Present(w.unix())-opened[0])
	}
	knownbug.Expect(t, "hostile-friend-and-seizure-show-addresses", breach)
}

func TestAHostileFriendAndASeizureOpenOnlyTheLastHourAndTheAbsence(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	owner, told := w.routers[0], w.overhear(1)
	owner.restart()
	owner.sign(0)
	w.pass(50 * time.Hour)
	stopped := lock.Present(w.unix())
	if opened := plunder(owner.disk.(Memory), *told); len(opened) == 0 || opened[0] > stopped || opened[0] < stopped-13 {
		t.Errorf("it opens from slot %v on, and the router stopped in %d", opened[:min(1, len(opened))], stopped)
	}
}

func TestAFriendThatWasRemovedOrIsUnconfirmedOpensNothing(t *testing.T) {
	for name, end := range map[string]func(*lock.Steward){
		"removed": func(s *lock.Steward) { s.Remove(1) }, "unconfirmed": func(s *lock.Steward) { s.Confirm(1, nameOfRouter(1), false) },
	} {
		t.Run(name, func(t *testing.T) {
			w, owner := withSite(t, 2)
			told := w.overhear(1)
			if owner.restart(); len(plunder(owner.disk.(Memory), *told)) == 0 {
				t.Fatal("a friend's lock opens nothing at first")
			}
			end(owner.steward)
			owner.connect()
			if w.pass(time.Second); len(plunder(owner.disk.(Memory), *told)) > 0 {
				t.Error("it still opens the disk")
			}
			w.routers[1].kill()
			owner.restart()
			owner.mustOpen("by the other friend", true)
		})
	}
}

func TestALateFriendBringsALostLockBack(t *testing.T) {
	w, owner := withSite(t, 2)
	late := w.routers[2]
	late.away = true
	w.routers[1].restart()
	owner.kill()
	w.routers[1].restart()
	for range 10 {
		owner.restart()
	}
	late.pause(2 * day)
	if owner.mustOpen("without its lock", false); owner.keys[0].Need() != (Need{Some: true, Present: true, Locked: true}) {
		t.Errorf("it needs %+v", owner.keys[0].Need())
	}
	late.steward.Slept(2 * day)
	late.connect()
	w.pass(time.Second)
	owner.mustOpen("once the friend is back", true)
	late.kill()
	owner.restart()
	owner.mustOpen("under the new lock", true)
}

func TestNoLyingFriendSpoilsAnHonestOnesLock(t *testing.T) {
	for name, lie := range map[string]func(*lock.Lock){
		"another value": func(l *lock.Lock) { l.Value[0]++ },
		"a later slot":  func(l *lock.Lock) { l.MoveTo(l.At + 1000) },
		"slot 0":        func(l *lock.Lock) { l.At = 0 },
		"the last slot": func(l *lock.Lock) { l.At = 1<<32 - 1 },
	} {
		t.Run(name, func(t *testing.T) {
			w, owner := withSite(t, 2)
			w.heard = func(from, _ int, messages []byte) {
				for message := range slices.Chunk(messages, lock.MessageSize) {
					if l, _, given := lock.Parse([lock.MessageSize]byte(message)); given && from == 1 {
						lie(&l)
						copy(message[1+len(l.ID):], append(identity(l.At), l.Value[:]...))
					}
				}
			}
			w.routers[2].away = true
			owner.restart()
			owner.mustOpen("by the liar", false)
			w.routers[2].connect()
			w.pass(time.Second)
			owner.mustOpen("by the honest friend", true)
		})
	}
}

func TestAFriendCannotTellAnOwnerOrALostLock(t *testing.T) {
	t.Parallel()
	seen := func(owns, loses bool) (log []string) {
		w := newWorld(t, 1)
		r := w.routers[0]
		if owns {
			r.sign(0)
		}
		w.heard = func(from, _ int, messages []byte) {
			for message := range slices.Chunk(messages, lock.MessageSize) {
				l, into, given := lock.Parse([lock.MessageSize]byte(message))
				if from == 0 {
					log = append(log, fmt.Sprint(w.loop.Now().Truncate(time.Second), l.At, into, given))
				} else if given && loses {
					message[0] = 0xff
				}
			}
		}
		for range 3 {
			w.pass(time.Hour)
			r.restart()
		}
		if w.pass(day); owns {
			r.mustOpen("at the end", !loses)
		}
		return log
	}
	plain := seen(false, false)
	for _, loses := range []bool{false, true} {
		if owners := seen(true, loses); len(plain) == 0 || !slices.Equal(owners, plain) {
			t.Errorf("an owner says %q, and another router %q", owners, plain)
		}
	}
}

func TestAKeeperThatWasPausedGivesNoValueOfThePast(t *testing.T) {
	w, owner := withSite(t, 1)
	keeper, disk := w.routers[1], maps.Clone(owner.disk.(Memory))
	owner.kill()
	keeper.pause(5 * time.Hour)
	keeper.unvouched = true
	keeper.connect()
	given := w.overhear(0)
	if owner.restart(); len(plunder(disk, *given)) > 0 {
		t.Error("it answers before it knows the time")
	}
	keeper.unvouched = false
	w.pass(time.Second)
	if opened := plunder(disk, *given); len(opened) == 0 || opened[0] < lock.Present(w.unix()-2) {
		t.Errorf("it opens from slot %v on, in slot %d", opened[:min(1, len(opened))], lock.Present(w.unix()))
	}
}

func TestAShutVaultHasNoKeyAndGetsThemBack(t *testing.T) {
	w, owner := withSite(t, 1)
	keys, own := owner.vault.terms[0].keys, owner.steward.Own()
	owner.vault.Heed(Imminent)
	w.pass(time.Second)
	for _, term := range owner.vault.terms {
		keys = slices.Concat(keys, term.keys, term.secret[:])
	}
	if len(bytes.Trim(append(keys, own.Value[:]...), "\x00")) > 0 || owner.steward.Own() != nil || len(owner.steward.Earlier(own.ID)) > 0 {
		t.Error("memory has a key or a lock")
	}
	owner.pause(9 * time.Hour)
	owner.steward.Slept(9 * time.Hour)
	owner.vault.Heed(Awake)
	owner.away = false // even by a tunnel that never went down
	w.pass(time.Second)
	owner.mustOpen("after its sleep", true)
}

func TestSecretsAreThrownAwayByAShutVaultAndByASiteThatOptsOut(t *testing.T) {
	for name, refuse := range map[string]func(*router){
		"shut": func(r *router) { r.vault.Heed(Imminent) }, "unwarned": func(r *router) { r.vault.Heed(Unwarned) },
		"opted out": func(r *router) { r.keys[0].Discard(true) },
	} {
		t.Run(name, func(t *testing.T) {
			w, owner := withSite(t, 1)
			refuse(owner)
			masters := owner.sign(0)
			w.pass(linger + time.Minute)
			if owner.mustOpen("then", false); len(masters) != claim.MastersSize || owner.terms() > 0 || owner.keys[0].Need() != (Need{}) {
				t.Errorf("it has %d files, and needs %+v", owner.terms(), owner.keys[0].Need())
			}
		})
	}
}

func TestMemoryOpensNoSlotOfTenMinutesAgo(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := newWorld(t, 1)
	owner := w.routers[0]
	owner.sign(0)
	for w.loop.Now() < 2*day {
		w.pass(97 * time.Second)
		for _, term := range owner.vault.terms {
			if old := claim.SlotOf(w.unix() - 10*60); term.secret != (Secret{}) && term.First < old || len(term.keys) > 0 && term.from < old {
				t.Fatalf("after %v it has the secret of slot %d or the key of %d, in %d", w.loop.Now(), term.First, term.from, claim.SlotOf(w.unix()))
			}
		}
	}
}

func TestAnOldDiskGetsItsLockBack(t *testing.T) {
	w, owner := withSite(t, 1)
	old := maps.Clone(owner.disk.(Memory))
	for range 5 {
		w.pass(10 * time.Hour)
		owner.restart()
	}
	owner.disk = old
	owner.restart()
	owner.mustOpen("five starts later", true)
}

func TestAFullDiskLosesNoKey(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	owner, disk := w.routers[0], &fullDisk{Memory{}, true}
	owner.disk = disk
	owner.restart()
	owner.sign(0)
	w.pass(2 * day)
	owner.mustOpen("from memory", true)
	disk.full = false
	w.pass(2 * retryAfter)
	disk.full = true
	for range 3 {
		owner.restart()
		owner.mustOpen("from a file that cannot be wrapped anew", true)
	}
}

func TestWitnessesThatAreAheadBurnKeysForADayAtMost(t *testing.T) {
	w, owner := withSite(t, 1)
	owner.witnesses = 10 * claim.DaySeconds
	w.pass(2 * time.Hour)
	owner.witnesses = 0
	w.pass(day + time.Hour)
	owner.mustOpen("a day later", true)
}

func TestASecondHolderGetsWhatItLacksAndNothingOfThePast(t *testing.T) {
	for _, late := range []time.Duration{2 * time.Second, 3 * time.Hour, 3 * day} {
		t.Run(late.String(), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1)
			first, second := w.routers[0], w.routers[1]
			masters := first.sign(0)
			w.pass(late)
			keys := second.hold(masters)
			if _, gives := keys.Give(nil); gives || keys.Need() != (Need{Some: true, Present: true, Last: true}) {
				t.Errorf("it needs %+v, and gives: %v", keys.Need(), gives)
			}
			for range 12 {
				if gift, _ := first.keys[0].Give(nil); keys.Need().Some {
					master, _ := masters.Of(lock.Present(w.unix()) - 1)
					if bytes.Contains(gift, keyOf(&master, lock.Present(w.unix())-1)) {
						t.Error("the gift has a past slot's key")
					}
					keys.Take(gift)
				}
				w.pass(5 * time.Hour)
				second.mustOpen(fmt.Sprint("after ", w.loop.Now()), true)
			}
			if need := keys.Need(); need.Some != (late > 2*day) || need.Last != need.Some {
				t.Errorf("at last it needs %+v", need)
			}
		})
	}
}

// A 32-bit processor takes 8 ms for a key, and an emulated ARM 40.
func TestASlowBoardKeepsUpWithTwentySites(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for perKey, apart := range map[time.Duration]time.Duration{8 * time.Millisecond: 0, 40 * time.Millisecond: 10 * time.Minute} {
		w := newWorld(t, 1)
		owner := w.routers[0]
		owner.cost = keysPerJob * perKey
		for site := range 20 {
			owner.sign(site)
			w.pass(apart)
		}
		for w.pass(10 * time.Second); w.loop.Now() < 3*day; w.pass(29 * time.Minute) {
			for site := range 20 {
				if !owner.opens(site) {
					t.Fatalf("at %v a key, site %d has none after %v", perKey, site, w.loop.Now())
				}
			}
		}
	}
}

func TestKeysGoWithTheirBeaconOrBlock(t *testing.T) {
	w, owner := withSite(t, 1)
	old := owner.sites[0]
	current := owner.sign(0)
	w.pass(linger - time.Minute)
	owner.sites[0] = old
	owner.mustOpen("for a reader who has not heard of the new beacon", true)
	owner.sites[0] = current
	if w.pass(2 * time.Minute); owner.terms() != claim.Terms {
		t.Errorf("%d files are left after a beacon", owner.terms())
	}
	owner.keys[0].Release()
	if w.pass(time.Second); owner.terms() > 0 {
		t.Errorf("%d files are left of a block that was given up", owner.terms())
	}
}

func FuzzFilesGiftsAndMessages(f *testing.F) {
	term := claim.Term{End: lock.Present(morning) + 9}
	_, content := Unlocked(hashes{}, servingKey(0), term, term.End-9, make([]byte, 9*hashSize))
	f.Add(content)
	f.Add(make([]byte, 300))
	under := lock.Lock{ID: lock.ID{1}, At: term.End}
	f.Add(lock.Deposit(lock.NewReceipt(&under, [24]byte{1}), []lock.Entry{{Friend: nameOfRouter(1), Lock: under, End: term.End + 99}}, &under))
	f.Fuzz(func(t *testing.T, raw []byte) {
		w := newWorld(t, 1)
		owner := w.routers[0]
		h, _, _ := decode(raw, hashSize)
		receipt, _ := lock.ReadReceipt(raw)
		owner.disk = Memory{h.fileName(): raw, depositName(receipt.Lock): raw}
		owner.restart()
		entries, _ := lock.Withdraw(raw, lock.Lock{ID: lock.ID{1}, At: term.End})
		owner.steward.Restore(entries)
		owner.hold(owner.vault.Throwaway()).Take(slices.Clone(raw))
		owner.steward.Receive(1, slices.Clone(raw))
		w.pass(time.Minute)
		owner.sign(0)
		w.pass(time.Second)
		owner.mustOpen("after that", true)
	})
}

// busyOwner has signed the beacons of so many sites that their second terms' keys take it an hour.
func busyOwner(t *testing.T) *router {
	long.Test(t)
	r := newWorld(t, 1).routers[0]
	r.cost = 50 * time.Millisecond
	for site := range 40 {
		r.sign(site)
	}
	return r
}

func TestASiteThatComesDuringABacklogGetsItsKeys(t *testing.T) {
	r := busyOwner(t)
	r.w.pass(30 * time.Minute)
	site := len(r.sites)
	r.sign(site)
	for _, wait := range []time.Duration{5 * time.Second, time.Hour} {
		if r.w.pass(wait); !r.opens(site) {
			t.Errorf("after %v, it opens no hello", wait)
		}
	}
}

func TestKeysThatAreBeingDerivedTakeLittleMemory(t *testing.T) {
	r, most := busyOwner(t), 0
	for range 100 {
		r.w.pass(time.Minute)
		keys := 0
		for _, term := range r.vault.terms {
			keys += cap(term.keys) / hashSize
		}
		most = max(most, keys)
	}
	if all := len(r.sites) * claim.Days * claim.DaySlots; most > all/4 {
		t.Errorf("memory had room for %d keys of %d", most, all)
	}
	for site, k := range r.keys {
		if k.Need().Last {
			t.Errorf("site %d lacks its second term's keys", site)
		}
	}
}
