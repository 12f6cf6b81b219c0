// Package markdown turns a writer's text into HTML that runs nothing, at a bounded cost.
package markdown

import (
	"bytes"
	"sync"

	"github.com/yuin/goldmark/v2/ast"
	"github.com/yuin/goldmark/v2/extension"
	"github.com/yuin/goldmark/v2/parser"
	"github.com/yuin/goldmark/v2/renderer/html"
	"github.com/yuin/goldmark/v2/util"

	"lanternwick.org/wick/internal/access/metadata"
)

// MaxSize is that of the longest text that is made a page.
const MaxSize = 1 << 20

// textParser is CommonMark without HTML, so whatever a writer puts between angle brackets is shown: neither run nor
// dropped. Only comments and anchors are hidden, as editors hide them. It is made on first use, since most routers
// never need it.
var textParser = sync.OnceValue(func() parser.Parser {
	return parser.New(
		parser.WithDefaultParsers(false),
		parser.WithBlockParsers(
			util.Prioritized[parser.BlockParser](blockMeter{parser.NewParagraphParser()}, 0),
			util.Prioritized(parser.NewSetextHeadingParser(), 100),
			util.Prioritized(parser.NewThematicBreakParser(), 200),
			util.Prioritized(parser.NewListParser(), 300),
			util.Prioritized(parser.NewListItemParser(), 400),
			util.Prioritized(parser.NewCodeBlockParser(), 500),
			util.Prioritized(parser.NewATXHeadingParser(), 600),
			util.Prioritized(parser.NewFencedCodeBlockParser(), 700),
			util.Prioritized(parser.NewBlockquoteParser(), 800),
			util.Prioritized[parser.BlockParser](blockComments{parser.NewHTMLBlockParser()}, 900),
			util.Prioritized(parser.NewParagraphParser(), 1000),
		),
		parser.WithInlineParsers(
			util.Prioritized[parser.InlineParser](inlineMeter{}, -1),
			util.Prioritized[parser.InlineParser](searchMeter{parser.NewCodeSpanParser()}, 100),
			util.Prioritized(parser.NewLinkParser(), 200),
			util.Prioritized(parser.NewAutoLinkParser(), 300),
			util.Prioritized[parser.InlineParser](hiddenTags{searchMeter{parser.NewRawHTMLParser()}}, 400),
			util.Prioritized(parser.NewEmphasisParser(), 500),
		),
		parser.WithParagraphTransformers(
			util.Prioritized[parser.ParagraphTransformer](tableMeter{}, 0),
			util.Prioritized(parser.LinkReferenceParagraphTransformer, 100),
		),
		parser.WithExtensions(extension.NewGFMParser(), extension.NewFootnoteParser()),
	)
})

var renderer = sync.OnceValue(func() html.Renderer {
	return html.New(html.WithExtensions(extension.NewGFMHTMLRenderer(), extension.NewFootnoteHTMLRenderer()))
})

// rendering lets the budget hold for the whole router.
var rendering sync.Mutex

// Render appends a text's HTML to page, without its front matter. It fails with ErrTooCostly, and never panics.
func Render(page *bytes.Buffer, source []byte) error {
	_, source = split(source)
	return parse(source, func(document ast.Node) error { return renderer().Render(limitedPage{page}, source, document) })
}

// split returns a text's front matter and the rest, with Unix's line ends.
func split(source []byte) (matter, rest []byte) {
	source = bytes.ReplaceAll(bytes.TrimPrefix(source, []byte("\uFEFF")), []byte("\r\n"), []byte("\n"))
	return metadata.FrontMatter(bytes.ReplaceAll(source, []byte("\r"), []byte("\n")))
}

func parse(source []byte, use func(document ast.Node) error) (err error) {
	rendering.Lock()
	defer rendering.Unlock()
	defer func() {
		if recover() != nil { // the parser has no other way to be stopped
			err = ErrTooCostly
		}
	}()
	context, budget := parser.NewContext(), newBudget(source)
	context.Set(budgetKey, budget)
	document := textParser().Parse(source, parser.WithContext(context))
	linkHeadings(document, source)
	return use(document)
}
