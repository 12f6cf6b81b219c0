package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/history"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// An erasing is one "wick history erase".
type erasing struct {
	*app
	keepers
	opener           *lender
	now, unpublished bool
	path             string
	folder           history.FolderID // as typed
	ids              []history.FolderID
}

func historyEraseCommand(a *app) *cobra.Command {
	e := &erasing{app: a}
	var cancel bool
	cmd := &cobra.Command{
		Use:   "erase NAME PATH",
		Short: "Have a site's second routers erase the earlier versions of a path",
		Long: fmt.Sprintf("Have a site's second routers erase what they keep of PATH, but for its present version. \"/\" stands\nfor all. They do so after %d days, ", history.ErasureDays) +
			"unless the site is rekeyed first, so that a thief of this\nrouter cannot empty their bins. A second router's own member can cancel that, or erase at once.\n" +
			"If the site publishes no folder, they erase PATH from those that it had, with its last version.",
		Example:           "wick history erase essays diary.md\nwick history erase essays diary.md --cancel",
		Args:              arguments(2, 2),
		ValidArgsFunction: a.complete(0, 0, blockNames),
	}
	cmd.Flags().BoolVar(&cancel, "cancel", false, "cancel the erasures that wait for PATH, and for all under it")
	cmd.Flags().BoolVar(&e.now, "now", false, "on a second router, erase from its own bin at once")
	cmd.Flags().BoolVar(&e.unpublished, "unpublished", false, "mean the folders that the site no longer publishes, though it has others")
	folderFlag(cmd, &e.folder, "erase from")
	cmd.MarkFlagsMutuallyExclusive("cancel", "now")
	cmd.MarkFlagsMutuallyExclusive("folder", "unpublished")
	cmd.MarkFlagsMutuallyExclusive("folder", "cancel")
	e.opener = newOpener(a, cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if e.keepers, err = a.findKeepers(cmd.Context(), args[0]); err != nil && (e.now || len(e.Absent) == 0) { // this router keeps orders for the absent
			return err
		} else if cancel {
			return e.cancel(cmd.Context(), args[1])
		} else if err := e.checkOneFolder(); err != nil && !e.unpublished && e.folder == "" {
			return err
		}
		e.path, err = e.pathOf(args[1])
		switch {
		case err != nil:
			return err
		case e.path == "" && args[1] != "/": // as a script's unset variable gives
			return fmt.Errorf(`%q would erase the history of the whole site: write "/" if you mean that`, args[1])
		case e.unpublished && e.byPath:
			return errors.New("--unpublished goes with the name of a site, and not with a folder")
		case e.now && !e.keepsHere():
			return fmt.Errorf("only a second router's own member can erase at once: leave out --now, and the second routers erase after %d days", history.ErasureDays)
		case e.own && !e.now:
			return errors.New("a second router erases from its own bin at once, and for good: add --now to do so")
		}
		e.unpublished = e.unpublished || len(e.folders) == 0 && !e.byPath && e.folder == ""
		return e.erase(cmd.Context())
	}
	return cmd
}

// takes reports whether the erasure is for a version, wherever that is kept.
func (e *erasing) takes(r history.Recollection, v history.Recalled) bool {
	last := e.unpublished && !e.now && !e.isPublished(r)
	return history.IsUnder(v.Name, e.path) && r.Spans.Gives(e.ids, v.Version) && (last || v.End != mirror.Current)
}

func (e *erasing) erase(ctx context.Context) error {
	all, key, err := e.recallSealed(ctx, &e.keepers, "", time.Time{}, e.opener, e.path != "")
	if err != nil {
		return err
	}
	if e.ids = e.idsMeant(all, !e.unpublished); e.folder != "" {
		e.ids = []history.FolderID{cleanID(e.folder)}
	}
	meant := slices.DeleteFunc(slices.Clone(all), func(r history.Recollection) bool {
		return !r.Spans.Has(e.ids) || e.unpublished && len(r.Spans) == 0 && e.isPublished(r)
	})
	has := func(r history.Recollection) bool {
		return r.Unopened > 0 || slices.ContainsFunc(r.Versions, func(v history.Recalled) bool {
			return history.IsUnder(v.Name, e.path) && !v.IsFolder() && v.End != mirror.Unseen && r.Spans.Gives(e.ids, v.Version)
		})
	}
	if found := slices.ContainsFunc(meant, has); !found && e.unpublished && !e.own {
		return fmt.Errorf("no second router within reach has %q in a folder that %s no longer publishes", "/"+e.path, e.block.Name)
	} else if !found && (len(e.Absent) == 0 || e.now || len(e.ids) == 0) {
		return cmp.Or(e.checkFormer(meant), errNoHistory(&e.keepers, e.path))
	}
	untold, err := e.order(ctx, meant)
	if err != nil {
		return err
	}
	if top := e.meant.Top(); !e.own && top != "" && !e.keepsHere() && locateWithin(top, awakeTime).err == nil {
		if bin := (&mirror.Copy{Folder: top}).Bin(); bin.Files > 0 { // as after a restore into it
			e.sayf("This leaves %s in %s on this machine: delete what you want to be rid of.", plural(bin.Files, "earlier version"), printable(bin.Folder))
		}
	}
	left := cmp.Or(e.checkLeft(all, meant, key), e.checkFormer(all))
	if len(untold) == 0 {
		return left
	}
	unsaved := fmt.Errorf("this has not reached %s. This router repeats it when they next meet, and the %d days begin then. Run it again then, since a repeated order can miss some versions", strings.Join(untold, ", "), history.ErasureDays)
	if left != nil {
		return errors.Join(left, unsaved)
	}
	return unsavedError{unsaved}
}

func (e *erasing) keepsHere() bool {
	return slices.ContainsFunc(e.sources, func(s mirror.Source) bool { return s.Name == "" })
}

// checkFormer fails if the copy of a folder that is meant has the path from a former one, as that folder was before it moved.
func (e *erasing) checkFormer(all []history.Recollection) error {
	others, former := slices.Clone(e.ids), []history.FolderID{}
	for _, r := range all {
		if n := len(r.Spans); n > 0 && e.isPublished(r) {
			others = append(others, r.Spans[n-1].Folder)
		}
	}
	for _, r := range all {
		for _, id := range r.Spans.Folders() {
			if e.folder == "" && r.Spans.Has(e.ids) && !slices.Contains(others, id) && slices.ContainsFunc(r.Versions, func(v history.Recalled) bool {
				return v.Kept && v.End != mirror.Current && history.IsUnder(v.Name, e.path) && !e.takes(r, v) && r.Spans.Gives([]history.FolderID{id}, v.Version)
			}) {
				former = append(former, id)
			}
		}
	}
	if len(former) == 0 {
		return nil
	}
	return fmt.Errorf("versions of that path stay from a folder that was published before this one, as before a move. To erase those, run this with --folder %s",
		strings.Join(collect(slices.Compact(slices.Sorted(slices.Values(former))), func(id history.FolderID) string { return string(id) }), ", and with --folder "))
}

// order has the first router keep the order, and gives it to each keeper that is to take it. It names those that have not.
func (e *erasing) order(ctx context.Context, meant []history.Recollection) (untold []string, _ error) {
	order := history.NewOrder(e.path, e.ids, nil, e.unpublished, e.agreedTime(ctx))
	if !e.now && len(e.Present)+len(e.Absent) > 0 {
		if err := cmp.Or(order.Seen.UnmarshalText([]byte(e.Seen)), history.Amend(ctx, e.orderBook(), history.Amendment{Order: &order, Path: filelist.Escape(e.path)})); err != nil {
			return nil, fmt.Errorf("no erasure is ordered, since this router must run and keep it: %w", err)
		}
		untold = slices.Clone(e.Absent)
	}
	for _, source := range e.sources {
		if e.now != (source.Name == "") {
			continue
		}
		amendment := history.Amendment{Order: &order, Path: filelist.Escape(e.path)}
		for _, r := range meant {
			for _, v := range r.Versions {
				if v.Sealed != "" && r.Name == source.Name && e.takes(r, v) {
					amendment.Sealed = append(amendment.Sealed, v.Sealed)
				}
			}
		}
		if err := history.Amend(ctx, source, amendment); err != nil && e.now {
			return nil, err
		} else if err != nil {
			e.sayf("%s: %v", source.Name, err)
			untold = append(untold, source.Name)
		} else if e.now {
			e.printf("The earlier versions of %s are erased from this router's bin.", printable("/"+e.path))
		}
		waiting, _ := history.Summaries(ctx, source) // the order itself is stored
		e.sayErasures(&e.keepers, waiting)
	}
	return untold, nil
}

func (e *erasing) orderBook() mirror.Source { return e.keeperAt(e.block.Address.Host(), "") }

// checkLeft fails if the erasure leaves any of its texts.
func (e *erasing) checkLeft(all, meant []history.Recollection, key *history.Key) error {
	var doubted []string
	for _, escaped := range e.Doubted[string(e.id)] {
		if name, _ := url.PathUnescape(escaped); history.IsUnder(name, e.path) && !e.unpublished { // the router has escaped it
			doubted = append(doubted, name)
		}
	}
	keptHere := slices.ContainsFunc(meant, func(r history.Recollection) bool {
		return r.Name == "" && !e.now && slices.ContainsFunc(r.Versions, func(v history.Recalled) bool { return e.takes(r, v) && v.Kept && v.Size > 0 })
	})
	last := filepath.Join(e.meant.Top(), e.path)
	_, absent := os.Lstat(last)
	switch spared := e.spared(all); {
	case len(doubted) > 0:
		return fmt.Errorf("the last version of %s stays, since wick cannot tell whether you meant to be rid of it: %s. Run \"wick confirm %s\" if you did, and then this command again",
			plural(len(doubted), "file"), someNames(doubted), naming.Quote(e.block.Name))
	case keptHere:
		return errors.New("this router still keeps versions from when it was a second router: add --now to erase those at once, and for good")
	case e.own && e.meant.Port == 0 && e.meant.Folder != "" && absent == nil:
		return fmt.Errorf("the site is unpublished, but its last version stays as %s: delete that to be rid of it", printable(last))
	case len(spared) > 0:
		return fmt.Errorf("the same text stays under %s: %s. To be rid of it, delete and erase those too", plural(len(spared), "other path"), someNames(spared))
	case slices.ContainsFunc(meant, func(r history.Recollection) bool { return r.Unopened > 0 && (e.path != "" || !r.Spans.HasOnly(e.ids)) }):
		return fmt.Errorf("any sealed version of that path stays, since %s", whyUnopened(unopened(meant), key))
	}
	return nil
}

// spared returns the other paths, in any of a site's folders, under which the erasure leaves one of its texts. An unpublished copy may have the path itself.
func (e *erasing) spared(all []history.Recollection) (names []string) {
	texts := map[filelist.Sum]bool{}
	for _, r := range all {
		for _, v := range r.Versions {
			texts[v.Sum] = texts[v.Sum] || e.takes(r, v) && v.Size > 0 && !v.Pending()
		}
	}
	for _, r := range all {
		for _, v := range r.Versions {
			under, here := history.IsUnder(v.Name, e.path), r.Spans.Gives(e.ids, v.Version) && (e.isPublished(r) != e.unpublished || e.liesAt(r))
			switch {
			case !v.Kept || v.Size == 0 || e.takes(r, v):
			case here && !under && texts[v.Sum]:
				names = append(names, v.Name)
			case !here && (texts[v.Sum] || under && !e.isPublished(r)):
				names = append(names, v.Name+" in another or an --unpublished folder")
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// cancel takes a site's name for all its folders, published or not. A path that is typed as one on this machine means only its own folder.
func (e *erasing) cancel(ctx context.Context, typed string) (err error) {
	if local, err := filepath.Abs(typed); err == nil && !e.byPath && (filepath.IsAbs(typed) || strings.HasPrefix(typed, ".")) {
		if around := slices.DeleteFunc(slices.Clone(e.folders), func(s home.Service) bool { return !within(local, s.Folder) }); len(around) > 0 {
			if e.keepers, err = e.findKeepers(ctx, slices.MaxFunc(around, func(x, y home.Service) int { return len(x.Folder) - len(y.Folder) }).Folder); err != nil {
				return err
			}
		}
	}
	if e.path, err = e.pathOf(typed); err != nil {
		return err
	} else if e.mistakes(typed) {
		return fmt.Errorf("%s lies in no folder that %s publishes: write the path from the site's top, with no slash in front", printable(typed), e.block.Name)
	}
	tokens, untold := e.tokensToCancel(ctx)
	dir, err := e.open()
	if err != nil {
		return err
	}
	// The notices come first: once the orders have gone, the command cannot be repeated.
	taken := e.beforeChange()
	unnoticed := dir.Update(func(s *home.State) error {
		for _, token := range tokens {
			if w := (home.Withdrawal{Notice: home.CancelledErasure(token)}); !slices.Contains(s.Withdrawn, w) {
				s.Withdrawn = append(s.Withdrawn, w)
			}
		}
		return nil
	})
	if !e.own {
		_ = history.Amend(ctx, e.orderBook(), history.Amendment{Cancel: tokens}) // no follower takes an order that has a notice
	}
	for _, source := range e.sources {
		if err := history.Amend(ctx, source, history.Amendment{Cancel: tokens}); err != nil {
			e.sayf("%s: %v", keeperName(source), err)
			untold = append(untold, keeperName(source))
		} else if !slices.Contains(untold, keeperName(source)) {
			e.printf("At %s, no erasure now waits for %s itself or for anything under it.", keeperName(source), printable("/"+e.path))
			waiting, _ := history.Summaries(ctx, source) // the cancellation itself is stored
			e.sayErasures(&e.keepers, waiting)
		}
	}
	if unnoticed != nil {
		return fmt.Errorf("it is cancelled, but an older copy of a router's disk would still erase: %w", unnoticed)
	}
	e.takesBack = true
	if err := e.end(ctx, taken); err != nil || len(untold) == 0 {
		return err
	}
	return fmt.Errorf("this has not reached %s: run the same command again later", strings.Join(slices.Compact(slices.Sorted(slices.Values(untold))), ", "))
}

// tokensToCancel also names the keepers that could not be asked, or cannot yet tell.
func (e *erasing) tokensToCancel(ctx context.Context) (tokens, untold []string) {
	var all []history.Recollection
	var unsure []string
	for _, source := range e.sources {
		some, err := history.Summaries(ctx, source)
		if all = append(all, some...); err != nil {
			e.sayf("%s: %v", keeperName(source), err)
			untold = append(untold, keeperName(source))
		}
	}
	ids := e.idsMeant(all, !e.unpublished)
	isMeant := func(o history.Order) bool {
		return !e.byPath && !e.unpublished || slices.ContainsFunc(o.Folders, func(id history.FolderID) bool { return slices.Contains(ids, id) })
	}
	for _, r := range all {
		for _, waiting := range r.Erasures {
			if history.IsUnder(waiting.Path, filelist.Escape(e.path)) && (isMeant(waiting.Order) || len(waiting.Folders) == 0 && r.Spans.Has(ids)) {
				tokens = append(tokens, waiting.Token)
			}
		}
	}
	if !e.own {
		orders, _ := history.Orders(ctx, e.orderBook()) // without the router, every follower is named as absent
		for _, o := range orders {
			lacking := slices.IndexFunc(all, func(r history.Recollection) bool { return r.Name != "" && r.Lacks(o) })
			switch named := e.path == "" || o.IsFor(e.path); {
			case !isMeant(o):
			case named && (len(e.Absent)+len(untold) > 0 || lacking >= 0):
				tokens = append(tokens, o.Token)
			case lacking >= 0 && !slices.Contains(tokens, o.Token): // only a copy that has taken it can tell whether its path lies under this one
				unsure = append(unsure, all[lacking].Name)
			}
		}
	}
	tokens = slices.Compact(slices.Sorted(slices.Values(tokens)))
	return tokens[:min(len(tokens), history.MostOrders)], slices.Concat(untold, unsure, e.Absent)
}

// sayErasures passes over a bin that this router has from before it took the site over, since that has cancelled them.
func (a *app) sayErasures(k *keepers, all []history.Recollection) {
	var lines []string
	for _, r := range all {
		for _, e := range r.Erasures {
			path, _ := url.PathUnescape(e.Path) // a follower has escaped it
			line := fmt.Sprintf("At %s, %s of %s will be erased at %s%s.", keeperName(r.Source), either(e.Last && !k.isPublished(r), "every version", "the earlier versions"),
				printable("/"+path), e.Due.Local().Format(time.RFC3339), either(k.isPublished(r), "", ", in a folder that is no longer published"))
			if (k.own || r.Name != "") && !slices.Contains(lines, line) {
				lines = append(lines, line)
				a.printf("%s", line)
			}
		}
	}
}

// upholdErasures comes before the claim that retires a second router, which would otherwise stop that router's erasures as a rekey does.
// It returns what to tell the member once the router is retired. No failure keeps it from being so.
func (c *claiming) upholdErasures(ctx context.Context, owner home.Owner, name string) (told func()) {
	b := owner.State.Block(name)
	key, err := owner.Key(name)
	if c.Retiring == "" || b == nil || err != nil {
		return func() {}
	}
	ctx, cancel := context.WithTimeout(ctx, followerWait)
	defer cancel()
	source, upheld := c.keeperAt(b.Address.Host(), c.Retiring), map[string][]byte{}
	var all []history.Recollection
	if err = errors.New("it was out of reach"); c.followersThat(ctx, control.Holder.IsUp)[follower{name, c.Retiring}] {
		all, err = history.Summaries(ctx, source)
	}
	for _, r := range all {
		for _, e := range r.Erasures {
			upheld[e.Token] = history.Uphold(key.Key, e.Token)
		}
	}
	if len(upheld) > 0 {
		err = history.Amend(ctx, source, history.Amendment{Uphold: upheld})
	}
	ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), control.AnswerWait)
	defer cancel()
	orders, _ := history.Orders(ctx, c.keeperAt(b.Address.Host(), "")) // without the router, the member gets the general warning
	if err == nil && slices.ContainsFunc(all, func(r history.Recollection) bool { return slices.ContainsFunc(orders, r.Lacks) }) {
		err = errors.New("it had yet to take them all")
	}
	if err == nil {
		return func() { c.sayUpheld(b, all) }
	}
	return func() {
		if len(upheld)+len(orders) == 0 {
			c.sayf(erasuresStopped)
			return
		}
		c.unsaved = errors.Join(c.unsaved, unsavedError{fmt.Errorf("%q was not told that your erasures stand, since %w. %s", c.Retiring, err, erasuresStopped)})
	}
}

func (c *claiming) sayUpheld(b *home.Block, all []history.Recollection) {
	count := 0
	for _, r := range all {
		count += len(r.Erasures)
	}
	if count > 0 {
		c.sayf("It still carries out %s that you have ordered for %s.", plural(count, "erasure"), b.Name)
	}
	c.sayf(`Only its own member can now erase anything else there, with "wick history erase --now".`)
}
