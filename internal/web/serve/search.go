package serve

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"errors"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"lanternwick.org/wick/internal/web/message"
)

// pageStart is how much of a page is searched.
const pageStart = 16 << 10

var (
	errPrivate = errors.New("the program's answer is a private page, or may be one")

	// stockServer matches the names of the web servers that are installed with private pages.
	stockServer = regexp.MustCompile(`^(?:Apache|lighttpd|nginx)`)
	// pageType matches the types that a private page, or some ranges of one, can have.
	pageType = regexp.MustCompile(`(?i)^(?:$|text/|multipart/)|json|xml`)
)

// judgeAnswer takes each head. The first answer of a stock web server has all pages tried, since it may have started after it was published.
// An answer whose request may lead to a private page is then judged by its own bytes, so the program is asked nothing twice.
func (v *visit) judgeAnswer(x *exchange, head *message.Head) error {
	if !v.web && !v.site.Insist && (stockServer.MatchString(head.Get("Server")) || head.Status == http.StatusContinue) {
		if err := v.site.Exposed(v.ctx); err != nil {
			return err
		}
	}
	kind := strings.ToLower(head.Get("Content-Type"))
	if x.asked == nil || head.Status/100 != 2 || head.Length == 0 || strings.HasPrefix(kind, "text/event-stream") {
		return nil
	}
	s := &search{pages: x.asked.pages, until: time.Now().Add(message.Silence)}
	s.elsewhere = sync.OnceValue(func() []byte { return v.site.newTry().elsewhere(v.ctx, x.asked.hosts[0]) })
	s.codings = slices.DeleteFunc(slices.Concat(head.Tokens("Content-Encoding"), head.Tokens("Transfer-Encoding")), func(coding string) bool {
		return strings.EqualFold(coding, "chunked") || strings.EqualFold(coding, "identity")
	})
	unreadable := head.Status == http.StatusPartialContent || slices.ContainsFunc(s.codings, func(coding string) bool { return !canUnpack(coding) })
	stored := head.Has("Last-Modified") || strings.HasPrefix(head.Get("Etag"), `"`) // which a private page never is
	if s.mustRead = x.asked.named && !stored && pageType.MatchString(kind); s.mustRead && unreadable {
		return errPrivate
	}
	v.answer.search = s
	if strings.Contains(x.asked.path, profiles) {
		return v.site.tryBeside(v.ctx, x.asked, false)
	} else if x.asked.isVariant() {
		return v.site.tryOwn(v.ctx, x.asked)
	}
	return nil
}

// A search looks for private pages in the start of an answer, and holds that back meanwhile.
type search struct {
	elsewhere func() []byte // see showsAny

	pages    []page
	codings  []string  // in the order in which they were applied
	until    time.Time // a private page is written at once, and any other answer must not wait for long
	mustRead bool      // it is refused if it cannot be unpacked
	content  []byte
	held     []byte
	done     bool
}

// clears takes the answer's next part, and leaves in its place what may go. It reports false for a private page.
func (s *search) clears(part *message.Part, goesOn func(wait time.Duration) bool) bool {
	if s.done {
		return true
	}
	s.content = append(s.content, part.Content[:min(len(part.Content), pageStart-len(s.content))]...)
	s.held, s.done = append(s.held, part.Bytes()...), part.Last || len(s.content) == pageStart
	*part = message.Part{Last: part.Last}
	if wait := time.Until(s.until); !s.done && wait > 0 && goesOn(wait) {
		return true
	}
	part.Frame, s.held = s.held, nil
	return s.isClear()
}

func (s *search) isClear() bool {
	text := s.content
	for _, coding := range slices.Backward(s.codings) {
		var ok bool
		if text, ok = unpack(coding, text); !ok && s.done && s.mustRead && len(text) > 0 {
			return false
		}
	}
	return !showsAny(text, s.pages, s.elsewhere)
}

func canUnpack(coding string) bool {
	return slices.Contains([]string{"gzip", "x-gzip", "deflate", "identity"}, strings.ToLower(strings.TrimSpace(coding)))
}

// unpack returns as much as the start of a packed text yields.
func unpack(coding string, packed []byte) (text []byte, ok bool) {
	var in io.Reader
	var err error
	if !strings.EqualFold(coding, "deflate") {
		in, err = gzip.NewReader(bytes.NewReader(packed))
	} else if in, err = zlib.NewReader(bytes.NewReader(packed)); err != nil {
		in, err = flate.NewReader(bytes.NewReader(packed)), nil // some servers leave the wrapping out
	}
	if err != nil {
		return packed, false
	}
	text, _ = io.ReadAll(io.LimitReader(in, pageStart)) // it ends early
	return text, true
}
