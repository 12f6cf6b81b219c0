package node_test

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// revoking returns a new site that has so many good links, of which number 1 is the first, and has revoked another.
func revoking(m *nodemesh.Mesh, links int) nodemesh.Holding {
	h := linked(m.Holding(m.Secret(), 1, 2), []byte{1}, 2)
	for n := range links - 1 {
		h.Passes = append(h.Passes, claim.Pass{3, byte(n), byte(n >> 8)})
	}
	return h
}

func firstLinkOf(h nodemesh.Holding) claim.Link {
	return numberedLink(h.Claim.Address(nodemesh.Network), 1)
}

func TestAnOwnerOfThousandsOfLinksAnswersSoonAfterItsStart(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	m := nodemesh.New(t, 8, 1).Start()
	owner := m.Routers[0]
	owner.Kill()
	for range 11 {
		owner.Held = append(owner.Held, revoking(m, 750))
	}
	owner.Start()
	m.Routers[4].Follow(firstLinkOf(owner.Held[0]), 1).From(owner, promised)
}

func TestANewSiteThatIsCalledReachableAnswersHoweverManyItsOwnerHas(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	m := nodemesh.New(t, 48, 1).Start()
	owner, reader := m.Routers[0], m.Routers[24]
	for range 400 {
		owner.Held = append(owner.Held, revoking(m, 1))
	}
	owner.Kill()
	owner.Start()
	m.Run(time.Minute)
	reader.Follow(firstLinkOf(owner.Held[0]), 1).From(owner, promised)
	var breach error
	for n := 0; n < 30 && breach == nil; n++ {
		site := revoking(m, 1)
		owner.Hold(site) // which waits until it is called saved and reachable
		breach = reader.Follow(firstLinkOf(site), 1).Late()
	}
	if breach != nil {
		t.Error(breach)
	}
}

// afterABigOwnersRestart returns the first late page of a load that fills a third of the owner's leg.
func afterABigOwnersRestart(t *testing.T, losesKeys bool) (late error) {
	long.Heavy(t)
	t.Parallel()
	m := nodemesh.New(t, 8, 1)
	owner := m.Routers[0]
	for range 300 {
		owner.Held = append(owner.Held, m.Holding(m.Secret(), 1, 2))
	}
	m.Start().Run(3 * time.Minute)
	for _, r := range m.Routers {
		r.ByteTime = 2700 * time.Nanosecond // 3 Mbit/s
	}
	if owner.Kill(); losesKeys {
		clear(owner.SlotKeys)
	}
	owner.Start()
	var pages []*nodemesh.Fetch
	for n := range 120 {
		pages = append(pages, m.Routers[2+n%4].Fetch(owner.Held[n].Claim.Address(nodemesh.Network), 50))
		m.Run(time.Second / 2)
	}
	for n := 0; n < len(pages) && late == nil; n++ {
		late = pages[n].Late()
	}
	return late
}

func TestABigOwnerServesALightLoadAfterARestart(t *testing.T) {
	if late := afterABigOwnersRestart(t, false); late != nil {
		t.Error(late)
	}
}

func TestABigOwnerServesALightLoadAfterLosingItsSlotKeys(t *testing.T) {
	if late := afterABigOwnersRestart(t, true); late != nil {
		t.Error(late)
	}
}

func TestARouterThatWakesBesideAFriendWhoIsOffReadsSoon(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := nodemesh.New(t, 12, 1).Start()
	owner, sleeper := m.Routers[0], m.Routers[6]
	block := owner.Claim(2)
	firstPage := func() time.Duration {
		sleeper.Kill()
		m.Run(10 * time.Minute)
		sleeper.Start()
		return sleeper.Fetch(block, 1).From(owner, time.Minute)
	}
	usual := firstPage()
	m.Routers[7].Kill()
	var breach error
	if took := firstPage(); took > usual+15*time.Second {
		breach = fmt.Errorf("its first page took %v, and %v with all its friends on", took, usual)
	}
	knownbug.Expect(t, "waking-waits-20s", breach)
}
