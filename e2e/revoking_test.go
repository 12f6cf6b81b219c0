package e2e

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

func TestARouterThatASiteHasLeftConfirmsNoRevocation(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, standing := range []string{"superseded", "given up"} {
		inVirtualTimeAs(t, standing, func(t testing.TB) {
			w, old, heir := newPair(t)
			w.run(old, "claim", "essays")
			w.run(old, "link", "add", "essays", "ada")
			w.copyBlocks(old, heir)
			if standing == "given up" {
				w.run(old, "site", "give-up", "essays")
				w.run(old, "link", "remove", "essays", "main") // which holds, as the site is nowhere else yet
			}
			w.run(heir, "rekey", "essays", "--new-links")
			w.fails(old, "on this router only", "link", "remove", "essays", "ada")
			w.fails(old, "on this router only", "link", "remove", "essays", "main")
		})
	}
}

func TestARevocationBeforeTheCatchUpReachesTheLaterLink(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, reader := range []string{"ada", "main"} {
		inVirtualTimeAs(t, reader, func(t testing.TB) {
			w := newWorld(t, 4, [][2]int{{0, 1}, {1, 2}, {2, 3}})
			owner, visitor, friend, late := w.mesh[0], w.mesh[1], w.mesh[2], w.mesh[3]
			w.publishFolder(owner, map[string]string{"a.txt": "text"})
			w.run(owner, "link", "add", "essays", "ada")
			w.copyBlocks(owner, late)
			late.Kill()
			w.run(owner, "link", "remove", "essays", "ada")
			later := map[string]string{"ada": w.run(owner, "link", "add", "essays", "ada"), "main": w.run(owner, "link", "remove", "essays", "main")}[reader]
			w.reads(visitor, later, "a.txt", "text")

			friend.Kill()
			w.check(late.Start(w.ctx))
			started := make(chan error, 1)
			time.AfterFunc(7*time.Second, func() { started <- friend.Start(w.ctx) })
			next := w.run(late, "link", "remove", "essays", reader)
			w.check(<-started)
			time.Sleep(5 * time.Second)
			w.opensNothing(visitor, later)
			if reader != "main" {
				next = w.run(owner, "link", "add", "essays", reader)
			}
			w.reads(visitor, next, "a.txt", "text")
		})
	}
}
