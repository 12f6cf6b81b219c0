package cli

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/history"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// An erasing is one "wick history erase", for one folder of one site.
type erasing struct {
	*app
	keepers
	opener           *lender
	now, unpublished bool
	cancels, forRoom bool
	path             string
	folder           history.FolderID // as typed
	scope            history.Scope
}

func historyEraseCommand(a *app) *cobra.Command {
	e := &erasing{app: a}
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
	cmd.Flags().BoolVar(&e.cancels, "cancel", false, "cancel the erasures that wait for PATH, and for all under it")
	cmd.Flags().BoolVar(&e.now, "now", false, "on a second router, erase from its own bin at once")
	cmd.Flags().BoolVar(&e.unpublished, "unpublished", false, "mean the folders that the site no longer publishes, though it has others")
	cmd.Flags().BoolVar(&e.forRoom, "for-room", false, "with \"/\", let the oldest versions give way at once wherever a disk is full")
	folderFlag(cmd, &e.folder, "erase from")
	cmd.MarkFlagsMutuallyExclusive("cancel", "now", "for-room")
	cmd.MarkFlagsMutuallyExclusive("folder", "unpublished", "for-room")
	cmd.MarkFlagsMutuallyExclusive("folder", "cancel")
	e.opener = newOpener(a, cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error { return e.run(cmd.Context(), args[0], args[1]) }
	return cmd
}

// run takes a folder's path for every site that publishes those files, and a site's name for that site alone.
func (e *erasing) run(ctx context.Context, name, typed string) error {
	state, err := e.app.state()
	if err != nil {
		return err
	} else if e.keepers, err = historyMeant(state, name); err != nil {
		return err
	} else if err := e.readPath(typed); err != nil {
		return err
	} else if e.forRoom {
		return e.makeRoom(ctx)
	}
	var others []overlap
	if !e.unpublished && e.folder == "" {
		others = e.overlaps(e.path)
	}
	asked := *e
	endings := []error{e.do(ctx)}
	for _, other := range others {
		if e.byPath {
			e.sayf("%s publishes these files too, from %s.", other.block.Name, printable(other.meant.Folder))
			next := asked
			next.keepers, next.path = other.keepers, other.path
			endings = append(endings, next.do(ctx))
		} else if advice := fmt.Errorf("%s publishes these files too: to reach its second routers as well, give %s in place of the site's name", other.block.Name, printable(e.meant.Folder)); e.cancels {
			e.sayf("%v.", advice)
		} else {
			endings = append(endings, advice)
		}
	}
	return worstOf(endings)
}

// makeRoom is the member's consent that earlier versions give way to new files.
func (e *erasing) makeRoom(ctx context.Context) error {
	dir, err := e.open()
	switch {
	case err != nil:
		return err
	case e.path != "":
		return errors.New(`--for-room lets any of the folder's earlier versions go: write "/" if you mean that`)
	case e.keepers.state.Following(e.block.Address) != nil:
		return errors.New("--for-room is for the first router: here, --now erases a path's versions at once")
	}
	id := history.IDOf(dir.HolderSecret(e.block.Address), e.meant.Folder)
	if err := history.Amend(ctx, e.orderBook(), history.Amendment{MakeRoom: id}); err != nil {
		return fmt.Errorf("nothing gives way: %w", err)
	}
	e.printf("Whenever a second router's disk is full, it now erases what %s has dropped or replaced until now, oldest first.", printable(e.meant.Folder))
	return nil
}

// worstOf joins how the erasures of several sites have ended. One that keeps nothing is no failure if another does.
func worstOf(endings []error) error {
	keepsNothing := func(err error) bool { return errors.As(err, new(nothingKeptError)) }
	if rest := slices.DeleteFunc(slices.Clone(endings), keepsNothing); len(rest) > 0 {
		endings = rest
	}
	all := errors.Join(endings...)
	if slices.ContainsFunc(endings, func(err error) bool { return err != nil && !errors.As(err, new(unsavedError)) }) {
		return errors.New(all.Error()) // whose status must not be that of an unsaved change
	}
	return all
}

// readPath takes a path that a cancellation has as one on this machine for one in its own folder, and not in all of the site's.
func (e *erasing) readPath(typed string) (err error) {
	if local, err := filepath.Abs(typed); err == nil && e.cancels && !e.byPath && (filepath.IsAbs(typed) || strings.HasPrefix(typed, ".")) {
		if around := slices.DeleteFunc(slices.Clone(e.folders), func(s home.Service) bool { return !within(local, s.Folder) }); len(around) > 0 {
			e.meant, e.byPath = slices.MaxFunc(around, func(x, y home.Service) int { return len(x.Folder) - len(y.Folder) }), true
		}
	}
	if err := e.checkOneFolder(); err != nil && !e.cancels && !e.unpublished && e.folder == "" {
		return err
	}
	switch e.path, err = e.pathOf(typed); {
	case err != nil:
		return err
	case e.cancels && e.mistakes(typed):
		return fmt.Errorf("%s lies in no folder that %s publishes: write the path from the site's top, with no slash in front", printable(typed), e.block.Name)
	case e.cancels:
	case e.path == "" && typed != "/": // as a script's unset variable gives
		return fmt.Errorf(`%q would erase the history of the whole site: write "/" if you mean that`, typed)
	case e.unpublished && e.byPath:
		return errors.New("--unpublished goes with the name of a site, and not with a folder")
	}
	return nil
}

func (e *erasing) do(ctx context.Context) (err error) {
	e.keepers, err = e.reachKeepers(ctx, e.keepers)
	if e.cancels && (len(e.Absent) > 0 || errors.As(err, new(nothingKeptError))) { // a notice reaches the absent, and a retired one too
		err = nil
	}
	switch {
	case err != nil && (e.now || len(e.Absent) == 0): // this router keeps orders for the absent
		return err
	case e.cancels:
		return e.cancel(ctx)
	case e.now && !e.keepsHere():
		return fmt.Errorf("only a second router's own member can erase at once: leave out --now, and the second routers erase after %d days", history.ErasureDays)
	case e.own && !e.now:
		return errors.New("a second router erases from its own bin at once, and for good: add --now to do so")
	}
	e.unpublished = e.unpublished || len(e.folders) == 0 && !e.byPath && e.folder == ""
	return e.erase(ctx)
}

func (e *erasing) keepsHere() bool {
	return slices.ContainsFunc(e.sources, func(s mirror.Source) bool { return s.Name == "" })
}

func (e *erasing) orderBook() mirror.Source { return e.keeperAt(e.block.Address.Host(), "") }

func (e *erasing) erase(ctx context.Context) error {
	before, key, err := e.recallSealed(ctx, &e.keepers, e.path, time.Time{}, e.opener, e.path != "")
	if err != nil {
		return err
	} else if err := e.chooseScope(before); err != nil {
		return err
	}
	o := &outcomeOfOrder{erasing: e, key: key, before: before, takes: map[string][]history.Set{}}
	order := history.NewOrder(e.block.Address.Host(), e.path, e.scope, e.agreedTime(ctx))
	if !e.now && len(e.Present)+len(e.Absent) > 0 {
		switch o.Placing, err = e.place(ctx, &order); {
		case errors.Is(err, control.ErrNotRunning):
			return fmt.Errorf("no erasure is ordered, since this router must run and keep it: %w", err)
		case err != nil:
			return fmt.Errorf("the erasure may or may not be ordered, so run this again, or with --cancel: %w", err)
		case o.Dropped != "":
			e.sayf("This router repeats only its latest %d erasures. One of %s no longer reaches a second router that has missed it.", history.MostOrders, o.Dropped)
		}
		o.untold = slices.Clone(e.Absent)
	}
	for _, source := range e.sources {
		if e.now != (source.Name == "") {
			continue
		} else if err := o.give(ctx, source, order); err != nil {
			return err
		}
	}
	if !e.now && len(o.takes)+len(o.silent) > 0 { // without this, only the copies themselves keep a rekey from reviving the order
		due := time.UnixMilli(order.At).AddDate(0, 0, history.ErasureDays+1)
		_ = history.Amend(ctx, e.orderBook(), history.Amendment{Waits: map[string]int64{order.Token: due.UnixMilli()}})
	}
	if len(o.untold) > 0 {
		if err := e.keepAtFriends(ctx, order.Token, o.Briefs); err != nil {
			e.sayf("An older copy of this router's directory would not repeat the order: %v", err)
		}
	}
	if top := e.meant.Top(); !e.own && top != "" && !e.keepsHere() && locateWithin(top, awakeTime).err == nil {
		if bin := (&mirror.Copy{Folder: top}).Bin(); bin.Files > 0 { // as after a restore into it
			e.sayf("This leaves %s in %s on this machine: delete what you want to be rid of.", plural(bin.Files, "earlier version"), printable(bin.Folder))
		}
	}
	return o.end(ctx)
}

// keepAtFriends lets an order that is not yet delivered outlast this router's disk.
func (e *erasing) keepAtFriends(ctx context.Context, token string, briefs []string) error {
	dir, _, owner, err := e.owner()
	if err != nil {
		return err
	}
	taken := e.beforeChange()
	if err := dir.Update(func(s *home.State) error {
		for part, brief := range briefs {
			s.KeepErasure(owner.Network, home.Erasure{
				Block: home.Link{Link: claim.Link{Block: e.block.Address}}, Token: token, Part: uint8(part), Claim: e.block.Claim.Version(), Order: brief,
			})
		}
		return nil
	}); err != nil {
		return err
	}
	return e.end(ctx, taken)
}

// place has this router complete and keep an order, which waits for a whole scan of the folder.
func (e *erasing) place(ctx context.Context, order *history.Order) (p history.Placing, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		p, err = history.Place(ctx, e.orderBook(), order, e.path)
	}()
	select {
	case <-done:
	case <-time.After(awakeTime):
		e.sayf("Waiting for the router to read the folder.")
		<-done
	}
	return p, err
}

// chooseScope fails if no copy has the path, and none that is out of reach may have.
func (e *erasing) chooseScope(all []history.Recollection) error {
	e.scope = history.Scope{Folders: e.idsMeant(all, !e.unpublished), Last: e.unpublished}
	if e.folder != "" {
		e.scope.Folders = []history.FolderID{cleanID(e.folder)}
	} else if !e.unpublished && !e.own {
		e.scope.Port, e.scope.Former = e.meant.Port, !e.byPath
	}
	found := slices.ContainsFunc(all, func(r history.Recollection) bool {
		hasPath := r.Unopened > 0 || slices.ContainsFunc(r.Versions, func(v history.Recalled) bool {
			return history.IsUnder(v.Name, e.path) && !v.IsFolder() && v.End != mirror.Unseen
		})
		isNewCopy := e.unpublished && len(r.Spans) == 0 && e.isPublished(r) // which every scope concerns
		return e.scope.Concerns(r.Spans) && hasPath && !isNewCopy
	})
	switch {
	case found:
		return nil
	case e.unpublished && !e.own:
		return fmt.Errorf("no second router within reach has %q in a folder that %s no longer publishes", "/"+e.path, e.block.Name)
	case len(e.Absent) == 0 || e.now || len(e.scope.Folders) == 0:
		return errNoHistory(&e.keepers, e.path)
	}
	return nil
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
