package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
)

// Readers choose among holders at random, so each round goes on until the one that cannot serve has been asked often.
func TestAHealthyHolderTakesOverFromOneWhoseSiteIsGone(t *testing.T) {
	long.Test(t)
	w, first, reader := newRing(t, 10)
	second := w.mesh[2]
	s := w.publish(first)
	w.copyBlocks(first, second)
	folder := t.TempDir()
	page := filepath.Join(folder, "index.html")
	w.check(os.WriteFile(page, s.document, 0o600))
	w.run(second, "serve", "library", "80", folder)
	w.check(second.AwaitReachable(w.ctx, s.host))
	asked := func(r *localmesh.Router) uint64 {
		status, err := r.Status(w.ctx)
		w.check(err)
		return status.Counters.Accepted
	}
	round := func(ailing *localmesh.Router) {
		for before := asked(ailing); asked(ailing) < before+3; {
			w.fetch(reader.Forgetful(), s)
		}
	}

	w.check(os.Rename(folder, folder+".away"))
	round(second)
	w.check(os.Rename(folder+".away", folder))
	s.Close()
	round(first)
}
