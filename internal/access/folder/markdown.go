package folder

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"

	"github.com/yuin/goldmark/v2/extension"
	"github.com/yuin/goldmark/v2/parser"
	"github.com/yuin/goldmark/v2/renderer/html"
	"github.com/yuin/goldmark/v2/util"
)

const (
	// maxMarkdown bounds the work that one request can ask for. Longer texts go out as they are.
	maxMarkdown = 1 << 20
	sourceQuery = "source"
)

func isMarkdown(name string) bool { return matchesAny([]string{"*.md", "*.markdown"}, name) }

// wantsPage tells a browser from a program that downloads, which gets the file as it is.
func wantsPage(r *http.Request) bool {
	return strings.Contains(r.Header.Get("Accept"), "text/html") && !r.URL.Query().Has(sourceQuery)
}

// markdownParser is CommonMark without HTML, so whatever a writer puts between angle brackets is shown:
// neither run nor dropped. It is made on first use, since most routers never need it.
var markdownParser = sync.OnceValue(func() parser.Parser {
	ids := parser.WithAutoHeadingID()
	return parser.New(
		parser.WithDefaultParsers(false), ids,
		parser.WithBlockParsers(
			util.Prioritized(parser.NewSetextHeadingParser(ids), 100),
			util.Prioritized(parser.NewThematicBreakParser(), 200),
			util.Prioritized(parser.NewListParser(), 300),
			util.Prioritized(parser.NewListItemParser(), 400),
			util.Prioritized(parser.NewCodeBlockParser(), 500),
			util.Prioritized(parser.NewATXHeadingParser(ids), 600),
			util.Prioritized(parser.NewFencedCodeBlockParser(), 700),
			util.Prioritized(parser.NewBlockquoteParser(), 800),
			util.Prioritized(parser.NewParagraphParser(), 1000),
		),
		parser.WithInlineParsers(
			util.Prioritized(parser.NewCodeSpanParser(), 100),
			util.Prioritized(parser.NewLinkParser(), 200),
			util.Prioritized(parser.NewAutoLinkParser(), 300),
			util.Prioritized(parser.NewEmphasisParser(), 500),
		),
		parser.WithParagraphTransformers(util.Prioritized(parser.LinkReferenceParagraphTransformer, 100)),
		parser.WithExtensions(extension.NewGFMParser(), extension.NewFootnoteParser()),
	)
})

var markdownRenderer = sync.OnceValue(func() html.Renderer {
	return html.New(html.WithExtensions(extension.NewGFMHTMLRenderer(), extension.NewFootnoteHTMLRenderer()))
})

// serveMarkdown reports whether it could make a page of the text.
func (h *Handler) serveMarkdown(w http.ResponseWriter, r *http.Request, file *item, content *version) bool {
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
	}
	return err == nil
}

func renderMarkdown(title string, source []byte) ([]byte, error) {
	source = bytes.TrimPrefix(source, []byte("\uFEFF"))
	page := newPage(title)
	page.WriteString("<main dir=auto>\n")
	err := markdownRenderer().Render(page, source, markdownParser().Parse(source))
	fmt.Fprintf(page, "</main>\n<footer><a href=\"?%s\">Plain text</a></footer>\n", sourceQuery)
	return page.Bytes(), err
}
