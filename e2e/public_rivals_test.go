package e2e

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
)

const opensAgain = `run "wick claim library --public"`

// rekeyAheadOfItsNotice has a rival's claim on a public site reach its owner without the notice that it is still public.
func rekeyAheadOfItsNotice(t testing.TB) (w *world, s *site, giveNotice func()) {
	w = newWorld(t, 3, [][2]int{{0, 1}, {1, 2}})
	owner, rival := w.mesh[0], w.mesh[2]
	s = w.publish(owner, "--public")
	w.copyBlocks(owner, rival)
	rival.Kill()
	dir, err := home.Open(rival.Dir)
	w.check(err)
	var notices []home.Withdrawal
	w.check(dir.UpdateOwner(localmesh.Network, func(o home.Owner) error {
		err := o.Reclaim("library", new(w.knownClaim(owner, s.host)), home.AsBefore)
		notices, o.State.Withdrawn = o.State.Withdrawn, nil
		return err
	}))
	w.check(rival.Start(w.ctx))
	w.shows(owner, "status", "superseded")
	return w, s, func() {
		w.check(dir.Update(func(s *home.State) error { s.Withdrawn = notices; return nil }))
		w.check(rival.Reload(w.ctx))
	}
}

func TestARekeyKeepsASitePublicThoughARivalsNoticeIsLate(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, s, giveNotice := rekeyAheadOfItsNotice(t)
		var rival sync.WaitGroup
		defer rival.Wait()
		rival.Go(func() { time.Sleep(3 * time.Second); giveNotice() })
		if link := w.run(w.mesh[0], "rekey", "library"); link != s.host {
			t.Fatal("the site has been unlisted")
		}
		w.run(w.mesh[0], "site", "resume", "library")
		w.fetch(w.mesh[1], s)
	})
}

func TestARekeySaysWhyItUnlistsIfARivalsNoticeNeverComes(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, s, _ := rekeyAheadOfItsNotice(t)
		if said := w.said(w.mesh[0], "rekey", "library"); !strings.Contains(said, "may have unlisted it") || !strings.Contains(said, opensAgain) {
			t.Fatalf("it says %q", said)
		}
		w.run(w.mesh[0], "site", "resume", "library")
		w.run(w.mesh[0], "claim", "library", "--public")
		w.fetch(w.mesh[1], s)
	})
}

func TestARekeyKeepsASitePublicThoughARivalStoppedBeforeItsNotice(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, s, _ := rekeyAheadOfItsNotice(t)
		var breach error
		if w.run(w.mesh[0], "rekey", "library") != s.host {
			breach = errors.New("the site has been unlisted, although neither router was asked to")
		}
		knownbug.Expect(t, "stopped-rival-unlists-a-site", breach)
	})
}
