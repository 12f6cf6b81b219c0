package folder

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/markdown"
)

const (
	sourceQuery = "source"
	// costlyFor is how long a text that failed is not tried again. The router may only have been short of time.
	costlyFor = 5 * time.Minute
)

// rendering keeps the texts that wait to be made pages out of memory.
var rendering = make(chan struct{}, 1)

func isMarkdown(name string) bool { return matchesAny([]string{"*.md", "*.markdown"}, name) }

// wantsPage tells a browser from a program that downloads, which gets the file as it is.
func wantsPage(r *http.Request) bool {
	return strings.Contains(r.Header.Get("Accept"), "text/html") && !r.URL.Query().Has(sourceQuery)
}

// serveMarkdown reports whether it could make a page of the text. One that is too long or costly goes out as it is.
func (v *view) serveMarkdown(w http.ResponseWriter, r *http.Request, file *content) bool {
	if v.isTooCostly(file) || !file.utf8 || file.size > markdown.MaxSize {
		return false
	}
	isFront := v.OneFile || r.URL.Path == "/"
	page, done, err := v.share(v.errand, fmt.Sprint("markdown ", file.sum, isFront, file.name), func() (page []byte, err error) {
		if v.isTooCostly(file) { // as the request before this one has found
			return nil, markdown.ErrTooCostly
		}
		giveBack, err := v.errand.borrow(rendering)
		if err != nil {
			return nil, err
		}
		defer giveBack()
		source, err := io.ReadAll(file.reader())
		if err != nil {
			return nil, err
		}
		v.errand.aside(elsewhere, func() { page, err = renderMarkdown(file.name, source, isFront) })
		if errors.Is(err, markdown.ErrTooCostly) {
			v.tooCostly.Store(file.sum, time.Now())
		}
		return page, err
	})
	defer done()
	if err == nil {
		v.servePage(w, r, page)
	}
	return err == nil
}

func (h *Handler) isTooCostly(file *content) bool {
	failed, costly := h.tooCostly.Load(file.sum)
	return costly && time.Since(failed.(time.Time)) < costlyFor
}

func renderMarkdown(name string, source []byte, isFront bool) ([]byte, error) {
	page := newPage(cmp.Or(markdown.Title(source), titleAfter(name)), isFront)
	page.WriteString("<main dir=auto>\n")
	err := markdown.Render(page, source)
	fmt.Fprintf(page, "</main>\n<footer><a href=\"?%s\">Plain text</a></footer>\n", sourceQuery)
	return page.Bytes(), err
}
