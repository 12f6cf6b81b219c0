package folder

import (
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

func isMarkdown(name string) bool { return matchesAny([]string{"*.md", "*.markdown"}, name) }

// wantsPage tells a browser from a program that downloads, which gets the file as it is.
func wantsPage(r *http.Request) bool {
	return strings.Contains(r.Header.Get("Accept"), "text/html") && !r.URL.Query().Has(sourceQuery)
}

// serveMarkdown reports whether it could make a page of the text. One that is too long or costly goes out as it is.
func (h *Handler) serveMarkdown(w http.ResponseWriter, r *http.Request, file *item, content *version) bool {
	if failed, costly := h.tooCostly.Load(content.sum); costly && time.Since(failed.(time.Time)) < costlyFor || !content.utf8 || content.size > markdown.MaxSize {
		return false
	}
	page, done, err := h.share("markdown "+content.sum.String()+file.name, func() ([]byte, error) {
		source, err := io.ReadAll(content.reader())
		if err != nil {
			return nil, err
		}
		return renderMarkdown(file.name, source)
	})
	defer done()
	if err == nil {
		h.servePage(w, r, page)
	} else if errors.Is(err, markdown.ErrTooCostly) {
		h.tooCostly.Store(content.sum, time.Now())
	}
	return err == nil
}

func renderMarkdown(title string, source []byte) ([]byte, error) {
	page := newPage(title)
	page.WriteString("<main dir=auto>\n")
	err := markdown.Render(page, source)
	fmt.Fprintf(page, "</main>\n<footer><a href=\"?%s\">Plain text</a></footer>\n", sourceQuery)
	return page.Bytes(), err
}
