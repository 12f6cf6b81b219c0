package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/access/history"
	"lanternwick.org/wick/internal/access/mirror"
)

func historyCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "history NAME [PATH]",
		Short: "List the earlier versions that a site's second routers keep",
		Long: "List the versions that a site's second routers keep of its files, or of those at PATH. Each\n" +
			fmt.Sprintf("keeps what is replaced or deleted, and after %d days seals it, so that only the site's key opens it.\n", history.SealDays) +
			"Only the site's own routers can see that. For one of several folders, give it in place of NAME.",
		Example:           "wick history essays\nwick history essays drafts/novel.md",
		Args:              arguments(1, 2),
		ValidArgsFunction: a.complete(0, 0, blockNames),
	}
	l := newOpener(a, cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		k, err := a.findKeepers(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		path, err := k.pathOf(append(args, "")[1])
		if err != nil {
			return err
		}
		return a.listHistory(cmd.Context(), &k, path, l)
	}
	cmd.AddCommand(historyRestoreCommand(a), historyEraseCommand(a))
	return cmd
}

// newOpener returns a lender of the key that opens sealed versions.
func newOpener(a *app, cmd *cobra.Command) *lender {
	l := newLender(a, cmd)
	cmd.Flags().Lookup("keys").Usage = "open sealed versions with the keys in a backup `FILE`"
	cmd.Flags().Lookup("phrase").Usage = "open sealed versions with your recovery phrase"
	return l
}

func folderFlag(cmd *cobra.Command, id *history.FolderID, verb string) {
	cmd.Flags().StringVar((*string)(id), "folder", "", verb+" the folder with this `ID`, as \"wick history\" shows it")
}

// cleanID takes one that was pasted from a sentence.
func cleanID(typed history.FolderID) history.FolderID {
	return history.FolderID(strings.ToLower(strings.Trim(string(typed), " ,:.")))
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

// historyRows joins what copies say of the versions of one folder. Of paths that have never changed it gives only the count, unless all are wanted.
// Each follower dates a change by itself, so a version is known by its content and the change that has made it.
func historyRows(recollections []history.Recollection, id history.FolderID, all bool) (rows []*historyRow, unchanged int) {
	type key struct {
		filelist.Entry
		from mirror.Moment
	}
	joined, changed := map[key]*historyRow{}, map[string]bool{}
	for _, r := range recollections {
		for _, v := range r.Versions {
			if v.IsFolder() || v.IsWithheldFront() || v.End == mirror.Unseen || id == "" && len(r.Spans) > 0 || id != "" && (len(r.Spans) == 0 || !r.Spans.Gives([]history.FolderID{id}, v.Version)) {
				continue
			}
			known := key{v.Entry, v.From}
			if known.from.Stamp.Count > 0 {
				known.from.Time = 0
			}
			row := cmp.Or(joined[known], &historyRow{Version: v.Version})
			if v.End != mirror.Current && (row.End == mirror.Current || v.Until.Time < row.Until.Time) {
				row.Until, row.End = v.Until, v.End
			}
			if name := keeperName(r.Source) + either(v.Sealed != "", " (sealed)", ""); v.Kept && !slices.Contains(row.keptBy, name) {
				row.keptBy = append(row.keptBy, name)
			}
			row.From.Time = min(row.From.Time, v.From.Time)
			joined[known], changed[v.Name] = row, changed[v.Name] || v.End != mirror.Current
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

// foldersIn describes each folder that some copies have had, by its ID. One that has never been in step with any has the empty ID.
func foldersIn(all []history.Recollection) map[history.FolderID]string {
	last := map[history.FolderID]history.Span{}
	for _, r := range all {
		if len(r.Spans) == 0 {
			last[""] = history.Span{}
		}
		for _, span := range r.Spans {
			if span.Until >= last[span.Folder].Until {
				last[span.Folder] = span
			}
		}
	}
	described := map[history.FolderID]string{}
	for id, span := range last {
		described[id] = fmt.Sprintf("the folder %s, last in step%s at %s", id, either(span.Port != 0, fmt.Sprint(" on port ", span.Port), ""), shownTime(span.Until))
	}
	if _, has := last[""]; has {
		described[""] = "a copy that has not been in step"
	}
	return described
}

func (a *app) listHistory(ctx context.Context, k *keepers, path string, l *lender) error {
	a.tellOfAbsent(k)
	all, key, err := a.recallSealed(ctx, k, path, time.Time{}, l, false)
	if err != nil {
		return err
	}
	folders, meant := foldersIn(all), k.idsMeant(all, true)
	var listed, unchanged int
	for _, id := range slices.Sorted(maps.Keys(folders)) {
		rows, count := historyRows(all, id, path != "")
		if k.byPath && id != "" && !slices.Contains(meant, id) {
			if len(rows) > 0 {
				a.sayf("\"wick history %s\" also lists %s.", k.block.Name, folders[id])
			}
			continue
		} else if len(rows) > 0 && len(folders) > 1 {
			a.printf("In %s:", folders[id])
		}
		if err := a.printRows(rows); err != nil {
			return err
		}
		listed, unchanged = listed+len(rows), unchanged+count
	}
	sealed := unopened(all)
	switch {
	case listed+sealed == 0 && path != "":
		return errNoHistory(k, path)
	case listed+sealed == 0:
		a.printf("No earlier version is kept of any of the site's %s.", plural(unchanged, "file"))
	case sealed > 0:
		a.printf("Not listed: %s.", whyUnopened(sealed, key))
	case unchanged > 0:
		a.sayf("The site has %s without an earlier version.", plural(unchanged, "further file"))
	}
	a.sayErasures(k, slices.DeleteFunc(all, func(r history.Recollection) bool { return k.byPath && !r.Spans.Has(meant) }))
	return nil
}

func (a *app) printRows(rows []*historyRow) error {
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
	return table.Flush()
}

func errNoHistory(k *keepers, path string) error {
	return nothingKeptError{fmt.Errorf("nothing is kept of %q: \"wick history %s\" lists the paths that have earlier versions", "/"+path, k.block.Name)}
}
