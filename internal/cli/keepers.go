package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/history"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/member/home"
)

// keepers are all that have a history of one site, with what the member means of it.
type keepers struct {
	state *home.State
	block *home.Block
	// folders are the site's published ones, or a second router's copies of those, each once.
	folders []home.Service
	// meant is the one that the member means, if that is clear. byPath says that she has named it, and not the site.
	meant  home.Service
	byPath bool
	id     history.FolderID // of meant, on a first router
	own    bool             // this is a second router, and the one source
	// sources has one for each keeper within reach. That of this machine has no name, and comes last.
	sources []mirror.Source
	control.Keepers
}

// foldersOf returns a site's folders or copies.
func foldersOf(state *home.State, b *home.Block) []home.Service {
	for _, services := range [][]home.Service{followedCopies(state, b), b.Services, b.Paused} {
		var folders []home.Service
		for _, s := range services {
			if s.Folder != "" && !slices.ContainsFunc(folders, func(other home.Service) bool { return other.Folder == s.Folder }) {
				folders = append(folders, s)
			}
		}
		if len(folders) > 0 || state.Following(b.Address) != nil {
			return folders
		}
	}
	return nil
}

func followedCopies(state *home.State, b *home.Block) []home.Service {
	if f := state.Following(b.Address); f != nil {
		return f.Copies()
	}
	return nil
}

// historyMeant takes a site's name, or the path of one of its folders or copies.
func historyMeant(state *home.State, typed string) (keepers, error) {
	if b := blockMeant(state, typed); b != nil {
		k := keepers{state: state, block: b, folders: foldersOf(state, b)}
		if f := state.Following(b.Address); len(k.folders) == 1 {
			k.meant = k.folders[0]
		} else if f != nil && len(k.folders) == 0 {
			k.meant.Folder = string(f.Folder)
		}
		return k, nil
	}
	path, err := filepath.Abs(typed)
	if err != nil {
		return keepers{}, err
	}
	soundOut(state, path)
	for i := range state.Blocks {
		b := &state.Blocks[i]
		folders := foldersOf(state, b)
		known := slices.Clone(folders)
		if f := state.Following(b.Address); f != nil {
			known = append(known, collect(f.Places(), func(place string) home.Service { return home.Service{Folder: place} })...)
		}
		if at := slices.IndexFunc(known, func(s home.Service) bool { return sameFolder(s.Folder, path) }); at >= 0 {
			return keepers{state: state, block: b, folders: folders, meant: known[at], byPath: true}, nil
		}
	}
	return keepers{}, fmt.Errorf("%s is no site of this router: \"wick site list\" shows them. Only a site's own routers can see its history", home.Redact(typed))
}

// findKeepers resolves a name to all who have bins of its site. It fails if none is within reach, and then still names the absent ones.
func (a *app) findKeepers(ctx context.Context, typed string) (k keepers, _ error) {
	state, err := a.state()
	if err != nil {
		return k, err
	} else if k, err = historyMeant(state, typed); err != nil {
		return k, err
	}
	return a.reachKeepers(ctx, k)
}

// reachKeepers completes a result of historyMeant.
func (a *app) reachKeepers(ctx context.Context, k keepers) (keepers, error) {
	dir, err := a.open()
	if err != nil {
		return k, err
	}
	state := k.state
	host, following := k.block.Address.Host(), state.Following(k.block.Address)
	here := &history.Keeper{Site: host, Folders: k.block.FormerCopies}
	if k.own = following != nil; k.own {
		here.Folders = following.Places
	} else if k.meant.Folder != "" {
		k.id = history.IDOf(dir.HolderSecret(k.block.Address), k.meant.Folder)
	}
	k.Keepers, err = a.router().Keepers(ctx, host)
	k.sources = collect(k.Present, func(name string) mirror.Source { return a.keeperAt(host, name) })
	if k.own && err != nil || !k.own && here.HasAny() { // no router writes those copies
		if err != nil && !k.own {
			k.Absent = secondRoutersOf(k.block)
		}
		k.sources, err = append(k.sources, here.Own()), nil
	}
	if err != nil {
		return k, err
	}
	return k, k.checkReach(len(k.sources))
}

// nothingKeptError is the error of a site that keeps nothing of what the member means.
type nothingKeptError struct{ error }

func (k *keepers) checkReach(reached int) error {
	switch {
	case reached > 0:
		return nil
	case len(k.Absent) == 0:
		return nothingKeptError{fmt.Errorf("%s has no second router, and only second routers keep a site's files: \"wick second-router invite\" adds one", k.block.Name)}
	}
	return fmt.Errorf("no second router of %s is within reach (%s): start one, and run the same command again", k.block.Name, strings.Join(k.Absent, ", "))
}

// keeperAt is as control.Historian.DialKeeper.
func (a *app) keeperAt(hostOrPath, name string) mirror.Source {
	return mirror.Source{Name: name, Dial: func(ctx context.Context) (net.Conn, error) { return a.router().DialKeeper(ctx, hostOrPath, name) }}
}

func secondRoutersOf(b *home.Block) []string {
	return collect(slices.DeleteFunc(slices.Clone(b.Holders), func(h home.Holder) bool { return !h.Joined() }), func(h home.Holder) string { return h.Name })
}

// checkOneFolder is for a command that must know which folder is meant.
func (k *keepers) checkOneFolder() error {
	if len(k.folders) > 1 && k.meant.Folder == "" {
		return fmt.Errorf("%s has several folders: give one of them in its place: %s", k.block.Name, someNames(collect(k.folders, func(s home.Service) string { return s.Folder })))
	}
	return nil
}

// isPublished reports whether a copy is that of a folder which the site still has. A stopped router's copies cannot say so themselves.
func (k *keepers) isPublished(r history.Recollection) bool {
	return r.Published || slices.ContainsFunc(k.folders, func(s home.Service) bool { return s.Top() == string(r.Place) })
}

// liesAt reports whether a copy is on this machine, at the path that is meant.
func (k *keepers) liesAt(r history.Recollection) bool {
	return len(r.Place) > 0 && string(r.Place) == k.meant.Top()
}

// idsMeant returns those of the folder that the member has named, and of any copy at its path. For a site they are those of the copies that are published, or else of the others.
func (k *keepers) idsMeant(all []history.Recollection, published bool) (ids []history.FolderID) {
	if k.id != "" && published {
		ids = append(ids, k.id)
	}
	for _, r := range all {
		if k.byPath && k.liesAt(r) || !k.byPath && k.isPublished(r) == published {
			ids = append(ids, r.Spans.Folders()...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}

// recall asks each keeper, and says which could not be asked. It fails only if none could. The Key may be nil.
func (a *app) recall(ctx context.Context, k *keepers, path string, at time.Time, key *history.Key) (all []history.Recollection, err error) {
	var reached []mirror.Source
	for _, source := range k.sources {
		some, failed := history.Recall(ctx, source, path, at, key)
		if failed == nil {
			all, reached = append(all, some...), append(reached, source)
			continue
		} else if err = fmt.Errorf("cannot read the history at %s: %w", keeperName(source), failed); len(k.sources) > 1 {
			a.sayf("%s is left out: %v", keeperName(source), failed)
		}
		k.Absent = append(k.Absent, keeperName(source))
	}
	if k.sources = reached; len(reached) > 0 {
		err = nil
	}
	return all, err
}

// recallSealed is recall that opens the sealed versions, if there are any and the site's key is at hand. If it must have them, it asks for the phrase at a terminal.
func (a *app) recallSealed(ctx context.Context, k *keepers, path string, at time.Time, l *lender, must bool) ([]history.Recollection, *history.Key, error) {
	all, err := a.recall(ctx, k, path, at, nil)
	if err != nil || unopened(all) == 0 {
		return all, nil, err
	}
	_, _, owner, err := a.owner()
	if err != nil {
		return nil, nil, err
	}
	if _, err := owner.Key(k.block.Name); errors.Is(err, home.ErrNoKey) && must && a.attended() && l.file == "" && !k.own {
		a.sayf("Sealed versions open with the site's key, which comes from the words on your paper. wick does not store them.")
		l.paper = true
	}
	if owner.Lent, err = l.lend(); err != nil {
		return nil, nil, err
	}
	blockKey, err := owner.Key(k.block.Name)
	if errors.Is(err, home.ErrNoKey) && owner.Lent == nil {
		return all, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	key, err := history.KeyOf(blockKey.Key)
	if err != nil {
		return nil, nil, err
	}
	all, err = a.recall(ctx, k, path, at, key)
	return all, key, err
}

func unopened(all []history.Recollection) (count int) {
	for _, r := range all {
		count += r.Unopened
	}
	return count
}

// whyUnopened takes the Key that recallSealed has returned.
func whyUnopened(count int, key *history.Key) string {
	if key != nil {
		return fmt.Sprintf("%s cannot be opened, as after damage to a disk", plural(count, "sealed version"))
	}
	return fmt.Sprintf("%s can be opened only with the site's key: add --phrase or --keys", plural(count, "sealed version"))
}

// pathOf returns the site's name for a path, which may be typed from the site's top, as a path on this machine, or as a link.
// One that begins with a dot is a path on this machine, since no name in a site does.
func (k *keepers) pathOf(typed string) (string, error) {
	path := typed
	if strings.HasPrefix(typed, ".") {
		path, _ = filepath.Abs(typed) // without a working directory, it is refused below
	}
	if inner, err := filepath.Rel(k.meant.Top(), path); err == nil && filepath.IsLocal(inner) { // first, so that a link keeps its own name
		path = inner
	} else if inner, inside := k.placeOf(path); inside {
		path = inner
	} else if strings.HasPrefix(typed, ".") || slices.Contains(strings.Split(filepath.ToSlash(typed), "/"), "..") {
		return "", fmt.Errorf("%q is no path in %s: write it from the site's top, as in drafts/novel.md", typed, cmp.Or(k.meant.Top(), k.block.Name))
	} else if strings.Contains(typed, ".wick/") {
		path = pathIn(typed)
	}
	return strings.Trim(filepath.ToSlash(filepath.Clean("/"+path)), "/"), nil
}

// placeOf returns where an absolute path lies in the folder that is meant, whatever links lead there.
func (k *keepers) placeOf(path string) (inner string, inside bool) {
	if !filepath.IsAbs(path) || k.meant.Folder == "" {
		return "", false
	}
	return locate(path).placeIn(locate(k.meant.Top()))
}

// mistakes reports whether pathOf would read a path on this machine as one from the site's top.
func (k *keepers) mistakes(typed string) bool {
	above := filepath.Dir(filepath.Clean(typed))
	return filepath.IsAbs(typed) && above != filepath.Dir(above) && (k.meant.Top() == "" || !within(typed, k.meant.Top())) && locateWithin(above, awakeTime).err == nil
}

// An overlap is a path in some published folder.
type overlap struct {
	keepers
	path string
}

// overlaps returns the other places at which this router's sites publish the files of a path in the folder that is meant.
func (k *keepers) overlaps(path string) (all []overlap) {
	if k.meant.Folder == "" || k.state.Following(k.block.Address) != nil {
		return nil
	}
	top := locate(k.meant.Top()).resolved
	if k.meant.OneFile && path == "" {
		path = filepath.Base(k.meant.Folder)
	}
	files := filepath.Join(top, path)
	covers := func(folder, name string) bool {
		return history.IsUnder(filepath.ToSlash(name), filepath.ToSlash(folder))
	}
	for i := range k.state.Blocks {
		b := &k.state.Blocks[i]
		folders := foldersOf(k.state, b)
		for _, s := range folders {
			if k.state.Following(b.Address) != nil || b == k.block && s.Folder == k.meant.Folder || len(secondRoutersOf(b)) == 0 {
				continue
			}
			theirTop := either(sameFolder(s.Top(), k.meant.Top()), top, locate(s.Top()).resolved)
			theirs := either(s.OneFile, filepath.Join(theirTop, filepath.Base(s.Folder)), theirTop)
			other := keepers{state: k.state, block: b, folders: folders, meant: s, byPath: true}
			if covers(files, theirs) {
				all = append(all, overlap{other, ""})
			} else if inner, err := filepath.Rel(theirTop, files); err == nil && covers(theirs, files) {
				all = append(all, overlap{other, filepath.ToSlash(inner)})
			}
		}
	}
	return all
}

func keeperName(s mirror.Source) string { return cmp.Or(s.Name, "this router") }

func (a *app) tellOfAbsent(k *keepers) {
	for _, name := range k.Absent {
		a.sayf("%s is out of reach, so what only it keeps is left out.", name)
	}
}
