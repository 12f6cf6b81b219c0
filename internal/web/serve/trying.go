package serve

import (
	"context"
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http2"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/message"
)

const (
	// pagesWait bounds one try of all the pages.
	pagesWait = 3 * time.Second
	// OpenFor is how long a verdict lasts that lets visitors in. It is the longer one, since trying again keeps them waiting.
	OpenFor = time.Minute
	// ClosedFor is how long a verdict lasts that keeps them out.
	ClosedFor = time.Second
	// anyHost stands for a request that names none. Servers treat that as they do a name that they do not know.
	anyHost = "wick.invalid"
	// noSettings is the least that HTTP/2 wants behind its preface.
	noSettings = "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
)

// ServesAt says which link leads to the program.
func (s *Site) ServesAt(link claim.Link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bare == "" {
		s.bare, s.triedAt = link.Block.Host(), time.Time{}
	}
	if !link.Bare() && s.ShowLink { // any other server never sees it
		s.link, s.shortLink = link.Host(), link.ShortHost()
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
	return slices.DeleteFunc([]string{"localhost", s.bare, s.link, s.shortLink}, func(host string) bool { return host == "" })
}

// StillExposed is Exposed, but free for a program that has never shown a private page.
func (s *Site) StillExposed(ctx context.Context) error {
	s.mu.Lock()
	known := s.exposure != nil || s.suspect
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
	if age := time.Since(s.triedAt); age > OpenFor || s.suspect || s.exposure != nil && age > ClosedFor {
		// A program that is too busy to answer is no safer than it was.
		if exposure, err := s.newTry().pages(context.WithoutCancel(ctx), s.hosts(), privatePages); err == nil {
			s.exposure = exposure
		}
		s.triedAt, s.suspect = time.Now(), false
	}
	if s.exposure != nil {
		return s.exposure
	}
	return nil
}

// noteFind has the pages tried before the next visit. Only what a stranger finds under the site's own names
// keeps others out, since a visitor may have put a page's sign into its answer.
func (s *Site) noteFind() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.suspect = true
}

// tryOwn is for an answer that may not show whether it is a private page. Only finding that page in its usual place refuses it.
func (s *Site) tryOwn(ctx context.Context, asked *askedPages) error {
	if exposure, _ := s.newTry().pages(ctx, asked.hosts, asked.own()); exposure != nil { // a program may take one connection at a time
		s.noteFind()
		return exposure
	}
	return nil
}

// tryBeside is for a request whose answer cannot show whether it is a private page. The router asks for the pages
// themselves, as a stranger. If it is not let see them, a request that names one is refused.
func (s *Site) tryBeside(ctx context.Context, asked *askedPages, inFrames bool) error {
	if asked == nil {
		return nil
	}
	pages := slices.Clone(asked.pages)
	for _, p := range asked.pages {
		if at := strings.Index(asked.path, path.Clean(p.path)); at > 0 && asked.named {
			pages = append(pages, page{asked.path[:at] + p.path, p.sign})
		}
	}
	t := s.newTry()
	if inFrames {
		t.web.Protocols = new(http.Protocols)
		t.web.Protocols.SetUnencryptedHTTP2(true)
	}
	exposure, err := t.pages(ctx, asked.hosts, pages)
	if exposure != nil {
		s.noteFind()
		return exposure
	} else if asked.named && (err != nil || t.turnedAway) {
		return errPrivate
	}
	return nil
}

// A try asks the program for private pages in the router's own name.
type try struct {
	web        *http.Transport
	turnedAway bool // from a page that a visitor might still get
}

func (s *Site) newTry() *try {
	return &try{web: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return s.Dial(ctx, "") }}}
}

func (t *try) pages(ctx context.Context, hosts []string, pages []page) (*PrivatePageError, error) {
	ctx, cancel := context.WithTimeout(ctx, pagesWait)
	defer cancel()
	defer t.web.CloseIdleConnections()
	for _, host := range hosts {
		for i, page := range pages {
			// HEAD first, since a program need not do anything for it.
			text, status, err := t.ask(ctx, http.MethodHead, host, page.path)
			if status == http.StatusOK {
				text, status, err = t.ask(ctx, http.MethodGet, host, page.path)
			}
			if showsAny(text, pages[i:i+1], func() []byte { return t.elsewhere(ctx, host) }) {
				return &PrivatePageError{page.path}, nil
			} else if err != nil {
				return nil, err
			}
			t.turnedAway = t.turnedAway || status != http.StatusOK && status != http.StatusNotFound
		}
		t.web.CloseIdleConnections() // a server may take one at a time
	}
	return nil, nil
}

// elsewhere is for showsAny.
func (t *try) elsewhere(ctx context.Context, host string) []byte {
	ctx, cancel := context.WithTimeout(ctx, pagesWait)
	defer cancel()
	defer t.web.CloseIdleConnections()
	text, _, _ := t.ask(ctx, http.MethodGet, host, "/"+rand.Text()) // with no text, the page counts as private
	return text
}

// ask returns the start of a page, and no text of an answer that is none.
func (t *try) ask(ctx context.Context, method, host, path string) (text []byte, status int, err error) {
	fields := http.Header{"User-Agent": {"wick (looking for pages that visitors must not see)"}}
	answer, err := t.web.RoundTrip((&http.Request{Method: method, Host: host, URL: &url.URL{Scheme: "http", Host: anyHost, Path: path}, Header: fields}).WithContext(ctx))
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
	web, err := s.askForHTTP(ctx, anyHost, false, pagesWait)
	return web || os.IsTimeout(err)
}

func (s *Site) askForHTTP(ctx context.Context, host string, inFrames bool, wait time.Duration) (bool, error) {
	conn, err := s.Dial(ctx, "")
	if err != nil {
		return false, err
	}
	defer context.AfterFunc(ctx, func() { relay.Abort(conn) })()
	_ = conn.SetDeadline(time.Now().Add(wait))
	// Some programs crash without a Host, and a front page may be slow.
	head := message.Head{Start: message.Start{Method: http.MethodHead, Target: "/wick-asks-for-http", Minor: 1}}
	head.Add("Host", host)
	head.Add("User-Agent", "wick")
	head.Add("Connection", "close")
	question := head.Bytes()
	if inFrames {
		question = []byte(http2.ClientPreface + noSettings)
	}
	_, _ = conn.Write(question) // a failure shows in the read too
	start := make([]byte, len("HTTP/"))
	_, err = io.ReadFull(conn, start)
	if settings := inFrames && start[0] == 0 && http2.FrameType(start[3]) == http2.FrameSettings; !settings && string(start) != "HTTP/" {
		relay.Abort(conn) // or a program that stores what it gets would take the question for a whole upload
		return false, err
	}
	return true, conn.Close()
}
