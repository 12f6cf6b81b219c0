package folder

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"lanternwick.org/wick/internal/disk"
)

// A LeftOutError says why something in a published folder is not served.
type LeftOutError string

// The reasons, worded to head a list of names.
const (
	ErrHidden      LeftOutError = "hidden"
	ErrLeftover    LeftOutError = "left by an editor or the system"
	ErrBadLink     LeftOutError = "a symbolic link to something that is not published"
	ErrSpecial     LeftOutError = "neither a file nor a folder"
	ErrUnreadable  LeftOutError = "cannot be read"
	ErrRoutersOwn  LeftOutError = "a router's directory, or a copy of one"
	ErrHeldBack    LeftOutError = "held back, since it names an author or a place"
	ErrNotCopied   LeftOutError = "not as it came from the site's other router"
	ErrNoFrontPage LeftOutError = "a folder whose front page cannot be shown, and which therefore shows no list either"
)

func (r LeftOutError) Error() string { return string(r) }

// tree is a published folder, for the length of one request. It alone decides what is published.
type tree struct {
	*os.Root        // confines every look-up, even if a link is swapped in meanwhile
	top      string // the root's path, without links
	start    string // the place of what was published: "." or, for one file, its name
	private  string
	host     *Handler
}

// An item is an open file or directory.
type item struct {
	*os.File
	stamp disk.Stamp // of the open file, whatever has its name by now
	name  string     // as the visitor knows it
	place string     // its path from the top, without links
}

func (i *item) isDir() bool { return i.stamp.Type == fs.ModeDir }

func (h *Handler) openTree() (*tree, error) {
	top, err := filepath.EvalSymlinks(h.Path)
	if err != nil {
		return nil, err
	}
	t := &tree{top: top, start: ".", host: h}
	if h.OneFile {
		t.top, t.start = filepath.Dir(top), filepath.Base(top)
	}
	if h.Private != "" {
		if t.private, err = filepath.EvalSymlinks(h.Private); err != nil {
			return nil, err
		}
	}
	h.recall()
	t.Root, err = os.OpenRoot(t.top)
	return t, err
}

func (t *tree) Close() error {
	t.host.tidy(t)
	return t.Root.Close()
}

// find opens what a clean URL path leads to. Every step must be published, or a link to ".." would let visitors
// guess the folder's own name.
func (t *tree) find(urlPath string) (_ *item, err error) {
	place, name := t.start, ""
	for name = range strings.FieldsFuncSeq(urlPath, func(r rune) bool { return r == '/' }) {
		if place, err = t.step(place, name); err != nil {
			return nil, err
		}
	}
	return t.open(place, name)
}

func (t *tree) child(directory, name string) (*item, error) {
	place, err := t.step(directory, name)
	if err != nil {
		return nil, err
	}
	return t.open(place, name)
}

// step returns the place that a name in a directory leads to.
func (t *tree) step(directory, name string) (string, error) {
	if err := judgeName(name); err != nil {
		return "", err
	}
	place := filepath.Join(directory, name)
	if _, err := t.Lstat(place); errors.Is(err, fs.ErrNotExist) && !isASCII(name) {
		place = filepath.Join(directory, t.respell(directory, name))
	}
	info, err := t.Lstat(place)
	if err != nil {
		return "", err
	}
	// Where a file has other names, as DESKTO~1.INI on Windows, this also gives the true one.
	target, err := filepath.EvalSymlinks(filepath.Join(t.top, place))
	if err == nil {
		place, err = filepath.Rel(t.top, target)
	}
	if err == nil && (place == "." || filepath.IsLocal(place) && !slices.ContainsFunc(strings.Split(place, string(filepath.Separator)), leftOut)) {
		return place, nil
	}
	if info.Mode().Type() == fs.ModeSymlink {
		return "", ErrBadLink
	}
	return "", ErrHidden
}

// respell finds a name that is stored with its accents written the other way.
func (t *tree) respell(directory, name string) string {
	if file, err := t.open(directory, ""); err == nil {
		defer file.Close()
		names, _ := file.Readdirnames(-1) // what was read is all that there is to try
		for _, stored := range names {
			if sameName(stored, name) {
				return stored
			}
		}
	}
	return name
}

func sameName(a, b string) bool { return norm.NFC.String(a) == norm.NFC.String(b) }

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf })
}

func (t *tree) open(place, name string) (*item, error) {
	if t.inRoutersDirectory(place) {
		return nil, ErrRoutersOwn
	}
	// Opening a pipe or a device may already do something.
	if info, err := t.Stat(place); err != nil {
		return nil, err
	} else if !t.serves(info.Mode().Type()) {
		return nil, ErrSpecial
	}
	file, err := disk.OpenIn(t.Root, place, os.O_RDONLY|syscall.O_NONBLOCK)
	if err != nil {
		return nil, err
	}
	stamp, err := disk.StampOf(file)
	if err != nil || !t.serves(stamp.Type) {
		return nil, errors.Join(ErrSpecial, file.Close())
	}
	return &item{file, stamp, name, place}, nil
}

// inRoutersDirectory also knows a copy, as a member makes before an upgrade, by the two files that every one has.
func (t *tree) inRoutersDirectory(place string) bool {
	if t.private != "" && inside(filepath.Join(t.top, place), t.private) {
		return true
	}
	has := func(name string) bool {
		_, err := t.Lstat(filepath.Join(place, name))
		return err == nil
	}
	for ; !has("identity.json") || !has("config.toml"); place = filepath.Dir(place) {
		if place == "." {
			return false
		}
	}
	return true
}

func (t *tree) serves(kind fs.FileMode) bool {
	return kind.IsRegular() || kind.IsDir() && t.start == "."
}

// frontPage opens the best of a directory's front pages.
func (t *tree) frontPage(directory string, names []string) (*item, error) {
	slices.Sort(names)
	for _, wanted := range frontPages {
		for _, name := range slices.Backward(names) { // lower case first
			if !strings.EqualFold(name, wanted) {
				continue
			}
			if page, err := t.child(directory, name); err == nil && !page.isDir() {
				return page, nil
			} else if err == nil {
				page.Close()
			}
		}
	}
	return nil, ErrNoFrontPage
}
