package daemon

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/member/home"
)

func TestTheNoticeOfARemovedFriendLooksLikeAnyOther(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, other := pair(t, Options{})
		owner.hold(home.DefaultLegs) // so that it has counted the doors
		check(t, owner.change(func(s *home.State) { check(t, s.AddFriend("gone", home.Key{9}, nil)) }))
		check(t, owner.change(func(s *home.State) { s.Friends = s.Friends[:1] }))
		at := owner.onDisk().Withdrawn[0].Notice.Address(claim.NetworkNamed(owner.config.Network))
		var record claim.Record
		eventually(t, "the friend has the notice", func() (has bool) {
			other.With(func(_ time.Duration, n *node.Node) {
				if r, ok := n.Directory().Get(at); ok {
					record, has = *r, true
				}
			})
			return has
		})
		if len(record.Beacon.Heralds()) == 0 || record.Beacon.Salt() == (claim.Salt{}) {
			t.Errorf("it has the heralds %v and the salt %x", record.Beacon.Heralds(), record.Beacon.Salt())
		}
	})
}
