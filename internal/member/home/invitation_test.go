package home

import (
	"errors"
	"os"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/store"
)

func TestASnapshotOfAFriendlessRouterRevivesNoInvitation(t *testing.T) {
	d := must(Create(t.TempDir(), config.Default()))
	var invitation Invitation
	check(t, d.Update(func(s *State) (err error) {
		invitation, err = s.Invite("ben", time.Now().Add(time.Hour))
		return err
	}))
	snapshot, err := os.ReadFile(d.Path(store.StateFile))
	check(t, err)
	redeem := func(key Key) (friends []Friend) {
		check(t, d.Update(func(s *State) error {
			s.Redeem(invitation.Secret, key, time.Now())
			friends = s.Friends
			return nil
		}))
		return friends
	}
	redeem(Key{1})
	check(t, os.WriteFile(d.Path(store.StateFile), snapshot, 0o600))
	d.stampState() // as the whole file system has gone back
	var breach error
	for _, f := range redeem(Key{2}) {
		breach = errors.New("a second person has joined")
		if !f.Unconfirmed {
			t.Error("they count as confirmed")
		}
	}
	knownbug.Expect(t, "snapshot-revives-a-first-invitation", breach)
}
