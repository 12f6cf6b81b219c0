package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/access/history"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// A follower serves only what came from the site. Once it takes the block over, its copy is published like any folder.

// currentCopies returns the names of the followed blocks whose files the router serves now, all of them.
func (a *app) currentCopies(ctx context.Context, state *home.State) (names []string) {
	if len(state.Follows) == 0 {
		return nil
	}
	status, _ := a.status(ctx) // without it none is known to be current
	for _, f := range status.Follows {
		if f.Serving && !f.OutOfDate && f.Lacking == 0 && f.InDoubt == 0 {
			names = append(names, f.Name)
		}
	}
	return names
}

// pauseDoubtfulCopies pauses each copy that may have files which did not come from the site, or which the site has dropped.
// It returns what to tell the member.
func pauseDoubtfulCopies(b *home.Block, was *home.Following, current []string) (notes []string) {
	for _, offered := range was.Offer.Folders() {
		service := was.Copy(offered)
		at := slices.Index(b.Services, service)
		if at < 0 {
			continue
		}
		copied := &mirror.Copy{Folder: was.Place(offered), Site: b.Address.Host()}
		held, unread := copied.Held()
		own, err := folder.Strangers(service.Folder, service.OneFile, copied, held)
		switch err = cmp.Or(copied.Check(), unread, err); {
		case err != nil:
			notes = append(notes, fmt.Sprintf("%s cannot be compared with the site: %v.", service.Folder, err))
		case len(own) > 0:
			notes = append(notes, fmt.Sprintf("%s has %d files or folders that are not as they came from the site, such as %q.\nThey would now be published too, so move away what is private.", service.Folder, len(own), own[0]))
		case slices.Contains(current, was.Name):
			continue
		}
		if !slices.Contains(current, was.Name) {
			notes = append(notes, service.Folder+" may be out of date, and still have files that you have deleted or changed since.")
		}
		b.Services, b.Paused = slices.Delete(b.Services, at, at+1), append(b.Paused, service)
	}
	return notes
}

// sayBinsLeft is for the folders that are no longer published, whose bins the router now leaves alone.
func (a *app) sayBinsLeft(before *home.State) {
	after, err := a.state()
	for _, was := range before.Folders() {
		if err != nil || slices.ContainsFunc(after.Folders(), func(s home.Service) bool { return s.Folder == was.Folder }) ||
			slices.ContainsFunc(after.Follows, func(f home.Following) bool { return f.Folder.Covers(was.Folder) }) || locateWithin(was.Folder, awakeTime).err != nil {
			continue
		}
		a.sayBinLeft(was.Top())
	}
}

func (a *app) sayBinLeft(top string) {
	if bin := (&mirror.Copy{Folder: top}).Bin(); bin.Files > 0 {
		a.sayf("%s keeps %s until you delete that folder.", printable(bin.Folder), plural(bin.Files, "earlier version"))
	}
}

// checkErasures refuses to leave a copy in which an order waits. A new invitation voids those anyway. The Following may be nil.
func checkErasures(f *home.Following, invitation claim.Link, path string) error {
	if f == nil || f.Invitation().Pass != invitation.Pass || !hasErasures(f) || sameFolder(string(f.Folder), path) {
		return nil
	}
	return fmt.Errorf("an erasure waits in %s, and would never happen: join with that folder, or first move all of it to the new place, or delete it", printable(string(f.Folder)))
}

func hasErasures(f *home.Following) bool {
	return locateWithin(string(f.Folder), awakeTime).err == nil && (&history.Keeper{Site: f.Link.Block.Host(), Folders: f.Places}).HasErasures()
}

// checkLeaving comes before a second router stops following a site. Nothing then erases in its copy, or hands its deliveries on.
func (a *app) checkLeaving(name string) error {
	state, err := a.state()
	if err != nil || state.Block(name) == nil {
		return nil //nolint:nilerr // the change itself says what is wrong
	}
	b := state.Block(name)
	f := state.Following(b.Address)
	if f == nil {
		return nil
	} else if b.Standing != home.GivenUp && hasErasures(f) {
		return fmt.Errorf("an erasure that the site's owner has ordered waits in %s, and would never happen: first delete that folder, or wait for the day that \"wick status\" gives. "+
			"To keep those versions against the owner's wish, run \"wick history erase %s / --cancel\"", printable(string(f.Folder)), naming.Quote(name))
	}
	a.sayUncollected(f)
	return nil
}
