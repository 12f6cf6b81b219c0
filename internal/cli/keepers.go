package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/member/home"
)

// keepers are the copies that have a folder's history.
type keepers struct {
	state     *home.State
	block     string
	folder    string // where the site's top is on this machine
	own       bool   // the one source is this follower's copy
	takenDown bool   // the folder is no longer published
	former    bool   // the last source is the bin that this router has from before it took the site over
	sources   []mirror.Source
	absent    []string
	published string        // the folder or file that is published
	unreached error         // says that there is a further copy of it
	doubted   []string      // see control.Keepers
	offset    time.Duration // of the site's times from this machine's
	since     time.Time     // earlier times may have another offset
}

var errNoFolder = errors.New("publishes no folder, and only folders have a history")

// historiesOf returns a site's folders or copies. A second router that follows none has those that were taken down.
func historiesOf(state *home.State, b *home.Block) []home.Service {
	noFolder := func(s home.Service) bool { return s.Folder == "" }
	if f := state.Following(b.Address); f != nil && len(f.Copies()) > 0 {
		return f.Copies()
	} else if f != nil {
		return takenDown(f)
	} else if folders := slices.DeleteFunc(slices.Clone(b.Services), noFolder); len(folders) > 0 {
		return folders
	}
	return slices.DeleteFunc(slices.Clone(b.Paused), noFolder)
}

// takenDown returns a second router's copies of folders that are no longer published. They have no port.
func takenDown(f *home.Following) (copies []home.Service) {
	if f == nil {
		return nil
	}
	for _, place := range f.Places() {
		isOffered := slices.ContainsFunc(f.Offer.Folders(), func(of home.Folder) bool { return f.Place(of) == place })
		if !isOffered && (&mirror.Copy{Folder: place}).Check() == nil {
			copies = append(copies, home.Service{Folder: place})
		}
	}
	return copies
}

// historyMeant returns the folder or copy that a member means by its path, or by its block.
func historyMeant(state *home.State, typed string) (*home.Block, home.Service, error) {
	if b := blockMeant(state, typed); b != nil {
		folders := historiesOf(state, b)
		if len(folders) == 0 {
			return nil, home.Service{}, fmt.Errorf("%s %w", b.Name, errNoFolder)
		} else if len(folders) > 1 {
			return nil, home.Service{}, fmt.Errorf("%s has several folders: give one of them in its place: %s", b.Name, someNames(collect(folders, func(s home.Service) string { return s.Folder })))
		}
		return b, folders[0], nil
	}
	path, err := filepath.Abs(typed)
	if err != nil {
		return nil, home.Service{}, err
	}
	soundOut(state, path)
	for i := range state.Blocks {
		b := &state.Blocks[i]
		for _, s := range slices.Concat(historiesOf(state, b), takenDown(state.Following(b.Address))) {
			if sameFolder(s.Folder, path) {
				return b, s, nil
			}
		}
	}
	return nil, home.Service{}, fmt.Errorf("%s is no site of this router: \"wick site list\" shows them. Only a site's own routers can see its history", home.Redact(typed))
}

// topOf returns the directory that has a service's names.
func topOf(s home.Service) string {
	if s.OneFile {
		return filepath.Dir(s.Folder)
	}
	return s.Folder
}

func (a *app) findKeepers(ctx context.Context, typed string) (keepers, error) {
	state, err := a.state()
	if err != nil {
		return keepers{}, err
	}
	b, service, err := historyMeant(state, typed)
	if err != nil {
		return keepers{}, err
	}
	k, err := a.keepersOf(ctx, state, b, service)
	if own := (&mirror.Copy{Folder: k.folder, Site: b.Address.Host()}); !k.own && own.HasFollowed() {
		if err != nil {
			k.absent = secondRoutersOf(b)
		}
		k.sources, k.former, err = append(k.sources, own.OwnSource()), true, nil
	}
	return k, err
}

// findRemains returns the second routers that may still have what a site has unpublished.
func (a *app) findRemains(ctx context.Context, typed string) (keepers, error) {
	state, err := a.state()
	if err != nil {
		return keepers{}, err
	}
	b := blockMeant(state, typed)
	if b == nil || state.Following(b.Address) != nil {
		return keepers{}, fmt.Errorf("%s is not the name of one of your own sites: \"wick site list\" shows them", home.Redact(typed))
	}
	k := keepers{state: state, block: b.Name, takenDown: true}
	found, err := a.router().Keepers(ctx, b.Address.Host())
	if err != nil {
		return k, err
	}
	return a.withKeepers(k, b.Address.Host(), found)
}

// findAllKeepers takes a site's name for all its folders, published or not. No source is a former one, where no order stands.
// A path that is typed as one on this machine means only its own folder.
func (a *app) findAllKeepers(ctx context.Context, typed, path string) (all keepers, _ error) {
	state, err := a.state()
	if err != nil {
		return all, err
	}
	b := blockMeant(state, typed)
	if b == nil {
		return a.findKeepers(ctx, typed)
	}
	folders := historiesOf(state, b)
	if len(folders) == 0 {
		return a.findRemains(ctx, typed)
	}
	if local, err := filepath.Abs(path); err == nil && (filepath.IsAbs(path) || strings.HasPrefix(path, ".")) {
		if around := slices.DeleteFunc(slices.Clone(folders), func(s home.Service) bool { return !within(local, s.Folder) }); len(around) > 0 {
			return a.keepersOf(ctx, state, b, slices.MaxFunc(around, func(x, y home.Service) int { return len(x.Folder) - len(y.Folder) }))
		}
	}
	for _, service := range folders {
		k, err := a.keepersOf(ctx, state, b, service)
		if err != nil {
			return all, err
		}
		all = k.with(all)
	}
	return all.with(a.unpublishedBeside(ctx, all)), nil
}

func (k keepers) with(more keepers) keepers {
	k.sources, k.unreached = slices.Concat(k.sources, more.sources), cmp.Or(k.unreached, more.unreached)
	k.absent = slices.Compact(slices.Sorted(slices.Values(slices.Concat(k.absent, more.absent))))
	return k
}

// unpublishedBeside returns the keepers of the folders that a site has had besides a published one.
func (a *app) unpublishedBeside(ctx context.Context, k keepers) keepers {
	b, rest := k.state.Block(k.block), keepers{takenDown: true}
	if k.takenDown {
		return rest
	} else if k.own {
		for _, s := range takenDown(k.state.Following(b.Address)) {
			rest.sources = append(rest.sources, (&mirror.Copy{Folder: s.Folder, Site: b.Address.Host()}).OwnSource())
		}
		return rest
	}
	rest, err := a.findRemains(ctx, k.block)
	if err != nil {
		rest.absent = secondRoutersOf(b)
	}
	return rest
}

// besides returns the keepers of a site's other published folders.
func (a *app) besides(ctx context.Context, k keepers) (others keepers, err error) {
	b := k.state.Block(k.block)
	for _, service := range historiesOf(k.state, b) {
		if service.Folder != k.published {
			more, failed := a.findKeepers(ctx, service.Folder)
			others, err = others.with(more), errors.Join(err, failed)
		}
	}
	return others, err
}

func secondRoutersOf(b *home.Block) []string {
	return collect(slices.DeleteFunc(slices.Clone(b.Holders), func(h home.Holder) bool { return !h.Joined() }), func(h home.Holder) string { return h.Name })
}

// doubtedUnder returns the files at a path that an erasure would take for present versions.
func (k keepers) doubtedUnder(path string) (names []string) {
	for _, escaped := range k.doubted {
		if name, _ := url.PathUnescape(escaped); mirror.IsUnder(name, path) { // the router has escaped it
			names = append(names, name)
		}
	}
	return names
}

func (a *app) keepersOf(ctx context.Context, state *home.State, b *home.Block, service home.Service) (keepers, error) {
	k := keepers{state: state, block: b.Name, folder: topOf(service), own: state.Following(b.Address) != nil}
	k.takenDown, k.published = k.own && service.Port == 0, service.Folder
	if slices.ContainsFunc(b.Services, func(s home.Service) bool { return s.Folder == service.Folder && s.At() != service.At() }) {
		k.unreached = fmt.Errorf("%s is on several ports, and this has reached only the copy for the lowest: ask each second router's member to do the same there", printable(service.Folder))
	}
	found, err := a.router().Keepers(ctx, service.Folder)
	if k.takenDown || k.own && (errors.Is(err, control.ErrNotRunning) || err == nil && len(found.Present) == 0) { // nothing else writes it
		k.sources = []mirror.Source{(&mirror.Copy{Folder: k.folder, Site: b.Address.Host()}).OwnSource()}
		return k, nil
	} else if err != nil {
		return k, err
	}
	return a.withKeepers(k, service.Folder, found)
}

func (a *app) withKeepers(k keepers, path string, found control.Keepers) (keepers, error) {
	for _, name := range found.Present {
		k.sources = append(k.sources, mirror.Source{Name: name, Dial: func(ctx context.Context) (net.Conn, error) { return a.router().DialKeeper(ctx, path, name) }})
	}
	k.absent, k.doubted, k.offset, k.since = found.Absent, found.Doubted, found.ClockOffset, found.OffsetSince
	switch {
	case len(k.sources) > 0:
		return k, nil
	case len(k.absent) == 0:
		return k, fmt.Errorf("%s has no second router, and only second routers keep a site's files: \"wick second-router invite\" adds one", k.block)
	}
	return k, fmt.Errorf("no second router of %s is within reach (%s): start one, and run the same command again", k.block, strings.Join(k.absent, ", "))
}

// pathOf returns the site's name for a path, which may be typed from the site's top, as a path on this machine, or as a link.
// One that begins with a dot is a path on this machine, since no name in a site does.
func (k keepers) pathOf(typed string) (string, error) {
	path := typed
	if strings.HasPrefix(typed, ".") {
		path, _ = filepath.Abs(typed) // without a working directory, it is refused below
	}
	if inner, err := filepath.Rel(k.folder, path); err == nil && filepath.IsLocal(inner) { // first, so that a link keeps its own name
		path = inner
	} else if inner, inside := locate(path).placeIn(locate(k.folder)); filepath.IsAbs(path) && inside && k.folder != "" {
		path = inner
	} else if strings.HasPrefix(typed, ".") || slices.Contains(strings.Split(filepath.ToSlash(typed), "/"), "..") {
		return "", fmt.Errorf("%q is no path in %s: write it from the site's top, as in drafts/novel.md", typed, cmp.Or(k.folder, k.block))
	} else if strings.Contains(typed, ".wick/") {
		path = pathIn(typed)
	}
	return strings.Trim(filepath.ToSlash(filepath.Clean("/"+path)), "/"), nil
}

// mistakes reports whether pathOf would read a path on this machine as one from the site's top.
func (k keepers) mistakes(typed string) bool {
	above := filepath.Dir(filepath.Clean(typed))
	return filepath.IsAbs(typed) && above != filepath.Dir(above) && (k.folder == "" || !within(typed, k.folder)) && locateWithin(above, awakeTime).err == nil
}

func keeperName(s mirror.Source) string { return cmp.Or(s.Name, "this router") }

func (a *app) tellOfAbsent(k keepers) {
	for _, name := range k.absent {
		a.sayf("%s is out of reach, so what only it keeps is left out.", name)
	}
}

// blurAt returns by how much the history's times around some time may be off.
func (k keepers) blurAt(at time.Time) time.Duration {
	if k.own {
		return mirror.GreatestOffset
	} else if at.Before(k.since) {
		return mirror.GreatestOffset + k.offset.Abs()
	}
	return 0
}
