package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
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
	"lanternwick.org/wick/internal/member/naming"
	"lanternwick.org/wick/internal/stream"
)

// exitUnchecked is the status that errUnchecked, errAhead and errUnordered give.
const exitUnchecked = 4

var errAhead = errors.New("the router that answers lacks changes that this copy has had, so its files may be older: run the same command again once the site's owner has confirmed them, or add --older to take them")

var errUnchecked = errors.New("the files came from a second router that cannot reach the site's first router, which may have later ones: run the same command again later")

func mirrorCommand(a *app) *cobra.Command {
	m := &mirror.Mirror{}
	cmd := &cobra.Command{
		Use:   "mirror LINK FOLDER",
		Short: "Make a verified copy of a published folder, or bring it up to date",
		Long: "Make FOLDER a copy of a published folder, or bring it up to date. Only what differs is\n" +
			"fetched, and each file is checked against its hash. Stop it at any time, and run it again\n" +
			"to go on. A file that you changed in the copy is moved to " + mirror.ChangedFolder + ". What is\n" +
			"replaced or removed is kept in " + mirror.BinFolder + " until you delete it there,\nor with --delete until the disk is full.",
		Example: "wick mirror ada.wick ~/archive/ada\nwick mirror http://ada.wick/essays/ essays --delete",
		Args:    arguments(2, 2),
	}
	cmd.Flags().BoolVar(&m.Delete, "delete", false, "remove files that the site has dropped, and let the bin make room")
	cmd.Flags().BoolVar(&m.Verify, "verify", false, "have both sides read all files again, to find damage and unnoticed edits")
	cmd.Flags().BoolVar(&m.Older, "older", false, "take the site's files even if they are older than the copy's")
	republish := cmd.Flags().Bool("republish", false, "write into a folder that you publish, for your readers")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		b, published, err := a.aim(m, args[0], args[1], *republish)
		if err != nil {
			return err
		}
		ctx, stop := untilStopped(cmd)
		defer stop()
		if published != nil {
			return a.mend(ctx, b, *published, m, args[1])
		}
		hide := a.showProgress(m.Progress)
		result, err := m.Sync(ctx)
		hide()
		a.tellOfCopy(&m.Copy, result)
		if ctx.Err() != nil || err != nil {
			return a.mirrorFailure(ctx, err, result)
		}
		state := "up to date"
		if result.Unchecked {
			state, err = "complete, but may be out of date", errUnchecked
		} else if result.Ahead {
			state, err = "left as it was, and may be out of date", errAhead
		}
		a.printf("%s is %s: %s (%s). Fetched %s (%s).", printable(args[1]), state, plural(result.Files, "file"), folder.Size(result.Bytes),
			plural(result.Fetched, "file"), folder.Size(result.Received))
		return err
	}
	return cmd
}

// placeForCopy returns the path of a folder that a command is to write a site's files into.
func (a *app) placeForCopy(state *home.State, typed string) (string, error) {
	dir, err := a.open()
	if err != nil {
		return "", err
	} else if typed == "" { // as a script's unset variable gives
		return "", errors.New("the name of the folder is empty")
	}
	path, err := filepath.Abs(typed)
	if err != nil {
		return "", err
	}
	if within(dir.Path(""), path) || within(path, dir.Path("")) {
		return "", fmt.Errorf("%s holds the router's directory or lies in it: give the copy a folder of its own", path)
	}
	soundOut(state, path)
	for _, f := range state.Follows {
		if copied := string(f.Folder); path == copied || within(path, copied) || within(copied, path) {
			return "", fmt.Errorf("%s overlaps the copy of %s, which only the router may write to: choose another folder", path, f.Name)
		}
	}
	return path, checkNoInbox(state, path)
}

// aim points a mirror at a site and a folder, as the member typed them. If that folder publishes the site, it returns its block and service.
func (a *app) aim(m *mirror.Mirror, link, typed string, republish bool) (b *home.Block, published *home.Service, _ error) {
	state, err := a.state()
	if err != nil {
		return nil, nil, err
	}
	found, inner, err := findPlace(state, link)
	if err != nil {
		return nil, nil, err
	}
	port := uint16(httpPort)
	if found.port != "" {
		port, err = parsePort(found.port)
		if err != nil {
			return nil, nil, err
		}
	}
	m.Folder, err = a.placeForCopy(state, typed)
	if err != nil {
		return nil, nil, err
	}
	site, _ := state.Resolve(found.host) // it was just resolved
	m.Site, m.Within = fmt.Sprintf("%s%s:%d", claim.HostLabel(claim.HostOf(found.host)), site.Block.Host(), port), inner
	visit := "mirror " + rand.Text() // so that the site cannot join it to another command's
	m.Dial = func(ctx context.Context) (net.Conn, error) {
		return a.router().Open(stream.WithVisit(ctx, visit), found.host, port)
	}
	b = state.BlockAt(site.Block)
	if b != nil {
		published, err = mendedBy(b, home.Port{Port: port, Host: claim.HostOf(found.host)}, m.Folder)
	}
	if other := publisherOf(state, m.Folder); other != nil && err == nil && published == nil && !republish {
		err = fmt.Errorf("%s overlaps what %s publishes, whose readers would get the copy: choose another folder, or add --republish if they should", m.Folder, other.Name)
	}
	return b, published, err
}

// publisherOf returns a block that publishes a folder, a part of it or one that holds it, even if that is paused.
func publisherOf(state *home.State, path string, but ...string) *home.Block {
	overlaps := func(s home.Service) bool { return s.Folder != "" && (within(path, s.Folder) || within(s.Folder, path)) }
	for i, b := range state.Blocks {
		if !slices.Contains(but, b.Name) && slices.ContainsFunc(b.AllServices(), overlaps) {
			return &state.Blocks[i]
		}
	}
	return nil
}

// findPlace returns a pasted link's site, and the path in it. A folder may be named like a site, so a host at the very start decides.
func findPlace(state *home.State, typed string) (_ destination, path string, _ error) {
	plain := regexp.MustCompile(`(?s)^((?:\w+://)?[\pL\pN.-]+(?::\d+)?)/(.*)`).FindStringSubmatch(naming.Visible(strings.TrimSpace(typed)))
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
	text := naming.Visible(strings.TrimSpace(typed))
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

func (a *app) tellOfCopy(m *mirror.Copy, result mirror.Result) {
	if result.Removed > 0 {
		a.sayf("Removed %s that the site has dropped.", plural(result.Removed, "file"))
	}
	if result.Removed+result.Replaced > 0 {
		a.sayf("What was removed or replaced is kept in %s, until you delete it there%s.", printable(filepath.Join(m.Folder, mirror.BinFolder)),
			either(m.Delete, " or the disk is full", ""))
	}
	if result.Erased > 0 {
		a.sayf("The disk needed the room, so the bin lost %s.", plural(result.Erased, "file"))
	}
	if m.Cramped() {
		a.sayf("Earlier versions take room that new files need. Move or delete some of those in %s.", printable(filepath.Join(m.Folder, mirror.BinFolder)))
	}
	if len(result.Dropped) > 0 {
		a.sayf("Kept %s that the site has dropped, which --delete would remove: %s", plural(len(result.Dropped), "file"), someNames(result.Dropped))
	}
	if len(result.Damaged) > 0 {
		a.sayf("Found damage in %s that the site has dropped, and so cannot repair: %s", plural(len(result.Damaged), "file"), someNames(result.Damaged))
	}
	if len(result.Renamed) > 0 {
		a.sayf("Windows refuses %s of the site's, so the copy has instead: %s", plural(len(result.Renamed), "name"), someNames(result.Renamed))
	}
	if len(result.SetAside) > 0 {
		a.sayf("These were not as the site had sent them, or were in the way of its files, so they were moved aside:")
	}
	for _, name := range result.SetAside {
		a.sayf("  %s", printable(filepath.Join(m.Folder, name)))
	}
}

// tellOfBins says what a follower's copies keep of the files that their sites have dropped or replaced, or have yet to collect.
func (a *app) tellOfBins(follows []control.Following) {
	for _, f := range follows {
		if f.Deliveries > 0 {
			a.printf("  This router keeps %s that the inbox %s has yet to get. Keep %s until it has.", plural(f.Deliveries, "sealed file"), f.Name, printable(f.Folder))
		}
		for _, bin := range f.Bins {
			a.printf("  What %s has dropped or replaced is kept in %s: %s%s%s (%s).", f.Name, printable(bin.Folder),
				either(bin.More, "over ", ""), plural(bin.Files, "file"), either(bin.Sealed > 0, fmt.Sprintf(", and %d sealed beside it", bin.Sealed), ""), folder.Size(bin.Bytes))
			if !bin.Erased.IsZero() {
				a.printf("    The disk needed the room, so some gave way, most recently on %s.", bin.Erased.Format(time.DateOnly))
			}
		}
	}
}

func (a *app) mirrorFailure(ctx context.Context, err error, result mirror.Result) error {
	files, partly := errors.AsType[mirror.FilesError](err)
	switch {
	case ctx.Err() != nil:
		return errors.New("stopped: run the same command again to go on")
	case partly:
		for _, name := range slices.Sorted(maps.Keys(files)) {
			a.sayf("  %s: %v", printable(name), files[name])
		}
		return fmt.Errorf("the copy is complete but for the %s above, of which any older version was kept%s", plural(len(files), "name"),
			either(files.Lasts(), "", ": run the same command again later"))
	case errors.Is(err, mirror.ErrNoList):
		return fmt.Errorf("%w: copy it with \"wget -m\" through the proxy", err)
	case errors.Is(err, mirror.ErrNotListed):
		return fmt.Errorf("%w: its owner can allow that with \"wick publish FOLDER --list\"", err)
	case errors.Is(err, mirror.ErrOlder):
		return fmt.Errorf("%w, which lacks some: run the same command again later, or add --older to take what the site has now", err)
	case errors.Is(err, mirror.ErrUnordered):
		return fmt.Errorf("%w. If the site has moved to a new router, waiting will not help: add --older to take its files. What they replace is kept in the bin", err)
	case result.Received > 0:
		return fmt.Errorf("%w; run the same command again to go on", err)
	}
	return err
}
