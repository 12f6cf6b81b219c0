package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/history"
	"lanternwick.org/wick/internal/member/home"
)

// A cancellation has the tokens of the orders that are to end, and of the notices that say so.
type cancellation struct {
	tokens, notices []string
	untold          []string // the keepers that could not be asked, or cannot yet tell
	ids             []history.FolderID
}

// cancel takes a site's name for all its folders, published or not. A second router's member cancels for that router alone.
func (e *erasing) cancel(ctx context.Context) error {
	c := e.findOrders(ctx)
	if len(e.sources)+len(e.Absent)+len(c.tokens) == 0 {
		return e.checkReach(0)
	}
	// The notices come first: once the orders have gone, the command cannot be repeated.
	taken := e.beforeChange()
	unnoticed := e.noteCancelled(c.notices)
	if !e.own {
		_ = history.Amend(ctx, e.orderBook(), history.Amendment{Cancel: c.tokens}) // no follower takes an order that has a notice
	}
	for _, source := range e.sources {
		var waiting []history.Recollection
		err := history.Amend(ctx, source, history.Amendment{Cancel: c.tokens})
		if err == nil {
			waiting, err = history.Summaries(ctx, source)
		}
		if err == nil && len(e.waitingFor(waiting, c.ids)) > 0 {
			err = errors.New("an erasure still waits there")
		}
		if err != nil {
			e.sayf("%s: %v", keeperName(source), err)
			c.untold = append(c.untold, keeperName(source))
		} else if !slices.Contains(c.untold, keeperName(source)) {
			e.printf("At %s, no erasure now waits for %s itself or for anything under it.", keeperName(source), printable("/"+e.path))
			e.sayErasures(&e.keepers, waiting)
		}
	}
	if e.own && len(c.tokens) > 0 {
		e.sayf("Any other second router of the site still erases. Only the first router can cancel for all.")
	} else if len(e.sources)+len(e.Absent) == 0 {
		e.sayf("A retired second router learns from the mesh that this is cancelled.")
	}
	if unnoticed != nil {
		return fmt.Errorf("it is cancelled, but an older copy of a router's disk would still erase: %w", unnoticed)
	}
	e.takesBack = true
	if err := e.end(ctx, taken); err != nil || len(c.untold) == 0 {
		return err
	}
	return fmt.Errorf("this has not reached %s: run the same command again later", strings.Join(slices.Compact(slices.Sorted(slices.Values(c.untold))), ", "))
}

func (a *app) noteCancelled(tokens []string) error {
	dir, err := a.open()
	if err != nil {
		return err
	}
	return dir.Update(func(s *home.State) error {
		for _, token := range tokens {
			s.CancelErasure(token)
		}
		return nil
	})
}

// meansAllFolders reports whether a cancellation is for the whole site.
func (e *erasing) meansAllFolders() bool { return !e.byPath && !e.unpublished }

// waitingFor returns the erasures of the path in the copies of some folders. A copy stays the same when its folder moves, though the ID does not.
func (e *erasing) waitingFor(all []history.Recollection, ids []history.FolderID) (found []history.Erasure) {
	for _, r := range all {
		onPort := e.byPath && !e.own && history.Scope{Port: e.meant.Port, Folders: ids}.Concerns(r.Spans)
		for _, waiting := range r.Erasures {
			under := history.IsUnder(waiting.Path, filelist.Escape(e.path)) || waiting.IsUnder(e.block.Address.Host(), e.path)
			if under && (e.meansAllFolders() || r.Spans.Has(ids) || onPort) {
				found = append(found, waiting)
			}
		}
	}
	return found
}

func (e *erasing) findOrders(ctx context.Context) (c cancellation) {
	var all []history.Recollection
	for _, source := range e.sources {
		some, err := history.Summaries(ctx, source)
		if all = append(all, some...); err != nil {
			e.sayf("%s: %v", keeperName(source), err)
			c.untold = append(c.untold, keeperName(source))
		}
	}
	c.ids, c.untold = e.idsMeant(all, !e.unpublished), append(c.untold, e.Absent...)
	for _, waiting := range e.waitingFor(all, c.ids) {
		c.tokens, c.notices = append(c.tokens, waiting.Token), append(c.notices, either(e.own, waiting.OwnToken(), waiting.Token))
	}
	if !e.own {
		e.findRepeated(ctx, all, &c)
	}
	c.tokens, c.notices = slices.Compact(slices.Sorted(slices.Values(c.tokens))), slices.Compact(slices.Sorted(slices.Values(c.notices)))
	return c
}

// findRepeated adds the orders of this router that some second router may be yet to take, or to carry out.
func (e *erasing) findRepeated(ctx context.Context, all []history.Recollection, c *cancellation) {
	orders, _ := history.Orders(ctx, e.orderBook()) // without the router, every follower is named as absent
	someUnseen := len(c.untold) > 0 || len(e.Present) == 0
	for _, o := range orders {
		hasFolder := slices.ContainsFunc(o.Folders, func(id history.FolderID) bool { return slices.Contains(c.ids, id) })
		isMeant := e.meansAllFolders() || hasFolder || e.byPath && (o.Port == e.meant.Port || o.At == 0)
		lacking := slices.IndexFunc(all, func(r history.Recollection) bool { return r.Name != "" && r.Lacks(o) })
		switch under := o.IsUnder(e.block.Address.Host(), e.path); {
		case !isMeant:
		case under && (someUnseen || lacking >= 0):
			c.tokens, c.notices = append(c.tokens, o.Token), append(c.notices, o.Token)
		case o.At == 0 && lacking >= 0 && !slices.Contains(c.tokens, o.Token): // only a copy can tell where the path of an order of release 0.7.0 lies
			c.untold = append(c.untold, all[lacking].Name)
		}
	}
}
