package folder

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"lanternwick.org/wick/internal/web/along"
)

const (
	// gatherWait is how long a page waits for its parts. A slow disk or a busy router sends those that it has by then.
	gatherWait = 100 * time.Millisecond
	// mostSearched is how much of a page or a style is searched for addresses.
	mostSearched = 1 << 20
)

// serveAlong answers for a page together with its parts. Each is asked for as a visitor would ask, so no check is passed
// over, and only once the page has been read, so none is older than that. No list is kept, whose speed would show what others read.
func (h *Handler) serveAlong(w http.ResponseWriter, r *http.Request) {
	page := &caught{room: along.MostPage, kind: "text/html", otherwise: w}
	if h.serve(page, r, false); page.passed {
		return
	}
	var parts []along.Part
	if page.isWhole() {
		found := make(chan along.Part, along.MostParts)
		g := &gathering{Handler: h, request: r.Clone(r.Context()), until: time.Now().Add(h.gatherPatience()), room: along.MostBytes, seen: map[string]bool{}}
		go g.run(page, found)
		parts = receiveUntil(found, g.until)
	}
	if len(parts) > 0 {
		along.Send(w, &page.Answer, parts)
		return
	}
	maps.Copy(w.Header(), page.Header())
	w.WriteHeader(page.Status)
	_, _ = w.Write(page.Body) // the visitor may have left
}

func (h *Handler) gatherPatience() time.Duration { return max(h.gatherWait, gatherWait) }

func receiveUntil(found <-chan along.Part, until time.Time) (parts []along.Part) {
	late := time.NewTimer(time.Until(until))
	defer late.Stop()
	for {
		select {
		case part, more := <-found:
			if !more {
				return parts
			}
			parts = append(parts, part)
		case <-late.C:
			return parts
		}
	}
}

// A gathering finds one page's parts. It may outlast the page's answer by one request.
type gathering struct {
	*Handler
	request *http.Request
	until   time.Time
	room    int
	seen    map[string]bool
	count   int
}

func (g *gathering) run(page *caught, found chan<- along.Part) {
	defer close(found)
	if page.Status == http.StatusNotModified {
		page = g.ask(g.request.URL, &caught{room: mostSearched, kind: "text/html"}, http.Header{"Accept": g.request.Header["Accept"]})
	}
	has := strings.Fields(g.request.Header.Get(along.HasField))
	named := along.InPage(&url.URL{Path: g.request.URL.Path}, page.text())
	for i, queue := 0, slices.Concat(named.Sure, named.Perhaps); i < len(queue) && g.goesOn(); i++ {
		at, sure := queue[i], i < len(named.Sure)
		if g.seen[at.RequestURI()] || !sure && len(has) == 0 {
			continue
		}
		g.seen[at.RequestURI()] = true
		part := g.ask(at, &caught{room: along.MostBytes}, http.Header{"Accept-Encoding": g.request.Header["Accept-Encoding"]})
		if len(has) > 0 && strings.HasPrefix(part.Header().Get("Content-Type"), "text/css") {
			queue = append(queue, along.InStyle(at, part.text())...)
		}
		if part.Status == http.StatusOK && slices.Contains(has, along.Mark(part.Header().Get("Etag"))) {
			g.offer(found, at, part.NotModified())
		} else if sure && part.Status == http.StatusOK && part.isWhole() {
			g.offer(found, at, &part.Answer)
		}
	}
}

func (g *gathering) goesOn() bool {
	return g.count < along.MostParts && len(g.seen) < 2*along.MostParts && time.Now().Before(g.until)
}

func (g *gathering) offer(found chan<- along.Part, at *url.URL, answer *along.Answer) {
	if text := answer.Bytes(); len(text) <= g.room {
		g.room, g.count = g.room-len(text), g.count+1
		found <- along.Part{Target: at.RequestURI(), Text: text}
	}
}

func (g *gathering) ask(at *url.URL, into *caught, header http.Header) (answer *caught) {
	defer func() {
		if cause := recover(); cause == http.ErrAbortHandler { //nolint:errorlint // as in net/http
			answer = &caught{}
		} else if cause != nil {
			panic(cause)
		}
	}()
	r := g.request.WithContext(g.request.Context())
	r.URL, r.Header = at, header
	g.serve(into, r, false)
	return into
}

var errNotCaught = errors.New("the answer does not go along with a page")

// caught keeps a 304, or a 200 of a kind that fits its room. Any other answer goes otherwise, or loses its body if that is nil.
type caught struct {
	along.Answer
	room      int
	kind      string // how its type begins
	otherwise http.ResponseWriter

	size   int
	passed bool
}

func (c *caught) Header() http.Header {
	if c.Answer.Header == nil {
		c.Answer.Header = http.Header{}
	}
	return c.Answer.Header
}

func (c *caught) WriteHeader(status int) {
	size, err := strconv.Atoi(c.Header().Get("Content-Length"))
	fits := err == nil && size <= c.room && strings.HasPrefix(c.Header().Get("Content-Type"), c.kind)
	c.Status, c.size, c.passed = status, size, status != http.StatusNotModified && (status != http.StatusOK || !fits)
	if c.passed && c.otherwise != nil {
		maps.Copy(c.otherwise.Header(), c.Header())
		c.otherwise.WriteHeader(status)
	}
}

func (c *caught) Write(p []byte) (int, error) {
	switch {
	case !c.passed:
		c.Body = append(c.Body, p...)
		return len(p), nil
	case c.otherwise != nil:
		return c.otherwise.Write(p)
	}
	return 0, errNotCaught
}

// isWhole fails for a file that has changed while it was read.
func (c *caught) isWhole() bool { return !c.passed && len(c.Body) == c.size }

// text returns the start of the body, without its coding.
func (c *caught) text() []byte {
	if c.Header().Get("Content-Encoding") == "" {
		return c.Body
	}
	plain, err := gzip.NewReader(bytes.NewReader(c.Body))
	if err != nil {
		return nil
	}
	text, _ := io.ReadAll(io.LimitReader(plain, mostSearched)) // any start will do
	return text
}
