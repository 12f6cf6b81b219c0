package metadata

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html"
)

// A source is a text that is neither a page nor Markdown: markup, a style sheet, a script, or data.

var (
	blockComments = lazily(`/\*((?s).*?)\*/`)
	slashComments = lazily(`(?m)(?:^|[\s;])//(.*)`)
	hashComments  = lazily(`(?m)(?:^|\s)#(.*)`)

	// commentsBy has the comments of each ending's language, as the first group of each pattern.
	commentsBy = byEnding(map[string][]func() *regexp.Regexp{
		".css .scss .less .js .mjs .ts .php .typ .adoc .asciidoc": {blockComments, slashComments},
		".py .rb .sh .r .pl .toml .yaml .yml .conf":               {hashComments},
		".tex .ltx .sty .cls .bib":                                anyOf(`(?m)(?:^|[^\\])%+(.*)`),
		".texi .texinfo":                                          anyOf(`@c(?:omment)? (.*)`),
		".ms .me .mom .man .roff":                                 anyOf(`\\"(.*)`),
		".rst":                                                    anyOf(`(?m)^\.\. (.*)`),
	})
	// dataEndings are those of files that have only keys and values.
	dataEndings = strings.Fields(".json .webmanifest .ipynb .toml .yaml .yml .cff .ini .cfg .ics .vcf")

	// A licence together with a sign of being released marks a library. Its comments name its makers, whom every site that uses it would have to allow.
	released = lazily(`(?i)/[*/]!|@preserve|[@:]license|\bv?\d+\.\d+\.\d|\bversion:? \d|github\.com/`)
	licence  = lazily(`(?i)/[*/]!|@preserve|licen[sc]e|\bMIT\b|\bBSD\b|\bL?GPL`)

	// markupAuthors match a line that has a mark, and have the name as their first group. They are for TeX, Texinfo, Muse, reStructuredText, roff and Typst.
	markupAuthors = []mark{
		{"author", lazily(`\\author\s*(?:\[[^\]]*\])?\{\s*([^}\s].*)|\A[ \t]*(?:pdf)?author=\{([^}\s].*)|\A[@#]author[ \t]+(\S.*)|#set document\([^)]*\bauthor: *\(?"([^"].*)`)},
		{`\signature`, lazily(`\\signature\{\s*([^}\s].*)`)},
		{"author::", lazily(`\A[ \t]*\.\. (?:section|module|code)author:: *(\S.*)`)},
		{"AU", lazily(`\A\.(?:AU|S[Hh] "?AUTHORS?"?)[ \t]*\r?\n([^.\s].*)|\A\.(?:AU|AUTHOR) +"?([^"\s].*)`)},
		{"/Author", lazily(`\A\.pdfinfo /Author "([^"].*)`)},
	}
	// asciiDocAuthor is the line below the title.
	asciiDocAuthor = lazily(`\A(?:(?://.*|:.*|[ \t\r]*)\n)*= \S.*\n(?://.*\n)*(\pL.*)`)
	// codeFields have a name for their value, and no code.
	codeFields = anyOf(`(?m)^\W*(?:\pL+ )?(?i:authors?|creators?|contributors?|copyright|(?:written|created|made|designed) by)[ \t]*[:：][ \t]*["']?(?:[\p{Lu}\p{Lo}]|\pL[\pL -]*\r?$)`)
	// codeRemarks lacks the bare word "author", which labels the parts of a theme.
	codeRemarks = anyOf(madeBy, `@author\s+\pL`, copyrightHolder, mailInRemark)
	// dataAuthor is a key whose value is a person, wherever it stands in a file of data.
	dataAuthor = lazily(`(?i)(?:^|[{,])[ \t-]*\[*["']?(?:\w+[._-]?)?(?:authors?|creator|copyright|owner|maintainers?|organizer|e-?mail)(?:[_-]?names?)?["']?[ \t]*[:=;\]]`)
)

func byEnding[T any](values map[string]T) map[string]T {
	each := map[string]T{}
	for endings, value := range values {
		for ending := range strings.FieldsSeq(endings) {
			each[ending] = value
		}
	}
	return each
}

func (s *search) source(extension string, text []byte) {
	s.markup(text)
	if slices.Contains(dataEndings, extension) {
		s.data(text)
	}
	isScript := slices.Contains([]string{".js", ".mjs", ".json", ".map"}, extension)
	kinds := commentsBy[extension]
	isLibrary := func(start []byte) bool {
		return !isMarkup(extension) && licence().Match(start) && released().Match(start)
	}
	if isScript {
		s.frontMatterIn(text)
	}
	if kinds == nil && !slices.Contains(dataEndings, extension) || isLibrary(text[:min(len(text), 2*headSize)]) {
		return
	}
	if isScript && kinds != nil {
		s.scriptFields(text)
	}
	if found := accountsIn(text, inSource); found != nil {
		s.perhaps(found...)
	}
	names := namer{text: text}
	for _, kind := range kinds {
		for _, comment := range kind().FindAllSubmatch(text, maxFinds) {
			if !isLibrary(comment[0]) {
				s.memberInRemark(comment[1])
				s.authors(codeFields, comment[1], fieldNames)
				s.authors(codeRemarks, comment[1], remarkNames)
				names.in(comment[1], nameInCode, s.perhaps)
			}
		}
	}
}

// isMarkup reports whether an ending is that of a writer's own text, whose licence is hers.
func isMarkup(extension string) bool {
	return slices.Contains(strings.Fields(".tex .ltx .adoc .asciidoc .typ .texi .texinfo .ms .me .mom .rst"), extension)
}

// markup finds the author of a text's title, whatever the file is called.
func (s *search) markup(text []byte) {
	if line := asciiDocAuthor().FindSubmatch(text[:min(len(text), 4*headSize)]); line != nil {
		s.author(string(line[1]))
	}
	const lineReach = 200
	for _, m := range markupAuthors {
		for rest := range after(text, m.name) {
			if s.left -= lineReach; s.spent() {
				return
			}
			end := len(text) - len(rest)
			from := max(0, end-lineReach)
			from += bytes.LastIndexByte(text[from:end], '\n') + 1
			found := m.then().FindSubmatch(text[from:min(len(text), end+2*lineReach)])
			if found == nil {
				continue
			}
			name := string(bytes.Join(found[1:], nil))
			if goesOn := bytes.Count(found[0], []byte("{")) > bytes.Count(found[0], []byte("}")); goesOn {
				s.author()
			} else {
				s.author(strings.TrimRight(name, "}\",.) \r"))
			}
		}
	}
}

// data reads only the fields around each likely key, since such files may be large.
func (s *search) data(text []byte) {
	const keyReach = 64
	lower := bytes.Map(lowerASCII, text)
	if len(lower) != len(text) { // it is not UTF-8
		text = bytes.ToValidUTF8(text, []byte("\ufffd"))
		lower = bytes.Map(lowerASCII, text)
	}
	for _, word := range strings.Fields("author creator copyright owner maintainer organizer mail") {
		for rest := range after(lower, word) {
			if s.Unnamed && len(s.names) > 0 || s.spent() {
				return
			}
			end := len(text) - len(rest)
			from := max(0, end-keyReach)
			from += bytes.LastIndexAny(text[from:end], "\n{,") + 1
			if isKey := from == 0 || bytes.ContainsAny(text[from-1:from], "\n{,"); isKey && dataAuthor().Match(text[from:min(len(text), end+keyReach)]) {
				s.left -= keyReach
				s.dataField(text[from:min(len(text), end+valueReach)])
			}
		}
	}
}

// dataField reads the field with which a text begins.
func (s *search) dataField(text []byte) {
	text = blanks().ReplaceAll(text, []byte("$1$2"))
	for _, pattern := range fields.authors {
		if at := pattern().FindIndex(text); at != nil && at[0] == 0 {
			s.author(fieldNames(nil, nil, text)...)
			return
		}
	}
	if value := dataValue().FindSubmatch(text); value != nil {
		s.author(string(value[1]))
	}
}

// dataValue is that of a key which fields does not know, such as authorName.
var dataValue = lazily(`\A[^:=\n]*[:=][ \t]*["']?([^\s"',}][^"\n]*)`)

func lowerASCII(r rune) rune {
	if r >= 'A' && r <= 'Z' {
		return r + 'a' - 'A'
	}
	return r
}

var (
	// feedRights is the copyright line of RSS or Atom.
	feedRights = lazily(`<(?:copyright|(?:dc:)?rights)(?:\s[^>]*)?>([^<]+)`)
	feedTitle  = lazily(`<title[\s>][^<]*`)
	// rightsFiller is what such a line has beside its holder.
	rightsFiller = lazily(`(?i)<[^>]*>|\]\([^)]*\)|©|\(c\)|copyright|all rights reserved|(?:this work is )?licen[sc]ed under.*|\bcc[ -](?:by|0)\S*|\b\d[\d.]*\b|\bby\b`)
	// personInXML is an author that has attributes, or a name in parts, as in DocBook and TEI.
	personInXML = lazily(`<author(?:\s[^>]*[^/>]>\s*[^<\s]|(?:\s[^>]*)?>\s*<pers(?:on)?[nN]ame)`)
)

// xmlAuthors takes whatever a feed's copyright line has beside the usual words for its holder, unless that is the site's title.
func (s *search) xmlAuthors(text []byte) {
	for _, found := range feedRights().FindAllSubmatch(text, maxNames) {
		line := html.UnescapeString(html.UnescapeString(string(found[1]))) // it may be HTML
		holder := strings.Trim(rightsFiller().ReplaceAllString(line, ""), " \t\r\n.,;|·–—-[]")
		if title := feedTitle().Find(text); !strings.Contains(html.UnescapeString(string(title)), holder) {
			s.perhaps(holder)
		}
	}
	s.authors([]func() *regexp.Regexp{personInXML}, text, propertyNames)
}
