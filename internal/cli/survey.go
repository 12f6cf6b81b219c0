package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// mostLeftOut is how many names are shown for each reason. Files that give something away are all named.
const mostLeftOut = 10

var errNoFolderName = errors.New("the name of the folder is empty")

// chooseFiles makes a service of a folder or file, unless that would give away the router's keys or another site,
// and tells the member what visitors will get. list is nil unless the member has said whether to list the files.
func (a *app) chooseFiles(service *home.Service, typed string, list *bool) error {
	dir, err := a.open()
	if err != nil {
		return err
	}
	if typed == "" { // as a script's unset variable gives, and not a wish to publish the working folder
		return errNoFolderName
	}
	path, err := filepath.Abs(typed)
	if err != nil {
		return err
	}
	a.soundOut(path)
	there := locate(path)
	if _, err := strconv.ParseUint(typed, 10, 16); err == nil && errors.Is(there.err, fs.ErrNotExist) {
		return fmt.Errorf("cannot publish that: there is no folder %s. For a program on that port, run \"wick publish localhost:%s\"", path, typed)
	} else if there.err != nil {
		return fmt.Errorf("cannot publish that: %w", there.err)
	}
	state, err := dir.State()
	if err != nil {
		return err
	}
	if err := a.checkPublishable(state, path); err != nil {
		return fmt.Errorf("%w: publish a folder that has only what readers should see", err)
	}
	service.Folder, service.OneFile = path, !there.info.IsDir()

	if err := takeUp(dir, service); err != nil {
		return err
	}
	found, err := survey(dir, *service, nil)
	if err != nil {
		return fmt.Errorf("cannot publish %s: %w", path, err)
	}
	if list != nil {
		service.Listed = *list
	}
	isNew := !slices.ContainsFunc(state.Folders(), func(s home.Service) bool { return s.Folder == path })
	if mirrors := mirrorsIn(path, found); isNew && len(mirrors) > 0 {
		return fmt.Errorf("%s holds a mirror or a restored copy of a site, which your readers would get: move %s out of it. If they should get that, move it back afterwards", path, someNames(mirrors))
	}
	a.sayf("Publishing %s (%s), and whatever %s.", plural(found.Files, "file"), folder.Size(found.Bytes),
		either(service.OneFile, "it is changed to later", "is added later"))
	switch mayAsk := list == nil && isNew && a.attended(); {
	case service.OneFile:
	case !service.Listed && !found.Fronted:
		a.sayf("It has no front page and gives no list, so readers get only the files whose addresses they know.")
	case !service.Listed:
	case found.Fronted && mayAsk:
		service.Listed = a.agrees("Readers get its front page. May they also list and mirror all files, even those that no page links to?")
	case found.Fronted:
		a.sayf("Readers can list and copy all of them, also those that no page links to. To prevent that, use \"wick publish --no-list\".")
	case found.FrontedBelow:
		a.sayf("It has no front page at its top, so readers get a list of its files, also those that no page links to.")
	}
	for _, reason := range slices.Sorted(maps.Keys(found.LeftOut)) {
		a.sayf("Left out (%s): %s", reason, someNames(found.LeftOut[reason]))
	}
	heldBack := found.HeldBack()
	const mostNamed = 20
	a.nameTelling("Held back, since readers would find an author or a place in them:", heldBack[:min(len(heldBack), mostNamed)])
	if more := len(heldBack) - mostNamed; more > 0 {
		a.sayf("  and %d more, which \"wick allow --list\" shows.\nFor an archive of other people's work, \"wick allow --always %s\" holds nothing back.", more, naming.Quote(path))
	}
	if len(heldBack) > 0 {
		a.sayf("Clean them, for instance with mat2, or publish them as they are with \"wick allow %s\".", naming.Quote(path))
	}
	if slices.ContainsFunc(heldBack, func(file folder.Telling) bool { return file.Traces.OnlyNames() }) {
		a.sayf("To let a pen name through for good, run \"wick allow --name PEN-NAME %s\".", naming.Quote(path))
	}
	return nil
}

// mirrorsIn returns the copies of sites below a folder's top. To publish one by itself is the member's choice.
func mirrorsIn(top string, found folder.Survey) (names []string) {
	for _, hidden := range found.LeftOut[folder.ErrHidden] {
		if name, ok := strings.CutSuffix(hidden, "/"+filelist.MirrorFolder+"/"); ok && mirror.IsCopy(filepath.Join(top, filepath.FromSlash(name))) {
			names = append(names, name)
		}
	}
	return names
}

// takeUp lists a folder's files, unless a block has that folder and does not, even if it is paused or not served. What was
// always allowed in a folder that is not published is so no longer, since another may have taken its name.
func takeUp(dir *home.Dir, service *home.Service) error {
	state, err := dir.State()
	if err != nil {
		return err
	}
	same := func(s home.Service) bool { return s.Folder != "" && sameFolder(s.Folder, service.Folder) }
	service.Listed = !slices.ContainsFunc(state.Blocks, func(b home.Block) bool {
		return slices.ContainsFunc(b.AllServices(), func(s home.Service) bool { return !s.Listed && same(s) })
	})
	published := state.Folders()
	if at := slices.IndexFunc(published, func(s home.Service) bool { return s.Folder == service.Folder }); at >= 0 {
		service.Listed = published[at].Listed
		return nil
	}
	allowed, err := dir.Allowed()
	if a := allowed.In(service.Folder); len(a.Always)+len(a.Names) == 0 {
		return err
	}
	return dir.Agree(service.Folder, func(a *home.Agreement) { a.Always, a.Names = nil, nil })
}

func (a *app) nameTelling(heading string, files []folder.Telling) {
	if len(files) > 0 {
		a.sayf("%s", heading)
	}
	for _, file := range files {
		a.sayf("  %s: %s", printable(file.Name), file.Traces)
	}
}

func someNames(names []string) string {
	shown := collect(names[:min(len(names), mostLeftOut)], printable)
	if len(names) > len(shown) {
		shown = append(shown, fmt.Sprintf("and %d more", len(names)-len(shown)))
	}
	return orElse(shown, "")
}

// printable quotes a file's name if it could move a terminal's cursor.
func printable(name string) string { return naming.Printable(name) }

// checkPublishable refuses a folder that would give away the router's keys, or a follower's copy of another site.
func (a *app) checkPublishable(state *home.State, path string) error {
	if within(a.path, path) {
		return fmt.Errorf("%s holds the router's directory, with its keys", path)
	} else if within(path, a.path) {
		return fmt.Errorf("%s is in the router's directory, with its keys", path)
	}
	for _, f := range state.Follows {
		if copied := string(f.Folder); within(copied, path) && !within(path, copied) {
			return fmt.Errorf("%s holds the copy of %s, which is only for that site's readers", path, f.Name)
		}
	}
	return checkNoInbox(state, path)
}

// checkFolderOf is an act.Publishable.
func (a *app) checkFolderOf(state *home.State, service home.Service) error {
	if service.IsInbox() {
		return a.checkReceivable(state, service.Source())
	}
	return a.checkPublishable(state, service.Folder)
}
