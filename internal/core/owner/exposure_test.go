package owner

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/keylist"
	"lanternwick.org/wick/internal/harness/long"
)

func TestABlockWithManyLinksKeepsItsInnerGate(t *testing.T) {
	long.Test(t)
	gated := func(links int) bool {
		r := newRig(t)
		_, h := holding(1, 1, 2)
		h.Secret, h.Revoked = claim.Secret{1}, []claim.Pass{{7: 1}}
		for n := range links {
			h.Passes = append(h.Passes, claim.Pass{byte(n), byte(n >> 8)})
		}
		r.hold(h)
		r.Pass(keylist.MaxLinks * openerRest)
		return tetherAt(r.doors[0], h).KeyList != ""
	}
	if !gated(keylist.MaxLinks - 1) {
		t.Fatal("a full list makes no gate")
	}
	if !gated(keylist.MaxLinks) {
		t.Error("with one more link, heralds let the revoked one through")
	}
}

// No stub passes a ping on or answers a control, just as a herald would not that has more hellos than it can take.
func TestHeraldsThatPassNoPingMoveNoGuard(t *testing.T) {
	r, guard, _ := underTest(t)
	r.flooded = true
	if r.Until(time.Minute, guard.HeldDown) {
		t.Error("the owner has left a guard that no ping has reached")
	}
}
