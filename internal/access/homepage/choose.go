package homepage

import (
	"cmp"
	"html/template"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/naming"
)

// A choice is one step of choosing a folder. A browser's own dialog would not tell the page its path.
type choice struct {
	Path, Parent string
	Folders      []subfolder
	Files        []string
	Beyond       int
	ToSend       bool // a file is wanted, and not a folder
	Err          error
	Publish      template.URL // empty until the member has chosen a folder
	PutBack      []putBack
}

// A subfolder's Target is set if it is a symbolic link.
type subfolder struct{ Name, Path, Target string }

// A putBack offers the folder to a site that has been taken off.
type putBack struct {
	site
	Action template.URL
}

// typedPath starts from the member's home folder, since no shell has read it. Spaces and quotes
// around it are dropped, unless a file has them in its name.
func typedPath(typed string) string {
	if exact := fromHome(typed); disk.Seen(exact) {
		return exact
	}
	bare := strings.TrimSpace(typed)
	for _, quote := range []string{`"`, "'"} {
		if len(bare) > 1 && strings.HasPrefix(bare, quote) && strings.HasSuffix(bare, quote) {
			return fromHome(bare[1 : len(bare)-1])
		}
	}
	return fromHome(bare)
}

func fromHome(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	own, _ := os.UserHomeDir() // without one it starts in the working folder
	if path == "~" || strings.HasPrefix(filepath.ToSlash(path), "~/") {
		path = path[1:]
	}
	return filepath.Join(own, path)
}

// completePath leaves alone a path that the page has filled in.
func completePath(form url.Values) {
	if form.Get("path") != form.Get("offered") {
		form.Set("path", typedPath(form.Get("path")))
	}
}

// Choice starts at the member's home folder. The field "in" is a path that was clicked, and "at" one that was typed.
func (v *view) Choice() choice {
	chosen := v.Field("in")
	if chosen == "" {
		chosen = typedPath(v.Field("at"))
	}
	path, pathErr := filepath.Abs(chosen)
	c := choice{Path: path, Parent: filepath.Dir(path), ToSend: v.Field("to") == "send"}
	if info, err := os.Stat(path); c.ToSend && err == nil && !info.IsDir() {
		c.Path, c.Files = c.Parent, []string{filepath.Base(path)}
		return c
	}
	if v.Field("in")+v.Field("at") != "" && !c.ToSend { // before the listing, so that a change between the two is refused
		c.Publish = v.Action("publish", "path", path)
		for _, s := range v.sites() {
			if s.TakenOff && !s.WasInbox() {
				c.PutBack = append(c.PutBack, putBack{s, v.Action("republish", "path", path, "site", s.Name)})
			}
		}
	}
	folders, files, err := listFolder(path)
	c.Folders, c.Err = folders, cmp.Or(pathErr, err)
	c.Files, c.Beyond = firstFiles(files)
	return c
}

// listFolder leaves out hidden names, as a site does.
func listFolder(path string) (folders []subfolder, files []string, _ error) {
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		sub := subfolder{Name: entry.Name(), Path: filepath.Join(path, entry.Name())}
		if entry.Type()&os.ModeSymlink != 0 {
			sub.Target = linkedFolder(sub.Path)
		}
		switch {
		case strings.HasPrefix(sub.Name, "."), disk.Hidden(path, sub.Name):
		case entry.IsDir(), sub.Target != "":
			folders = append(folders, sub)
		default:
			files = append(files, sub.Name)
		}
	}
	return folders, files, err
}

// linkedFolder returns the folder to which a symbolic link leads, if it does.
func linkedFolder(link string) string {
	target, _ := filepath.EvalSymlinks(link) // Stat then fails too
	if info, err := os.Stat(target); err != nil || !info.IsDir() {
		return ""
	}
	return target
}

// NewInbox returns the folder that is suggested for a first inbox.
func (*view) NewInbox() string { return fromHome("wick-inbox") }

// NewCopy returns the folder that is suggested for a second router's copy.
func (*view) NewCopy() string {
	return fromHome(naming.Unused("wick-copy", func(name string) bool { return disk.Seen(fromHome(name)) }))
}

// KeysOnDisk reports whether the router has the phrase of the member's sites.
func (v *view) KeysOnDisk() bool {
	ring, err := v.member.Dir.Keyring()
	return err == nil && len(ring.Seeds) > 0
}

// Typed returns a field of the form that has just failed.
func (v *view) Typed(field string) string {
	if v.Outcome == nil {
		return ""
	}
	return v.Outcome.Typed[field]
}

// NeedsPhrase reports whether the member has moved their keys onto paper.
func (v *view) NeedsPhrase() bool {
	ring, err := v.member.Dir.Keyring()
	return err == nil && ring.Removed
}
