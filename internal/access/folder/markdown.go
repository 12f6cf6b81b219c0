package folder

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/util"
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

// markdown knows no HTML, so whatever a writer puts between angle brackets is shown: neither run nor dropped.
var markdown = sync.OnceValue(func() goldmark.Markdown {
	without := func(parsers []util.PrioritizedValue, unwanted any) []util.PrioritizedValue {
		return slices.DeleteFunc(parsers, func(p util.PrioritizedValue) bool { return reflect.TypeOf(p.Value) == reflect.TypeOf(unwanted) })
	}
	return goldmark.New(goldmark.WithParser(parser.NewParser(
		parser.WithBlockParsers(without(parser.DefaultBlockParsers(), parser.NewHTMLBlockParser())...),
		parser.WithInlineParsers(without(parser.DefaultInlineParsers(), parser.NewRawHTMLParser())...),
		parser.WithParagraphTransformers(parser.DefaultParagraphTransformers()...),
		parser.WithAutoHeadingID(),
	)), goldmark.WithExtensions(extension.GFM, extension.Footnote))
})

func (h Handler) serveMarkdown(w http.ResponseWriter, r *http.Request, name string, content *version) {
	page := bytes.NewBufferString("<main dir=auto>\n")
	source, err := io.ReadAll(content.reader())
	if err == nil {
		err = markdown().Convert(bytes.TrimPrefix(source, []byte("\uFEFF")), page)
	}
	if err != nil {
		http.Error(w, "This page is being changed. Try again.", http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintf(page, "</main>\n<footer><a href=\"?%s\">Plain text</a></footer>\n", sourceQuery)
	h.servePage(w, r, name, page.Bytes())
}
