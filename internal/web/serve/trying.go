package serve

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/web/message"
)

const (
	// pagesWait bounds one try of all the pages.
	pagesWait = 3 * time.Second
	// OpenFor is how long a verdict lasts that lets visitors in. It is the longer one, since trying again keeps them waiting.
	OpenFor = time.Minute
	// ClosedFor is how long a verdict lasts that keeps them out.
	ClosedFor = time.Second
	// pageStart is how much of a page is searched.
	pageStart = 16 << 10
	// anyHost stands for a request that names none. Servers treat that as they do a name that they do not know.
	anyHost = "wick.invalid"
)

var (
	errNotAdmitted = errors.New("the program may show a visitor a private page that it would not let the router see")

	// stockServer matches the names of the web servers that are installed with private pages.
	stockServer = regexp.MustCompile(`^(?:Apache|lighttpd|nginx)`)
	// notRepeated are the fields that would get only a part of a page, pack it, or make a request more than a plain GET.
	notRepeated = regexp.MustCompile(`(?i)^(?:host|range|if-.*|accept-encoding|te|content-.*|transfer-encoding|expect|connection|upgrade|.*method.*)$`)
)

// ServesAt says which link leads to the program.
func (s *Site) ServesAt(link claim.Link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bare == "" {
		s.bare, s.triedAt = link.Block.Host(), time.Time{}
	}
	if !link.Bare() && s.ShowLink { // any other server never sees it
		s.link = link.Host()
	}
}

// Name returns the site's bare name, once ServesAt has told it.
func (s *Site) Name() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bare
}

// hosts returns the names under which every visitor may ask, since a server can show each name other pages. It needs the lock.
func (s *Site) hosts() []string {
	return slices.DeleteFunc([]string{"localhost", s.bare, s.link}, func(host string) bool { return host == "" })
}

// StillExposed is Exposed, but free for a program that has never shown a private page.
func (s *Site) StillExposed(ctx context.Context) error {
	s.mu.Lock()
	known := s.exposure != nil
	s.mu.Unlock()
	if !known {
		return nil
	}
	return s.Exposed(ctx)
}

// Exposed returns a PrivatePageError if the program shows one under the site's own names. It tries them unless that was done lately.
func (s *Site) Exposed(ctx context.Context) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if age := time.Since(s.triedAt); age > OpenFor || s.exposure != nil && age > ClosedFor {
		// A program that is too busy to answer is no safer than it was.
		if exposure, err := s.tryPages(context.WithoutCancel(ctx), s.hosts(), privatePages); err == nil {
			s.exposure = exposure
		}
		s.triedAt = time.Now()
	}
	if s.exposure != nil {
		return s.exposure
	}
	return nil
}

// judgeAnswer holds an answer back while the pages that it may show are tried. A visitor chooses the host's name, and a page can
// appear at any time. The first answer of a stock web server has them all tried, since it may have started after it was published.
func (v *visit) judgeAnswer(x *exchange, head *message.Head) error {
	if !v.web && !v.site.Insist && (stockServer.MatchString(head.Get("Server")) || head.Status == http.StatusContinue) {
		if err := v.site.Exposed(v.ctx); err != nil {
			return err
		}
	}
	if x.pages == nil || head.Status/100 != 2 {
		return nil
	}
	err := v.site.tryAsVisitor(v.ctx, v.who, x.request, x.pages)
	if errors.Is(err, errNotAdmitted) && !head.Has("Content-Encoding") && head.Status != http.StatusPartialContent {
		v.answer.search, err = &search{pages: x.pages}, nil
	}
	return err
}

// tryAsVisitor tries pages under the names in a request, and then as that has asked for them: by the same path, and with the same password
// and cookies. Only what a stranger finds under the site's own names keeps others out too, since a visitor may have put a page's sign there.
func (s *Site) tryAsVisitor(ctx context.Context, who Visitor, request *message.Head, pages []page) error {
	if pages == nil {
		return nil
	}
	named, _ := message.SplitTarget(strings.TrimSpace(request.Target))
	hosts := slices.Compact(strings.Fields(named + " " + strings.Join(request.Values("Host"), " ")))
	if len(hosts) == 0 {
		hosts = []string{anyHost}
	}
	ctx, cancel := context.WithTimeout(ctx, 2*pagesWait)
	defer cancel()
	var doubt error
	for _, host := range hosts {
		exposure, err := s.tryPages(ctx, []string{host}, pages)
		if exposure != nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			if slices.Contains(s.hosts(), host) {
				s.exposure, s.triedAt = exposure, time.Now()
			}
			return exposure
		} else if err == nil {
			err = s.repeat(ctx, who, host, request, pages)
		}
		if err != nil && !errors.Is(err, errNotAdmitted) {
			return err
		}
		doubt = cmp.Or(doubt, err)
	}
	return doubt
}

func (s *Site) tryPages(ctx context.Context, hosts []string, pages []page) (*PrivatePageError, error) {
	ctx, cancel := context.WithTimeout(ctx, pagesWait)
	defer cancel()
	t := s.newTry("", http.Header{"User-Agent": {"wick (looking for pages that visitors must not see)"}})
	defer t.web.CloseIdleConnections()
	for _, t.host = range hosts {
		for i, page := range pages {
			// HEAD first, since a program need not do anything for it.
			_, status, err := t.ask(ctx, http.MethodHead, page.path, "")
			shown := false
			if status == http.StatusOK {
				shown, _, err = t.shows(ctx, page.path, "", pages[i:i+1])
			}
			if shown {
				return &PrivatePageError{page.path}, nil
			} else if err != nil {
				return nil, err
			}
		}
		t.web.CloseIdleConnections() // a server may take one at a time
	}
	return nil, nil
}

func (s *Site) repeat(ctx context.Context, who Visitor, host string, request *message.Head, pages []page) error {
	t := s.newTry(who.Reader, http.Header{})
	defer t.web.CloseIdleConnections()
	for name, values := range request.Header() {
		between := ", "
		if name == "Cookie" {
			between = "; "
		}
		if value := strings.Join(values, between); httpguts.ValidHeaderFieldValue(value) && !notRepeated.MatchString(name) {
			t.fields.Set(name, value)
		}
	}
	t.host = host
	_, _, simplePassword := (&http.Request{Header: t.fields}).BasicAuth() // which fares the same each time, as other proofs need not
	path, query := pathOf(request.Target)
	// A query can change a page beyond recognition, but a proof of a password may cover it.
	for _, query := range slices.Compact([]string{"", query}) {
		shown, status, err := t.shows(ctx, path, query, pages)
		unproved := t.fields.Get("Authorization") != "" && !simplePassword && (status == http.StatusUnauthorized || status == http.StatusBadRequest)
		if shown {
			return &PrivatePageError{path}
		}
		if err != nil || !namesAPage(path, pages) || !unproved && status != http.StatusTooManyRequests && status != http.StatusServiceUnavailable {
			return err
		}
	}
	return errNotAdmitted
}

// A try asks the program for pages in one way.
type try struct {
	web    *http.Transport
	host   string
	fields http.Header
}

func (s *Site) newTry(reader string, fields http.Header) *try {
	return &try{fields: fields, web: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return s.Dial(ctx, reader) }}}
}

// shows reports whether a path leads to one of the pages. A site that answers any path with its front page does not, whatever its visitors have posted there.
func (t *try) shows(ctx context.Context, path, query string, pages []page) (shown bool, status int, err error) {
	text, status, err := t.ask(ctx, http.MethodGet, path, query)
	shown = showsAny(text, pages)
	if !shown || ownStart.Match(text) {
		return shown, status, err
	}
	const alike = 32 // bytes, in which a server's own page differs from a site's
	other, _, _ := t.ask(ctx, http.MethodGet, "/"+rand.Text(), "")
	return !showsAny(other, pages) || !bytes.HasPrefix(other, text[:min(len(text), alike)]), status, nil
}

// ask returns the start of a page, and no text of an answer that is none.
func (t *try) ask(ctx context.Context, method, path, query string) (text []byte, status int, err error) {
	address := &url.URL{Scheme: "http", Host: anyHost, Opaque: strings.ReplaceAll(path, " ", "%20"), RawQuery: query}
	if strings.HasPrefix(path, "//") { // which Go would take for the start of a host
		address.Opaque = "//" + t.host + address.Opaque
	}
	answer, err := t.web.RoundTrip((&http.Request{Method: method, Host: t.host, URL: address, Header: t.fields}).WithContext(ctx))
	if err != nil {
		return nil, 0, err
	}
	defer answer.Body.Close()
	if answer.StatusCode == http.StatusOK {
		text, err = io.ReadAll(io.LimitReader(answer.Body, pageStart))
	}
	return text, answer.StatusCode, err
}

// answersHTTP reports whether the program is a web server. One that is too busy to tell counts as one.
func (s *Site) answersHTTP(ctx context.Context) bool {
	conn, err := s.Dial(ctx, "")
	if err != nil {
		return os.IsTimeout(err)
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(pagesWait))
	question := message.Head{Start: message.Start{Method: http.MethodHead, Target: "/"}} // with no Host, which Redis would log as an attack
	_, _ = conn.Write(question.Bytes())                                                  // a failure shows in the read too
	start := make([]byte, len("HTTP/"))
	_, err = io.ReadFull(conn, start)
	return string(start) == "HTTP/" || os.IsTimeout(err)
}
