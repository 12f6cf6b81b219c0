package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/daykey"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/knownbug"
)

// rebootWith starts a router again, with its clock wrong by so many seconds.
func (r *router) rebootWith(skew int64) {
	r.kill()
	r.skew = skew
	r.start()
}

// skipDays has all routers off for some days, and then on for under a minute.
func (m *mesh) skipDays(days int64) {
	for _, r := range m.routers {
		r.rebootWith(r.skew + days*claim.DaySeconds)
	}
	m.run(20 * time.Second)
}

// recordUntilSeizure keeps a reader's hellos. Its result fails if a holder's disk shows the link in any, two days later.
func (r *router) recordUntilSeizure() (seize func(holder *router) error) {
	var hellos [][]byte
	r.node.OnHello(func(hello []byte) { hellos = append(hellos, hello) })
	return func(holder *router) error {
		r.m.skipDays(2)
		held := holder.held[0]
		key, unusable := channel.NewKey(&held.Claim, held.Key)
		ring, err := daykey.Open(new(sched.Loop), holder.dayKeys.Content, nil, nil)
		if err = errors.Join(err, unusable); err != nil || len(hellos) == 0 {
			r.m.t.Fatalf("with %d hellos: %v", len(hellos), err)
		}
		seized := session.Holder{Key: key, Keys: ring.Hold(held.Key)}
		if i := slices.IndexFunc(hellos, seized.WouldAdmit); i >= 0 {
			return fmt.Errorf("the disk opens hello %d of %d", i+1, len(hellos))
		}
		return nil
	}
}

// seizedAfterASlowVisit has a reader start with a wrong clock, and at once visit a holder that is silent for a while.
func seizedAfterASlowVisit(t *testing.T, readersDays, holdersDays int64) error {
	m := newMesh(t, 8, 1)
	holder, reader := m.routers[0], m.routers[4]
	holder.skew = holdersDays * claim.DaySeconds
	m.start()
	block := holder.claim(2)
	reader.rebootWith(readersDays * claim.DaySeconds)
	seize := reader.recordUntilSeizure()
	holder.paused = true
	page := reader.fetch(block, 1)
	m.run(12 * time.Second)
	holder.resume()
	page.from(holder, promised)
	return seize(holder)
}

func TestASeizedDiskOpensNoEarlierDaysHello(t *testing.T) {
	t.Parallel()
	for _, days := range []int64{0, -3, -11_000, 400} {
		if err := seizedAfterASlowVisit(t, days, 0); err != nil {
			t.Errorf("with the reader's clock wrong by %d days, %v", days, err)
		}
	}
}

func TestNoWrongDateKeepsAHelloOpen(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "wrong-date-keeps-links-readable", errors.Join(seizedAfterASlowVisit(t, 5, 0), seizedAfterASlowVisit(t, 0, 5)))
}

func TestKeysThatAFastClockHasErasedAreFetchedAgain(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 8, 1)
	first, second, reader := m.routers[0], m.routers[2], m.routers[4]
	block := m.startWithHolders((*router).serve, first, second)
	m.run(promised)
	m.split(1, true)
	first.rebootWith(6 * claim.DaySeconds)
	m.run(70 * time.Second)
	m.split(1, false)
	first.rebootWith(0)
	m.run(10 * time.Minute)
	second.kill()
	seize := reader.recordUntilSeizure()
	reader.fetch(block, 1).from(first, promised)
	if err := seize(first); err != nil {
		t.Error(err)
	}
}

// Such a date would tie together all the blocks of one router.
func TestAClaimMadeWhileStoppedPublishesNoWrongDate(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 8, 1).start()
	owner, holding := m.routers[0], m.holding(m.secret(), 1, 2)
	owner.held = append(owner.held, holding)
	owner.rebootWith(-400 * claim.DaySeconds)
	block := holding.Claim.Address(network)
	m.routers[4].fetch(block, 1).from(owner, promised)
	if keys := m.routers[4].record(block).DayKeys; keys != "" {
		t.Errorf("the beacon is dated %d days ago", claim.DayOf(1e9)-keys.First())
	}
}

// inAnIslandWithAWrongClock visits a block of router 0 just after midnight, when no witness can be asked.
func inAnIslandWithAWrongClock(m *mesh, link claim.Link, holdersSkew, readersSkew int64) *fetch {
	m.skipDays(3)
	m.split(2, true)
	holder, reader := m.routers[0], m.routers[1]
	holder.rebootWith(holder.skew + holdersSkew)
	reader.rebootWith(reader.skew + readersSkew)
	m.run(2 * time.Minute)
	return reader.follow(link, 1)
}

func TestAWrongClockLocksNoReaderOutOfAPublicSiteInAnIsland(t *testing.T) {
	t.Parallel()
	for _, skews := range [][2]int64{{0, -2 * 60 * 60}, {claim.DaySeconds, 0}} {
		m := newMesh(t, 8, 1).start()
		inAnIslandWithAWrongClock(m, claim.Link{Block: m.routers[0].claim(2)}, skews[0], skews[1]).from(m.routers[0], promised)
	}
}

func TestAWrongClockLocksNoReaderOutOfAnUnlistedSiteInAnIsland(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 8, 1).start()
	link, _ := m.routers[0].unlisted()
	knownbug.Expect(t, "wrong-clock-locks-out-without-witnesses", inAnIslandWithAWrongClock(m, link, 0, -2*60*60).late())
}

func TestAFriendWithARightClockVouchesForNoWrongOne(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 2, 1).start()
	owner, reader := m.routers[0], m.routers[1]
	block, replay := owner.claim(1), reader.node.RecordHellos()
	m.run(promised)
	reader.fetch(block, 1).from(owner, promised)
	owner.rebootWith(-60)
	m.run(time.Minute)
	reader.flush()
	replay()
	reader.flush()
	m.run(5 * time.Second)
	if owner.requests > 1 {
		t.Error("a recorded request was served again")
	}
}

func TestAMeshOfRightClocksAgreesOnTheRightTime(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 8, 1)
	m.routers[0].skew, m.routers[1].skew = -3*claim.DaySeconds, -3*claim.DaySeconds
	for _, r := range m.routers {
		r.start()
		m.run(time.Minute)
	}
	for _, r := range m.routers {
		r.rebootWith(0)
		m.run(time.Minute)
	}
	if clock := m.routers[7].node.Clock(); clock.Unix() != clock.Own() {
		t.Errorf("the agreed time is still wrong by %d s", clock.Unix()-clock.Own())
	}
}
