package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/access/history"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/member/home"
)

// A restoring is one "wick history restore".
type restoring struct {
	*app
	keepers
	opener     *lender
	path, into string
	folder     history.FolderID // as typed
	at         time.Time
}

func historyRestoreCommand(a *app) *cobra.Command {
	var typedTime string
	cmd := &cobra.Command{
		Use:   "restore NAME FOLDER --at TIME",
		Short: "Write a site as it was at some time into a folder",
		Long: "Write a site as it was at TIME into FOLDER, from what its second routers keep. TIME is a date, which\n" +
			"means the end of that day, a date with a time, \"yesterday\" or \"2h ago\". What this replaces in\n" +
			"FOLDER goes to " + mirror.BinFolder + " there, and other files stay. It succeeds only if a second\n" +
			"router was in step then. Otherwise it writes what that had, and fails.",
		Example:           "wick history restore essays ~/essays-then --at yesterday\nwick history restore essays ~/essays --at \"2h ago\" --only novel.md",
		Args:              arguments(2, 2),
		ValidArgsFunction: a.complete(0, 0, blockNames),
	}
	r := &restoring{app: a, opener: newOpener(a, cmd)}
	cmd.Flags().StringVar(&typedTime, "at", "", "the `TIME` to go back to")
	cmd.Flags().StringVar(&r.path, "only", "", "restore only this `PATH` of the site")
	folderFlag(cmd, &r.folder, "restore")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if typedTime == "" {
			return usageError(cmd, "say with --at to which time to go back")
		}
		ctx, stop := untilStopped(cmd)
		defer stop()
		if r.at, err = parseMoment(typedTime, a.agreedTime(ctx)); err != nil {
			return err
		}
		if r.keepers, err = a.findKeepers(ctx, args[0]); err != nil {
			return err
		}
		if r.path, err = r.pathOf(r.path); err != nil {
			return err
		}
		r.into, r.folder = args[1], cleanID(r.folder)
		return r.run(ctx)
	}
	return cmd
}

// agreedTime is the machine's own unless a running router knows better.
func (a *app) agreedTime(ctx context.Context) time.Time {
	began := time.Now()
	status, _ := a.status(ctx)
	return began.Add(time.Duration(status.ClockBehind) * time.Second)
}

// choose returns the copies that had the folder which the member means, and describes that if it is not the one that is published now.
// A site's name also stands for the folder that it then had on the same port, or for its only one. A path never stands for another folder.
func (r *restoring) choose(all []history.Recollection) (chosen []history.Recollection, other string, _ error) {
	having := func(pick func(c history.Recollection, span history.Span, begun bool) bool) []history.Recollection {
		return slices.DeleteFunc(slices.Clone(all), func(c history.Recollection) bool {
			span, begun := c.SpanAt(r.at)
			return !pick(c, span, begun)
		})
	}
	isMeant := func(c history.Recollection, span history.Span, _ bool) bool {
		if r.folder != "" {
			return span.Folder == r.folder
		}
		return len(c.Spans) == 0 && (c.Published || !r.byPath) || span.Folder == r.id || r.liesAt(c) && (r.byPath || len(r.folders) > 0)
	}
	then := having(func(_ history.Recollection, _ history.Span, begun bool) bool { return begun })
	chosen = having(isMeant)
	if r.folder != "" || r.byPath || slices.ContainsFunc(chosen, func(c history.Recollection) bool { _, begun := c.SpanAt(r.at); return begun }) {
		then = nil
	} else if len(then)+len(chosen) == 0 {
		then = all
	} else if same := having(func(_ history.Recollection, span history.Span, begun bool) bool {
		return begun && span.Port == r.meant.Port
	}); len(same) > 0 && r.meant.Port != 0 {
		then = same
	}
	ids := slices.Compact(slices.Sorted(slices.Values(collect(then, func(c history.Recollection) history.FolderID { span, _ := c.SpanAt(r.at); return span.Folder }))))
	switch {
	case len(ids) == 1:
		return then, foldersIn(all)[ids[0]], nil
	case len(ids) == 0 && len(chosen) > 0:
		return chosen, "", nil
	case len(all) == 0:
		return nil, "", fmt.Errorf("no second router within reach has a copy of any folder of %s", r.block.Name)
	}
	return nil, "", fmt.Errorf("nothing is kept of that folder from %s. With --folder ID, you can choose among these: %s", r.when(), strings.Join(slices.Sorted(maps.Values(foldersIn(all))), "; "))
}

func (r *restoring) when() string { return r.at.Local().Format(time.RFC3339) }

func (r *restoring) run(ctx context.Context) error {
	if err := r.checkOneFolder(); err != nil && r.folder == "" {
		return err
	}
	target, err := r.placeForCopy(r.keepers.state, r.into)
	if err != nil {
		return err
	}
	isOwn := slices.ContainsFunc(r.folders, func(s home.Service) bool { return sameFolder(target, s.Top()) })
	if other := publisherOf(r.keepers.state, target); other != nil && !isOwn {
		return fmt.Errorf("%s overlaps what %s publishes, whose readers would get these files: choose another folder", target, other.Name)
	}
	r.tellOfAbsent(&r.keepers)
	all, key, err := r.recallSealed(ctx, &r.keepers, r.path, r.at, r.opener, true)
	if err != nil {
		return err
	}
	chosen, other, err := r.choose(all)
	if err != nil {
		return err
	}
	past := history.PastAt(chosen, r.at)
	if len(past.Files)+len(past.Missing) == 0 {
		return r.whyNothing(past, key)
	} else if other != "" {
		r.sayf("The site then had %s.", other)
	}
	c := &mirror.Copy{Folder: target}
	hide := r.showProgress(c.Progress)
	result, err := history.Restore(ctx, c, chosen, past, key)
	hide()
	others := result.Dropped
	result.Dropped = nil
	r.tellOfCopy(c, result)
	if len(others) > 0 && r.path == "" {
		r.sayf("The folder also has %s that the site did not have then: %s", plural(len(others), "file"), someNames(others))
	}
	if len(past.Unsure) > 0 {
		r.sayf("%s may have had other versions, or none. Each changed within seconds of that time, or was in doubt or out of step:", plural(len(past.Unsure), "file"))
	}
	for _, name := range past.Unsure {
		r.sayf("  %s: unsure", printable(name))
	}
	for _, name := range past.Missing {
		r.sayf("  %s: no second router within reach keeps that version", printable(name))
	}
	if ctx.Err() != nil || err != nil {
		return r.mirrorFailure(ctx, err, result)
	} else if !past.Sure {
		return fmt.Errorf("%s has %s that a second router had at %s, but wick is unsure what the site had: %s", printable(r.into), plural(result.Files, "file"), r.when(), whyUnsure(past, key))
	} else if open := slices.Compact(slices.Sorted(slices.Values(slices.Concat(past.Missing, past.Unsure)))); len(open) > 0 {
		return fmt.Errorf("%s has the site as it was at %s, but for the %s above", printable(r.into), r.when(), plural(len(open), "file"))
	}
	r.printf("%s has %s as it was at %s%s: %s (%s).", printable(r.into), either(r.path == "", "the site", printable(r.path)), r.when(),
		either(past.Erased, ", without what has since been erased on order", ""), plural(result.Files, "file"), folder.Size(result.Bytes))
	return nil
}

func (r *restoring) whyNothing(past history.Past, key *history.Key) error {
	switch {
	case !past.Sure:
		return fmt.Errorf("nothing is kept of %q from %s, and wick is unsure what the site had: %s", "/"+r.path, r.when(), whyUnsure(past, key))
	case len(past.Unsure) > 0:
		return fmt.Errorf("wick is unsure what the site had at %q at %s, so nothing is written: %s", "/"+r.path, r.when(), someNames(past.Unsure))
	}
	return fmt.Errorf("the site had nothing at %q at %s%s: \"wick history %s\" lists when it changed", "/"+r.path, r.when(), either(past.Erased, ", or it has been erased on order", ""), r.block.Name)
}

// whyUnsure names the times of which a past that is not Sure could be.
func whyUnsure(past history.Past, key *history.Key) string {
	switch {
	case past.Unopened > 0:
		return whyUnopened(past.Unopened, key)
	case past.Gone > 0:
		return fmt.Sprintf("a second router's disk has lost %s", plural(past.Gone, "sealed version"))
	case past.InStep.IsZero() && past.Resumed.IsZero():
		return "no second router within reach has been in step"
	case past.InStep.IsZero():
		return "the history begins at " + shownTime(past.Resumed.UnixMilli())
	case past.Resumed.IsZero():
		return "no second router within reach has been in step since " + shownTime(past.InStep.UnixMilli())
	}
	return fmt.Sprintf("no second router within reach was in step between %s and %s", shownTime(past.InStep.UnixMilli()), shownTime(past.Resumed.UnixMilli()))
}
