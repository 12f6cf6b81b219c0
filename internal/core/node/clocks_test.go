package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// rebootWith starts a router again, with its clock wrong by so many seconds.
func rebootWith(r *nodemesh.Router, skew int64) {
	r.Kill()
	r.Skew = skew
	r.Start()
}

// skipDays has all routers off for some days, and then on for under a minute.
func skipDays(m *nodemesh.Mesh, days int64) {
	for _, r := range m.Routers {
		rebootWith(r, r.Skew+days*claim.DaySeconds)
	}
	m.Run(20 * time.Second)
}

var somePass = claim.Pass{7}

// recordUntilSeizure keeps a reader's hellos. Its result fails if a holder's disk shows somePass in any, two days later.
func recordUntilSeizure(r *nodemesh.Router) (seize func(holder *nodemesh.Router) error) {
	var hellos [][]byte
	r.Node.OnHello(func(hello []byte) { hellos = append(hellos, hello) })
	return func(holder *nodemesh.Router) error {
		skipDays(r.Mesh, 2)
		held := holder.Held[0]
		key, err := channel.NewKey(&held.Claim, held.Key)
		if err != nil || len(hellos) == 0 {
			r.Mesh.T.Fatalf("with %d hellos: %v", len(hellos), err)
		}
		seized := session.Holder{Key: key, LinkSecret: claim.Secret{1}, Admits: func(l claim.Link) bool { return l.Pass == somePass }}
		if i := slices.IndexFunc(hellos, func(hello []byte) bool { return new(session.Manager).WouldAdmit(&seized, hello) }); i >= 0 {
			return fmt.Errorf("the disk opens hello %d of %d", i+1, len(hellos))
		}
		return nil
	}
}

// seizedAfterASlowVisit has a reader start with a wrong clock, and at once visit a holder that is silent for a while.
func seizedAfterASlowVisit(t *testing.T, readersDays, holdersDays int64) error {
	m := nodemesh.New(t, 8, 1)
	m.Fixed = true
	holder, reader := m.Routers[0], m.Routers[4]
	holder.Skew = holdersDays * claim.DaySeconds
	m.Start()
	block := holder.Claim(2)
	rebootWith(reader, readersDays*claim.DaySeconds)
	seize := recordUntilSeizure(reader)
	holder.Paused = true
	page := reader.Follow(claim.Link{Block: block, Pass: somePass}, 1)
	m.Run(12 * time.Second)
	holder.Resume()
	page.From(holder, promised)
	return seize(holder)
}

func TestASeizedDiskOpensNoEarlierDaysHello(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, days := range []int64{0, -3, -11_000, 400} {
		if err := seizedAfterASlowVisit(t, days, 0); err != nil {
			t.Errorf("with the reader's clock wrong by %d days, %v", days, err)
		}
	}
}

func TestNoWrongDateKeepsAHelloOpen(t *testing.T) {
	long.Test(t)
	t.Parallel()
	if err := errors.Join(seizedAfterASlowVisit(t, 5, 0), seizedAfterASlowVisit(t, 0, 5)); err != nil {
		t.Error(err)
	}
}

// Such a date would tie together all the blocks of one router.
func TestAClaimMadeWhileStoppedPublishesNoWrongDate(t *testing.T) {
	t.Parallel()
	m := nodemesh.New(t, 8, 1).Start()
	owner, holding := m.Routers[0], m.Holding(m.Secret(), 1, 2)
	owner.Held = append(owner.Held, holding)
	rebootWith(owner, -400*claim.DaySeconds)
	block := holding.Claim.Address(nodemesh.Network)
	m.Routers[4].Fetch(block, 1).From(owner, promised)
	if keys := m.Routers[4].Record(block).Masters; keys != "" {
		t.Errorf("the beacon is dated %d days ago", claim.DayOf(1e9)-keys.First())
	}
}

// inAnIslandWithAWrongClock visits a block of router 0 just after midnight, when no witness can be asked.
func inAnIslandWithAWrongClock(m *nodemesh.Mesh, link claim.Link, holdersSkew, readersSkew int64) *nodemesh.Fetch {
	skipDays(m, 3)
	m.Split(2, true)
	holder, reader := m.Routers[0], m.Routers[1]
	rebootWith(holder, holder.Skew+holdersSkew)
	rebootWith(reader, reader.Skew+readersSkew)
	m.Run(2 * time.Minute)
	return reader.Follow(link, 1)
}

func TestAWrongClockLocksNoReaderOutOfAPublicSiteInAnIsland(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, skews := range [][2]int64{{0, -2 * 60 * 60}, {claim.DaySeconds, 0}} {
		m := nodemesh.New(t, 8, 1)
		m.Fixed = true
		m.Start()
		inAnIslandWithAWrongClock(m, claim.Link{Block: m.Routers[0].Claim(2)}, skews[0], skews[1]).From(m.Routers[0], promised)
	}
}

func TestAWrongClockLocksNoReaderOutOfAnUnlistedSiteInAnIsland(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 8, 1)
	m.Fixed = true
	m.Start()
	link, _ := unlisted(m.Routers[0])
	if err := inAnIslandWithAWrongClock(m, link, 0, -2*60*60).Late(); err != nil {
		t.Error(err)
	}
}

func TestAFriendWithARightClockVouchesForNoWrongOne(t *testing.T) {
	t.Parallel()
	m := nodemesh.New(t, 2, 1)
	m.Fixed = true
	m.Start()
	owner, reader := m.Routers[0], m.Routers[1]
	block, replay := owner.Claim(1), reader.Node.RecordHellos()
	m.Run(promised)
	reader.Fetch(block, 1).From(owner, promised)
	rebootWith(owner, -60)
	m.Run(time.Minute)
	reader.Flush()
	replay()
	reader.Flush()
	m.Run(5 * time.Second)
	if owner.Requests > 1 {
		t.Error("a recorded request was served again")
	}
}

func TestAMeshOfRightClocksAgreesOnTheRightTime(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 8, 1)
	m.Routers[0].Skew, m.Routers[1].Skew = -3*claim.DaySeconds, -3*claim.DaySeconds
	for _, r := range m.Routers {
		r.Start()
		m.Run(time.Minute)
	}
	for _, r := range m.Routers {
		rebootWith(r, 0)
		m.Run(time.Minute)
	}
	if clock := m.Routers[7].Node.Clock(); clock.Unix() != clock.Own() {
		t.Errorf("the agreed time is still wrong by %d s", clock.Unix()-clock.Own())
	}
}
