package fetch

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"hash"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/web/message"
	"lanternwick.org/wick/internal/web/takeover"
)

// resumable is the field by which wick's folders say that they may be asked again, and for a range. A program gets a request only once.
const resumable, digest = "Wick-Resumable", "Repr-Digest"

// errNoRange says that another holder must be asked for the whole answer.
var errNoRange = errors.New("it is no range that can be checked")

// answer is what the program has been given of the answer to a request that is safe to repeat.
type answer struct {
	head   *message.Head // nil until there is one
	size   int64         // of the body, as it is framed
	sum    hash.Hash
	joined bool // some of it has come from another holder
	whole  bool // it must be asked for as a whole, though it has a digest
}

func newAnswer(head *message.Head, safe bool) answer {
	if !safe || head.Length == 0 {
		return answer{}
	}
	return answer{head: head, sum: sha256.New()}
}

func (a *answer) add(body []byte) {
	if a.head != nil {
		a.size += int64(len(body))
		a.sum.Write(body)
	}
}

// isFeed reports whether the answer is a live feed. One from another holder may begin alike, and then never catch up.
func (a *answer) isFeed() bool {
	return a.head != nil && strings.HasPrefix(strings.ToLower(a.head.Get("Content-Type")), "text/event-stream")
}

func ofFolder(head *message.Head) bool { return head != nil && head.Has(resumable) && head.Has(digest) }

// dateLook gives a folder's answer to a HEAD the reader's present time. Whoever asks so compares dates by itself, and only
// "now" is never older than an edit. The holder cannot say it: that would show its clock.
func dateLook(head *message.Head, method string) {
	if method == http.MethodHead && ofFolder(head) {
		head.Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	}
}

// span is a range of a file, as in Content-Range.
type span struct{ first, last, total int64 }

// spanOf returns the part of a file that an answer holds, if it is a single one.
func spanOf(head *message.Head) (s span, ok bool) {
	if head.Status == http.StatusOK {
		return span{0, head.Length - 1, head.Length}, head.Length > 0
	}
	_, err := fmt.Sscanf(head.Get("Content-Range"), "bytes %d-%d/%d", &s.first, &s.last, &s.total)
	return s, err == nil && head.Status == http.StatusPartialContent && head.Length > 0 && head.Length == s.last-s.first+1
}

// rest returns the range that is still due, if it can be asked for alone.
func (a *answer) rest() (s span, ok bool) {
	if !ofFolder(a.head) || a.whole || a.head.Has("Content-Encoding") { // a folder gives ranges only of the plain file
		return span{}, false
	}
	s, ok = spanOf(a.head)
	s.first += a.size
	return s, ok
}

// again returns the request for what is still due.
func (a *answer) again(request *message.Head) []byte {
	if rest, ok := a.rest(); ok {
		request = request.Clone()
		request.Del("If-Range", "If-None-Match", "If-Modified-Since")
		request.Set("Range", fmt.Sprintf("bytes=%d-%d", rest.first, rest.last))
	} else if ofFolder(a.head) && a.head.Get("Content-Encoding") == "gzip" { // a busy folder would otherwise send the plain text
		request = request.Clone()
		request.Set("Accept-Encoding", "gzip, identity;q=0")
	}
	return request.Bytes()
}

// judgeRange takes the head of the answer to a request for the rest. An ETag would not do, since some servers make it of time and size.
func (a *answer) judgeRange(other *message.Head, rest span) error {
	given, ok := spanOf(other)
	switch {
	case !ok || given.total != rest.total:
		return takeover.ErrDiffers
	case !ofFolder(other):
		return errNoRange
	case other.Get(digest) != a.head.Get(digest):
		return takeover.ErrAlike
	case given != rest:
		return errNoRange
	}
	return nil
}

var (
	// Two web servers differ in the date even on the same file, and two connections in how long they last.
	momentFields = []string{"Date", "Keep-Alive", "Connection"}
	// They may differ in these too, but so would two versions of a file.
	versionFields = []string{"Last-Modified", "Expires", "Etag", digest}
)

// judgeHead takes the head of another whole answer.
func (a *answer) judgeHead(other *message.Head) error {
	ignored := momentFields
	if ofFolder(a.head) != ofFolder(other) { // a large file has these only once it has been hashed
		ignored = slices.Concat(ignored, versionFields, []string{resumable})
	}
	equalBut := func(names []string) bool {
		x, y := a.head.Clone(), other.Clone()
		x.Del(names...)
		y.Del(names...)
		return x.Status == y.Status && x.Length == y.Length && maps.EqualFunc(x.Header(), y.Header(), slices.Equal)
	}
	switch {
	case equalBut(ignored):
		return nil
	case equalBut(slices.Concat(ignored, versionFields)):
		return takeover.ErrAlike
	}
	return takeover.ErrDiffers
}

func (a *answer) sameBody(other *answer) bool {
	return a.size == other.size && bytes.Equal(a.sum.Sum(nil), other.sum.Sum(nil))
}

// checks comes before an answer's last bytes are released. A whole file from several holders must match its digest.
func (a *answer) checks() bool {
	if !a.joined || !ofFolder(a.head) {
		return true
	}
	if s, ok := spanOf(a.head); !ok || a.head.Length != s.total {
		return true
	}
	return a.head.Get(digest) == "sha-256=:"+base64.StdEncoding.EncodeToString(a.sum.Sum(nil))+":"
}
