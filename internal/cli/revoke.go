package cli

import (
	"cmp"
	"context"
	"fmt"

	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// revoking is one run of link remove. It does not wait to revoke the link that the state has. But on a router that has yet to
// catch up, that one may have been replaced long ago, so it then also revokes whichever link the mesh's news lead to.
type revoking struct {
	*app
	site, reader string
	main         bool        // it is the main link, and no reader's
	block        *home.Block // as changed
}

func (r *revoking) run(ctx context.Context) error {
	r.takesBack = true
	_, _, owner, keysErr := r.owner()
	var mesh home.Mesh
	if r.main {
		mesh = r.newsWithin(ctx, linkGrace)
	} else {
		asking, cancel := context.WithTimeout(ctx, linkGrace)
		mesh = r.news(asking)
		cancel()
	}
	sure := false
	err := r.changeNamed(ctx, r.site, func(s *home.State, b *home.Block) error {
		learnReaderKey(owner, keysErr, b)
		r.revokesAt = b.Name
		r.block, sure = b, mesh.Current && !b.RevokedElsewhere(r.reader, mesh)
		if b.RemoveReader(r.reader) {
			r.main = false
			return nil
		} else if r.main {
			return cmp.Or(s.CheckFirst(b), b.ReplaceMain(mesh))
		}
		readers := collect(b.Links.Readers, func(r home.Reader) string { return r.Name })
		return fmt.Errorf("%s has no link for %q; it has links for: %s", b.Name, r.reader, orElse(readers, "nobody"))
	})
	switch {
	case err != nil || sure:
		return err
	case r.unsaved != nil:
		r.sayf("The mesh could not be asked whether another router or a later disk has replaced this link. If one has, the later link still works.")
		return nil
	}
	return r.revokeLater(ctx)
}

// revokeLater revokes the link that may have taken the place of the one just revoked.
func (r *revoking) revokeLater(ctx context.Context) error {
	mesh := r.newsWithin(ctx, friendGrace)
	return r.changeNamed(ctx, r.site, func(_ *home.State, b *home.Block) error {
		r.block = b
		if mesh.Current && r.main {
			return b.ReplaceMain(mesh)
		} else if mesh.Current && b.RemoveNext(r.reader, mesh) {
			return nil
		}
		return fmt.Errorf("the link that this router had for %s is revoked, but the router had not caught up, so a later one may still work:"+
			" see \"wick link list %s\" on the site's first router", r.reader, naming.Quote(b.Name))
	})
}
