package markdown

import (
	"bytes"
	"regexp"
	"sync"

	"github.com/yuin/goldmark/v2/ast"
	"github.com/yuin/goldmark/v2/parser"
	"github.com/yuin/goldmark/v2/text"
)

var commentStart, commentEnd = []byte("<!--"), []byte("-->")

// blockComments takes comments that have their lines to themselves. One that is never closed stays text.
type blockComments struct{ parser.BlockParser }

func (p blockComments) Open(parent ast.Node, reader text.Reader, context parser.Context) (ast.Node, parser.State) {
	if line, segment := reader.PeekLine(); bytes.HasPrefix(bytes.TrimSpace(line), commentStart) {
		inside, after, closed := bytes.Cut(reader.Source()[segment.Start:], commentEnd)
		spend(context, len(inside)>>10)
		if rest, _, _ := bytes.Cut(after, []byte("\n")); closed && len(bytes.TrimSpace(rest)) == 0 {
			return p.BlockParser.Open(parent, reader, context)
		}
	}
	return nil, parser.NoChildren
}

// emptyAnchor is how writers give a place a name of their own to link to.
var emptyAnchor = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`\A<a (?:name|id)=["']?([^"'<>\s]+)["']? ?(?:/>|></a>)`)
})

// hiddenTags takes comments within a paragraph, and anchors.
type hiddenTags struct{ parser.InlineParser }

func (p hiddenTags) Parse(parent ast.Node, reader text.Reader, context parser.Context) ast.Node {
	line, _ := reader.PeekLine()
	if match := emptyAnchor().FindSubmatch(line[:min(len(line), 256)]); match != nil {
		reader.Advance(len(match[0]))
		anchor := ast.NewLink(plain("#"))
		setID(anchor, string(match[1]))
		return anchor
	}
	if bytes.HasPrefix(line, commentStart) && p.InlineParser.Parse(parent, reader, context) != nil {
		return ast.NewText(plain(""))
	}
	return nil
}
