package tunnel

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

func TestAnInvitationBringsAKeyAndDrawsNoAnswer(t *testing.T) {
	n := newNetwork(t, 1)
	l := line{mbit: 10, delay: 10 * ms, loss: 0.3}
	inviter, newcomer, stranger := n.addRouter(l, 10), n.addRouter(l, 10), n.addRouter(l, 10)
	n.tap = func(d datagram) {
		if d.from == inviter.address {
			t.Fatal("the inviter has sent something")
		}
	}
	var keys []PublicKey
	inviter.Invite(inviter.now(), 0, Invitation{1}, func(key PublicKey) { keys = append(keys, key) })
	stranger.dial(0, inviter)
	stranger.Introduce(stranger.now(), 1, Invitation{2}, []netip.AddrPort{inviter.address})
	newcomer.Introduce(newcomer.now(), 1, Invitation{1}, []netip.AddrPort{inviter.address})
	n.run(10 * time.Second)
	if !slices.Equal(slices.Compact(keys), []PublicKey{newcomer.config.Key.Public()}) {
		t.Errorf("the inviter was given %x", keys)
	}
	keys = nil
	inviter.RemovePeer(inviter.now(), 0)
	n.run(10 * time.Second)
	if len(keys) > 0 {
		t.Error("a key came after the invitation had ended")
	}
}
