package act

import (
	"fmt"
	"slices"

	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// A Publication is a service that the member has asked for.
type Publication struct {
	home.Service
	ListSaid bool // the member has said whether to list its files
}

// On puts the service on a block, and returns what to tell the member.
// Files that take the place of unlisted ones, or follow them, stay unlisted, whatever their path is.
func (p Publication) On(s *home.State, b *home.Block, mesh home.Mesh) (notes []string, _ error) {
	if !p.IsInbox() && slices.ContainsFunc(b.Services, func(was home.Service) bool { return was.IsInbox() && was.SamePort(p.Service) }) {
		return nil, fmt.Errorf("%s is an inbox, and all its senders could read what took its place: choose another name, or first run \"wick unpublish %s\"", b.Name, naming.Quote(b.Name))
	}
	b.Unpublish(p.Service)
	if p.Listed && !p.ListSaid && slices.Contains(b.GaveNoList, p.At()) {
		p.Listed = false
		notes = append(notes, fmt.Sprintf("No list of files is given after all, as %s gave none before. To give one, use \"wick publish --list\".", b.Name))
	}
	b.Publish(p.Service)
	s.ConfirmPort(b, p.Service, p.ListSaid, mesh)
	return notes, nil
}
