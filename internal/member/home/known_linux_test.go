package home

import (
	"os"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/store"
)

func TestAFirstInvitationOutlastsAChangeOfMode(t *testing.T) {
	joins := func(chmod bool) bool {
		d := must(Create(t.TempDir(), config.Default()))
		var invitation Invitation
		check(t, d.Update(func(s *State) (err error) {
			invitation, err = s.Invite("ben", time.Now().Add(time.Hour))
			return err
		}))
		for stamp := d.stateStamp(); chmod && d.stateStamp() == stamp; { // until the file system's clock has moved
			check(t, os.Chmod(d.Path(store.StateFile), 0o600))
		}
		check(t, d.Update(func(s *State) error { s.Redeem(invitation.Secret, Key{1}, time.Now()); return nil }))
		return len(must(d.State()).Friends) == 1
	}
	if !joins(false) {
		t.Fatal("the invitation never worked")
	}
	knownbug.Expect(t, "first-invitation-vanishes", breachIf(!joins(true), "the invitation is gone"))
}
