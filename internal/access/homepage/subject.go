package homepage

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"html/template"
	"net/url"
	"os"
	"path/filepath"
	"slices"

	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/member/act"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// A subject is what a button's fields stand for. A name may come to mean something else while a page is open, so the form
// carries a digest of what it meant on screen, and the button refuses any other meaning. See journal/buttons.md.
type subject struct {
	identify func(*home.State, url.Values) any
	changed  string
}

var (
	theFriend = subject{friendNamed, "That name no longer stands for the router or the invitation that the page showed."}
	theSite   = subject{siteNamed, "That site has changed since the page was loaded."}
	theLink   = subject{linkNamed, "That link has been revoked or replaced since the page was loaded."}
	itsLinks  = subject{readersOf, "That site has other readers than the page has named."}
	theHolder = subject{holderNamed, "That name no longer stands for the second router that the page showed."}
	theFolder = subject{folderNamed, "That folder has changed since the page listed it."}
	followed  = subject{isFollowed, "You have stopped following that site since the page was loaded."}
)

// friendNamed returns the key that has come under a name, or else the invitation that waits for one.
func friendNamed(s *home.State, form url.Values) any {
	switch f, i := s.Friend(form.Get("name")), s.Invitation(form.Get("name")); {
	case f != nil:
		return f.Key
	case i == nil:
		return nil
	case i.Applicant != home.Key{}:
		return i.Applicant
	default:
		return i.Secret
	}
}

func siteNamed(s *home.State, form url.Values) any {
	b := s.Block(form.Get("site"))
	if b == nil {
		return nil
	}
	identity := []any{b.Address, b.Standing, b.Public()}
	for _, service := range b.AllServices() {
		identity = append(identity, service.Source())
	}
	return identity
}

// mainReader is what "wick link remove" calls the main link.
const mainReader = "(main)"

func linkNamed(s *home.State, form url.Values) any {
	b := s.Block(form.Get("site"))
	if b == nil {
		return nil
	} else if form.Get("reader") == mainReader {
		return b.Host()
	}
	return act.LinksOf(b, form.Get("reader"))
}

func readersOf(s *home.State, form url.Values) any {
	if b := s.Block(form.Get("site")); b != nil {
		return b.Links.Readers
	}
	return nil
}

func holderNamed(s *home.State, form url.Values) any {
	if b := s.Block(form.Get("site")); b != nil {
		if h := first(b.Holders, func(h home.Holder) bool { return h.Name == form.Get("router") }); h != nil {
			return h.Pass
		}
	}
	return nil
}

func folderNamed(_ *home.State, form url.Values) any {
	target, _ := filepath.EvalSymlinks(form.Get("path")) // the command refuses what is not there
	folders, files, _ := listFolder(form.Get("path"))
	return []any{target, folders, files}
}

func isFollowed(s *home.State, form url.Values) any { return s.Subscription(form.Get("link")) != nil }

func (sub subject) digest(s *home.State, form url.Values) string {
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%#v", sub.identify(s, form))))
}

// Action returns the address for a button's form. The fields are pairs of a name and a value.
func (v *view) Action(name string, fields ...string) template.URL {
	form := url.Values{}
	for pair := range slices.Chunk(fields, 2) {
		form.Add(pair[0], pair[1])
	}
	for _, sub := range buttons[name].subjects {
		form.Add("saw", sub.digest(v.Report.State, form))
	}
	return template.URL(name + "?" + form.Encode())
}

// premise returns nil while the button would do just what the page has offered.
func (b button) premise(s *home.State, form url.Values) error {
	for i, sub := range b.subjects {
		if saw := form["saw"]; i >= len(saw) || saw[i] != sub.digest(s, form) {
			return errors.New(sub.changed + " Nothing was done: look at it again.")
		}
	}
	if b.unused != nil {
		return b.unused(s, form)
	}
	return nil
}

// newReader keeps two people from sharing a link because they share a name.
func newReader(s *home.State, form url.Values) error {
	reader, _ := naming.Clean("reader", form.Get("reader")) // the command reports that
	if b := s.Block(form.Get("site")); b != nil && len(act.LinksOf(b, reader)) > 0 {
		return fmt.Errorf("%q has a link to %s already, which is shown below. For another person, choose another name", reader, b.Name)
	}
	return nil
}

// newGuest keeps one person's invitation from ending that of another.
func newGuest(s *home.State, form url.Values) error {
	name, _ := naming.Clean("friend", form.Get("name")) // the command reports that
	if s.Friend(name) == nil && s.Invitation(name) != nil {
		return fmt.Errorf("%q is invited already. For another person, choose another name. For the same, first withdraw that invitation", name)
	}
	return nil
}

// newFolder keeps a site's files from replacing the member's own. A folder that has held a copy may be used again.
func newFolder(_ *home.State, form url.Values) error {
	path := form.Get("path")
	entries, _ := os.ReadDir(path) // the command reports a folder that it cannot use
	isRecord := func(entry os.DirEntry) bool { return entry.Name() == filepath.Dir(mirror.BinFolder) }
	if len(entries) > 0 && !slices.ContainsFunc(entries, isRecord) {
		return fmt.Errorf("%s has files, which the site's could replace. Name a new folder", path)
	}
	return nil
}
