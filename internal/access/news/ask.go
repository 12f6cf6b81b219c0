package news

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
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/semaphore"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/stream"
)

const (
	answerWait = 30 * time.Second // for the start of an answer; the mesh repairs a failure within that
	wholeWait  = 2 * time.Minute
	maxHeader  = 64 << 10
	maxPage    = 2 << 20
	maxFeed    = filelist.MaxFeedBytes
	redirects  = 3
	mostLarge  = 4 // looks at once that hold a feed of over maxPage

	// catalogueFile is read like a front page, in a folder that has it.
	catalogueFile = "/catalogue.txt"
	frontPageID   = "/"
	damageID      = "!"
)

var (
	errUnavailable = errors.New("the site is not available just now")
	textual        = regexp.MustCompile(`(?i)^(text/|application/([a-z]+\+)?xml\b)`)
)

// A visit is the requests of one look. They carry no cookie, tag or name of this program, and stay on the site. No other look shares their key.
type visit struct {
	client *http.Client
	top    *url.URL
	// growLarge waits for the look's turn to hold a large feed.
	growLarge func() error
}

// A document is empty if the site has none at that address, or one that is no text.
type document struct {
	at      *url.URL
	html    bool
	text    []byte // in UTF-8
	refresh string // its field of that name
	cut     bool   // it is longer than its limit
}

func (r *Reader) ask(ctx context.Context, host string) Site {
	ctx, cancel := context.WithTimeout(stream.WithVisit(ctx, "news "+rand.Text()), wholeWait)
	defer cancel()
	transport := &http.Transport{
		DisableKeepAlives: true, ResponseHeaderTimeout: answerWait, MaxResponseHeaderBytes: maxHeader,
		DialContext: func(_ context.Context, _, address string) (net.Conn, error) { // its own context outlasts the request
			host, port, _ := net.SplitHostPort(address)
			number, err := strconv.ParseUint(port, 10, 16)
			if err != nil {
				return nil, err
			}
			ctx, cancel := context.WithTimeout(ctx, answerWait)
			defer cancel()
			return r.Dial(ctx, host, uint16(number))
		},
	}
	client := &http.Client{Transport: transport, CheckRedirect: func(next *http.Request, before []*http.Request) error {
		if next.URL.Scheme != "http" || next.URL.Host != host || len(before) > redirects {
			return http.ErrUseLastResponse
		}
		return nil
	}}
	isLarge := false
	growLarge := sync.OnceValue(func() error {
		err := r.largeLooks().Acquire(ctx, 1)
		isLarge = err == nil
		return err
	})
	site := Site{Host: host}
	site.Title, site.Entries, site.Err = visit{client, &url.URL{Scheme: "http", Host: host, Path: "/"}, growLarge}.read(ctx)
	if isLarge {
		r.largeLooks().Release(1)
	}
	return site
}

// hiddenField matches what a form draws anew for each visitor, which is no change of its page.
var hiddenField = regexp.MustCompile(`(?i)<input\s[^>]*\btype=["']?hidden\b[^>]*>`)

// read prefers the feed that the front page names to a folder's own. With neither, the front page is the one entry.
func (v visit) read(ctx context.Context) (title string, _ []Entry, _ error) {
	var frontPage, feed document
	var front page
	var frontErr, feedErr error
	var both sync.WaitGroup
	both.Go(func() { frontPage, front, frontErr = v.front(ctx) })
	both.Go(func() { feed, feedErr = v.get(ctx, v.top.JoinPath(filelist.FeedPath).String(), maxFeed) })
	both.Wait()
	if err := cmp.Or(frontErr, feedErr); err != nil {
		return "", nil, err
	}
	if front.title == filelist.TopTitle {
		front.title = ""
	}
	_, entries, _ := readFeed(feed) // a program may answer anything at that path
	if list := v.top.JoinPath(catalogueFile).String(); slices.ContainsFunc(entries, func(e Entry) bool { return e.Link == list }) {
		catalogue, err := v.get(ctx, list, maxPage)
		if err != nil {
			return "", nil, err
		}
		listing := readPage(catalogue)
		front.title, front.listed = cmp.Or(front.title, listing.title), append(listing.listed, front.listed...)
	}
	if strings.HasPrefix(front.feed, v.top.String()) {
		named, err := v.get(ctx, front.feed, maxFeed)
		if err != nil {
			return "", nil, err
		}
		title, own, fault := readFeed(named)
		if len(own) > 0 {
			front.title, entries = cmp.Or(title, front.title), own
		}
		if fault != nil && !named.html {
			entries = append(entries, Entry{Title: "The site's feed is damaged, and may have further news", Link: v.top.String(), id: damageID, version: shortHash(string(named.text))})
		}
	}
	if len(entries) == 0 && len(frontPage.text) > 0 {
		entries = []Entry{{Title: "Front page", Link: v.top.String(), id: frontPageID, version: shortHash(string(hiddenField.ReplaceAll(frontPage.text, nil)))}}
	}
	return front.title, distinct(append(front.listed, entries...)), nil
}

// front returns the page at which a browser that opens the site comes to rest, or the first on its way that names a feed.
func (v visit) front(ctx context.Context) (d document, p page, err error) {
	for address, hops := v.top.String(), 0; address != "" && p.feed == "" && hops <= redirects; hops++ {
		next, err := v.get(ctx, address, maxPage)
		if leadsNowhere := hops > 0 && len(next.text) == 0; err != nil || leadsNowhere {
			return d, p, err
		}
		passed := p
		d, p = next, readPage(next)
		p.listed = append(passed.listed, p.listed...)
		if address = cmp.Or(d.refreshTo(d.at, d.refresh), p.onward); address == d.at.String() {
			break
		}
	}
	return d, p, nil
}

func distinct(entries []Entry) []Entry {
	met := map[string]bool{}
	return slices.DeleteFunc(entries, func(e Entry) bool {
		again := met[e.id]
		met[e.id] = true
		return again
	})
}

func (r *Reader) largeLooks() *semaphore.Weighted {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.large == nil {
		r.large = semaphore.NewWeighted(mostLarge)
	}
	return r.large
}

func (v visit) readUpTo(body io.Reader, limit int64) ([]byte, error) {
	start, err := io.ReadAll(io.LimitReader(body, maxPage))
	if err != nil || len(start) < maxPage || limit == maxPage {
		return start, err
	} else if err := v.growLarge(); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(io.MultiReader(bytes.NewReader(start), body), limit))
}

// get reads the start of a document.
func (v visit) get(ctx context.Context, address string, limit int64) (document, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return document{}, err
	}
	request.Header.Set("User-Agent", "")
	reply, err := v.client.Do(request)
	if err != nil {
		return document{}, errors.Unwrap(err) // which leaves out the link
	}
	defer reply.Body.Close()
	kind := reply.Header.Get("Content-Type")
	d := document{at: reply.Request.URL, html: strings.Contains(kind, "html"), refresh: reply.Header.Get("Refresh")}
	switch {
	case reply.StatusCode >= http.StatusInternalServerError, reply.StatusCode == http.StatusTooEarly:
		err = errUnavailable
	case reply.StatusCode == http.StatusOK && textual.MatchString(kind):
		d.text, err = v.readUpTo(reply.Body, limit)
		if d.cut = int64(len(d.text)) == limit; d.cut { // perhaps inside a letter
			d.text = bytes.TrimRight(d.text, string(utf8.RuneError))
		}
		d.text = inUTF8(d.text, kind)
	}
	return d, err
}
