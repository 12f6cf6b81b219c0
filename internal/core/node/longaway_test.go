package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// sleepingSite returns a mesh in which a site's only holder has just been killed, and routers that are no friends of it.
func sleepingSite(t *testing.T, seed uint64, secret claim.Secret) (m *nodemesh.Mesh, link claim.Link, wake func(), readers []*nodemesh.Router) {
	m = nodemesh.New(t, 24, seed).Start()
	owner, holding := m.Routers[0], m.Holding(m.Secret(), 1, 2)
	holding.Secret = secret
	link = claim.Link{Block: owner.Hold(holding), Secret: secret}
	m.Routers[8].Follow(link, 1).From(owner, promised)
	owner.Kill()
	readers = slices.DeleteFunc(slices.Clone(m.Routers[8:16]), func(r *nodemesh.Router) bool { return slices.Contains(owner.Friends, r.Number) })
	return m, link, func() {
		owner.Start()
		owner.Node.Hold(m.Loop.Now(), holding)
	}, readers
}

func TestASleepingSiteIsSeldomAskedForAndYetFoundAsSoonAsItWakes(t *testing.T) {
	long.Test(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m, link, wake, readers := sleepingSite(t, seed, claim.Secret{byte(seed % 2)})
			m.Run(70 * time.Second)
			var pages []*nodemesh.Fetch
			for _, r := range readers {
				pages = append(pages, r.Follow(link, 5))
			}
			m.Run(5 * time.Second)
			for _, page := range pages {
				if !page.Stream.LongAway() {
					t.Error("a reader does not know after 5 s")
				}
			}
			m.Run(55 * time.Second)
			for _, page := range pages {
				if t.Log("hellos", page.Stream.Attempts()); page.Stream.Attempts() > 7 {
					t.Errorf("%d hellos in a minute", page.Stream.Attempts())
				}
			}
			m.Run(time.Duration(seed*7%25) * time.Second)
			wake()
			m.Must("it catches up", promised, m.Routers[0].Node.CaughtUp)
			back := m.Loop.Now()
			for _, page := range pages {
				page.From(m.Routers[0], promised)
			}
			if took := m.Loop.Now() - back; took > 2*time.Second {
				t.Errorf("the last page came %v after the holder was back", took)
			}
		})
	}
}

func TestNoReaderIsToldThatASiteIsLongAwayWithoutGoodCause(t *testing.T) {
	long.Test(t)
	for _, how := range []string{"rightly", "too soon", "one herald", "revoked", "revoked while reading", "a second holder has just left"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			m := nodemesh.New(t, 16, 1)
			owner, second, reader := m.Routers[0], m.Routers[5], m.Routers[9]
			if how == "one herald" {
				owner.Adjust = func(c *node.Config) { c.Hiding.Heralds = 1 }
			}
			holding := m.Start().Holding(m.Secret(), 1, 2)
			holding.Shared = how == "a second holder has just left"
			link := numberedLink(owner.Hold(linked(holding, []byte{1, 2})), 2)
			switch how {
			case "revoked while reading":
				reader.Follow(link, 50_000)
				m.Run(2 * time.Second)
				fallthrough
			case "revoked":
				owner.Hold(linked(holding, []byte{1}, 2))
			case "a second holder has just left":
				second.Hold(linked(holding, []byte{1, 2}))
			}
			m.Run(5 * time.Second)
			if owner.Kill(); how != "too soon" {
				m.Run(time.Minute)
			}
			if holding.Shared {
				second.Kill()
			}
			m.Run(10 * time.Second)
			// Later hellos go to fallback heralds, of which one may be a second.
			if told := m.Until(7*time.Second, reader.Follow(link, 1).Stream.LongAway); told != (how == "rightly") {
				t.Errorf("told: %v", told)
			}
		})
	}
}
