// Package folder publishes a directory or one file over HTTP, and tells visitors nothing about the machine it is on:
// no host name, path, clock, time zone, file time or software name.
package folder

import (
	"mime"
	"net"
	"net/http"
	"net/url"
	"path"
	"path/filepath"
	"strings"

	"lanternwick.org/wick/internal/access/relay"
)

// Handler serves what is published under Path, read-only.
type Handler struct {
	Path string
	// OneFile says that Path is a file. It is never guessed, so that a folder put in its place stays private.
	OneFile bool
	// Private is a directory that is never served, wherever links and renames put it.
	Private string
	// TagKey keeps file times out of entity tags. It must be secret, and must outlive restarts for
	// interrupted downloads to resume.
	TagKey []byte
}

// Serve answers one visitor's requests, and returns once it has closed conn.
func (h Handler) Serve(conn net.Conn) { relay.ServeVisitor(conn, h) }

func (h Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("X-Content-Type-Options", "nosniff")
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		w.Header().Set("Allow", "GET, HEAD")
		http.Error(w, "This site is read-only.", http.StatusMethodNotAllowed)
		return
	}
	t, err := h.openTree()
	if err != nil {
		http.Error(w, "This site is not available just now.", http.StatusServiceUnavailable)
		return
	}
	defer t.Close()
	name := path.Clean("/" + r.URL.Path)
	if h.OneFile {
		h.serveOneFile(w, r, t, name)
		return
	}
	found, err := t.find(name)
	if err != nil {
		notFound(w)
		return
	}
	defer found.Close()
	switch {
	case !found.info.IsDir():
		h.serveFile(w, r, found, wantsPage(r))
	case name != "/" && !strings.HasSuffix(r.URL.Path, "/"):
		w.Header().Set("Location", (&url.URL{Path: name + "/", RawQuery: r.URL.RawQuery}).String())
		w.WriteHeader(http.StatusMovedPermanently)
	default:
		h.serveDirectory(w, r, t, name, found)
	}
}

// notFound is the one answer for every cause: errors name paths, and another status would show that a hidden file exists.
func notFound(w http.ResponseWriter) { http.Error(w, "Not found.", http.StatusNotFound) }

// Check returns the reason why nothing can be served, if there is one.
func (h Handler) Check() error {
	t, err := h.openTree()
	if err != nil {
		return err
	}
	defer t.Close()
	top, err := t.open(t.start, "")
	if err != nil {
		return err
	}
	return top.Close()
}

func (h Handler) serveOneFile(w http.ResponseWriter, r *http.Request, t *tree, name string) {
	own := filepath.Base(h.Path)
	file, err := t.open(t.start, own)
	if err != nil {
		notFound(w)
		return
	}
	defer file.Close()
	if name != "/" && !sameName(name[1:], own) {
		notFound(w)
		return
	}
	w.Header().Set("Content-Disposition", mime.FormatMediaType("inline", map[string]string{"filename": own}))
	h.serveFile(w, r, file, wantsPage(r))
}

func (h Handler) serveDirectory(w http.ResponseWriter, r *http.Request, t *tree, name string, directory *item) {
	front, err := t.child(directory.place, frontPages[0])
	if err != nil || front.info.IsDir() {
		if err == nil {
			front.Close()
		}
		entries, err := directory.ReadDir(-1)
		if err != nil {
			notFound(w)
			return
		}
		if !hasFrontPage(entries) {
			h.serveListing(w, r, name, t.list(directory.place, entries))
			return
		}
		if front, err = t.frontPage(directory.place, entries); err != nil {
			notFound(w)
			return
		}
	}
	defer front.Close()
	h.serveFile(w, r, front, !r.URL.Query().Has(sourceQuery))
}

func (h Handler) serveFile(w http.ResponseWriter, r *http.Request, file *item, asPage bool) {
	content, err := readVersion(file)
	if err != nil {
		notFound(w)
		return
	}
	if isMarkdown(file.name) {
		w.Header().Set("Vary", "Accept")
		if asPage && content.utf8 && content.size <= maxMarkdown {
			h.serveMarkdown(w, r, file.name, content)
			return
		}
	}
	w.Header().Set("Content-Type", contentType(file.name, content))
	h.send(w, r, content.sum, content.reader())
}
