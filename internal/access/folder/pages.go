package folder

import (
	"errors"
	"io/fs"
	"mime"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/core/edition"
)

// servePath answers a request for a file or a directory.
func (v *view) servePath(w http.ResponseWriter, r *http.Request, name string) {
	t, err := v.resolve(name, v.patienceFor(r))
	if (errors.Is(err, errUnsure) || t.content == aDirectory) && v.awaitConfirmed() {
		t.close()
		t, err = v.resolve(name, v.patienceFor(r))
	}
	if errors.Is(err, fs.ErrNotExist) && v.serveWithEnding(w, r, name) {
		return
	} else if err != nil {
		v.refuse(w, err)
		return
	}
	defer t.close()
	switch {
	case t.content.IsFile():
		v.serveFile(w, r, t, wantsPage(r))
	case name == "" || strings.HasSuffix(r.URL.Path, "/"):
		v.serveDirectory(w, r, t, name)
	case !v.serveWithEnding(w, r, name):
		redirect(w, r, "/"+name+"/")
	}
}

func redirect(w http.ResponseWriter, r *http.Request, to string) {
	w.Header().Set("Location", (&url.URL{Path: to, RawQuery: r.URL.RawQuery}).String())
	w.Header().Set("Cache-Control", "no-cache") // a page and a directory may change places
	w.WriteHeader(http.StatusMovedPermanently)
}

// serveWithEnding answers /about with about.html, and leads /about/ there, as the usual hosts of static sites do. It reports whether it has answered.
func (v *view) serveWithEnding(w http.ResponseWriter, r *http.Request, name string) bool {
	slashed := strings.HasSuffix(r.URL.Path, "/")
	namesFront := name == "" || slashed && path.Base(name) == "index" // no generator writes such a link
	switch {
	case v.peer, v.OneFile, namesFront, strings.HasSuffix(name, ".html"):
		return false
	case !v.learnOf(name + ".html"):
		unavailable(w)
		return true
	case !slashed:
		return v.serveFront(w, r, name+".html")
	}
	page, err := v.resolve(name+".html", 0)
	defer page.close()
	found := err == nil && page.content.IsFile()
	if found { // its links start from the directory above
		redirect(w, r, "/"+name)
	}
	return found
}

// awaitConfirmed reports whether the view was of an old disk, and has since learned what the followers have.
func (v *view) awaitConfirmed() bool {
	if v.peer || !v.holder.Unconfirmed() {
		return false
	}
	v.errand.aside(elsewhere, func() { v.site().AwaitConfirmed(v.ctx) })
	if v.site().Holder().Unconfirmed() {
		return false
	}
	v.refresh()
	return true
}

func (v *view) patienceFor(r *http.Request) time.Duration {
	if isConditional(r) {
		return hashWaitToCompare
	}
	return v.patience()
}

var errFronted = errors.New("a front page stands in place of a list")

func (v *view) serveDirectory(w http.ResponseWriter, r *http.Request, directory target, asked string) {
	if v.serveFront(w, r, path.Join(directory.name, frontPages[0])) {
		return
	}
	var children []edition.Found
	page, done, err := v.share(v.errand, "listing "+directory.name, func() (_ []byte, err error) {
		var fronted bool
		switch children, fronted, err = v.children(directory); {
		case err != nil:
			return nil, err
		case fronted:
			return nil, errFronted
		case !v.holder.Serving():
			return nil, errUnsure
		case !v.lists():
			return nil, fs.ErrNotExist
		}
		return listing(path.Join("/", directory.name), children, v.titlesOf(entriesOf(children))), nil
	})
	defer done()
	switch {
	case err == nil:
		v.servePage(w, r, page)
		return
	case errors.Is(err, fs.ErrNotExist) && v.serveWithEnding(w, r, asked):
		return
	case !errors.Is(err, errFronted):
		v.refuse(w, err)
		return
	}
	for _, wanted := range frontPages {
		for _, child := range slices.Backward(children) { // lower case first
			if strings.EqualFold(path.Base(child.Name), wanted) && v.serveFront(w, r, strings.TrimSuffix(child.Name, "/")) {
				return
			}
		}
	}
	notFound(w)
}

// serveFront reports whether it has answered, which it does unless there surely is no such page.
func (v *view) serveFront(w http.ResponseWriter, r *http.Request, name string) bool {
	front, err := v.resolve(name, v.patienceFor(r))
	defer front.close()
	switch {
	case errors.Is(err, fs.ErrNotExist), err == nil && !front.content.IsFile():
		return false
	case errors.Is(err, errAway) && v.site().Followed(): // the edition has none
		return false
	case errors.Is(err, errUnsure) && len(v.holder.Edition().At(v.pathOf(name))) == 0: // a holder that is behind may have another
		return false
	case err != nil:
		v.refuse(w, err)
	default:
		v.serveFile(w, r, front, !r.URL.Query().Has(sourceQuery))
	}
	return true
}

func (v *view) serveFile(w http.ResponseWriter, r *http.Request, t target, asPage bool) {
	file, err := v.openPage(t)
	if errors.Is(err, ErrReplaced) && v.replaced < mostReplaced {
		v.replaced++
		v.refresh()
		v.servePath(w, r, path.Clean("/" + r.URL.Path)[1:])
		return
	} else if err != nil {
		v.refuse(w, err)
		return
	}
	defer file.close()
	if v.OneFile {
		w.Header().Set("Content-Disposition", mime.FormatMediaType("inline", map[string]string{"filename": file.name}))
	}
	if isMarkdown(file.name) {
		w.Header().Set("Vary", "Accept")
		if asPage && v.serveMarkdown(w, r, file) {
			return
		}
	}
	w.Header().Set("Content-Type", contentType(file.name, file))
	v.sendFile(w, r, file)
}
