package node_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/core/slotkey"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
	"lanternwick.org/wick/internal/harness/virtual"
)

// slotSite is an unlisted block whose keys have had the time to reach its holder's disk.
type slotSite struct {
	*nodemesh.Mesh
	holder, reader *nodemesh.Router
	link           claim.Link
}

func newSlotSite(t *testing.T, adjust func(*node.Config)) *slotSite {
	t.Parallel()
	m := nodemesh.New(t, 6, 1)
	for _, r := range m.Routers {
		r.Adjust = adjust
	}
	s := &slotSite{Mesh: m.Start(), holder: m.Routers[0], reader: m.Routers[2]}
	s.link, _ = unlisted(s.holder)
	m.Run(3 * time.Minute)
	return s
}

func (s *slotSite) takes(trips uint64, when string, from *nodemesh.Router) {
	s.T.Helper()
	before := s.reader.Node.Counts().SecondTrips
	s.reader.Follow(s.link, 1).From(from, promised)
	if took := 1 + s.reader.Node.Counts().SecondTrips - before; took != trips {
		s.T.Errorf("%s, a first page takes %d trips", when, took)
	}
}

func (s *slotSite) restart(routers ...*nodemesh.Router) {
	for _, r := range routers {
		r.Kill()
	}
	s.Run(6 * time.Minute)
	for _, r := range routers {
		r.Start()
	}
	s.Run(time.Minute)
}

func TestAFirstPageTakesOneTripWithRealPairings(t *testing.T) {
	long.Heavy(t)
	s := newSlotSite(t, func(c *node.Config) { c.Scheme = slotkey.Pairings{} })
	s.takes(1, "at first", s.holder)
	s.restart(s.holder)
	s.takes(1, "after a restart", s.holder)
}

func TestOneFriendIsEnoughToGiveTheLockBack(t *testing.T) {
	long.Test(t)
	s := newSlotSite(t, nil)
	old := maps.Clone(s.holder.SlotKeys)
	clear(s.Routers[1].SlotKeys)
	clear(s.Routers[3].SlotKeys)
	s.restart(s.holder, s.Routers[1], s.Routers[3])
	s.takes(1, "after a restart with all friends but one", s.holder)
	s.holder.SlotKeys = old
	s.restart(s.holder)
	s.takes(1, "from an old disk", s.holder)
}

func TestALostLockCostsATripAndBringsNoHello(t *testing.T) {
	long.Test(t)
	s := newSlotSite(t, nil)
	s.restart(s.Routers...)
	s.holder.Node.OnHello(func([]byte) { t.Error("the holder visits its own block") })
	s.takes(2, "without the lock", s.holder)
}

func TestAnUnconfirmedFriendIsNotToldTheLock(t *testing.T) {
	long.Test(t)
	s := newSlotSite(t, nil)
	s.holder.Node.SetUnconfirmed([]tunnel.PeerID{tunnel.PeerID(slices.Index(s.holder.Friends, 5))})
	s.holder.Flush()
	s.Run(time.Second)
	clear(s.Routers[1].SlotKeys)
	clear(s.Routers[3].SlotKeys)
	s.restart(s.holder, s.Routers[1], s.Routers[3])
	s.takes(2, "by that friend alone", s.holder)
}

func TestASleepingMachineOpensNothingUntilFriendsAnswer(t *testing.T) {
	long.Test(t)
	s := newSlotSite(t, nil)
	s.holder.Node.HeedSleep(slotkey.Imminent)
	s.takes(2, "while the vault is shut", s.holder)
	s.holder.Freeze(20 * time.Minute)
	s.holder.Skew += 20 * 60
	s.holder.Node.Slept(20 * time.Minute)
	s.holder.Node.Directory().Resync()
	s.holder.Node.HeedSleep(slotkey.Awake)
	s.holder.Flush()
	s.Run(time.Minute)
	s.takes(1, "after the sleep", s.holder)
}

func TestALateSecondHolderBorrowsKeys(t *testing.T) {
	long.Test(t)
	s := newSlotSite(t, nil)
	s.Run(10 * time.Minute)
	second := s.Routers[4]
	second.Hold(s.holder.Held[0])
	s.Run(2 * time.Minute)
	s.holder.Kill()
	s.Run(promised)
	s.takes(1, "at the holder that signed no beacon", second)
}

func TestNoCapsuleIsSentByAReaderWhoseClockIsBehindOrWithACredential(t *testing.T) {
	long.Test(t)
	s := newSlotSite(t, nil)
	s.Private = true
	s.takes(2, "with a credential", s.holder)
	s.Private = false
	rebootWith(s.reader, -2*claim.SlotSeconds)
	s.Run(time.Minute)
	s.takes(2, "if only witnesses give the time", s.holder)
}

func TestAnAnswersTimeDoesNotShowHowLongAPairingTakes(t *testing.T) {
	long.Test(t)
	var s *slotSite
	var cost time.Duration
	s = newSlotSite(t, func(c *node.Config) {
		c.Work = func(job, done func()) {
			if job(); cost == 0 || c.Secret != nodemesh.Identity(0) {
				done()
				return
			}
			virtual.At(&s.Loop, s.Loop.Now()+cost, func() {
				done()
				s.holder.Flush()
			})
		}
	})
	quickest := func() time.Duration {
		least := promised
		for range 20 {
			least = min(least, s.reader.Follow(s.link, 1).From(s.holder, promised))
		}
		return least
	}
	quick := quickest()
	cost = 50 * time.Millisecond
	var breach error
	if slow := quickest(); slow-quick > cost/2 {
		breach = fmt.Errorf("a page takes %v, and %v from a slow board", quick, slow)
	}
	knownbug.Expect(t, "first-answer-shows-a-slow-processor", breach)
}

func TestAHelloWhoseBlockIsReleasedDuringItsPairingIsNotServed(t *testing.T) {
	long.Test(t)
	var held *[]func()
	s := newSlotSite(t, func(c *node.Config) {
		if c.Secret == nodemesh.Identity(0) {
			c.Work = func(job, done func()) {
				if job(); held != nil {
					*held = append(*held, done)
				} else {
					done()
				}
			}
		}
	})
	s.Run(20 * time.Minute) // until no more keys are derived
	held = new([]func())
	s.reader.Read(s.reader.Node.Open(s.Loop.Now(), s.link, nodemesh.Web, []byte{0, 1}, session.Opening{Early: 2, Nameless: true}), 1)
	s.Must("a capsule comes", promised, func() bool { return len(*held) > 0 })
	s.holder.Node.Release(s.Loop.Now(), s.link.Block)
	(*held)[0]()
	s.holder.Flush()
	if s.Run(5 * time.Second); s.holder.Requests > 0 {
		t.Error("it was")
	}
}
