package markdown

import (
	"cmp"
	"fmt"
	"net/url"
	"strings"
	"unicode"

	"github.com/yuin/goldmark/v2/ast"
	"github.com/yuin/goldmark/v2/text"
	"golang.org/x/text/unicode/norm"
)

// linkHeadings names each heading as GitHub does. Other tools differ in their marks and accents, so a link within
// the page that leads nowhere is then pointed at the heading with the same letters and digits.
func linkHeadings(document ast.Node, source []byte) {
	repeats, byLetters := map[string]int{}, map[string]string{}
	var links []*ast.Link
	visit(document, func(node ast.Node) {
		switch node := node.(type) {
		case *ast.Heading:
			base := cmp.Or(takeOwnID(node, source), slug(textOf(node, source)), "heading")
			id := base
			for repeats[id] > 0 {
				id = fmt.Sprintf("%s-%d", base, repeats[base])
				repeats[base]++
			}
			repeats[id]++
			setID(node, id)
			byLetters[letters(id)] = cmp.Or(byLetters[letters(id)], id)
		case *ast.Link:
			if id, isAnchor := node.Attribute("id"); isAnchor {
				repeats[id.Value(source)]++
			}
			links = append(links, node)
		}
	})
	for _, link := range links {
		fragment, inPage := strings.CutPrefix(link.Destination.Value(source), "#")
		fragment, _ = url.PathUnescape(fragment)
		if id := byLetters[letters(fragment)]; inPage && fragment != "" && repeats[fragment] == 0 && id != "" {
			link.Destination = plain("#" + id)
		}
	}
}

func visit(top ast.Node, each func(ast.Node)) {
	_ = ast.Walk(top, func(node ast.Node, entering bool) (ast.WalkStatus, error) { // nothing here fails
		if entering {
			each(node)
		}
		return ast.WalkContinue, nil
	})
}

func textOf(heading ast.Node, source []byte) string {
	var all strings.Builder
	visit(heading, func(node ast.Node) {
		switch node := node.(type) {
		case *ast.Text:
			if _, isCaption := node.Parent().(*ast.Image); !isCaption {
				all.WriteString(node.Value.Value(source))
			}
		case *ast.CodeSpan:
			all.WriteString(node.Value.Value(source))
		case *ast.AutoLink:
			all.WriteString(node.Label.Value(source))
		}
	})
	return all.String()
}

// takeOwnID removes the {#name} that Pandoc and others let a heading end in.
func takeOwnID(heading *ast.Heading, source []byte) string {
	var words []*ast.Text
	tail, typed := "", ""
	for node := heading.LastChild(); !strings.Contains(tail, "{#") && len(tail) < 256; node = node.PreviousSibling() {
		word, isText := node.(*ast.Text)
		if !isText {
			return ""
		}
		words, tail, typed = append(words, word), word.Value.Value(source)+tail, word.Value.Str(source)+typed
	}
	before, after, _ := strings.Cut(tail, "{#")
	id, closed := strings.CutSuffix(after, "}")
	if isEscaped := !strings.Contains(typed, "{#"); isEscaped || !closed || id == "" || strings.ContainsAny(id, " {}") {
		return ""
	}
	for _, word := range words {
		word.Value = plain("")
	}
	words[0].Value = plain(strings.TrimRight(before, " "))
	return id
}

func slug(title string) string {
	return strings.Map(func(r rune) rune {
		if r == ' ' {
			return '-'
		} else if r == '-' || unicode.In(r, unicode.L, unicode.M, unicode.N, unicode.Pc) {
			return unicode.ToLower(r)
		}
		return -1
	}, norm.NFC.String(strings.TrimSpace(title)))
}

func letters(id string) string {
	return strings.Map(func(r rune) rune {
		if unicode.In(r, unicode.L, unicode.N) {
			return unicode.ToLower(unicode.ToUpper(r)) // Greek has two small sigmas
		}
		return -1
	}, norm.NFKD.String(id))
}

func plain(value string) text.SingleLineValue {
	return text.NewSingleLineValueFromString(value, text.IdentityDecoder)
}

func setID(node ast.Node, id string) {
	node.SetAttribute("id", text.NewMultiLineValueFromString(id, text.IdentityDecoder))
}
