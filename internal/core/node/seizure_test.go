package node_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/lock"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/core/slotkey"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
	"lanternwick.org/wick/internal/harness/standin"
	"lanternwick.org/wick/internal/harness/virtual"
)

// A seizure has a site whose reader's hellos are all recorded. Its seizer gets the holder's disk, and may pose as the holder.
type seizure struct {
	*nodemesh.Mesh
	standin.Scheme
	holder, reader *nodemesh.Router
	link           claim.Link
	hellos         [][]byte
	capsules       []sentCapsule
	given          []byte // the lock's messages that the holder, or whoever poses as it, has been sent
}

type sentCapsule struct {
	master claim.Master
	slot   claim.Slot
	sealed slotkey.Capsule
}

func (s *seizure) Seal(m *claim.Master, slot claim.Slot, content *[32]byte) (slotkey.Capsule, bool) {
	c, ok := s.Scheme.Seal(m, slot, content)
	s.capsules = append(s.capsules, sentCapsule{*m, slot, c})
	return c, ok
}

// lockTap collects the lock's messages that a router is sent.
type lockTap struct {
	tunnel.Handler
	heard *[]byte
}

func (l lockTap) Deliver(now time.Duration, p tunnel.PeerID, payload []byte) {
	parts, _ := node.SplitPayload(payload)
	*l.heard = append(*l.heard, parts.Lock...)
	l.Handler.Deliver(now, p, payload)
}

func tapLocks(heard *[]byte) func(*node.Config) {
	return func(c *node.Config) {
		c.Intercept = func(h tunnel.Handler) tunnel.Handler { return lockTap{h, heard} }
	}
}

func newSeizure(t *testing.T, prepare func(*seizure)) *seizure {
	t.Parallel()
	m := nodemesh.New(t, 6, 3)
	s := &seizure{Mesh: m, holder: m.Routers[0], reader: m.Routers[2]}
	s.holder.Adjust, s.reader.Adjust = tapLocks(&s.given), func(c *node.Config) { c.Scheme = s }
	prepare(s)
	m.Start()
	s.link, _ = unlisted(s.holder)
	s.reader.Node.OnHello(func(hello []byte) { s.hellos = append(s.hellos, hello) })
	s.read(12 * time.Minute)
	return s
}

const secretRequest = "\x00\x01 GET /a-page-that-nobody-may-know"

// plan has a visit begin each minute from now on, whether or not the holder is there.
func (s *seizure) plan(length time.Duration) {
	for at := time.Duration(0); at < length; at += time.Minute {
		virtual.At(&s.Loop, s.Loop.Now()+at, func() {
			stream := s.reader.Node.Open(s.Loop.Now(), s.link, nodemesh.Web, []byte(secretRequest), session.Opening{Early: len(secretRequest), Nameless: true})
			s.reader.Flush()
			virtual.At(&s.Loop, s.Loop.Now()+5*time.Second, stream.Abort)
		})
	}
}

func (s *seizure) read(length time.Duration) {
	s.plan(length)
	s.Run(length)
}

func (s *seizure) whileFrozen(r *nodemesh.Router, length time.Duration) {
	s.plan(length)
	r.Freeze(length)
}

func (s *seizure) unix() int64 { return 1e9 + int64(s.Loop.Now()/time.Second) }

// pose starts a router from a copy of the disk, and returns what its friends give it.
func (s *seizure) pose(disk slotkey.Memory) []byte {
	s.holder.Kill()
	s.given, s.holder.SlotKeys = nil, maps.Clone(disk)
	s.holder.Start()
	s.Run(30 * time.Second)
	return s.given
}

// pastClock is a seizer's, who can set it back.
type pastClock int64

func (c pastClock) Unix() int64            { return int64(c) }
func (c pastClock) Own() int64             { return int64(c) }
func (c pastClock) Started() (int64, bool) { return 0, true }

// opens has a vault of the seizer's try a disk at the time of a capsule, with any lock in some messages.
func (s *seizure) opens(c sentCapsule, disk slotkey.Memory, messages []byte) bool {
	loop, source, clock := new(sched.Loop), rand.NewChaCha8([32]byte{}), pastClock(int64(c.slot)*claim.SlotSeconds+lock.Grace+1)
	var vault *slotkey.Vault
	steward := lock.New(lock.Config{Loop: loop, Source: source, Clock: clock, Wake: func(int) {}, Changed: func() { vault.LockChanged() }})
	vault = slotkey.New(slotkey.Config{Loop: loop, Source: source, Clock: clock, Steward: steward, Scheme: s.Scheme, Disk: maps.Clone(disk), Work: sched.AtOnce, Changed: func() {}})
	keys := vault.Hold(s.holder.Held[0].Key)
	virtual.Pass(loop, time.Second)
	for i, message := range slices.Collect(slices.Chunk(slices.Clone(messages), lock.MessageSize)) {
		steward.Confirm(i, lock.Name{}, true)
		steward.Fill(i, make([]byte, lock.MostFilled))
		message[0] = 1 // as if it were given back
		steward.Receive(i, message)
	}
	virtual.Pass(loop, time.Minute)
	key := keys.Key(slotkey.IDOf(&c.master), c.slot)
	_, ok := s.Open(key, &c.sealed)
	return key != nil && ok
}

// opened returns the slots of the recorded hellos whose requests a disk shows, with the locks in some messages.
func (s *seizure) opened(disk slotkey.Memory, messages []byte) (slots []claim.Slot) {
	held := s.holder.Held[0]
	key, _ := channel.NewKey(&held.Claim, held.Key)
	tried := map[claim.Slot]bool{}
	for _, hello := range s.hellos {
		_, plain, err := channel.Answer(nil, rand.NewChaCha8([32]byte{}), key, hello)
		if err != nil || bytes.Contains(plain, []byte(secretRequest[2:])) || bytes.Contains(plain, s.link.Pass[:]) {
			s.T.Fatalf("the serving key alone gives %q, and %v", plain, err)
		}
		if i := slices.IndexFunc(s.capsules, func(c sentCapsule) bool { return bytes.Contains(plain, c.sealed[:]) }); i >= 0 && !tried[s.capsules[i].slot] {
			if tried[s.capsules[i].slot] = true; s.opens(s.capsules[i], disk, messages) {
				slots = append(slots, s.capsules[i].slot)
			}
		}
	}
	if len(tried) < 3 {
		s.T.Fatalf("hellos of only %d slots have capsules", len(tried))
	}
	return slots
}

func TestASeizerWhoPosesToFriendsOpensNoRecordedHelloOfAnEarlierSlot(t *testing.T) {
	long.Test(t)
	const away = 25 * time.Minute
	kill := func(s *seizure) slotkey.Memory {
		s.holder.Kill()
		s.read(away)
		return s.holder.SlotKeys
	}
	for name, happen := range map[string]func(*seizure) slotkey.Memory{
		"a kill": kill,
		"a snapshot": func(s *seizure) slotkey.Memory {
			defer s.read(away)
			return maps.Clone(s.holder.SlotKeys)
		},
		"a sleep": func(s *seizure) slotkey.Memory {
			s.holder.Node.HeedSleep(slotkey.Imminent)
			s.whileFrozen(s.holder, away)
			return s.holder.SlotKeys
		},
		"a pause of all its clocks, and then a kill": func(s *seizure) slotkey.Memory {
			s.whileFrozen(s.holder, away)
			s.Run(2 * time.Minute)
			return kill(s)
		},
		"a kill, and a pause of a friend's clocks": func(s *seizure) slotkey.Memory {
			s.holder.Kill()
			s.whileFrozen(s.Routers[1], away)
			return s.holder.SlotKeys
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeizure(t, func(*seizure) {})
			disk := happen(s)
			if slots := s.opened(disk, nil); len(slots) > 0 {
				t.Errorf("the disk alone opens slots %v", slots)
			}
			present := lock.Present(s.unix())
			if slots := s.opened(disk, s.pose(disk)); len(slots) > 0 && slots[0] < present {
				t.Errorf("in slot %d, it opens %v", present, slots)
			}
		})
	}
}

// This is the planted fault of the test above.
func TestTheSeizerOpensHellosWithTheLockThatAFriendWasFirstTold(t *testing.T) {
	long.Test(t)
	var told []byte
	s := newSeizure(t, func(s *seizure) { s.Routers[1].Adjust = tapLocks(&told) })
	if slots := s.opened(s.holder.SlotKeys, told); len(slots) < 3 {
		t.Errorf("it opens only %v", slots)
	}
}

func TestNeitherVisitorsNorFriendsCanTellThatARouterKeepsNoSlotKeys(t *testing.T) {
	long.Test(t)
	s := newSlotSite(t, nil)
	var told []byte
	friend := s.Routers[1]
	friend.Adjust, friend.Friends = tapLocks(&told), friend.Friends[:1] // which is the holder
	trips := func() uint64 {
		told = nil
		s.restart(friend)
		before := s.reader.Node.Counts().SecondTrips
		s.reader.Follow(s.link, 1).From(s.holder, promised)
		toldALock := slices.ContainsFunc(slices.Collect(slices.Chunk(told, lock.MessageSize)), func(message []byte) bool {
			_, _, given := lock.Parse([lock.MessageSize]byte(message))
			return !given
		})
		if !toldALock {
			t.Error("a friend is told no lock")
		}
		return 1 + s.reader.Node.Counts().SecondTrips - before
	}
	keeping := trips()
	s.holder.Kill()
	clear(s.holder.SlotKeys)
	s.holder.Start()
	s.holder.Node.HeedSleep(slotkey.Unwarned)
	var breach error
	if shut := trips(); shut != keeping {
		breach = fmt.Errorf("one that keeps them takes %d trips, and another %d", keeping, shut)
	}
	knownbug.Expect(t, "trips-show-which-routers-keep-keys", breach)
}

func TestAHolderWhoseClockWasFastForAWhileStillHasItsKeys(t *testing.T) {
	long.Test(t)
	s := newSlotSite(t, nil)
	s.Split(1, true)
	rebootWith(s.holder, 6*claim.DaySeconds)
	s.Run(70 * time.Second)
	s.Split(1, false)
	rebootWith(s.holder, 0)
	s.Run(10 * time.Minute)
	s.takes(1, "afterwards", s.holder)
}

func TestAFirstPageTakesOneTripAnHourAfterAllFriendsHaveRestarted(t *testing.T) {
	long.Test(t)
	s := newSlotSite(t, nil)
	s.restart(s.holder, s.Routers[1], s.Routers[3], s.Routers[5])
	s.Run(time.Hour)
	s.takes(1, "then", s.holder)
}
