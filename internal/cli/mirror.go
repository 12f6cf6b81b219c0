package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

func mirrorCommand(a *app) *cobra.Command {
	m := &mirror.Mirror{}
	cmd := &cobra.Command{
		Use:   "mirror LINK FOLDER",
		Short: "Make a verified copy of a published folder, or bring it up to date",
		Long: "Make FOLDER a copy of a published folder, or bring it up to date. Only what differs is\n" +
			"fetched, and each file is checked against its hash. Stop it at any time, and run it again\n" +
			"to go on. A file that you changed in the copy is moved to " + mirror.ChangedFolder + ". What is\n" +
			fmt.Sprintf("replaced or removed is kept in %s for %d days.", mirror.BinFolder, mirror.BinDays),
		Example: "wick mirror ada.wick ~/archive/ada\nwick mirror http://ada.wick/essays/ essays --delete",
		Args:    arguments(2, 2),
	}
	cmd.Flags().BoolVar(&m.Delete, "delete", false, "remove files that the site has dropped")
	cmd.Flags().BoolVar(&m.Verify, "verify", false, "read the whole copy again, to find damage")
	cmd.Flags().BoolVar(&m.Older, "older", false, "take the site's files even if they are older than the copy's")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := a.aim(m, args[0], args[1]); err != nil {
			return err
		}
		ctx, stop := untilStopped(cmd)
		defer stop()
		hide := a.showProgress(m.Progress)
		result, err := m.Sync(ctx)
		hide()
		a.tellOfCopy(m, result)
		if ctx.Err() != nil {
			return errors.New("stopped: run the same command again to go on")
		} else if err != nil {
			return a.mirrorFailure(err, result)
		}
		if result.Ahead {
			a.sayf("The holder that answers has older files than this copy. If the site has lost its later ones for good, --older takes what it has.")
		}
		state := either(len(result.Edits) > 0, "complete, with your versions of the files above", "up to date")
		if strays := slices.DeleteFunc(result.Unlisted, func(name string) bool { return folder.IsLeftOut(filepath.Base(name)) }); len(strays) > 0 && m.Mends(ctx) == math.MaxInt64 {
			state = "complete, but has more than the site"
			a.sayf("The site's later files do not include these. The folder counts as old while it would publish any, so move away those that you had deleted. \"wick confirm\" publishes the rest:")
			for _, name := range strays {
				a.sayf("  %s", printable(name))
			}
		}
		a.printf("%s is %s: %s (%s). Fetched %s (%s).", printable(args[1]), either(result.Ahead, "newer than the site", state), plural(result.Files, "file"), folder.Size(result.Bytes),
			plural(result.Fetched, "file"), folder.Size(result.Received))
		return nil
	}
	return cmd
}

// aim points a mirror at a site and a folder, as the member typed them.
func (a *app) aim(m *mirror.Mirror, link, typed string) error {
	dir, err := a.open()
	if err != nil {
		return err
	}
	state, err := dir.State()
	if err != nil {
		return err
	}
	found, inner, err := findPlace(state, link)
	if err != nil {
		return err
	}
	port := uint16(httpPort)
	if found.port != "" {
		if port, err = parsePort(found.port); err != nil {
			return err
		}
	}
	if typed == "" { // as a script's unset variable gives
		return errors.New("the name of the folder is empty")
	}
	if m.Folder, err = filepath.Abs(typed); err != nil {
		return err
	}
	if within(dir.Path(""), m.Folder) || within(m.Folder, dir.Path("")) {
		return fmt.Errorf("%s holds the router's directory or lies in it: give the copy a folder of its own", m.Folder)
	}
	soundOut(state, m.Folder)
	for _, f := range state.Follows {
		if copied := string(f.Folder); m.Folder == copied || within(m.Folder, copied) || within(copied, m.Folder) {
			return fmt.Errorf("%s overlaps the copy of %s, which only the router may write to: choose another folder", m.Folder, f.Name)
		}
	}
	site, _ := state.Resolve(found.host) // it was just resolved
	m.Site, m.Within = fmt.Sprintf("%s%s:%d", claim.HostLabel(claim.HostOf(found.host)), site.Block.Host(), port), inner
	if b := state.BlockAt(site.Block); b != nil {
		published, err := mendedBy(b, home.Port{Port: port, Host: claim.HostOf(found.host)}, m.Folder)
		if err != nil {
			return err
		} else if published != "" {
			m.Mends = func(ctx context.Context) int64 {
				from, _ := a.router().EditsFrom(ctx, published) // without it, every file stays
				return from
			}
		}
	}
	m.Dial = func(ctx context.Context) (net.Conn, error) { return a.router().Dial(ctx, "tcp", found.host, port) }
	return nil
}

// mendedBy returns the path under which a block publishes a folder, if it does. It fails if that is only on other ports.
func mendedBy(b *home.Block, port home.Port, path string) (published string, err error) {
	for _, s := range b.Services {
		if s.Folder == "" || !sameFolder(s.Folder, path) {
			continue
		} else if s.At() == port {
			return s.Folder, nil
		}
		err = fmt.Errorf("%s is published at another port or address of %s, and would get the wrong files: give the link as %sLINK:%d", path, b.Name, claim.HostLabel(s.Host), s.Port)
	}
	return "", err
}

// findPlace returns a pasted link's site, and the path in it. A folder may be named like a site, so a host at the very start decides.
func findPlace(state *home.State, typed string) (_ destination, path string, _ error) {
	plain := regexp.MustCompile(`(?s)^((?:\w+://)?[\pL\pN.-]+(?::\d+)?)/(.*)`).FindStringSubmatch(home.Visible(strings.TrimSpace(typed)))
	if plain != nil && !regexp.MustCompile(`(?i)\s\S*\.wick|://`).MatchString(plain[2]) {
		if found, err := findDestination(state, plain[1]); err == nil {
			return found, barePath(plain[2]), nil
		}
	}
	found, err := findDestination(state, typed)
	return found, pathIn(typed), err
}

// pathIn returns the path that follows the first host in a pasted link, or in the target of a Markdown link.
func pathIn(typed string) string {
	text := home.Visible(strings.TrimSpace(typed))
	match := regexp.MustCompile(`(?is)^(?:.*\]\(\w+://)?.*?\.wick\.?(?::\d+)?/(.*)|^(?:\w+://)?[^\s/]+/([^/].*)`).FindStringSubmatch(text)
	if match == nil {
		return ""
	}
	return barePath(match[1] + match[2])
}

// barePath cuts off whatever follows a link's path, and decodes that.
func barePath(path string) string {
	if end := strings.IndexAny(path, "?#<>\"\r\n"); end >= 0 {
		path = path[:end]
	}
	// What follows a slash and a space is no longer the link, nor is the end of the sentence around it.
	path = regexp.MustCompile(`/[.,;:!)]* .*`).ReplaceAllString("/"+path, "/")
	if trimmed := strings.TrimRight(path, ".,;:!)]'’”» "); strings.HasSuffix(trimmed, "/") || !strings.Contains(path, "(") {
		path = trimmed
	}
	if plain, err := url.PathUnescape(path); err == nil {
		return plain
	}
	return path
}

func (a *app) tellOfCopy(m *mirror.Mirror, result mirror.Result) {
	if result.Removed > 0 {
		a.sayf("Removed %s that the site has dropped.", plural(result.Removed, "file"))
	}
	if result.Removed+result.Replaced > 0 {
		a.sayf("What was removed or replaced is kept for %d days in %s.", mirror.BinDays, printable(filepath.Join(m.Folder, mirror.BinFolder)))
	}
	if result.Erased > 0 {
		a.sayf("The disk needed the room, so the bin lost %s early.", plural(result.Erased, "file"))
	}
	if len(result.Dropped) > 0 {
		a.sayf("Kept %s that the site has dropped, which --delete would remove: %s", plural(len(result.Dropped), "file"), someNames(result.Dropped))
	}
	if len(result.Damaged) > 0 {
		a.sayf("Found damage in %s that the site has dropped, and so cannot repair: %s", plural(len(result.Damaged), "file"), someNames(result.Damaged))
	}
	if len(result.Edits) > 0 {
		a.sayf("These seem to have been edited here, so they stay as they are. If one is an old or cut-off version instead, put the other holder's in its place:")
	}
	for _, name := range slices.Sorted(maps.Keys(result.Edits)) {
		a.sayf("  %s: the other version is %s", printable(name), printable(filepath.Join(m.Folder, result.Edits[name])))
	}
	if len(result.SetAside) > 0 {
		a.sayf("These were not as the site had sent them, so they were moved aside:")
	}
	for _, name := range result.SetAside {
		a.sayf("  %s", printable(filepath.Join(m.Folder, name)))
	}
}

// tellOfBins says what a follower's copies keep of the files that their sites have dropped or replaced.
func (a *app) tellOfBins(follows []control.Following) {
	for _, f := range follows {
		for _, bin := range f.Bins {
			a.printf("  What %s has dropped or replaced is kept for %d days in %s: %s%s (%s).", f.Name, mirror.BinDays, printable(bin.Folder),
				either(bin.More, "over ", ""), plural(bin.Files, "file"), folder.Size(bin.Bytes))
			if !bin.Erased.IsZero() {
				a.printf("    The disk needed the room, so some were erased early, most recently on %s.", bin.Erased.Format(time.DateOnly))
			}
		}
	}
}

func (a *app) mirrorFailure(err error, result mirror.Result) error {
	files, partly := errors.AsType[mirror.FilesError](err)
	switch {
	case partly:
		for _, name := range slices.Sorted(maps.Keys(files)) {
			a.sayf("  %s: %v", printable(name), files[name])
		}
		return fmt.Errorf("the copy is complete but for the %s above, of which any older version was kept: run the same command again later", plural(len(files), "name"))
	case errors.Is(err, mirror.ErrNoList):
		return fmt.Errorf("%w: copy it with \"wget -m\" through the proxy", err)
	case errors.Is(err, mirror.ErrNotListed):
		return fmt.Errorf("%w: its owner can allow that with \"wick publish FOLDER --list\"", err)
	case errors.Is(err, mirror.ErrOlder):
		return fmt.Errorf("%w, which lacks some: run the same command again later, or add --older to take what the site has now", err)
	case errors.Is(err, mirror.ErrUnordered):
		return fmt.Errorf("%w. Run the same command again later, or add --older to take its files; what they replace is kept for %d days", err, mirror.BinDays)
	case result.Received > 0:
		return fmt.Errorf("%w; run the same command again to go on", err)
	}
	return err
}
