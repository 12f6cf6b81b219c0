package session

import (
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

func TestAnAvoidedHolderIsTakenOnlyIfItHasRestartedAndThatIsAllowed(t *testing.T) {
	for _, c := range []struct{ restarts, allowed bool }{{false, true}, {true, false}, {true, true}} {
		r := newRig()
		first := r.reader.Dial(claim.Link{}, Service{}, nil)
		if r.step(4); c.restarts {
			r.server = r.manager(0)
		}
		if c.allowed {
			first.AllowRestarted()
		}
		second := first.DialAnother(first)
		if r.step(20); second.Established() != (c.restarts && c.allowed) {
			t.Errorf("%+v: asked again: %v", c, second.Established())
		}
	}
}
