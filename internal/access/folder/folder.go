// Package folder publishes a directory or one file over HTTP, and tells visitors nothing about the machine it is on:
// no host name, path, clock, time zone, file time or software name.
package folder

import (
	"cmp"
	"errors"
	"io/fs"
	"mime"
	"net"
	"net/http"
	"net/url"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/relay"
	"lanternwick.org/wick/internal/disk"
)

// Handler serves what is published under Path, read-only. It remembers what it has read, and must not be copied.
type Handler struct {
	Path string
	// OneFile says that Path is a file. It is never guessed, so that a folder put in its place stays private.
	OneFile bool
	// Private is the router's directory. It is never served, wherever links and renames put it.
	Private string
	// TagKey makes entity tags of the content's hashes. Every holder of a site has the same.
	TagKey []byte
	// Listed lets visitors have the list of all files even where a front page stands in place of one.
	Listed bool
	// Allowed reports whether the member has agreed to publish a file that names an author or a place. The file has
	// a place in the folder and a size, and is says whether it has a sum. If Allowed is nil, all such files are held back.
	Allowed func(place string, size int64, is func(filelist.Sum) bool) bool
	// Copy is set if the folder is a copy of another holder's. Then just what came from there is served, and all of that.
	Copy Copy
	// Editions numbers the lists. If it is nil they have no order.
	Editions Editions
	// Stock is the file in which it remembers what the folder has had. Without one, it takes whatever is gone for deleted.
	Stock string
	// Admit, if it is set, is asked before each request opens anything. An error turns the request away.
	Admit func() error
	// Stop ends the work in the background when it is closed.
	Stop <-chan struct{}

	errands    errands
	checks     singleflight.Group
	checking   atomic.Bool
	inode      atomic.Uint64
	judging    turns[string, struct{}] // by place
	memory     memory
	stock      stock
	fronts     fronts
	digests    digests
	hashing    hashing
	ordering   sync.Mutex                // of lists, for Editions
	shortfall  atomic.Pointer[shortfall] // of the last list
	stuckWalks atomic.Int32
	bodies     turns[string, madeBody]
	tooCostly  sync.Map      // by a text's sum, when it could not be made a page
	hashWait   time.Duration // for tests
}

// A Copy knows which files came from a site. Its places have slashes, and a folder's ends in one.
type Copy interface {
	// Has is like Handler.Allowed.
	Has(place string, size int64, is func(filelist.Sum) bool) bool
	// SumAt returns a file's sum if it has not changed since it came, or else zero.
	SumAt(place string, stamp disk.Stamp) filelist.Sum
	// Came reports whether a file has come from the site, which has not dropped it since.
	Came(place string) bool
	// Outdated reports whether readers must not get what the copy has or lacks at a place. The place "" stands for any.
	Outdated(place string) bool
	// In returns the entries that the site has directly in a folder, whose name has no final slash. The top is ".".
	In(folder string) []filelist.Entry
	// Check fails if the folder has no copy, as when its disk is not mounted.
	Check() error
	// Listed returns the list that it is following, whether or not its files have come. That changes only with Edition.
	Listed() (entries []filelist.Entry, known bool)
	Edition() string
}

func (h *Handler) patience() time.Duration { return cmp.Or(h.hashWait, hashWait) }

// Serve answers one visitor's requests, and returns once it has closed conn.
func (h *Handler) Serve(conn net.Conn) { relay.ServeVisitor(conn, h) }

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) { h.serve(w, r, false) }

// ServeHolder answers another holder of the site, which gets the list even if visitors do not.
func (h *Handler) ServeHolder(w http.ResponseWriter, r *http.Request) { h.serve(w, r, true) }

func (h *Handler) serve(w http.ResponseWriter, r *http.Request, holder bool) {
	h.inTurn(w, holder, func(w http.ResponseWriter, e *errand) { h.answer(w, r, e, holder) })
}

func (h *Handler) answer(w http.ResponseWriter, r *http.Request, e *errand, holder bool) {
	w.Header().Set("X-Content-Type-Options", "nosniff")
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		w.Header().Set("Allow", "GET, HEAD")
		http.Error(w, "This site is read-only.", http.StatusMethodNotAllowed)
		return
	}
	if h.Admit != nil && h.Admit() != nil {
		unavailable(w)
		return
	}
	if r.URL.Path == filelist.ListPath && !holder && h.outdated("") {
		catchingUp(w)
		return
	} else if r.URL.Path == filelist.ListPath {
		h.serveList(w, r, e, holder)
		return
	}
	missing, shunned := unavailable, losses(nil)
	if short := h.shortfall.Load(); holder && short != nil && short.carried {
		missing, shunned = outOfReach, h.stalls()
	}
	if shunned.cover(".") {
		missing(w)
		return
	}
	t, err := h.openTreeFor(e)
	if err != nil {
		missing(w)
		return
	}
	defer t.Close()
	name, part := strings.CutPrefix(r.URL.Path, filelist.PartPrefix)
	name, whole := strings.CutPrefix(name, filelist.WholePrefix)
	if after := r.Header.Get(filelist.EditionHeader); after != "" {
		if _, ok := h.edition(w, e, after, ""); !ok {
			return
		}
	}
	name = path.Clean("/" + name)
	if shunned.cover(path.Join(".", name)) || h.checkFootings(t, name) != nil {
		missing(w)
		return
	}
	found, err := h.find(t, name)
	if err != nil && (h.misses(name, err) || h.missesTarget(t, name)) {
		missing(w)
		return
	} else if err != nil {
		refuse(w, err)
		return
	}
	defer found.Close()
	switch target := path.Clean("/" + slashed(found.place)); {
	case target != name && h.checkFootings(t, target) != nil:
		missing(w)
	case (part || whole) && found.isDir():
		notFound(w)
	case part:
		h.servePart(w, r, found)
	case whole && holder && h.isCarried(name[1:], slashed(found.place)): // no hash would tell a backup's version from a later one
		outOfReach(w)
	case whole:
		h.serveWhole(w, r, found, holder)
	case h.isWithheldFront(found):
		notFound(w)
	case !found.isDir():
		h.serveFile(w, r, found, wantsPage(r))
	case name != "/" && !strings.HasSuffix(r.URL.Path, "/"):
		w.Header().Set("Location", (&url.URL{Path: name + "/", RawQuery: r.URL.RawQuery}).String())
		w.WriteHeader(http.StatusMovedPermanently)
	default:
		h.serveDirectory(w, r, t, name, found)
	}
}

func (h *Handler) outdated(place string) bool { return h.Copy != nil && h.Copy.Outdated(place) }

func catchingUp(w http.ResponseWriter) {
	http.Error(w, "This holder is catching up.", http.StatusTooEarly)
}

func (h *Handler) find(t *tree, name string) (*item, error) {
	if !h.OneFile {
		return t.find(name)
	}
	own := filepath.Base(h.Path)
	if name != "/" && !sameName(name[1:], own) {
		return nil, fs.ErrNotExist
	}
	return t.open(t.start, own)
}

func unavailable(w http.ResponseWriter) {
	http.Error(w, "This site is not available just now.", http.StatusServiceUnavailable)
}

// outOfReach lets another holder go on with the other files.
func outOfReach(w http.ResponseWriter) {
	http.Error(w, "This file is out of reach just now.", http.StatusFailedDependency)
}

// refuse answers for a file that could not be had. Readers take "not found" as final, so a fault does not give that.
func refuse(w http.ResponseWriter, err error) {
	if mayPass(err) {
		unavailable(w)
	} else {
		notFound(w)
	}
}

// notFound is the one answer for all that is not published: errors name paths, and another status would show that a hidden file exists.
func notFound(w http.ResponseWriter) { http.Error(w, "Not found.", http.StatusNotFound) }

// Check returns the reason why nothing can be served, if there is one. Callers share a check, and a stalled disk fails it.
func (h *Handler) Check() error {
	_, err, _ := h.checks.Do("", func() (any, error) {
		if h.checking.Swap(true) { // the last one was given up, and has still not ended
			return nil, errStalled
		}
		e := h.newErrand(false)
		return nil, e.attend(func() error {
			defer h.checking.Store(false)
			return h.check(e)
		})
	})
	return err
}

func (h *Handler) check(e *errand) (err error) {
	defer func() { h.noteGone(err) }()
	t, err := h.openTreeFor(e)
	if err != nil {
		return err
	}
	defer t.Close()
	top, err := t.open(t.start, "")
	if err != nil {
		return err
	}
	h.inode.Store(top.stamp.File)
	return cmp.Or(top.Close(), h.checkFootings(t, "/"))
}

// Inode returns that of what the last Check found at the path.
func (h *Handler) Inode() uint64 { return h.inode.Load() }

func (h *Handler) serveDirectory(w http.ResponseWriter, r *http.Request, t *tree, name string, directory *item) {
	front, err := t.child(directory.place, frontPages[0])
	if mayPass(err) || err != nil && h.misses(path.Join(slashed(directory.place), frontPages[0]), err) {
		unavailable(w)
		return
	} else if err != nil || front.isDir() {
		if err == nil {
			front.Close()
		}
		var names []string
		page, done, err := h.share(t.errand, "listing "+name, func() (_ []byte, err error) {
			if names, err = directory.Readdirnames(-1); err != nil {
				return nil, err
			} else if h.isFronted(directory, names) {
				return nil, errNotListed
			}
			return h.listing(t, name, directory, names)
		})
		defer done()
		if err == nil {
			h.servePage(w, r, page)
			return
		}
		if errors.Is(err, errNotListed) {
			front, err = t.frontPage(directory.place, names)
		}
		if err != nil && h.missesFront(directory, names, err) {
			unavailable(w)
			return
		} else if err != nil {
			refuse(w, err)
			return
		}
	}
	defer front.Close()
	h.serveFile(w, r, front, !r.URL.Query().Has(sourceQuery))
}

func (h *Handler) serveFile(w http.ResponseWriter, r *http.Request, file *item, asPage bool) {
	if h.outdated(slashed(file.place)) {
		unavailable(w)
		return
	}
	patience := h.patience()
	if isConditional(r) {
		patience = hashWaitToCompare
	}
	content, err := h.version(r.Context(), file, patience)
	if err != nil && h.misses(slashed(file.place), err) {
		unavailable(w)
		return
	} else if err != nil {
		refuse(w, err)
		return
	}
	if h.OneFile {
		w.Header().Set("Content-Disposition", mime.FormatMediaType("inline", map[string]string{"filename": file.name}))
	}
	if isMarkdown(file.name) {
		w.Header().Set("Vary", "Accept")
		if asPage && h.serveMarkdown(w, r, file, content) {
			return
		}
	}
	w.Header().Set("Content-Type", contentType(file.name, content))
	h.send(w, r, content.sum, content.reader())
}
