package backup

import (
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/phrase"
)

// Replaces reports whether b holds every seed and block key that old does.
func (b *Backup) Replaces(old *Backup) bool {
	ring, network := b.Keyring(), claim.NetworkNamed(b.Network)
	return !slices.ContainsFunc(old.Seeds, func(s phrase.Seed) bool { return !slices.Contains(b.Seeds, s) }) &&
		!slices.ContainsFunc(old.Keys, func(k home.BlockKey) bool { return ring.At(k.Host) == nil && !ring.Covers(network, k) })
}

// Outdates reports whether b is no poorer than old in claims, and in the ports and links that go with them.
// A block that the member has forgotten does not count, unless all have gone.
func (b *Backup) Outdates(old *Backup) bool {
	state, ring := home.State{Blocks: b.Blocks}, b.Keyring()
	return !slices.ContainsFunc(old.Blocks, func(was home.Block) bool {
		if now := state.BlockAt(was.Address); now != nil {
			return was.Claim.Beats(&now.Claim)
		}
		return len(b.Blocks) == 0 || ring.At(was.Address.Host()) != nil
	})
}
