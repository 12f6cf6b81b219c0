package tunnel

import (
	"bytes"
	"crypto/mlkem"
	"testing"
	"time"
)

// leaderFirst returns two friends who have not been told of each other.
func leaderFirst(t *testing.T, seed uint64) (n *network, leader, follower *router) {
	n, a, b := twoRouters(t, seed)
	if a.leads(b.config.Key.Public()) {
		return n, a, b
	}
	return n, b, a
}

// A leader that has lost its ML-KEM key knows all that a recorder would who can break X25519.
func TestThePresharedKeyDependsOnBothIncarnations(t *testing.T) {
	secret, keys := kemSecret{key: []byte{1}}, map[string]bool{}
	for _, pair := range [][2]uint64{{1, 3}, {3, 1}, {1, 5}, {5, 3}} {
		keys[string(secret.presharedKey(pair[0], pair[1]))] = true
	}
	if len(keys) != 4 || (kemSecret{}).presharedKey(1, 3) != nil {
		t.Errorf("there are %d keys, or an empty secret gives one", len(keys))
	}
}

func TestEveryX25519KeyTogetherOpensNoSession(t *testing.T) {
	for _, hasKEMKey := range []bool{true, false} {
		n, leader, follower := leaderFirst(t, 1)
		leader.dial(0, follower)
		follower.await(0, leader)
		n.run(ms)
		leader.line.cut = true
		if !hasKEMKey {
			leader.byID[0].attempt.kem = leader.newKEMKey()
		}
		n.run(100 * ms)
		if opened := leader.byID[0].current != nil; opened != hasKEMKey {
			t.Errorf("has the ML-KEM key: %v; opened the response: %v", hasKEMKey, opened)
		}
	}
}

func TestARekeyNeedsTheSecret(t *testing.T) {
	for _, guess := range [][]byte{nil, make([]byte, mlkem.SharedKeySize)} {
		n, leader, follower := leaderFirst(t, 1)
		leader.dial(0, follower)
		follower.await(0, leader)
		n.run(time.Second)
		first := leader.byID[0].current
		follower.byID[0].current.secret.key = guess
		n.run(rekeyAfter + 5*time.Second)
		if leader.byID[0].current != first {
			t.Errorf("a rekey worked with the secret %x", guess)
		}
	}
}

func TestTheSecretIsRenewedEveryHourUnnoticed(t *testing.T) {
	eachSeed(t, 2, func(t *testing.T, seed uint64) {
		n, a, b := connect(t, seed, line{mbit: 10, delay: 15 * ms, loss: 0.05, reorder: 0.2}, 10)
		first := a.byID[0].secret().key
		n.run(renewSecretAfter + rekeyAfter)
		exchange(n, a, b)
		if now := a.byID[0].secret().key; bytes.Equal(now, first) || !bytes.Equal(now, b.byID[0].secret().key) || a.friends[0].downs > 0 {
			t.Errorf("the secret went from %x to %x, and the tunnel down %d times", first, now, a.friends[0].downs)
		}
	})
}

func TestOnlyLostPartsOfAHandshakeGoAgain(t *testing.T) {
	eachSeed(t, 2*maxParts+1, func(t *testing.T, lost uint64) {
		n, leader, follower := leaderFirst(t, lost)
		leader.line.delay, follower.line.delay = time.Second, time.Second // so that many knocks cross the parts
		parts := uint64(0)
		n.drop = func(d datagram) bool {
			if d.data[0] != typeHello || len(d.data) < maxHelloSize/2 {
				return false
			}
			parts++
			return parts == lost
		}
		leader.dial(0, follower)
		follower.dial(0, leader)
		n.expect("up", 10*time.Second, bothUp(leader, follower))
		if want := 2*maxParts + min(lost, 1); parts != want {
			t.Errorf("%d parts were sent, want %d", parts, want)
		}
	})
}
