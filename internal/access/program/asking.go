package program

import (
	"bytes"
	"errors"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
)

const (
	// longestLine is twice what the servers with such pages accept.
	longestLine = 16 << 10
	mostHosts   = 4
	// anyHost stands for a request that names none. Servers treat that as they do a name that they do not know.
	anyHost = "wick.invalid"
)

var (
	errManyHosts = errors.New("a visitor has asked for a private page under too many names")
	escaped      = regexp.MustCompile(`%[[:xdigit:]]{2}`)
)

// asked is which private pages a visitor may have asked for, and under which names.
type asked struct {
	pages []page
	hosts []string
}

func (a *asked) add(pages []page, hosts ...string) {
	a.pages, a.hosts = union(a.pages, pages, len(privatePages)), union(a.hosts, hosts, mostHosts+1)
}

func (a *asked) addRequest(request asked) {
	if a.add(request.pages, request.hosts...); len(request.hosts) == 0 {
		a.add(nil, anyHost)
	}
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
	line     []byte // the end of the one that is arriving
	inHost   bool   // the last line was a Host field, which the next may continue
	begun    asked  // in the header that is arriving
	complete asked
	frames   askingInFrames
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
	text, begun := bytes.TrimSpace(line), len(a.begun.pages) > 0
	name, value, _ := bytes.Cut(text, []byte(":"))
	continues := a.inHost && (line[0] == ' ' || line[0] == '\t')
	a.inHost = continues || bytes.EqualFold(bytes.TrimSpace(name), []byte("host"))
	switch {
	case !begun:
	case continues:
		a.addHost(text)
	case a.inHost:
		a.addHost(bytes.TrimSpace(value))
	case len(text) == 0:
		a.complete.addRequest(a.begun)
		a.begun = asked{}
	}
	// A request is METHOD TARGET VERSION, and in HTTP/0.9 only GET TARGET.
	before, last := cutLastWord(text)
	if len(last) > len("HTTP/") && bytes.EqualFold(last[:len("HTTP/")], []byte("HTTP/")) {
		_, target := cutLastWord(before)
		pages, host := pagesAt(string(target))
		a.begun.add(pages, host...)
	} else if bytes.HasSuffix(before, []byte("GET")) {
		pages, host := pagesAt(string(last))
		a.complete.add(pages, append(host, anyHost)[:min(len(pages), 1)]...)
	}
}

func (a *asking) addHost(host []byte) {
	if len(host) > 0 {
		a.begun.add(nil, string(host))
	}
}

func cutLastWord(text []byte) (before, word []byte) {
	i := bytes.LastIndexAny(text, " \t\v\f\r") + 1
	return bytes.TrimSpace(text[:i]), text[i:]
}

// pagesAt returns the private pages that a request's target may lead to, and then any host that it names.
func pagesAt(target string) (pages []page, hosts []string) {
	if scheme, rest, absolute := strings.Cut(target, "://"); absolute && !strings.Contains(scheme, "/") {
		host, _, _ := strings.Cut(rest, "/")
		target, hosts = rest[len(host):], []string{host[strings.LastIndexByte(host, '@')+1:]}
	}
	target = target[:strings.IndexAny(target+"?", "?#")]
	target = escaped.ReplaceAllStringFunc(target, func(escape string) string {
		plain, _ := url.PathUnescape(escape) // the pattern admits nothing else
		return plain
	})
	target = strings.ToLower(strings.ReplaceAll(target, `\`, "/"))
	for _, page := range privatePages {
		if page.mayBeAt(target) {
			pages = append(pages, page)
		}
	}
	if pages == nil {
		return nil, nil
	}
	return pages, hosts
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
	if complete, a.complete = a.complete, (asked{}); len(complete.hosts) > mostHosts {
		err = errManyHosts
	}
	return complete, err
}
