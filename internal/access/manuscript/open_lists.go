package manuscript

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// openLists counts a document's lists and headings. Each list has a counter of its own, unless it continues another.
type openLists struct {
	listStyles    map[string]*element
	outline       *element // the style that numbers headings
	headings      counter
	latest        *counter
	byID, byStyle map[string]*counter // byStyle has the latest list of each
}

func newOpenLists(styles *element) *openLists {
	l := &openLists{listStyles: styles.index("list-style", "name"), byID: map[string]*counter{}, byStyle: map[string]*counter{}}
	for name, outline := range styles.index("outline-style", "name") {
		l.outline, l.listStyles[cmp.Or(name, "Outline")] = outline, outline
	}
	return l
}

// An openPlace is where in a list something lies, and on which ground.
type openPlace struct {
	pen     pen
	depth   int
	style   string
	counter *counter
	// item is set while the next paragraph is the one that has the item's label.
	item *element
}

// list reads one, which may be a further one within the same item.
func (r *openReader) list(list *element, in openPlace, isFurther bool) (blocks []block) {
	continues := list.get("continue-numbering") == "true"
	in.depth, in.style = in.depth+1, cmp.Or(list.get("style-name"), in.style)
	if in.depth == 1 {
		in.counter = r.byID[list.get("continue-list")]
		if in.counter == nil && (continues || list.get("continue-list") != "") {
			if in.counter = r.byStyle[in.style]; in.counter != nil && in.counter != r.latest {
				r.tell(counting) // programs differ on whether it goes on past another list
			}
		}
		if r.outline != nil && r.listStyles[in.style] == r.outline {
			in.counter = &r.headings
		}
		in.counter = cmp.Or(in.counter, &counter{})
		if r.byStyle[in.style], r.latest = in.counter, in.counter; list.get("id") != "" {
			r.byID[list.get("id")] = in.counter
		}
	} else if isFurther && !continues && in.depth <= mostLevels {
		in.counter.begun[in.depth-1] = false
	}
	for _, e := range list.inside() {
		switch in.item = nil; e.name {
		case "list-item":
			in.item = e
			fallthrough
		case "list-header":
			blocks = append(blocks, r.blocks(e, in)...)
		default:
			r.skip(e, openSkipped)
		}
	}
	return blocks
}

// numberedPlace is that of a paragraph which names its list and its level itself.
func (r *openReader) numberedPlace(e *element, in openPlace) openPlace {
	id := e.get("list-id")
	r.byID[id] = cmp.Or(r.byID[id], &counter{})
	return openPlace{in.pen, max(e.number("level", 1), 1), e.get("style-name"), r.byID[id], e}
}

// listStyleOf returns the style of lists that a paragraph's style names, and whether it says anything of that.
func (r *openReader) listStyleOf(p *element) (name string, says bool) {
	for _, style := range r.ancestry("paragraph", p.get("style-name")) {
		for _, a := range style.attributes {
			if a.Name.Local == "list-style-name" {
				return a.Value, true
			}
		}
	}
	return "", false
}

// number gives a label to the first paragraph of an item, or to a heading outside any list.
func (r *openReader) number(b *block, p *element, in openPlace, with pen) {
	own, says := r.listStyleOf(p)
	style := r.listStyles[cmp.Or(in.item.get("style-override"), in.style, own)]
	if in.depth == 0 && p.name == "h" && p.get("is-list-header") != "true" {
		if says && style != r.outline {
			if style != nil {
				r.tell(counting) // programs differ on it
			}
			return
		}
		style, in.counter, in.depth, in.item = r.outline, &r.headings, max(p.number("outline-level", 1), 1), &element{}
		if p.get("restart-numbering") == "true" {
			in.item = p
			r.headings.begun[min(in.depth, mostLevels)-1] = false
		}
	}
	if in.item == nil {
		return
	}
	level := min(in.depth, mostLevels) - 1
	levelOf := func(level int) *element { return style.with("", "level", strconv.Itoa(level+1)) }
	in.counter.next(level, func(level int) int { return levelOf(level).number("start-value", 1) }, func(int) bool { return true })
	n := in.item.number("start-value", in.counter.numbers[level])
	in.counter.numbers[level] = n
	kind := levelOf(level)
	// Programs differ on a level that its style lacks, and on a paragraph that names another style than its list.
	isUndefined := kind == nil && style != nil && b.depth > 0
	other := r.listStyles[own].with("", "level", strconv.Itoa(level+1))
	if isUndefined || other != nil && other.get("num-format") != kind.get("num-format") || style.get("consecutive-numbering") == "true" {
		r.tell(counting)
	}
	if kind == nil || slices.Contains([]string{"list-level-style-bullet", "list-level-style-image"}, kind.name) {
		if b.depth > 0 {
			r.mark(b, kind.get("bullet-char"))
		}
		return
	}
	label := r.labelOf(in.counter, level, levelOf)
	if stored := cmp.Or(in.item.at("number"), p.at("number")); stored != nil && strings.TrimSpace(stored.words()) != strings.TrimSpace(label) {
		r.tell(counting)
	}
	r.label(b, label, n, r.with(r.spanPen(with, kind), kind.at("text-properties")))
}

// openLevelMark stands in a label for the number of a level, from 1.
var openLevelMark = regexp.MustCompile(`%(10|[1-9])%`)

func (r *openReader) labelOf(c *counter, level int, levelOf func(int) *element) string {
	numeral := func(level int) string {
		numerals := levelOf(level).get("num-format")
		if strings.EqualFold(numerals, smallLetters) && levelOf(level).get("num-letter-sync") == "true" {
			numerals += numerals
		}
		return r.numeral(c.numbers[level], numerals)
	}
	own := levelOf(level)
	if format := own.get("num-list-format"); format != "" && len(format) < mostSought {
		return openLevelMark.ReplaceAllStringFunc(format, func(found string) string {
			n, _ := strconv.Atoi(strings.Trim(found, "%")) // the pattern has only digits
			return numeral(n - 1)
		})
	}
	var shown []string
	for i := max(0, level+1-max(own.number("display-levels", 1), 1)); i <= level && own.get("num-format") != noNumerals; i++ {
		if text := numeral(i); text != "" {
			shown = append(shown, text)
		}
	}
	return own.get("num-prefix") + strings.Join(shown, ".") + own.get("num-suffix")
}
