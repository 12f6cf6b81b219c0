package program

import (
	"bytes"
	"errors"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
)

const (
	// longestLine is twice what the servers with such pages accept.
	longestLine   = 16 << 10
	largestHeader = 64 << 10
	mostHosts     = 4
	mostRequests  = 8
	// anyHost stands for a request that names none. Servers treat that as they do a name that they do not know.
	anyHost = "wick.invalid"
	// fold starts a value that only continues the one before.
	fold = "\n"
	// blanks are those of ASCII. To a server, any other is a letter.
	blanks = " \t\v\f\r\n"
)

var (
	errTooMuch = errors.New("a visitor has asked for a private page in more ways than can be tried")
	escaped    = regexp.MustCompile(`%[[:xdigit:]]{2}`)
)

// asked is which private pages a visitor may have asked for, under which names, and how.
type asked struct {
	pages    []page
	hosts    []string
	requests []request
	overlong bool // a header was too large to keep
}

// A request is one for a path that may lead to a private page.
type request struct {
	path, query string // as the visitor spelt them
	pages       []page
	fields      http.Header
}

// A header is what has been read of one request.
type header struct {
	asked
	fields    http.Header
	size      int
	hadBlanks bool // in a line of their own
}

func (h *header) addTarget(target string) {
	path, host := splitTarget(target)
	if pages := pagesAt(path); pages != nil && len(h.requests) <= mostRequests {
		_, query, _ := strings.Cut(target, "?")
		h.add(asked{pages: pages, hosts: host, requests: []request{{path: path, query: query, pages: pages}}})
	}
}

func (h *header) addField(name, value string) {
	if h.fields == nil {
		h.fields = http.Header{}
	}
	if strings.EqualFold(name, "host") || name == ":authority" {
		h.add(asked{hosts: strings.Fields(value)})
	} else if h.size += len(name) + len(value) + 1; h.size <= largestHeader {
		h.fields.Add(name, value)
	}
}

func (a *asked) add(more asked) {
	a.pages, a.hosts = union(a.pages, more.pages, len(privatePages)), union(a.hosts, more.hosts, mostHosts+1)
	a.requests = append(a.requests, more.requests[:min(len(more.requests), mostRequests+1-len(a.requests))]...)
}

// end adds a whole header to what has been asked, and empties it.
func (h *header) end(to *asked) {
	for i := range h.requests {
		h.requests[i].fields = h.fields
	}
	if len(h.hosts) == 0 {
		h.hosts = []string{anyHost}
	}
	if len(h.requests) > 0 {
		to.add(h.asked)
		to.overlong = to.overlong || h.size > largestHeader
	}
	*h = header{}
}

func union[T comparable](set, more []T, most int) []T {
	for _, item := range more {
		if len(set) < most && !slices.Contains(set, item) {
			set = append(set, item)
		}
	}
	return set
}

// asking finds requests for private pages in what a visitor sends. It takes any line for the start of a request,
// since a server may divide them otherwise than we would. A mistake costs only a try of the page.
type asking struct {
	line      []byte // the end of the one that is arriving
	lastField string // which the next line may continue
	begun     header
	complete  asked
	frames    askingInFrames
}

func (a *asking) read(sent []byte) {
	for piece := range bytes.Lines(sent) {
		a.frames.read(piece, &a.complete)
		if len(a.line) > 0 || piece[len(piece)-1] != '\n' {
			piece = append(a.line, piece[max(len(piece)-longestLine, 0):]...)
		}
		if a.line = nil; piece[len(piece)-1] == '\n' {
			a.readLine(piece[max(len(piece)-longestLine, 0):])
		} else {
			a.line = piece[max(len(piece)-longestLine, 0):]
		}
	}
}

func (a *asking) readLine(line []byte) {
	text := bytes.Trim(line, blanks)
	switch name, value, _ := bytes.Cut(text, []byte(":")); {
	case len(a.begun.requests) == 0:
	case string(line) == "\r\n" || string(line) == "\n":
		a.begun.end(&a.complete)
	case len(text) == 0 && a.begun.hadBlanks:
	case len(text) == 0: // some servers end the header here, and some read on
		a.begun.hadBlanks = true
		sofar := a.begun
		sofar.fields, sofar.requests = sofar.fields.Clone(), slices.Clone(sofar.requests)
		sofar.end(&a.complete)
	case line[0] == ' ' || line[0] == '\t':
		a.begun.addField(a.lastField, fold+string(text))
	default:
		a.lastField = string(bytes.Trim(name, blanks))
		a.begun.addField(a.lastField, string(bytes.Trim(value, blanks)))
	}
	// A request is METHOD TARGET VERSION, and in HTTP/0.9 only GET TARGET.
	before, last := cutLastWord(text)
	if len(last) > len("HTTP/") && bytes.EqualFold(last[:len("HTTP/")], []byte("HTTP/")) {
		_, target := cutLastWord(before)
		a.begun.addTarget(string(target))
	} else if bytes.HasSuffix(before, []byte("GET")) {
		var bare header
		bare.addTarget(string(last))
		bare.end(&a.complete)
	}
}

func cutLastWord(text []byte) (before, word []byte) {
	i := bytes.LastIndexAny(text, blanks) + 1
	return bytes.Trim(text[:i], blanks), text[i:]
}

// splitTarget returns the path in a request's target, and any host that it names.
func splitTarget(target string) (path string, hosts []string) {
	if scheme, rest, absolute := strings.Cut(target, "://"); absolute && !strings.Contains(scheme, "/") {
		host, _, _ := strings.Cut(rest, "/")
		target, hosts = rest[len(host):], []string{host[strings.LastIndexByte(host, '@')+1:]}
	}
	return target[:strings.IndexAny(target+"?", "?#")], hosts
}

// pagesAt returns the private pages that a path may lead to.
func pagesAt(target string) (pages []page) {
	target = plainPath(target)
	for _, page := range privatePages {
		if page.mayBeAt(target) {
			pages = append(pages, page)
		}
	}
	return pages
}

func plainPath(target string) string {
	target = escaped.ReplaceAllStringFunc(target, func(escape string) string {
		plain, _ := url.PathUnescape(escape) // the pattern admits nothing else
		return plain
	})
	return strings.ToLower(strings.ReplaceAll(target, `\`, "/"))
}

// mayBeAt is generous, since servers differ in how they read a path. But a common word counts only as the whole path,
// or a server that takes one visitor at a time could serve no page that has it.
func (p page) mayBeAt(target string) bool {
	name, cleaned := path.Clean(p.path), path.Clean("/"+target)
	if name == "/console" {
		return cleaned == name
	}
	return strings.Contains(target, name) || strings.Contains(cleaned, name)
}

// take returns what has been asked for in full since it was last called.
func (a *asking) take() (complete asked, err error) {
	if complete, a.complete = a.complete, (asked{}); len(complete.hosts) > mostHosts || len(complete.requests) > mostRequests || complete.overlong {
		err = errTooMuch
	}
	return complete, err
}
