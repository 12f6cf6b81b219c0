package holders

import (
	"slices"
	"testing"

	"lanternwick.org/wick/internal/member/home"
)

// In a real mesh a hello with a wrong pass gets no reply, so a follower would serve nobody while it waits for one.
func TestAFollowerVisitsUnderANewClaimBeforeItHasStoredThat(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		link := second.link(false)
		if link == second.Following.Invitation() {
			t.Fatal("it has no holders' pass")
		}
		first.stop()
		must(0, first.Update(func(s *home.State) error {
			b := s.Block("essays")
			kept := slices.Clone(b.Holders)
			err := home.Owner{Network: network, State: s, Ring: first.m.ring}.Reclaim("essays", &first.m.claim, home.AsBefore)
			b.Holders, first.m.claim = kept, b.Claim
			return err
		}))
		first.start()
		to, err := second.visit(t.Context(), second.present(), link, 0, greeting{Files: mainPort})
		if err != nil {
			t.Fatal(err)
		}
		to.Close()
	})
}
