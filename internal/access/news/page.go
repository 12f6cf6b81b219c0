package news

import (
	"bytes"
	"cmp"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/net/html"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/naming"
)

const (
	maxTitle = 240 // letters
	maxLink  = 8 << 10
	// separators stand between a catalogue's titles and links, in plain text or in Markdown.
	separators = " \t\r\n\ufeff*-–—•·:|,<>[]#"
)

var (
	linkInText   = regexp.MustCompile(`(?i)(?:\]?\(|<)?((?:https?://)?[a-z0-9.-]{24,}\.wick\b(?::\d+)?(?:/[^\s<>")|]*)?)[)>]?\.?`)
	colourCode   = regexp.MustCompile(`\x1b\[[0-9;]*[mK]`) // as in a list that was pasted from a terminal
	lineElements = strings.Fields("p div li tr br dt h1 h2 h3 h4 h5 h6 ul ol table pre section article nav footer blockquote")
)

// A page is what a front page or a catalogue says of its site.
type page struct {
	title  string
	feed   string
	onward string // the address to which it soon sends a browser
	listed []Entry
}

// readPage lists each line that has a link to another site, under the rest of that line. A plain text's first line is its title.
func readPage(d document) (p page) {
	text := colourCode.ReplaceAllString(strings.ReplaceAll(string(d.text), "\r", "\n"), "")
	if d.html {
		p, text = readHTML(d)
	} else if first, _, _ := strings.Cut(strings.TrimSpace(text), "\n"); !linkInText.MatchString(first) {
		p.title = tidy(strings.Trim(first, separators))
	}
	for line := range strings.Lines(text) {
		matches, from := linkInText.FindAllStringSubmatchIndex(line, -1), 0
		for _, match := range matches {
			title := line[from:match[0]]
			from = match[1]
			if len(matches) == 1 {
				title += line[from:]
			}
			if e, _ := d.entryFor(withScheme(strings.TrimRight(line[match[2]:match[3]], ".,;"))); e.Other != "" {
				e.Title, e.id = cmp.Or(tidy(strings.Trim(title, separators)), "Untitled"), e.Link
				p.listed = append(p.listed, e)
			}
		}
	}
	return p
}

func withScheme(link string) string {
	if strings.Contains(link[:len("https://")], "://") {
		return link
	}
	return "http://" + link
}

// readHTML also returns the page as lines of text, with each link after its words.
func readHTML(d document) (p page, _ string) {
	var text, heading strings.Builder
	var opened, href, unscripted string
	headingTags, base, inNoscript, scriptLeaves := 0, d.at, false, false
	for tokens := html.NewTokenizer(bytes.NewReader(d.text)); tokens.Next() != html.ErrorToken; {
		token := tokens.Token()
		switch isText := token.Type == html.TextToken; {
		case isText && opened == "title":
			p.title = cmp.Or(p.title, token.Data)
		case isText && opened == "script":
			scriptLeaves = scriptLeaves || leaving.MatchString(token.Data)
		case isText && opened == "style", token.Type == html.CommentToken:
		case isText:
			if headingTags == 1 {
				heading.WriteString(token.Data)
			}
			if linkInText.MatchString(token.Data) { // a plain list, whose own lines count
				text.WriteString(token.Data)
				href = ""
			} else {
				text.WriteString(strings.ReplaceAll(token.Data, "\n", " "))
			}
		case token.Data == "a":
			if linkInText.MatchString(href) {
				text.WriteString("<" + href + ">")
			}
			href = attribute(token, "href")
		case token.Data == "base" && base == d.at:
			base = rebase(base, attribute(token, "href"))
		case token.Data == "noscript":
			tokens.NextIsNotRawText()
			inNoscript = token.Type == html.StartTagToken
		case token.Data == "meta" && strings.EqualFold(attribute(token, "http-equiv"), "refresh"):
			if to := d.refreshTo(base, attribute(token, "content")); inNoscript {
				unscripted = cmp.Or(unscripted, to)
			} else {
				p.onward = cmp.Or(p.onward, to)
			}
		case token.Data == "link" && namesFeed(token):
			feed, _ := d.entryAt(base, strings.TrimSpace(attribute(token, "href")))
			p.feed = cmp.Or(p.feed, feed.Link)
		case slices.Contains(lineElements, token.Data):
			text.WriteString("\n")
			if token.Data == "h1" {
				headingTags++
			}
		}
		opened = ""
		if token.Type == html.StartTagToken {
			opened = token.Data
		}
	}
	if scriptLeaves { // so the tag for browsers without scripts tells where to
		p.onward = cmp.Or(p.onward, unscripted)
	}
	p.title = tidy(p.title)
	if p.title == "" || fileTitle.MatchString(p.title) {
		p.title = strings.TrimPrefix(tidy(heading.String()), "/")
	}
	return p, text.String()
}

var (
	// soonRefresh leaves out a wait of over ten seconds, after which a page is more likely to log its reader out than to forward.
	soonRefresh = regexp.MustCompile(`(?is)^\s*(?:0*(?:10|\d)(?:\.[\d.]*)?|\.[\d.]*)[;,\s]+(?:url\s*=\s*)?(?:'([^']*)|"([^"]*)|(.+))`)
	leaving     = regexp.MustCompile(`\blocation(?:\.href)?\s*=[^=]|\blocation\.(?:replace|assign)\(`)
)

// refreshTo returns the page of the same site to which a Refresh soon leads, or "".
func (d document) refreshTo(base *url.URL, refresh string) string {
	match := soonRefresh.FindStringSubmatch(refresh)
	if match == nil {
		return ""
	}
	if e, _ := d.entryAt(base, strings.TrimSpace(strings.Join(match[1:], ""))); e.Other == "" && strings.HasPrefix(e.Link, "http:") {
		return e.Link
	}
	return ""
}

var feedType = regexp.MustCompile(`(?i)(atom|rss|rdf)\+xml\b`)

func namesFeed(link html.Token) bool {
	return slices.Contains(strings.Fields(strings.ToLower(attribute(link, "rel"))), "alternate") && feedType.MatchString(attribute(link, "type"))
}

// fileTitle matches the titles that a published folder gives its own pages.
var fileTitle = regexp.MustCompile(`(?i)^/$|\.(md|markdown)$`)

func attribute(token html.Token, name string) string {
	if i := slices.IndexFunc(token.Attr, func(a html.Attribute) bool { return a.Key == name }); i >= 0 {
		return token.Attr[i].Val
	}
	return ""
}

// entryFor refuses all but a page of the mesh. A nickname would let a site find out what the member calls it.
func (d document) entryFor(href string) (e Entry, inMesh bool) { return d.entryAt(d.at, href) }

// entryAt is entryFor where the document has set another base for its links.
func (d document) entryAt(base *url.URL, href string) (e Entry, inMesh bool) {
	address, err := base.Parse(asBrowsersRead(href))
	if err != nil || len(href) > maxLink || address.Scheme != "http" && address.Scheme != "https" || address.User != nil {
		return e, false
	}
	address.Host, address.Path = strings.ToLower(address.Host), cmp.Or(address.Path, "/")
	if claim.SameHost(address.Host, d.at.Host) {
		address.Host = d.at.Host
	} else {
		if _, err := claim.ParseLink(address.Hostname()); err != nil || !strings.HasSuffix(address.Hostname(), claim.Suffix) {
			return e, false
		}
		e.Other = address.Host
	}
	e.Link = address.String()
	return e, true
}

var percent = regexp.MustCompile(`%(?:[[:xdigit:]]{2})?`)

// asBrowsersRead drops the breaks in an address, turns its backslashes, and escapes a percent sign that stands for itself.
func asBrowsersRead(href string) string {
	href = strings.NewReplacer("\t", "", "\r", "", "\n", "").Replace(href[:min(len(href), maxLink)])
	end := strings.IndexAny(href+"?", "?#")
	return percent.ReplaceAllStringFunc(strings.ReplaceAll(href[:end], `\`, "/")+href[end:], func(written string) string {
		if written == "%" {
			return "%25"
		}
		return written
	})
}

// tidy makes one short line, which is safe to print and cannot turn the text around it.
func tidy(text string) string {
	words := strings.FieldsFunc(text[:min(len(text), 16*maxTitle)], func(r rune) bool {
		return unicode.IsSpace(r) || unicode.In(r, unicode.Cc, unicode.Bidi_Control)
	})
	return naming.Shorten(strings.Join(words, " "), maxTitle)
}
