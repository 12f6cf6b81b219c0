package node

import (
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/lock"
	"lanternwick.org/wick/internal/core/slotkey"
	"lanternwick.org/wick/internal/core/tunnel"
)

// startVault makes the parts that keep slot keys, and the locks on this router's and its friends'.
func (n *Node) startVault(c *Config) {
	n.steward = lock.New(lock.Config{
		Loop: &n.loop, Source: c.fork(), Clock: n.clock, Changed: func() { n.vault.LockChanged() },
		Wake: func(friend int) {
			if friend < len(n.friends) && n.friends[friend].up {
				n.links.Wake(tunnel.PeerID(friend))
			}
		},
	})
	n.vault = slotkey.New(slotkey.Config{
		Loop: &n.loop, Source: c.fork(), Clock: n.clock, Steward: n.steward, Scheme: c.Scheme, Disk: c.SlotKeys, Work: c.Work,
		Changed: func() {
			if n.owner != nil {
				n.owner.Review()
			}
		},
	})
}

// confirmFriends tells the steward who may keep the router's lock.
func (n *Node) confirmFriends() {
	for id, link := range n.sealedLinks {
		n.steward.Confirm(id, lock.Name(link.sequence.Key[:]), link.sequence.Key != tunnel.PublicKey{} && !slices.Contains(n.unconfirmed, tunnel.PeerID(id)))
	}
}

func (n *Node) masters(block claim.Address) claim.Masters {
	if record, ok := n.directory.Get(block); ok {
		return record.Masters
	}
	return ""
}

// HeedSleep says whether the machine may sleep. If so, the router forgets its locks, its slot keys and the secrets of its visit keys,
// so that its memory opens no hello that is sent later. Once it is awake, it asks its friends for the lock.
func (n *Node) HeedSleep(sleep slotkey.Sleep) {
	if sleep != slotkey.Awake {
		n.sessions.ForgetVisits()
	}
	n.vault.Heed(sleep)
}

// VaultIdle reports whether no job beside the loop has a key.
func (n *Node) VaultIdle() bool { return n.vault.Idle() && n.sessions.OpensNothing() }
