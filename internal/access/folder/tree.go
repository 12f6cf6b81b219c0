package folder

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"lanternwick.org/wick/internal/access/spelling"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
)

// A LeftOutError says why something in a published folder is not served.
type LeftOutError string

// The reasons, worded to head a list of names.
const (
	ErrHidden      LeftOutError = "hidden"
	ErrLeftover    LeftOutError = "left by an editor or the system"
	ErrBadLink     LeftOutError = "a symbolic link to something that is not published"
	ErrEndlessLink LeftOutError = "a symbolic link to a folder above it, which would make the site endless"
	ErrSpecial     LeftOutError = "neither a file nor a folder"
	ErrLongPath    LeftOutError = "its path in the folder has over 4,096 bytes"
	ErrUnreadable  LeftOutError = "cannot be read"
	ErrRoutersOwn  LeftOutError = "a router's directory, or a copy of one"
	ErrReceived    LeftOutError = "an inbox's folder, whose files are only for you"
	ErrHeldBack    LeftOutError = "held back, since it names an author or a place"
	ErrNamedLink   LeftOutError = "a symbolic link whose name has your account's full name"
	ErrOwnLink     LeftOutError = "it has a secret link to this site, which a revoked reader could keep; use addresses that begin with /"
	ErrNotCopied   LeftOutError = "not as it came from the site's other router"
	ErrNoFrontPage LeftOutError = "a folder whose front page cannot be shown, and which therefore shows no list either"
)

func (r LeftOutError) Error() string { return string(r) }

// Is makes ErrOwnLink and ErrNamedLink kinds of ErrHeldBack: the file is there, and readers and followers are to have it no longer.
func (r LeftOutError) Is(target error) bool {
	return (r == ErrOwnLink || r == ErrNamedLink) && target == ErrHeldBack
}

// tree is a published folder, for the length of one request. It alone decides what is published.
type tree struct {
	*os.Root        // confines every look-up, even if a link is swapped in meanwhile
	top      string // the root's path, without links
	start    string // the place of what was published: "." or, for one file, its name
	private  string
	host     *Handler
	errand   *errand
	// loads has what each directory that was looked into has for readers, by its place.
	loads  map[string]load
	veiled map[string]bool // see isVeiled
	// displaced are the mount points that show what the member no longer has there.
	displaced []string
	shunned   losses  // the places that it keeps away from, since they do not answer
	disks     records // at which a request takes turns
	alone     bool    // the errand ends with the tree
}

// An item is an open file or directory.
type item struct {
	*os.File
	stamp  disk.Stamp // of the open file, whatever has its name by now
	place  string     // its path from the top, without links
	links  int        // how many links to directories its name has led through
	errand *errand
}

func (i *item) ReadAt(p []byte, offset int64) (int, error) {
	defer i.errand.progress()
	return i.File.ReadAt(p, offset)
}

func (i *item) isDir() bool { return i.stamp.Type == fs.ModeDir }

// openTree is for work that no visitor starts. That takes no turn, and waits for the disk however long it takes.
func (h *Handler) openTree() (*tree, error) {
	e := h.newErrand()
	e.enter(nil)
	t, err := h.openTreeFor(e)
	if err != nil {
		e.leave(elsewhere)
		return nil, err
	}
	t.alone = true
	return t, nil
}

func (h *Handler) openTreeFor(e *errand) (*tree, error) {
	top, err := filepath.EvalSymlinks(h.Path)
	if err != nil {
		return nil, err
	}
	t := &tree{top: top, start: ".", host: h, errand: e}
	if h.OneFile {
		t.top, t.start = filepath.Dir(top), filepath.Base(top)
	}
	if h.Private != "" {
		if t.private, err = filepath.EvalSymlinks(h.Private); err != nil {
			return nil, err
		}
	}
	if t.displaced, err = disk.ProcessBinds.Displaced(top); err != nil {
		return nil, err
	}
	h.recall()
	t.Root, err = os.OpenRoot(t.top)
	return t, err
}

func (t *tree) Close() error {
	if t.alone {
		defer t.errand.leave(elsewhere)
	}
	t.host.tidy(t)
	return t.Root.Close()
}

// turnTo comes before a place is used, and waits for a turn at its disk.
func (t *tree) turnTo(place string) error {
	t.errand.turnTo(place)
	if len(t.disks.places) <= 1 {
		return nil
	}
	return t.errand.moveTo(t.disks.placeOf(slashed(place)))
}

// find opens what a clean path leads to, and returns that as the directories list it. Every step must be published,
// or a link to ".." would let visitors guess the folder's own name.
func (t *tree) find(name string) (_ *item, listed string, err error) {
	if t.host.OneFile {
		listed = filepath.Base(t.host.Path)
		if !sameName(name, listed) {
			return nil, "", fs.ErrNotExist
		}
		file, err := t.open(t.start)
		return file, listed, err
	}
	place, links, mayEnter := t.start, 0, true
	for step := range strings.FieldsFuncSeq(name, func(r rune) bool { return r == '/' }) {
		if !mayEnter {
			return nil, "", ErrEndlessLink
		}
		directory := place
		if place, step, err = t.step(directory, step); err != nil {
			return nil, "", err
		}
		links, mayEnter = linksAfter(links, directory, step, place)
		listed = path.Join(listed, step)
	}
	file, err := t.open(place)
	if err != nil {
		return nil, "", err
	} else if file.isDir() && !mayEnter {
		file.Close()
		return nil, "", ErrEndlessLink
	}
	file.links = links
	return file, listed, nil
}

// mostFolderLinks is how many links to directories a published path may lead through. Each multiplies the names that copies must keep.
const mostFolderLinks = 2

// linksAfter counts those links after one more step, by a name in a directory to a place. It reports whether a directory there is published
// under that path. Requests and walks both go by this, so that a list has every path that is served.
func linksAfter(links int, directory, name, place string) (_ int, published bool) {
	if place == filepath.Join(directory, name) {
		return links, true
	}
	return links + 1, links < mostFolderLinks && (!inside(directory, place) || links == 0 && place == directory)
}

// mostLinks is how many symbolic links Linux follows in one path.
const mostLinks = 40

// leadsTo returns the place that a clean URL path would lead to if all were there, or "" if that is not published.
func (t *tree) leadsTo(urlPath string) string {
	place, rest := ".", strings.Split(urlPath, "/")
	for links := 0; len(rest) > 0; {
		next := filepath.Join(place, rest[0])
		rest = rest[1:]
		if next == place {
			continue
		} else if !filepath.IsLocal(next) || leftOut(filepath.Base(next)) || t.turnTo(next) != nil {
			return ""
		}
		target, err := t.Readlink(next)
		if err != nil {
			place = next
			continue
		}
		if !filepath.IsAbs(target) {
			target = filepath.Join(t.top, place, target)
		}
		top := t.top
		if !inside(target, top) {
			top = t.host.Path
		}
		inner, err := filepath.Rel(top, target)
		links++
		if err != nil || links > mostLinks {
			return ""
		}
		place, rest = ".", append(strings.Split(slashed(inner), "/"), rest...)
	}
	return place
}

func (t *tree) child(directory, name string) (*item, error) {
	place, _, err := t.step(directory, name)
	if err != nil {
		return nil, err
	}
	return t.open(place)
}

// step returns the place that a name in a directory leads to, and the name that the directory lists.
func (t *tree) step(directory, name string) (place, listed string, _ error) {
	if err := judgeName(name); err != nil {
		return "", "", err
	}
	if err := t.turnTo(filepath.Join(directory, name)); err != nil {
		return "", "", err
	}
	defer t.errand.progress()
	spellings := &t.host.memory.spellings
	info, err := t.Lstat(filepath.Join(directory, name))
	if err == nil {
		name, err = spellings.Listed(t.Root, directory, name)
	} else if errors.Is(err, fs.ErrNotExist) && !isASCII(name) {
		if name, err = spellings.Respelled(t.Root, directory, name); err == nil {
			info, err = t.Lstat(filepath.Join(directory, name))
		}
	}
	if errors.Is(err, spelling.ErrAlias) {
		return "", "", ErrHidden
	} else if err = cmp.Or(err, t.judge(filepath.Join(directory, name))); err != nil {
		return "", "", err
	}
	// On Windows a link need not have the type of one.
	place = filepath.Join(directory, name)
	if info.Mode().Type() == fs.ModeSymlink && t.host.namesMember(place) {
		return "", "", ErrNamedLink
	}
	if info.Mode().Type() == fs.ModeSymlink && len(t.disks.places) > 1 {
		if err := t.turnTo(cmp.Or(filepath.FromSlash(t.leadsTo(slashed(place))), place)); err != nil {
			return "", "", err
		}
	}
	target, err := filepath.EvalSymlinks(filepath.Join(t.top, place))
	if errors.Is(err, syscall.ENAMETOOLONG) && info.Mode().Type()&^fs.ModeDir == 0 { // only the path from the system's root is too long
		return place, name, nil
	} else if err == nil && target != filepath.Join(t.top, place) {
		place, err = t.placeOf(target)
	}
	switch link := info.Mode().Type() == fs.ModeSymlink; {
	case err == nil:
		return place, name, nil
	case isFault(err) && (!link || !errors.Is(err, fs.ErrPermission)): // a link may lead anywhere
		return "", "", err
	case link:
		return "", "", ErrBadLink
	}
	return "", "", ErrHidden
}

// placeOf returns the place of a path without links, if every step to it is published.
func (t *tree) placeOf(target string) (place string, _ error) {
	inner, err := filepath.Rel(t.top, target)
	if inner == "." {
		return inner, nil
	} else if err != nil || !filepath.IsLocal(inner) {
		return "", ErrBadLink
	}
	place = "."
	for name := range strings.SplitSeq(inner, string(filepath.Separator)) {
		name, err := t.host.memory.spellings.Listed(t.Root, place, name)
		if err != nil || t.judge(filepath.Join(place, name)) != nil {
			return "", cmp.Or[error](err, ErrBadLink)
		}
		place = filepath.Join(place, name)
	}
	return place, nil
}

// isFault reports whether an error leaves open what is published: the system has failed, and not found nothing.
func isFault(err error) bool {
	_, ofSystem := errors.AsType[syscall.Errno](err)
	return ofSystem && !disk.Absent(err) || errors.Is(err, errChanged) || errors.Is(err, errStopped) || errors.Is(err, errStalled)
}

// mayPass is isFault, but takes what the router is not permitted to read for unpublished.
func mayPass(err error) bool { return isFault(err) && !errors.Is(err, fs.ErrPermission) }

func sameName(a, b string) bool { return norm.NFC.String(a) == norm.NFC.String(b) }

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf })
}

func (t *tree) open(place string) (*item, error) { return t.openFrom(t.Root, place, place) }

// openFrom opens a place by its name within a directory, which is the top or is known to be published.
func (t *tree) openFrom(root *os.Root, name, place string) (*item, error) {
	if err := t.turnTo(place); err != nil {
		return nil, err
	}
	defer t.errand.progress()
	if t.isDisplaced(place) {
		return nil, &LossError{slashed(place), Displaced}
	}
	if t.private != "" && inside(filepath.Join(t.top, place), t.private) {
		return nil, ErrRoutersOwn
	}
	if err := outsideRouters(root, name, root == t.Root); err != nil {
		return nil, err
	}
	// Opening a pipe or a device may already do something.
	if info, err := root.Stat(name); err != nil {
		return nil, err
	} else if !disk.IsFile(info) && !t.serves(info.Mode().Type()) {
		return nil, ErrSpecial
	}
	return t.openIn(root, name, place)
}

func (t *tree) isDisplaced(place string) bool {
	return slices.ContainsFunc(t.displaced, func(point string) bool { return inside(filepath.Join(t.top, place), point) })
}

// directoryFiles opens what is in a published directory, and spares each the way there. That way takes a call to the system for each parent.
type directoryFiles struct {
	tree  *tree
	place string
	root  *os.Root
}

func (d *directoryFiles) reach() (err error) {
	if d.root == nil {
		d.root, err = d.tree.OpenRoot(d.place)
	}
	return err
}

// open is for a plain file.
func (d *directoryFiles) open(name string) (*item, error) {
	t, place := d.tree, filepath.Join(d.place, name)
	if d.reach() != nil || t.isDisplaced(place) {
		return t.open(place)
	}
	defer t.errand.progress()
	return t.openIn(d.root, name, place)
}

// openOther is for anything but a link.
func (d *directoryFiles) openOther(name string) (*item, error) {
	if d.reach() != nil {
		return d.tree.open(filepath.Join(d.place, name))
	}
	return d.tree.openFrom(d.root, name, filepath.Join(d.place, name))
}

// enter opens a directory in this one, which is then closed until its next use. A walk thus holds few open, however deep it goes.
func (d *directoryFiles) enter(name string) (*item, *directoryFiles, error) {
	defer d.close()
	directory, err := d.openOther(name)
	inner := &directoryFiles{tree: d.tree, place: filepath.Join(d.place, name)}
	if err == nil && directory.isDir() && d.root != nil {
		inner.root, _ = d.root.OpenRoot(name) // or else it takes the long way
	}
	return directory, inner, err
}

func (d *directoryFiles) close() {
	if d.root != nil {
		d.root.Close()
		d.root = nil
	}
}

func (t *tree) openIn(root *os.Root, name, place string) (*item, error) {
	file, err := disk.OpenIn(root, name, os.O_RDONLY|syscall.O_NONBLOCK)
	if err != nil {
		return nil, err
	}
	stamp, err := disk.StampOf(file)
	if err != nil || !t.serves(stamp.Type) {
		return nil, errors.Join(cmp.Or[error](err, ErrSpecial), file.Close())
	}
	return &item{File: file, stamp: stamp, place: place, errand: t.errand}, nil
}

// outsideRouters fails if the way from a directory to a name leads through what checkMarks refuses. That directory itself counts if it is the top.
func outsideRouters(from *os.Root, name string, top bool) error {
	if top {
		if err := checkMarks(from, "."); err != nil || name == "." {
			return err
		}
	}
	steps, at := strings.Split(name, string(filepath.Separator)), from
	for i, step := range steps {
		err, last := checkMarks(at, step), i == len(steps)-1
		var next *os.Root
		if err == nil && !last {
			next, err = at.OpenRoot(step + string(filepath.Separator) + ".") // the dot keeps it from opening a pipe
		}
		if at != from {
			at.Close()
		}
		if at = next; err != nil {
			return err
		}
	}
	return nil
}

// checkMarks returns ErrRoutersOwn for a router's directory. It also knows a copy, as a member makes before
// an upgrade, by the two files that every one has. It returns ErrReceived for an inbox, open or closed.
func checkMarks(in *os.Root, name string) error {
	if _, err := in.Lstat(filepath.Join(name, home.InboxPlace)); !disk.Absent(err) {
		return cmp.Or[error](err, ErrReceived)
	}
	_, err := in.Lstat(filepath.Join(name, "identity.json"))
	if err == nil {
		_, err = in.Lstat(filepath.Join(name, "config.toml"))
	}
	if disk.Absent(err) {
		return nil
	}
	return cmp.Or[error](err, ErrRoutersOwn)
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
			} else if isFault(err) {
				return nil, err
			}
		}
	}
	return nil, ErrNoFrontPage
}
