package e2e

import (
	"context"
	"testing"
	"time"
)

func TestADarkSiteSaysSoAndTheRemedyReleasesWhatWaited(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, owner, _ := newRing(t, 17)
		e := w.publishEssays(owner)
		w.run(owner, "link", "add", "essays", "ben")
		time.Sleep(10 * time.Second)
		for _, r := range w.mesh[5:] {
			r.Kill()
		}
		time.Sleep(30 * time.Second)
		if b := w.status(owner).Blocks[0]; !b.Dark || b.Reachable {
			t.Fatalf("in the island the site is %+v", b)
		}
		soon, cancel := context.WithTimeout(w.ctx, 5*time.Second)
		defer cancel()
		if _, err := owner.Wick(soon, "link", "remove", "essays", "ben"); err == nil || w.status(owner).Blocks[0].Untold == 0 {
			t.Fatal("no revocation waits:", err)
		}
		w.fails(owner, "Most of the mesh is out of reach", "claim", "poems", "--wait", "5s")
		w.run(owner, "claim", "essays", "--stay-dark=false", "--wait", "30s")
		w.reads(w.mesh[2], e.main, "lamps.txt", "On lamps")
		if untold := w.status(owner).Blocks[0].Untold; untold > 0 {
			t.Errorf("%d notices still wait", untold)
		}
	})
}
