package markdown

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/pelletier/go-toml/v2"
	"github.com/yuin/goldmark/v2/ast"
	"go.yaml.in/yaml/v3"
)

const (
	// titleWithin is how much of a text's start is searched for its heading.
	titleWithin  = 2 << 10
	longestTitle = 200
	// longestMatter is parsed.
	longestMatter = 16 << 10
)

// Title returns the heading with which a text begins, or else the title in its front matter, or else "".
func Title(source []byte) string {
	matter, source := split(source)
	title := titleIn(matter)
	source = source[:min(len(source), titleWithin)]
	_ = parse(source, func(document ast.Node) error { // a text that is too costly has no heading
		first := document.FirstChild()
		for first != nil && first.Kind() == ast.KindHTMLBlock { // a comment
			first = first.NextSibling()
		}
		if heading, is := first.(*ast.Heading); is && (heading.Level == 1 || title == "") {
			title = cmp.Or(textOf(heading, source), title)
		}
		return nil
	})
	letters := []rune(strings.Join(strings.Fields(title), " "))
	return string(letters[:min(len(letters), longestTitle)])
}

// titleLine is for front matter that is neither YAML nor TOML, as when a title has a colon and no quotes.
var titleLine = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?mi)^title[ \t]*[:=][ \t]*(?:"(.*)"|'(.*)'|([^>|\s].*?))[ \t]*$`)
})

// titleIn reads front matter as TOML, or as YAML, of which JSON is a part. A title such as 007 or "no" stays as it was typed.
func titleIn(matter []byte) string {
	if len(matter) == 0 {
		return ""
	}
	var table map[string]any
	var mapping map[string]yaml.Node
	switch {
	case len(matter) > longestMatter:
	case toml.Unmarshal(matter, &table) == nil:
		if title := titleOf(table); title != nil {
			return fmt.Sprint(title)
		}
		return ""
	case yaml.Unmarshal(append(slices.Clip(matter), '\n'), &mapping) == nil:
		title := titleOf(mapping)
		if title.Alias != nil {
			title = *title.Alias
		}
		if title.Tag == "!!null" {
			return ""
		} else if title.Kind == yaml.ScalarNode || title.IsZero() {
			return title.Value
		}
	}
	if line := titleLine().FindStringSubmatch(string(matter)); line != nil {
		return strings.Join(line[1:], "")
	}
	return ""
}

func titleOf[T any](fields map[string]T) (none T) {
	for _, key := range []string{"title", "Title", "TITLE"} {
		if value, has := fields[key]; has {
			return value
		}
	}
	return none
}
