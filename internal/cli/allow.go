package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/member/act"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

const allowance = "What you allow"

// A scope is a file or folder in something that is published.
type scope struct {
	home.Service
	place home.Path
}

// narrow keeps the scopes of one published folder, since a path may also lie in another site, which has other readers.
// If none is named, pen names are for the folders that were typed, and not for those around them.
func narrow(scopes []scope, in string, forNames bool) ([]scope, error) {
	if in != "" {
		if scopes = slices.DeleteFunc(scopes, func(s scope) bool { return !sameFolder(s.Folder, in) }); len(scopes) == 0 {
			return nil, fmt.Errorf("%s is no published folder that holds that: \"wick site list\" shows what is published", printable(in))
		}
	} else if forNames {
		all := slices.Clone(scopes)
		scopes = slices.DeleteFunc(scopes, func(outer scope) bool {
			return outer.place != "." && slices.ContainsFunc(all, func(s scope) bool {
				return s.place == "." && sameFolder(s.Folder, filepath.Join(outer.Folder, string(outer.place)))
			})
		})
	}
	return scopes, nil
}

func allowCommand(a *app) *cobra.Command {
	var always, undo, list bool
	var names penNames
	var in, shown string
	cmd := &cobra.Command{
		Use:   "allow PATH...",
		Short: "Publish files although they name an author or a place",
		Long: "wick holds back a published file in which it finds an author or a place, as in a photograph\n" +
			"or a text's front matter. This agrees to publish one such file, or all that are in a folder,\n" +
			"as they are now. A file that you change or add later is judged anew.\n" +
			"With --name, a pen name holds back no file of that site, now or later. Other names and places do.",
		Example: "wick allow --list\nwick allow ~/essays/harbour.jpg\nwick allow --name 'Ada Quill' ~/essays",
	}
	cmd.Flags().BoolVar(&list, "list", false, "only show the files that name an author or a place")
	cmd.Flags().BoolVar(&always, "always", false, "also agree to whatever is changed or added there later")
	cmd.Flags().BoolVar(&undo, "undo", false, "hold the files back again")
	cmd.Flags().Var(&names, "name", "let this `PEN-NAME` through for good")
	cmd.Flags().StringVar(&in, "in", "", "only for the readers of this published `FOLDER`")
	cmd.Flags().StringVar(&shown, "shown", "", "refuse unless PATH is a file of which --list says this `TEXT`")
	forExperts(cmd, "in", "shown")
	cmd.MarkFlagsMutuallyExclusive("list", "always", "undo", "shown")
	cmd.MarkFlagsMutuallyExclusive("list", "always", "name", "shown")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 && !list {
			return usageError(cmd, "name a file or a folder")
		}
		dir, err := a.open()
		if err != nil {
			return err
		}
		taken := a.beforeChange()
		a.takesBack = undo
		scopes, err := findScopes(dir, args, undo)
		if err == nil {
			scopes, err = narrow(scopes, in, len(names) > 0 && !undo)
		}
		for _, s := range scopes {
			switch {
			case list:
				err = errors.Join(err, a.listTelling(dir, s))
			case len(names) > 0 && undo:
				err = errors.Join(err, a.disallowNames(dir, s, names))
			case len(names) > 0:
				err = errors.Join(err, a.allowNames(dir, s, names, a.news(cmd.Context())))
			case undo:
				err = errors.Join(err, a.disallow(dir, s))
			default:
				err = errors.Join(err, a.allow(dir, s, always, shown, a.news(cmd.Context())))
			}
		}
		if list || len(scopes) == 0 {
			return err
		}
		if state, unread := dir.State(); unread == nil && undo {
			taken.elsewhere = state.Followed(collect(scopes, func(s scope) string { return s.Folder })...)
		}
		if err = errors.Join(err, a.end(cmd.Context(), taken)); err == nil && undo {
			return a.checkFollowersHear(cmd.Context(), scopes)
		}
		return err
	}
	return cmd
}

// checkFollowersHear fails if a follower may go on serving the files. Those of a file that is published by itself get no list while it is out of reach.
func (a *app) checkFollowersHear(ctx context.Context, scopes []scope) error {
	status, _ := a.status(ctx) // of a router that is off, the member has been told
	for _, b := range status.Blocks {
		for _, service := range b.Services {
			if len(b.Holders) > 0 && service.OutOfReach() && slices.ContainsFunc(scopes, func(s scope) bool { return s.OneFile && service.Source == string([]rune(s.Folder)) }) {
				return fmt.Errorf("the router cannot read %s, so the second routers of %s go on serving it until it can. To stop that now, run \"wick unpublish %s\"",
					printable(service.Source), b.Name, naming.Quote(b.Name))
			}
		}
	}
	for _, b := range status.Blocks {
		for _, h := range b.Holders {
			if h.Step != control.Invited && !h.IsUp() && slices.ContainsFunc(b.Services, func(s control.Service) bool { return inScope(s, scopes) }) {
				a.sayf("Note: the second router %q of %s is not heard from, and has those files until \"wick second-router list\" shows it in step.", h.Name, b.Name)
			}
		}
	}
	if a.unsaved != nil { // which says that other routers go on as before
		return nil
	}
	return a.awaitWithdrawn(ctx, status, scopes)
}

// awaitWithdrawn fails unless each second router soon has the folders' last changes, or is stopped.
func (a *app) awaitWithdrawn(ctx context.Context, status control.Status, scopes []scope) error {
	for began := time.Now(); ; {
		err := stillServed(status, scopes)
		if err == nil || time.Since(began) > followerWait {
			return err
		}
		time.Sleep(checkInterval / 4)
		var unknown error
		if status, unknown = a.status(ctx); unknown != nil {
			return errors.Join(err, unknown)
		}
	}
}

func stillServed(status control.Status, scopes []scope) error {
	for _, b := range status.Blocks {
		for _, h := range b.Holders {
			if h.Step != control.Invited && !h.NothingOld && slices.ContainsFunc(b.Services, func(s control.Service) bool { return inScope(s, scopes) }) {
				return fmt.Errorf("the second router %q of %s may still serve those files: keep both routers running, see \"wick status\", and run this again", h.Name, b.Name)
			}
		}
	}
	return nil
}

func inScope(service control.Service, scopes []scope) bool {
	return slices.ContainsFunc(scopes, func(s scope) bool { return service.Source == string([]rune(s.Folder)) })
}

// findScopes places each path in all published folders that hold it. No path means all of them.
// For undoing, a path may be out of reach if something is allowed there.
func findScopes(dir *home.Dir, paths []string, undoing bool) (scopes []scope, _ error) {
	state, err := dir.State()
	if err != nil {
		return nil, err
	}
	if len(paths) == 0 {
		for _, s := range state.Folders() {
			scopes = append(scopes, scope{s, "."})
		}
	}
	allowed, err := dir.Allowed()
	if err != nil {
		return nil, err
	}
	for _, typed := range paths {
		if typed == "" { // as a script's unset variable gives, and not a wish to allow the working folder
			return nil, errors.New("the name of the file is empty")
		}
		soundOut(state, typed)
		there, before := locate(typed), len(scopes)
		for _, s := range state.Folders() {
			place, inside := there.placeIn(locate(s.Folder))
			found := scope{s, home.Path(filepath.ToSlash(place))}
			if inside && (there.err == nil || undoing && found.hasAny(allowed.In(s.Folder))) {
				scopes = append(scopes, found)
			}
		}
		if len(scopes) == before && there.err != nil {
			return nil, fmt.Errorf("cannot find that: %w; give the file's whole path", there.err)
		} else if len(scopes) == before {
			return nil, fmt.Errorf("%s is not in a published folder: \"wick site list\" shows those", printable(typed))
		}
	}
	return scopes, nil
}

// hasAny reports whether an agreement names anything in the scope.
func (s scope) hasAny(a *home.Agreement) bool {
	return s.place == "." && len(a.Names) > 0 || slices.ContainsFunc(a.Always, func(p home.Path) bool { return s.place.Covers(string(p)) }) ||
		slices.ContainsFunc(a.Files, func(f home.AllowedFile) bool { return s.place.Covers(string(f.Place)) })
}

// handlerOf judges a published folder as its router does.
func handlerOf(dir *home.Dir, s home.Service) (*folder.Handler, *home.Agreement, error) {
	allowed, err := dir.Allowed()
	if err != nil {
		return nil, nil, err
	}
	agreement := allowed.In(s.Folder)
	files := &folder.Handler{Path: s.Folder, OneFile: s.OneFile, Private: dir.Path(""), Allowed: folder.Agreed(func() *home.Agreement { return agreement })}
	files.PenNames = func() []string { return agreement.Names }
	state, err := dir.State()
	if err != nil {
		return nil, nil, err
	}
	files.Addresses = state.PublishersOf(s.Folder)
	return files, agreement, nil
}

// survey goes through a published folder, and hashes the telling files that wanted picks.
func survey(dir *home.Dir, s home.Service, wanted func(string) bool) (folder.Survey, error) {
	files, _, err := handlerOf(dir, s)
	if err != nil {
		return folder.Survey{}, err
	}
	return files.Survey(wanted)
}

func (s scope) path(file folder.Telling) string {
	if s.OneFile {
		return printable(s.Folder)
	}
	return printable(filepath.Join(s.Folder, file.Name))
}

func (s scope) only(files []folder.Telling) []folder.Telling {
	return slices.DeleteFunc(files, func(file folder.Telling) bool { return !s.place.Covers(file.Place) })
}

func (a *app) listTelling(dir *home.Dir, s scope) error {
	found, err := survey(dir, s.Service, nil)
	standing := map[bool]string{true: "held back", false: "allowed"}
	for _, file := range s.only(found.Telling) {
		a.printf("%s: %s; %s", s.path(file), file.Traces, standing[file.HeldBack])
	}
	return err
}

func (a *app) allow(dir *home.Dir, s scope, always bool, shown string, mesh home.Mesh) error {
	found, err := survey(dir, s.Service, func(place string) bool { return !always && s.place.Covers(place) })
	if err != nil {
		return err
	}
	unagreed := s.only(found.HeldBack())
	var again []folder.Telling // allowed already, but an old disk may be about to lose that
	if !mesh.Current {
		again = alreadyAllowed(s.only(found.Telling), unagreed, !always)
	}
	var places []home.Path
	var versions []home.AllowedFile
	if always {
		places = append(places, s.place)
	} else {
		for _, file := range slices.Concat(unagreed, again) {
			if shown != "" && (file.Traces.String() != shown || !s.OneFile && file.Place != string(s.place)) {
				return fmt.Errorf("%s has changed, and now names %s, so it is still held back", s.path(file), file.Traces)
			} else if file.Pending() {
				return fmt.Errorf("%s changed or failed while it was being read: try again", s.path(file))
			}
			versions = append(versions, file.Version())
		}
	}
	if err := dir.Allow(s.Folder, places, versions, mesh); err != nil {
		return err
	} else if len(places)+len(versions) > 0 {
		a.unkept = allowance
	}
	for _, file := range unagreed {
		a.printf("Allowed %s, which names %s.", s.path(file), file.Traces)
	}
	for _, file := range again {
		a.printf("Allowed %s again, which names %s.", s.path(file), file.Traces)
	}
	if where := printable(filepath.Join(s.Folder, string(s.place))); always {
		a.sayf("From now on nothing is held back in %s. To end that, use --undo.", where)
	} else if len(unagreed)+len(again) == 0 {
		a.sayf("Nothing is held back in %s.", where)
	}
	return nil
}

// alreadyAllowed returns the telling files that are not among the unagreed. If they need hashes, it leaves out those that have none.
func alreadyAllowed(telling, unagreed []folder.Telling, needHashes bool) []folder.Telling {
	isNew := map[string]bool{}
	for _, file := range unagreed {
		isNew[file.Place] = true
	}
	return slices.DeleteFunc(telling, func(file folder.Telling) bool { return isNew[file.Place] || needHashes && file.Pending() })
}

func (a *app) disallow(dir *home.Dir, s scope) error {
	handler, agreement, err := handlerOf(dir, s.Service)
	if err != nil {
		return err
	}
	if at := slices.IndexFunc(agreement.Always, func(p home.Path) bool { return p != s.place && p.Covers(string(s.place)) }); at >= 0 {
		return fmt.Errorf("all of %s is always allowed: undo that first", printable(filepath.Join(s.Folder, string(agreement.Always[at]))))
	}
	// Only a file that has been renamed since it was allowed needs the disk, so a fault there stops nothing else.
	found, unseen := handler.SurveyOf(string(s.place))
	files, sums := s.only(found.Telling), map[home.Key]bool{}
	for _, file := range files {
		if s.place != "." && file.Traces.Within(agreement.Names) {
			return fmt.Errorf("%s has only pen names that the whole site allows: first undo that, with --undo --name %s", s.path(file), naming.Quote(file.Traces.Authors()[0]))
		}
		sums[file.Version().Sum] = true
	}
	err = act.Disallow(dir, s.Folder, func(a *home.Agreement) {
		if s.place == "." {
			a.Names = nil
		}
		a.Always = slices.DeleteFunc(a.Always, func(p home.Path) bool { return s.place.Covers(string(p)) })
		a.Files = slices.DeleteFunc(a.Files, func(f home.AllowedFile) bool { return sums[f.Sum] || s.place.Covers(string(f.Place)) })
	})
	if err != nil {
		return err
	}
	inside := slices.DeleteFunc(slices.Clone(agreement.Files), func(f home.AllowedFile) bool { return !s.place.Covers(string(f.Place)) })
	if unseen != nil && len(inside) < len(agreement.Files) {
		return fmt.Errorf("what was allowed in %s is held back, but a file that was allowed elsewhere and moved there is not: %w; run this again once that is mended",
			printable(filepath.Join(s.Folder, string(s.place))), unseen)
	}
	count := cmp.Or(len(files), len(inside)) // they may be out of reach
	a.sayf("Holding back %s. Readers keep what they have already fetched.", plural(count, "file"))
	return nil
}
