package serve

import (
	"context"
	"io"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/web/message"
)

// Naming tells the link of a visitor that has come with the common pass. No byte after its first request arrives before that.
type Naming interface {
	Named() (link claim.Link, named bool)
	AwaitName(ctx context.Context) error
}

// renaming returns the source of a visit's requests. The mask has the visitor's own link before it sees a byte that could spell that.
func (v *visit) renaming(visitor io.Reader) io.Reader {
	if v.who.Naming == nil {
		return visitor
	}
	return &renamer{Reader: visitor, visit: v}
}

type renamer struct {
	io.Reader
	visit *visit
	named bool
}

func (r *renamer) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if v := r.visit; !r.named {
		var link claim.Link
		if link, r.named = v.who.Naming.Named(); r.named {
			v.mask = v.site.maskFor(Visitor{Link: link})
		}
	}
	return n, err
}

// restoreLink makes the site's redirects and cookies work under the link, in the form by which it was asked for.
// An answer that has such a field waits until the link is known.
func (v *visit) restoreLink(fields *message.Fields, askedAs string) {
	link := v.who.Link
	if v.site.ShowLink || link.Bare() {
		return
	}
	bare := link.Block.Host()
	if naming := v.who.Naming; naming != nil {
		namesSite := func(f message.Field) bool { return strings.Contains(strings.ToLower(f.Value), bare) }
		if !slices.ContainsFunc(*fields, namesSite) || naming.AwaitName(v.ctx) != nil { // the visitor then takes no more
			return
		}
		own, _ := naming.Named()
		link, askedAs = own, strings.ReplaceAll(askedAs, link.ShortHost(), own.ShortHost())
	}
	fields.Edit(message.Rename(bare, link.HostAs(askedAs)))
}
