package metadata

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NameRemoved stands where wick has taken a name out of a page.
const NameRemoved = "[name removed]"

// textReach bounds what is read of a page, in which a comment may stand anywhere.
const textReach = 16 << 20

const (
	authorKeys = `authors?|creators?|contributors?|by|byline|writer|owner|artist|photographer|translator|affiliation|copyright|e-?mail|` +
		`auto(?:r|rin|ra|re|res)|auteure?s?|verfasser(?:in)?|автор|作者|著者`
	placeKeys = `locations?|places?|placename|city|town|address|venue|geo|geotag|geolocation|geo\.position|icbm|gps|coord(?:inate)?s|lat|latitude|latlng|lng|lon|longitude|` +
		`ort|standort|lieu|lugar|luogo|место|地点|場所`
	// These are the ways to name an author in a comment.
	madeBy          = `(?:(?i:written|drafted|created|edited|reviewed|translated|made|taken|posted|draft|text|essay|notes?|photo\w*) |(?m:^)\W*)(?i:by):?\s+\p{Lu}`
	copyrightHolder = `(?:©|(?i:copyright))(?:\s|\(c\)|©|[\d,–-])+\p{Lu}`
	mailInRemark    = `[\pL\d._-]@(?:\pL|\d[^x])[\pL\d-]*\.\pL{2}` // and not logo@2x.png
	// blank is what stands for no value in YAML, TOML and JSON, or is NameRemoved as Markdown has it.
	blank = `(?im)([:=])[ \t]*(?:""|''|\[[ \t]*\]|\{[ \t]*\}|~|\\?\[name removed\\?\]\\?|(?:null|none|false|true|["']?(?:anonymous|unknown)["']?))[ \t]*([,}\r]|#.*|$)`
)

// field matches a key, as in author, dc.creator or written_by, with a value beside it or below it.
func field(keys string) []string {
	key := `["']?(?:[\pL\d]+[._: -]){0,2}(?:` + keys + `)(?:[_ -]?names?)?(?:\(s\))?["']?`
	return []string{
		`(?im)(?:^|[{,;|])[ \t#*+:-]*` + key + `[ \t]*[:=：][ \t]*(?:[^\s#,}]|(?:#.*)?(?:\r?\n[ \t]*)*\r?\n(?:[ \t]+[^\s#]|- *[^\s-]))`,
		`(?im)^\[+` + key + `\]`,
	}
}

var (
	fields = patterns{anyOf(field(authorKeys)...), anyOf(field(placeKeys)...)}
	// remarks are how people put it in a comment.
	remarks = patterns{
		authors: anyOf(madeBy, `(?i:@?\bauthor)(?: is)?\s+\p{Lu}`, copyrightHolder, mailInRemark),
		places:  anyOf(`(?i:written|drafted|taken|photographed|recorded|shot|lives?|living)(?: by(?: \pL+){1,3},?)? (?:in|at|near) \p{Lu}`, `\d\.\d{3,}°? ?[NS]?,? +[+-]?\d{1,3}\.\d{3}`),
	}
	blanks = lazily(blank)

	// Each of these has the text that is hidden as its first group.
	comments         = anyOf(`<!--((?s).*?)-->`, `application/ld\+json[^>]*>([^<]*)`, `\]:[ \t]*(?:#|<>)[ \t]+["'(](.*)`)
	markdownComments = anyOf(
		`%%((?s).*?)%%`, `\{>>((?s).*?)<<\}`, `\{/\*((?s).*?)\*/\}`, `\{%-? *comment *-?%\}((?s).*?)\{%`,
	)
	// headers are the other ways to start a text with its properties: those of Pandoc, Org, AsciiDoc and Pelican.
	titleBlock = lazily(`\A%.*\n%[ \t]*(\S.*(?:\n[ \t]+\S.*)*)`)
	keyword    = lazily(`(?m)^(?:#\+|:)[\w-]+:.*`)
	headerLine = lazily(`\A(?:---\s*\n)?[\w -]+:.*(?:\n.*\S.*)*`)

	fencedCode = lazily("(?ms)^ {0,3}(?:```[^`\n]*\n.*?^ {0,3}```|~~~.*?^ {0,3}~~~)|`[^`\n]+`")
	// encoded starts a file in base64: in an address, in FictionBook, and in the office documents that are one XML file.
	encoded = anyOf(`;base64,`, `<binary\s[^>]*>`, `<office:binary-data>`, `<w:binData\s[^>]*>`, `<pkg:binaryData>`)

	markdownEndings = strings.Fields(".md .markdown .mdown .mkd .mdx .rmd .qmd")
	pageEndings     = strings.Fields(".html .htm .xhtml .shtml .svg .fodt .gpx")
	// siteSettings are the files of sites' generators, with any of settingsEndings. A member who publishes the generator's own folder publishes them too.
	siteSettings    = strings.Fields("config _config hugo params mkdocs book _quarto")
	settingsEndings = strings.Fields(".toml .yaml .yml")
	otherSettings   = strings.Fields("hugo.json package.json conf.py pelicanconf.py feed.json")
)

// isAllFields reports whether a file is a site generator's settings, or a feed in JSON.
func isAllFields(name, extension string, head []byte) bool {
	name = strings.ToLower(path.Base(filepath.ToSlash(name)))
	return slices.Contains(otherSettings, name) || extension == ".json" && bytes.Contains(head, []byte("jsonfeed.org")) ||
		slices.Contains(settingsEndings, extension) && slices.Contains(siteSettings, strings.TrimSuffix(name, extension))
}

// isText bears with a stray control character, as exports leave them.
func isText(extension string, head []byte) bool {
	controls := 0
	for _, b := range head {
		if b < '\t' {
			controls++
		}
	}
	return controls <= 2 || has(head, 0, "\xff\xfe", "\xfe\xff") || slices.Contains(markdownEndings, extension) || slices.Contains(pageEndings, extension)
}

// decode also drops what nobody sees, and makes all spaces plain.
func decode(data []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), data) // it replaces what it cannot read
	for odd, plain := range map[string]string{"\x00": "", "\u200b": "", "\ufeff": "", "\u00a0": " ", "\u202f": " ", "\u3000": " "} {
		if bytes.Contains(text, []byte(odd)) {
			text = bytes.ReplaceAll(text, []byte(odd), []byte(plain))
		}
	}
	return text
}

func (s *search) text(name, extension string, head []byte, content *io.SectionReader) {
	s.memberIn(content)
	markdown := slices.Contains(markdownEndings, extension)
	page := slices.Contains(pageEndings, extension) || has(bytes.TrimSpace(decode(head)), 0, "<")
	limit, hides := int64(reach), markdown || page || commentsBy[extension] != nil || slices.Contains(dataEndings, extension)
	if hides {
		limit = textReach
	}
	s.Unread = s.Unread || hides && content.Size() > limit
	text := decode(readAt(content, 0, limit))
	if !bytes.Contains(text, []byte("\n")) {
		text = bytes.ReplaceAll(text, []byte("\r"), []byte("\n"))
	}
	s.program(name, extension, text)
	if !markdown {
		s.formerAddresses(name, text)
	}
	matter, rest := FrontMatter(text)
	s.fields(matter)
	if isAllFields(name, extension, head) {
		s.fields(rest)
	}
	start := bytes.TrimSpace(text[:min(len(text), 4*headSize)])
	if has(start, 0, ":") || bytes.Contains(start, []byte("\n:")) || bytes.Contains(start, []byte("#+")) { // the pattern alone took half of a large folder's first scan
		s.fields(bytes.Join(keyword().FindAll(start, -1), []byte("\n")))
	}
	if markdown || matter != nil {
		s.fields(headerLine().Find(start))
		if block := titleBlock().FindSubmatch(start); block != nil {
			s.author(strings.Split(string(block[1]), ";")...)
		}
		if before, _, closed := bytes.Cut(text, []byte("\n}")); has(start, 0, "{") && closed {
			s.fields(before)
		}
	}
	// Only Markdown has comments of other kinds, and what it shows as code is not hidden.
	kinds := comments
	if markdown || matter != nil {
		kinds = slices.Concat(comments, markdownComments)
	}
	if bytes.Contains(rest, []byte("<!--")) || bytes.Contains(rest, []byte("<meta")) {
		if markdown || !page {
			rest = fencedCode().ReplaceAll(rest, nil)
		}
		if markdown || page { // a comment that is never closed runs to the end
			rest = append(rest, "-->"...)
		}
	}
	names, likely := namer{text: rest}, nameAlone
	if markdown {
		likely = nameInProse
	}
	for _, kind := range kinds {
		for _, comment := range kind().FindAllSubmatch(rest, -1) {
			if markdown || page || len(comment[1]) < headSize { // in other text, marks that are far apart are no pair
				s.comment(comment[1])
				if !s.Perhaps || !s.Unnamed {
					names.in(comment[1], likely, s.perhaps)
				}
			}
		}
	}
	if markdown || page {
		s.metaTags(rest, markdown)
		s.accounts(rest, markdown)
		s.properties(rest)
		s.encodedFiles(rest)
		s.officeProperties(rest)
		s.xmlAuthors(rest)
		if !markdown {
			for script := range after(rest, "<script") {
				script, _, _ = bytes.Cut(script[:min(len(script), reach)], []byte("</script"))
				if s.left -= len(script); s.spent() {
					break
				}
				s.frontMatterIn(script)
				s.scriptFields(script)
			}
		}
	} else {
		s.source(extension, rest)
	}
}

func (s *search) encodedFiles(page []byte) {
	for _, start := range encoded {
		for _, at := range start().FindAllIndex(page, -1) {
			if s.spent() {
				return
			}
			digits := page[at[1]:]
			if end := bytes.IndexAny(digits, `<>"'),`); end >= 0 {
				digits = digits[:end]
			}
			digits = []byte(html.UnescapeString(string(digits)))                                   // drawing programs write line ends as &#10;
			file, _ := base64.StdEncoding.AppendDecode(nil, bytes.Join(bytes.Fields(digits), nil)) // other text may follow it
			s.inner("", bytes.NewReader(file))
		}
	}
}

func (s *search) comment(text []byte) {
	s.fields(text)
	s.match(remarks, text, remarkNames)
	s.memberInRemark(text)
}

func (s *search) fields(text []byte) {
	if len(text) > 0 {
		s.match(fields, blanks().ReplaceAll(text, []byte("$1$2")), fieldNames)
	}
}

func (s *search) metaTags(page []byte, markdown bool) {
	for tokens := html.NewTokenizer(bytes.NewReader(page)); tokens.Next() != html.ErrorToken; {
		tag, more := tokens.TagName()
		if !more || !slices.Contains([]string{"meta", "link", "atom:link", "base"}, string(tag)) {
			continue
		}
		name, attributes := "", map[string]string{}
		for more {
			var key, text []byte
			key, text, more = tokens.TagAttr()
			if attributes[string(key)] = string(text); slices.Contains([]string{"name", "property", "itemprop", "http-equiv"}, string(key)) {
				name = string(text)
			}
		}
		if !markdown {
			s.formerInTag(string(tag), attributes)
		}
		if value := attributes["content"]; value != "" && string(tag) == "meta" {
			s.fields(fmt.Appendf(nil, "%s: %.*q", name, 2*MaxName, strings.ReplaceAll(strings.Join(strings.Fields(value), " "), ":", " ")))
		}
	}
}

// FrontMatter splits off the block of properties with which a text may start, and which editors hide.
// A block between two rules of three dashes counts only if it begins with a key.
func FrontMatter(text []byte) (matter, rest []byte) {
	start := bytes.TrimLeft(text, " \t\n\f\r") // the pattern is far slower at that
	at := frontMatter().FindSubmatchIndex(start[:min(len(start), reach)])
	for group := 2; group < len(at); group += 2 {
		if at[group] >= 0 {
			return start[at[group]:at[group+1]], start[at[1]:]
		}
	}
	return nil, text
}

var frontMatter = lazily(`\A(?:` +
	`---+[ \t]*\w*\r?\n((?:[ \t]*(?:#.*)?\r?\n)*[ \t]*(?:\{|["']?[\pL_][^:=\n]{0,60}[:=：])(?s:.*?))\n(?:---+|\.\.\.)|` +
	`\+\+\+[ \t]*\r?\n((?s:.*?))\n\+\+\+|;;;[ \t]*\r?\n((?s:.*?))\n;;;)[ \t]*(?:\r?\n|\z)`)
