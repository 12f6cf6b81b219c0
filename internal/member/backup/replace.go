package backup

import (
	"fmt"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
	"lanternwick.org/wick/internal/member/phrase"
)

// Replaces reports whether b holds every seed and block key that old does.
func (b *Backup) Replaces(old *Backup) bool {
	ring, network := b.Keyring(), claim.NetworkNamed(b.Network)
	return !slices.ContainsFunc(old.Seeds, func(s phrase.Seed) bool { return !slices.Contains(b.Seeds, s) }) &&
		!slices.ContainsFunc(old.Keys, func(k home.BlockKey) bool { return ring.At(k.Host) == nil && !ring.Covers(network, k) })
}

// Lacks names all of old, other than keys, that would be lost if b took its place.
// A restore would bring what is lost, but no link that new links have ended.
func (b *Backup) Lacks(old *Backup) (lost, ended []string) {
	// Only on the router that made the old one can a gap be the member's own doing.
	sameRouter := b.Origin.Router == old.Origin.Router
	state := home.State{Blocks: b.Blocks}
	for i := range old.Blocks {
		was := &old.Blocks[i]
		parts, links := lostOf(was, state.BlockAt(was.Address), sameRouter)
		lost, ended = append(lost, parts...), append(ended, links...)
	}
	for _, nickname := range old.Nicknames {
		if !slices.ContainsFunc(b.Nicknames, func(n home.Nickname) bool { return n.Host == nickname.Host }) { // an old disk of the same router lacks it too
			lost = append(lost, "the nickname "+naming.Quote(nickname.Name))
		}
	}
	return lost, ended
}

// lostOf is Lacks for one block. The block as it is now may be nil.
func lostOf(was, now *home.Block, sameRouter bool) (lost, ended []string) {
	name := naming.Quote(was.Name)
	if now == nil {
		return []string{"the site " + name}, nil
	}
	if was.Claim.Beats(&now.Claim) {
		lost = append(lost, "a newer claim on "+name)
	}
	// A block that comes back from paper has a newer claim, and no ports.
	for _, service := range was.AllServices() {
		if (!sameRouter || now.Claim != was.Claim) && !slices.ContainsFunc(now.AllServices(), service.SamePort) {
			lost = append(lost, fmt.Sprintf("port %d of %s", service.Port, name))
		}
	}
	renewed := now.Links.NewerThan(&was.Links)
	for _, r := range was.Links.Readers {
		kept := func(other home.Reader) bool { return other.Link == r.Link || renewed && other.Name == r.Name }
		revoked := slices.Contains(now.Links.Revoked, r.Link) || renewed && sameRouter // new links keep no record of the old
		switch link := "the link that " + naming.Quote(r.Name) + " has to " + name; {
		case revoked || slices.ContainsFunc(now.Links.Readers, kept):
		case renewed:
			ended = append(ended, link)
		default:
			lost = append(lost, link)
		}
	}
	if !renewed && slices.ContainsFunc(was.Links.Revoked, func(link home.Link) bool { return !slices.Contains(now.Links.Revoked, link) }) {
		lost = append(lost, "the revocation of a link to "+name)
	}
	return lost, ended
}
