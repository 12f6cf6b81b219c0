package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
)

func (w *world) knownClaim(r *localmesh.Router, host string) claim.Claim {
	w.Helper()
	block, err := claim.ParseHost(host)
	w.check(err)
	claims, err := r.Claims(w.ctx, []claim.Address{block})
	w.check(err)
	return claims[0]
}

// copyBlocks gives one router's blocks to another, as a member would.
func (w *world) copyBlocks(from, to *localmesh.Router) {
	w.Helper()
	dir := w.TempDir()
	backup, key := filepath.Join(dir, "backup"), filepath.Join(dir, "key")
	w.run(from, "backup", backup, "--key-file", key)
	w.run(to, "restore", backup, "--key-file", key)
}

func TestSavedClaimSurvivesTheKillOfEveryRouter(t *testing.T) {
	long.Test(t)
	// The owner has one friend, so that is who has saved the claim.
	w := newWorld(t, 5, [][2]int{{0, 1}, {1, 2}, {2, 3}, {3, 4}, {4, 1}})
	owner, friend, reader := w.mesh[0], w.mesh[1], w.mesh[3]
	s := w.newSite(0)
	s.host = w.run(owner, "claim", "library")
	w.mesh.Kill()

	w.check(friend.Start(w.ctx))
	saved := w.knownClaim(friend, s.host)
	if saved == (claim.Claim{}) {
		t.Fatal("the friend, alone, does not have the claim")
	}
	w.check(w.mesh[2:].Each(func(r *localmesh.Router) error { return r.Start(w.ctx) }))
	w.check(reader.Await(w.ctx, func(s control.Status) bool { return s.Claims == 1 }))
	if w.knownClaim(reader, s.host) != saved {
		t.Fatal("the reader learnt another claim")
	}

	w.run(owner, "serve", "library", "80", s.Listener.Addr().String())
	w.check(owner.Start(w.ctx))
	w.fetch(reader, s)
	if w.knownClaim(owner, s.host) != saved {
		t.Fatal("the owner came back with another claim")
	}
}

// The old holder is away during the rekey, and returns as the reader's friend,
// still believing in its claim.
func TestOutdatedHolderGetsNothing(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, legs := range []string{"0", "2"} {
		t.Run(legs+" legs", func(t *testing.T) {
			inVirtualTime(t, func(t testing.TB) {
				w, heir, reader := newRing(t, 8)
				seized := w.mesh[3]
				old := w.publish(seized, "--legs", legs)
				w.fetch(reader, old)
				w.copyBlocks(seized, heir)
				seized.Kill()

				current := w.newSite(1)
				current.host = old.host
				w.run(heir, "serve", "library", "80", current.Listener.Addr().String())
				w.run(heir, "rekey", "library")
				for w.knownClaim(reader, old.host) != w.knownClaim(heir, old.host) {
					time.Sleep(10 * time.Millisecond)
				}

				visits := old.visits.Load()
				w.check(seized.Start(w.ctx))
				for told := false; !told; {
					w.fetch(reader, current)
					status, err := seized.Status(w.ctx)
					w.check(err)
					if told = status.Blocks[0].Superseded; status.Counters.Accepted != 0 {
						t.Fatal("the outdated holder accepted a session")
					}
				}
				w.fetch(seized, current)
				if old.visits.Load() != visits {
					t.Fatal("the outdated holder's site had a visit")
				}
			})
		})
	}
}

func TestSecondHolderTakesOver(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 10)
		second := w.mesh[2]
		s := w.publish(first)
		w.copyBlocks(first, second)
		w.check(second.AwaitReachable(w.ctx, s.host))

		first.Kill()
		w.fetch(reader, s)
		w.check(first.Start(w.ctx))
		w.check(first.AwaitReachable(w.ctx, s.host))
		second.Kill()
		w.fetch(reader, s)
	})
}
