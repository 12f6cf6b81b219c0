package markdown

import (
	"bytes"
	"regexp"
	"strings"
	"sync"

	"github.com/yuin/goldmark/v2/ast"
)

const (
	// titleWithin is how much of a text's start is searched for its heading.
	titleWithin  = 2 << 10
	longestTitle = 200
)

var titleField = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?mi)^title[ \t]*[:=][ \t]*(?:"(.*)"|'(.*)'|([^>|\s].*?))[ \t]*$`)
})

// Title returns the heading with which a text begins, or else the title in its front matter, or else "".
func Title(source []byte) (title string) {
	matter, source := split(source)
	source = source[:min(len(source), titleWithin)]
	_ = parse(source, func(document ast.Node) error { // a text that is too costly has no title
		first := document.FirstChild()
		for first != nil && first.Kind() == ast.KindHTMLBlock { // a comment
			first = first.NextSibling()
		}
		if heading, is := first.(*ast.Heading); is && (heading.Level == 1 || !titleField().Match(matter)) {
			title = textOf(heading, source)
		}
		return nil
	})
	if field := titleField().FindSubmatch(matter); title == "" && field != nil {
		title = string(bytes.Join(field[1:], nil))
	}
	letters := []rune(strings.Join(strings.Fields(title), " "))
	return string(letters[:min(len(letters), longestTitle)])
}
