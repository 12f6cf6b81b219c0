package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

func historyCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "history NAME [PATH]",
		Short: "List the earlier versions that a site's second routers keep",
		Long: "List the versions that a site's second routers keep of its files, or of those at PATH. Each\n" +
			fmt.Sprintf("keeps what is replaced or deleted for %d days. Only the site's own routers can see that. If a site\n", mirror.BinDays) +
			"has several folders, give the one that you mean in place of NAME.",
		Example:           "wick history essays\nwick history essays drafts/novel.md",
		Args:              arguments(1, 2),
		ValidArgsFunction: a.complete(0, 0, blockNames),
		RunE: func(cmd *cobra.Command, args []string) error {
			k, err := a.findKeepers(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			path, err := k.pathOf(append(args, "")[1])
			if err != nil {
				return err
			}
			return a.listHistory(cmd.Context(), k, path)
		},
	}
	cmd.AddCommand(historyRestoreCommand(a), historyEraseCommand(a))
	return cmd
}

func historyRestoreCommand(a *app) *cobra.Command {
	var typedTime, path string
	cmd := &cobra.Command{
		Use:   "restore NAME FOLDER --at TIME",
		Short: "Write a site as it was at some time into a folder",
		Long: "Write a site as it was at TIME into FOLDER, from what its second routers keep. TIME is a date, which\n" +
			"means the end of that day, a date with a time, \"yesterday\" or \"2h ago\". What this replaces in\n" +
			"FOLDER goes to " + mirror.BinFolder + " there, and other files stay.",
		Example:           "wick history restore essays ~/essays-then --at yesterday\nwick history restore essays ~/essays --at \"2h ago\" --only novel.md",
		Args:              arguments(2, 2),
		ValidArgsFunction: a.complete(0, 0, blockNames),
	}
	cmd.Flags().StringVar(&typedTime, "at", "", "the `TIME` to go back to")
	cmd.Flags().StringVar(&path, "only", "", "restore only this `PATH` of the site")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if typedTime == "" {
			return usageError(cmd, "say with --at to which time to go back")
		}
		at, err := parseMoment(typedTime, time.Now())
		if err != nil {
			return err
		}
		ctx, stop := untilStopped(cmd)
		defer stop()
		k, err := a.findKeepers(ctx, args[0])
		if err != nil {
			return err
		}
		if path, err = k.pathOf(path); err != nil {
			return err
		}
		return a.restoreHistory(ctx, k, path, args[1], at)
	}
	return cmd
}

func historyEraseCommand(a *app) *cobra.Command {
	var cancel, now, unpublished bool
	cmd := &cobra.Command{
		Use:   "erase NAME PATH",
		Short: "Have a site's second routers erase the earlier versions of a path",
		Long: fmt.Sprintf("Have a site's second routers erase what they keep of PATH, but for its present version. \"/\" stands\nfor all. They do so after %d days, ", mirror.ErasureDays) +
			"unless the site is rekeyed first, so that a thief of this\nrouter cannot empty their bins. A second router's own member can cancel that, or erase at once.\n" +
			"If the site publishes no folder, they erase PATH from those that it had, with its last version.",
		Example:           "wick history erase essays diary.md\nwick history erase essays diary.md --cancel",
		Args:              arguments(2, 2),
		ValidArgsFunction: a.complete(0, 0, blockNames),
	}
	cmd.Flags().BoolVar(&cancel, "cancel", false, "cancel the erasures that wait for PATH, and for all under it")
	cmd.Flags().BoolVar(&now, "now", false, "on a second router, erase from its own bin at once")
	cmd.Flags().BoolVar(&unpublished, "unpublished", false, "mean the folders that the site no longer publishes, though it has others")
	cmd.MarkFlagsMutuallyExclusive("cancel", "now")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		var k keepers
		if cancel && !unpublished {
			k, err = a.findAllKeepers(cmd.Context(), args[0], args[1])
		} else if !unpublished {
			k, err = a.findKeepers(cmd.Context(), args[0])
		}
		if unpublished || errors.Is(err, errNoFolder) {
			k, err = a.findRemains(cmd.Context(), args[0])
		}
		if err != nil {
			return err
		}
		path, err := k.pathOf(args[1])
		switch {
		case err != nil:
			return err
		case path == "" && args[1] != "/" && !cancel: // as a script's unset variable gives
			return fmt.Errorf(`%q would erase the history of the whole site: write "/" if you mean that`, args[1])
		case cancel && k.mistakes(args[1]):
			return fmt.Errorf("%s lies in no folder that %s publishes: write the path from the site's top, with no slash in front", printable(args[1]), k.block)
		case now && k.former:
			k.sources, k.absent, k.own, k.former = k.sources[len(k.sources)-1:], nil, true, false
		case now && !k.own:
			return fmt.Errorf("only a second router's own member can erase at once: leave out --now, and the second routers erase after %d days", mirror.ErasureDays)
		case k.own && !now && !cancel:
			return errors.New("a second router erases from its own bin at once, and for good: add --now to do so")
		}
		return a.eraseHistory(cmd.Context(), k, path, cancel)
	}
	return cmd
}

// recall asks each follower, and says which could not be asked. It fails only if none could.
func (a *app) recall(ctx context.Context, k keepers, path string, at time.Time) (all []mirror.Recollection, err error) {
	a.tellOfAbsent(k)
	for _, source := range k.sources {
		if r, failed := mirror.Recall(ctx, source, path, at, k.offset); failed == nil {
			if k.former && source.Name == "" {
				r = r.UpToLatest(at)
			}
			all = append(all, r)
		} else if err = fmt.Errorf("cannot read the history at %s: %w", keeperName(source), failed); len(k.sources) > 1 {
			a.sayf("%s is left out: %v", keeperName(source), failed)
		}
	}
	if len(all) > 0 {
		err = nil
	}
	return all, err
}

func shownTime(milliseconds int64) string {
	if milliseconds == 0 {
		return "unknown"
	}
	return time.UnixMilli(milliseconds).Format(time.RFC3339)
}

// A historyRow is one version, with the followers that keep it.
type historyRow struct {
	mirror.Version
	keptBy []string
}

// historyRows joins what followers say of one version. Of paths that have never changed it gives only the count, unless all are wanted.
func historyRows(recollections []mirror.Recollection, all bool) (rows []*historyRow, unchanged int) {
	type key struct {
		filelist.Entry
		from int64
	}
	joined, changed := map[key]*historyRow{}, map[string]bool{}
	for _, r := range recollections {
		for _, v := range r.Versions {
			if v.IsFolder() || v.IsWithheldFront() || v.End == mirror.Unseen {
				continue
			}
			row := cmp.Or(joined[key{v.Entry, v.From.Time}], &historyRow{Version: v.Version})
			if row.End == mirror.Current || v.End != mirror.Current && v.Until.Time < row.Until.Time {
				row.Version = v.Version
			}
			if name := keeperName(r.Source); v.Kept && !slices.Contains(row.keptBy, name) {
				row.keptBy = append(row.keptBy, name)
			}
			joined[key{v.Entry, v.From.Time}], changed[v.Name] = row, changed[v.Name] || v.End != mirror.Current
		}
	}
	for row := range maps.Values(joined) {
		if all || changed[row.Name] {
			rows = append(rows, row)
		}
	}
	for _, has := range changed {
		if !has && !all {
			unchanged++
		}
	}
	slices.SortFunc(rows, func(a, b *historyRow) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.From.Time, b.From.Time), cmp.Compare(a.Sum.String(), b.Sum.String()))
	})
	return rows, unchanged
}

func (a *app) listHistory(ctx context.Context, k keepers, path string) error {
	recollections, err := a.recall(ctx, k, path, time.Time{})
	if err != nil {
		return err
	}
	rows, unchanged := historyRows(recollections, path != "")
	if len(rows) == 0 && path != "" {
		return errNoHistory(k, path)
	}
	table := newTable(a.out)
	if len(rows) > 0 {
		fmt.Fprintln(table, "PATH\tFROM\tUNTIL\tTHEN\tSIZE\tKEPT BY")
	}
	for _, row := range rows {
		until, end := shownTime(row.Until.Time), string(row.End)
		if row.End == mirror.Current {
			until, end = "now", "-"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", printable(row.Name), shownTime(row.From.Time), until, end, folder.Size(row.Size), cmp.Or(strings.Join(row.keptBy, ", "), "nobody"))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	if len(rows) == 0 {
		a.printf("No earlier version is kept of any of the site's %s.", plural(unchanged, "file"))
	} else if unchanged > 0 {
		a.sayf("The site has %s without an earlier version.", plural(unchanged, "further file"))
	}
	if k.state.Block(k.block).Standing != home.Held { // a newer claim has cancelled all erasures
		return nil
	}
	for _, r := range recollections {
		if k.former && r.Name == "" { // the takeover has cancelled those
			continue
		}
		waiting, _ := mirror.Erasures(ctx, r.Source) // the list itself has come
		a.sayErasures(k, r.Source, waiting)
	}
	rest := a.unpublishedBeside(ctx, k)
	for _, source := range rest.sources {
		if waiting, _ := mirror.Erasures(ctx, source); len(waiting) > 0 { // likewise
			a.printf("In a folder that is no longer published:")
			a.sayErasures(rest, source, waiting)
		}
	}
	return nil
}

func errNoHistory(k keepers, path string) error {
	if k.takenDown && !k.own {
		return fmt.Errorf("no second router within reach has %q in a folder that %s no longer publishes", "/"+path, k.block)
	}
	return fmt.Errorf("nothing is kept of %q: \"wick history %s\" lists the paths that have earlier versions", "/"+path, k.block)
}

func (a *app) sayErasures(k keepers, source mirror.Source, waiting []mirror.Erasure) {
	for _, e := range slices.CompactFunc(waiting, func(e, other mirror.Erasure) bool { return e.Path == other.Path && e.Due.Equal(other.Due) }) {
		path, _ := url.PathUnescape(e.Path) // a follower has escaped it
		a.printf("At %s, %s of %s will be erased at %s.", keeperName(source), either(e.Last && k.takenDown, "every version", "the earlier versions"), printable("/"+path), e.Due.Local().Format(time.RFC3339))
	}
}

func (a *app) restoreHistory(ctx context.Context, k keepers, path, typed string, at time.Time) error {
	target, err := a.placeForCopy(k.state, typed)
	if err != nil {
		return err
	}
	recollections, err := a.recall(ctx, k, path, at)
	if err != nil {
		return err
	}
	past, when := mirror.PastAt(recollections, at), at.Local().Format(time.RFC3339)
	if blur := k.blurAt(at); blur > 0 {
		whole, err := a.recall(ctx, keepers{sources: k.sources, offset: k.offset}, path, time.Time{})
		if err != nil {
			return err
		}
		past.Doubt(whole, at.Add(-blur), at.Add(blur))
	}
	began := past.Began.Format(time.RFC3339)
	switch {
	case len(past.Files)+len(past.Missing) == 0 && past.Partial && len(past.Unsure) == 0:
		return fmt.Errorf("nothing is kept from %s: the history begins at %s", when, began)
	case len(past.Files)+len(past.Missing) == 0 && len(past.Unsure) > 0:
		return fmt.Errorf("no second router saw what the site had at %q at %s, so nothing is written: %s", "/"+path, when, someNames(past.Unsure))
	case len(past.Files)+len(past.Missing) == 0:
		return fmt.Errorf("the site had nothing at %q at %s: \"wick history %s\" lists when it changed", "/"+path, when, k.block)
	}
	c, sources := &mirror.Copy{Folder: target}, []mirror.Source(nil)
	for _, r := range recollections {
		sources = append(sources, r.Source)
	}
	hide := a.showProgress(c.Progress)
	result, err := c.Restore(ctx, sources, past, path)
	hide()
	others := result.Dropped
	result.Dropped = nil
	a.tellOfCopy(c, result)
	if ctx.Err() != nil || err != nil {
		return a.mirrorFailure(ctx, err, result)
	}
	if len(others) > 0 && path == "" {
		a.sayf("The folder also has %s that the site did not have then: %s", plural(len(others), "file"), someNames(others))
	}
	if len(past.Unsure) > 0 {
		a.sayf("No second router saw every change around then, or the clocks disagreed, so %s may have had other versions, or none:", plural(len(past.Unsure), "file"))
	}
	for _, name := range past.Unsure {
		a.sayf("  %s: unsure", printable(name))
	}
	for _, name := range past.Missing {
		a.sayf("  %s: no second router within reach keeps that version", printable(name))
	}
	if k.own && at.After(past.Latest) {
		a.sayf("The last change that this router has heard of is from %s. If the first router has had a later one, that is missing.", past.Latest.Format(time.RFC3339))
	}
	if oneFile := slices.ContainsFunc(past.Files, func(e filelist.Entry) bool { return e.Name == path && !e.IsFolder() }); past.Partial && !oneFile {
		return fmt.Errorf("%s has %s from %s, but the site may have had more: the history within reach begins at %s", printable(typed), plural(result.Files, "file"), when, began)
	} else if open := slices.Compact(slices.Sorted(slices.Values(slices.Concat(past.Missing, past.Unsure)))); len(open) > 0 {
		return fmt.Errorf("%s has the site as it was at %s, but for the %s above", printable(typed), when, plural(len(open), "file"))
	}
	a.printf("%s has %s as it was at %s%s: %s (%s).", printable(typed), either(path == "", "the site", printable(path)), when,
		either(past.Erased, ", without what has since been erased on order", ""), plural(result.Files, "file"), folder.Size(result.Bytes))
	return nil
}

func (a *app) eraseHistory(ctx context.Context, k keepers, path string, cancel bool) error {
	var spared []string
	var keptHere bool
	if !cancel {
		recollections, err := a.recall(ctx, keepers{sources: k.sources}, path, time.Time{})
		if err != nil {
			return err
		} else if rows, _ := historyRows(recollections, true); len(rows) == 0 {
			return errNoHistory(k, path)
		}
		if last := recollections[len(recollections)-1]; k.former && last.Name == "" {
			keptHere = slices.ContainsFunc(last.Versions, func(v mirror.Recalled) bool { return v.End != mirror.Current && v.Kept && v.Size > 0 })
		}
		spared = a.spared(ctx, k, path)
	}
	if k.former {
		k.sources = k.sources[:len(k.sources)-1]
	}
	untold, taken := slices.Clone(k.absent), a.beforeChange()
	for i, source := range k.sources {
		var waiting []mirror.Erasure
		var err error
		if cancel {
			waiting, err = a.cancelErasures(ctx, source, path)
		} else {
			waiting, err = mirror.Erase(ctx, source, path, time.Now().Add(k.offset))
		}
		switch {
		case err != nil:
			a.sayf("%s: %v", keeperName(source), err)
			untold = append(untold, keeperName(source))
		case cancel && (slices.Contains(untold, keeperName(source)) || slices.ContainsFunc(k.sources[i+1:], func(s mirror.Source) bool { return s.Name == source.Name })):
		case cancel:
			a.printf("At %s, no erasure now waits for %s itself or for anything under it.", keeperName(source), printable("/"+path))
		case k.own:
			a.printf("The earlier versions of %s are erased from this router's bin.", printable("/"+path))
		}
		a.sayErasures(k, source, waiting)
	}
	if !cancel && !k.own && !k.former && k.folder != "" && locateWithin(k.folder, awakeTime).err == nil {
		if bin := (&mirror.Copy{Folder: k.folder}).Bin(); bin.Files > 0 { // as after a restore into it
			a.sayf("This leaves %s in %s on this machine: delete what you want to be rid of.", plural(bin.Files, "earlier version"), printable(bin.Folder))
		}
	}
	if a.takesBack = cancel; cancel {
		if err := a.end(ctx, taken); err != nil {
			return err
		}
	}
	if len(untold) > 0 {
		return fmt.Errorf("this has not reached %s: run the same command again later", strings.Join(slices.Compact(slices.Sorted(slices.Values(untold))), ", "))
	} else if doubted := k.doubtedUnder(path); len(doubted) > 0 && !cancel {
		return fmt.Errorf("the last version of %s stays, since wick cannot tell whether you meant to be rid of it: %s. Run \"wick confirm %s\" if you did, and then this command again",
			plural(len(doubted), "file"), someNames(doubted), naming.Quote(k.block))
	} else if k.unreached != nil {
		return k.unreached
	} else if keptHere {
		return errors.New("this router still keeps versions from when it was a second router: add --now to erase those at once, and for good")
	} else if _, err := os.Lstat(filepath.Join(k.folder, path)); k.takenDown && k.own && !cancel && err == nil {
		return fmt.Errorf("the site is unpublished, but its last version stays as %s: delete that to be rid of it", printable(filepath.Join(k.folder, path)))
	} else if spared = slices.Compact(slices.Sorted(slices.Values(spared))); len(spared) > 0 {
		return fmt.Errorf("the same text stays under %s: %s. To be rid of it, delete and erase those too", plural(len(spared), "other path"), someNames(spared))
	}
	return nil
}

// spared returns the other paths, in any of a site's folders, under which an erasure would leave one of its texts.
func (a *app) spared(ctx context.Context, k keepers, path string) (names []string) {
	whole, err := a.recall(ctx, keepers{sources: k.sources}, "", time.Time{})
	const inAnother = " in another or an --unpublished folder"
	others, unreached := a.besides(ctx, k)
	rest := a.unpublishedBeside(ctx, k)
	elsewhere, unread := a.recall(ctx, keepers{sources: others.with(rest).sources}, "", time.Time{})
	if err := cmp.Or(err, unreached, unread); err != nil {
		a.sayf("wick cannot tell whether other paths have the same text: %v", err)
	}
	left, _ := a.recall(ctx, keepers{sources: rest.sources}, path, time.Time{}) // it has just been asked
	for _, r := range left {
		for _, name := range r.Keeping(r.ErasedWith(path, true)) { // the folder may have been there before
			names = append(names, name+inAnother)
		}
	}
	for _, r := range whole {
		names = append(names, r.Spared(path, k.takenDown)...)
		for _, other := range elsewhere {
			for _, name := range other.Keeping(r.ErasedWith(path, k.takenDown)) {
				names = append(names, name+inAnother)
			}
		}
	}
	return names
}

// cancelErasures also owes the mesh their notices. Those come first: once the orders have gone, the command cannot be repeated.
func (a *app) cancelErasures(ctx context.Context, source mirror.Source, path string) ([]mirror.Erasure, error) {
	dir, err := a.open()
	if err != nil {
		return nil, err
	}
	waiting, err := mirror.Erasures(ctx, source)
	if err != nil {
		return nil, err
	}
	untold := dir.Update(func(s *home.State) error {
		for _, token := range mirror.TokensUnder(waiting, path) {
			if w := (home.Withdrawal{Notice: home.CancelledErasure(token)}); !slices.Contains(s.Withdrawn, w) {
				s.Withdrawn = append(s.Withdrawn, w)
			}
		}
		return nil
	})
	if waiting, err = mirror.CancelErasures(ctx, source, path); err == nil && untold != nil {
		err = fmt.Errorf("it is cancelled, but an older copy of that router's disk would still erase: %w", untold)
	}
	return waiting, err
}
