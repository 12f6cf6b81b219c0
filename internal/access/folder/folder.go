// Package folder publishes a directory over HTTP and tells visitors nothing about the machine it is on:
// no host name, path, clock, time zone, file time or software name.
package folder

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

const indexPage = "index.html"

// Handler serves the files under Dir, read-only. Names that start with a dot are hidden, and a symbolic link
// is followed only to something that is published anyway.
type Handler struct {
	Dir string
	// TagKey keeps file times out of entity tags. It must be secret, and must outlive restarts for
	// interrupted downloads to resume.
	TagKey []byte
}

func (h Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header()["Date"] = nil // a clock's error is a fingerprint
	w.Header().Set("X-Content-Type-Options", "nosniff")
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		w.Header().Set("Allow", "GET, HEAD")
		http.Error(w, "This site is read-only.", http.StatusMethodNotAllowed)
		return
	}
	name := path.Clean("/" + r.URL.Path)
	file, info, err := h.open(name)
	if err != nil {
		// One answer for every cause: errors name paths, and a different status would show that a hidden file exists.
		http.Error(w, "Not found.", http.StatusNotFound)
		return
	}
	defer file.Close()
	switch {
	case !info.IsDir():
		h.serveFile(w, r, name, file, info)
	case name != "/" && !strings.HasSuffix(r.URL.Path, "/"):
		w.Header().Set("Location", (&url.URL{Path: name + "/", RawQuery: r.URL.RawQuery}).String())
		w.WriteHeader(http.StatusMovedPermanently)
	default:
		h.serveDirectory(w, r, name, file)
	}
}

func (h Handler) serveDirectory(w http.ResponseWriter, r *http.Request, name string, directory *os.File) {
	if index, info, err := h.open(path.Join(name, indexPage)); err == nil {
		defer index.Close()
		if !info.IsDir() {
			h.serveFile(w, r, path.Join(name, indexPage), index, info)
			return
		}
	}
	h.serveListing(w, name, directory)
}

func (h Handler) serveFile(w http.ResponseWriter, r *http.Request, name string, file *os.File, info fs.FileInfo) {
	tag := hmac.New(sha256.New, h.TagKey)
	fmt.Fprintf(tag, "%d %d %s", info.Size(), info.ModTime().UnixNano(), name)
	w.Header().Set("ETag", `"`+hex.EncodeToString(tag.Sum(nil)[:12])+`"`)
	// An empty name makes ServeContent judge an unknown type by content, not by this machine's tables.
	if kind, known := contentTypes[strings.ToLower(path.Ext(name))]; known {
		w.Header().Set("Content-Type", kind)
	}
	http.ServeContent(w, r, "", time.Time{}, file)
}

// open opens a published file or directory, given its clean URL path.
func (h Handler) open(name string) (*os.File, fs.FileInfo, error) {
	if hidden(name) {
		return nil, nil, fs.ErrNotExist
	}
	top, err := filepath.EvalSymlinks(h.Dir)
	if err != nil {
		return nil, nil, err
	}
	// The root confines every look-up, even if a link is swapped in meanwhile.
	root, err := os.OpenRoot(top)
	if err != nil {
		return nil, nil, err
	}
	defer root.Close()
	info, err := root.Stat("." + name)
	if err != nil {
		return nil, nil, err
	}
	target, err := filepath.EvalSymlinks(filepath.Join(top, filepath.FromSlash(name)))
	if err == nil {
		target, err = filepath.Rel(top, target)
	}
	if err != nil || target != "." && hidden("/"+filepath.ToSlash(target)) || !info.IsDir() && !info.Mode().IsRegular() {
		return nil, nil, fs.ErrNotExist
	}
	file, err := root.OpenFile(target, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	return file, info, err
}

func hidden(name string) bool { return strings.Contains(name, "/.") }
