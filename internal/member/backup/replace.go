package backup

import (
	"fmt"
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

// Lacks names something of old, other than a key, that would be lost if b took its place. It returns "" if there is none.
// Named says that b was made of some blocks only. A restore brings no reader from before new links, so that is not restorable.
func (b *Backup) Lacks(old *Backup, named bool) (lost string, restorable bool) {
	// Only on the router that made the old one can a gap be the member's own doing.
	sameRouter := b.Origin.Router == old.Origin.Router
	state := home.State{Blocks: b.Blocks}
	for i := range old.Blocks {
		was := &old.Blocks[i]
		if lost, restorable := lostOf(was, state.BlockAt(was.Address), sameRouter); lost != "" {
			return lost + " " + home.Quote(was.Name), restorable
		}
	}
	for _, nickname := range old.Nicknames {
		if (named || !sameRouter) && !slices.ContainsFunc(b.Nicknames, func(n home.Nickname) bool { return n.Host == nickname.Host }) {
			return "the nickname " + home.Quote(nickname.Name), true
		}
	}
	return "", false
}

// lostOf says what a block has lost, in words that its name completes. The block as it is now may be nil.
func lostOf(was, now *home.Block, sameRouter bool) (lost string, restorable bool) {
	switch {
	case now == nil:
		return "the block", true
	case was.Claim.Beats(&now.Claim):
		return "a newer claim on", true
	}
	// A block that comes back from paper has a newer claim, and no ports.
	for _, service := range slices.Concat(was.Services, was.Paused) {
		if (!sameRouter || now.Claim != was.Claim) && !slices.ContainsFunc(slices.Concat(now.Services, now.Paused), service.SamePort) {
			return fmt.Sprintf("port %d of", service.Port), true
		}
	}
	renewed := now.Links.Renewals() > was.Links.Renewals()
	for _, r := range was.Links.Readers {
		kept := func(other home.Reader) bool { return other.Link == r.Link || renewed && other.Name == r.Name }
		revoked := slices.Contains(now.Links.Revoked, r.Link) || renewed && sameRouter // new links keep no record of the old
		if !slices.ContainsFunc(now.Links.Readers, kept) && !revoked {
			return "the link that " + home.Quote(r.Name) + " has to", !renewed
		}
	}
	for _, link := range was.Links.Revoked {
		if !renewed && !slices.Contains(now.Links.Revoked, link) {
			return "the revocation of a link to", true
		}
	}
	return "", false
}
