package daemon

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/member/naming"
)

// mostNamed is how many places or files of one folder a status names.
const mostNamed = 20

// unsettled returns the first of the names in a folder that need its member, and how many there are.
// It counts apart those that the last survey has found held back, and that the site has had under an agreement of another router's.
func (s *service) unsettled() (names []string, count, heldBack int) {
	if s.site == nil || !s.site.Loaded() {
		return nil, 0, 0
	}
	s.surveyor.Lock()
	held := s.surveyor.heldBack
	s.surveyor.Unlock()
	for name := range s.site.Holder().Unsettled(s.files.Folder) {
		if held[name] {
			heldBack++
		} else if count++; count <= mostNamed {
			names = append(names, fmt.Sprintf("%q", name))
		}
	}
	return names, count, heldBack
}

// isSetBack reports whether the site has had later files than a first holder's folder, or may have.
func (s *service) isSetBack() bool {
	_, count, _ := s.unsettled()
	return s.site != nil && s.isOwn() && (count > 0 || s.site.LacksChanges())
}

// folderProblems tells of the folders whose files are held not to be the member's last word.
func (d *Daemon) folderProblems() (problems []string) {
	for _, f := range d.foldersThat((*service).isOwn) {
		if f.site == nil || f.site.Loaded() {
			problems = slices.Concat(problems, f.awayProblems(), f.editionProblems())
		}
	}
	slices.Sort(problems)
	return slices.Compact(problems)
}

func (f publishedFolder) confirm() string {
	return fmt.Sprintf("run \"wick confirm %s\"", naming.Quote(f.Folder))
}

func (f publishedFolder) awayProblems() (problems []string) {
	away := f.files.Away()
	if more := len(away) - mostNamed; more > 0 {
		away, problems = away[:mostNamed], append(problems, fmt.Sprintf("%q has %d more places that are out of reach", f.Folder, more))
	}
	for _, loss := range away {
		effect, remedy := "get nothing of it", "mend that"
		switch loss.Cause {
		case folder.Unfilled:
			effect, remedy = "may miss some of it", "wait until it has stopped filling"
		case folder.Missing:
			remedy = "put it back"
		}
		if loss.Confirmable() {
			remedy += ", or " + f.confirm() + " to go on without those files"
		}
		problems = append(problems, fmt.Sprintf("%q %s, so readers of %s %s from this router: %s. Any second router or mirror keeps what it has",
			filepath.Join(f.Folder, loss.Place), loss.Cause, f.block, effect, remedy))
	}
	return problems
}

func (f publishedFolder) editionProblems() (problems []string) {
	if f.site == nil {
		return nil
	}
	h, orConfirm := f.site.Holder(), ", or "+f.confirm()+" to go on with the folder as it is"
	older := fmt.Sprintf("files of %s on port %d are older than those that it has served before, as on a disk that was put back", f.block, f.Port)
	names, count, heldBack := f.unsettled()
	if heldBack > 0 {
		problems = append(problems, fmt.Sprintf("files that %s has had on port %d are held back here (%d in all), so readers do not get them, and mirrors stop: run \"wick allow %s\", or %s to take them off the site",
			f.block, f.Port, heldBack, naming.Quote(f.Folder), f.confirm()))
	}
	switch {
	case h.Unconfirmed() && !h.SurelyBehind():
		problems = append(problems, fmt.Sprintf("this router's directory was put back, so the files of %s on port %d may be older than a second router's, and it serves only what has changed since: bring its second routers back%s",
			f.block, f.Port, orConfirm))
	case h.Behind():
		problems = append(problems, "the "+older+", so this router serves only what has changed since: bring back a second router that has the later ones"+orConfirm)
	case count > 0:
		if count > len(names) {
			names = append(names, fmt.Sprintf("and %d more", count-len(names)))
		}
		effect, remedy := "readers do not get them", "the site has no second router to fetch the later ones from, so put those back yourself"
		if f.files.Site.Followed() {
			effect = "second routers and mirrors keep theirs, and readers get the later version or none"
			remedy = fmt.Sprintf("fetch those back with \"wick mirror - %s\" and the site's link", naming.Quote(f.Folder))
		}
		problems = append(problems, fmt.Sprintf("some %s, so %s (%s): %s%s", older, effect, strings.Join(names, ", "), remedy, orConfirm))
	case f.site.MirrorIsAhead():
		problems = append(problems, "wick cannot tell whether the "+older+", so a mirror keeps its own: bring any later ones back from there"+orConfirm)
	}
	if h.Displaced() {
		problems = append(problems, fmt.Sprintf("another router is the first one of %s too, as when a copy of this directory runs, so second routers that were away may serve old files: stop one of the two", f.block))
	}
	return problems
}
