package manuscript

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
)

// wordLists counts the lists of the main text, or of one kind of notes.
// A paragraph names an instance of a list. All instances of one definition share its counter, and an instance may restart a level once.
type wordLists struct {
	instances, definitions map[string]*element
	counters               map[*element]*counter // by definition
	restarted              map[wordItem]bool
}

func newWordLists(numbering *element) *wordLists {
	return &wordLists{numbering.index("num", "numId"), numbering.index("abstractNum", "abstractNumId"), map[*element]*counter{}, map[wordItem]bool{}}
}

// A wordItem is a paragraph's place in a list. Its list is an instance, or nil.
type wordItem struct {
	list  *element
	level int
}

var wordNumerals = map[string]string{
	"none": noNumerals, "decimal": digits, "decimalHalfWidth": digits, "decimalZero": twoDigits,
	"lowerLetter": smallRepeated, "upperLetter": capsRepeated, "lowerRoman": smallRoman, "upperRoman": capitalRoman,
}

// itemOf takes the list and the level each from the nearest properties that have it. A level may also name its style.
func (r *wordReader) itemOf(own *element, styles []*element) wordItem {
	id, level := own.at("numPr", "numId"), own.at("numPr", "ilvl")
	hasOwn := id != nil || level != nil
	for _, style := range styles {
		id, level = cmp.Or(id, style.at("pPr", "numPr", "numId")), cmp.Or(level, style.at("pPr", "numPr", "ilvl"))
	}
	if id == nil || id.get("val") == "0" {
		return wordItem{}
	}
	item := wordItem{r.lists.instances[id.get("val")], min(level.number("val", 0), mostLevels-1)}
	if item.list == nil || hasOwn || level != nil {
		return item
	}
	for i := range mostLevels {
		named := r.levelOf(item.list, i).at("pStyle").get("val")
		if slices.ContainsFunc(styles, func(style *element) bool { return style.get("styleId") == named }) {
			return wordItem{item.list, i}
		}
	}
	return item
}

// definitionOf follows a definition that only names a style of lists.
func (r *wordReader) definitionOf(list *element) *element {
	direct := func(list *element) *element { return r.lists.definitions[list.at("abstractNumId").get("val")] }
	if link := direct(list).at("numStyleLink"); link != nil {
		return direct(r.lists.instances[r.byID[link.get("val")].at("pPr", "numPr", "numId").get("val")])
	}
	return direct(list)
}

func (r *wordReader) levelOf(list *element, level int) *element {
	return cmp.Or(overrideOf(list, level).at("lvl"), r.definitionOf(list).with("lvl", "ilvl", strconv.Itoa(level)))
}

func overrideOf(list *element, level int) *element {
	return list.with("lvlOverride", "ilvl", strconv.Itoa(level))
}

// count moves a list on by an item.
func (r *wordReader) count(item wordItem) *counter {
	definition := r.definitionOf(item.list)
	c := cmp.Or(r.lists.counters[definition], &counter{})
	r.lists.counters[definition] = c
	start := func(level int) int {
		return overrideOf(item.list, level).at("startOverride").number("val", r.levelOf(item.list, level).at("start").number("val", 0))
	}
	if override := overrideOf(item.list, item.level); override != nil && !r.lists.restarted[item] {
		r.lists.restarted[item] = true
		if override.at("startOverride") != nil {
			c.begun[item.level] = false
		} else if c.begun[item.level] && override.at("lvl", "start") != nil {
			r.tell(counting) // programs differ on whether that restarts it
		}
	}
	c.next(item.level, start, func(level int) bool {
		return item.level < r.levelOf(item.list, level).at("lvlRestart").number("val", level)
	})
	return c
}

// levelMark stands in a label for the number of a level, from 1.
var levelMark = regexp.MustCompile(`%[1-9]`)

// number gives an item its label, which has the pen of the paragraph's mark.
func (r *wordReader) number(b *block, item wordItem, mark pen) {
	if item.list == nil {
		return
	}
	own := r.levelOf(item.list, item.level)
	c, text := r.count(item), own.at("lvlText").get("val")
	if own.at("lvlText") == nil {
		text = "%" + strconv.Itoa(item.level+1) + "."
	}
	if b.depth = item.level + 1; own == nil || !areKnown(own) {
		r.tell(counting)
	}
	if own == nil || own.at("numFmt").get("val") == "bullet" {
		r.mark(b, text)
		return
	}
	const longestLabel = 1 << 10
	label := levelMark.ReplaceAllStringFunc(text[:min(len(text), longestLabel)], func(found string) string {
		level := int(found[1] - '1')
		format := cmp.Or(r.levelOf(item.list, level).at("numFmt").get("val"), "decimal")
		numerals, known := wordNumerals[format]
		switch {
		case level > item.level: // programs differ on it
			r.tell(counting)
			return ""
		case isOn(own.at("isLgl")) && numerals != twoDigits:
			numerals = digits
		case !known:
			numerals = format
		}
		return r.numeral(c.numbers[level], numerals)
	})
	r.label(b, label, c.numbers[item.level], r.with(mark, own.at("rPr")))
}
