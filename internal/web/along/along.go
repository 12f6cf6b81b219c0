// Package along has the form in which a page's parts come along with it, so that a browser need not ask for them a round
// trip later. A published folder writes it, and the gate of "wick browse" reads it. See journal/parts-come-along.md.
//
// A parcel is an answer whose body has whole HTTP/1.1 answers: first the page's, and then one for each part. Its head lists them.
// Zeros follow, so that the filler which a session puts before its last record holds up no part.
package along

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"lanternwick.org/wick/internal/web/message"
)

const (
	// AskField says that a page's request may be answered with a parcel. Its value is 1.
	AskField = "Wick-Along"
	// HasField lists the Mark of each part that the reader has been given in this visit. Those come as 304.
	HasField = "Wick-Has"
	// pageField has the size of the page's answer, and each partField the size and the target of a part's.
	pageField, partField = "Wick-Page", "Wick-Part"

	// MostParts bounds the number of a parcel's parts.
	MostParts = 64
	// MostBytes bounds their answers together.
	MostBytes = 320 << 10
	// MostPage bounds the body of its page.
	MostPage = 128 << 10
	// LongestTarget keeps a parcel's head within what a proxy passes.
	LongestTarget = 1 << 10

	markLength = 8
	// tail is as long as a session's record.
	tail = 2 << 10
)

// Mark shortens an entity tag. If two tags share one, the reader's copy does not match the 304, and it asks by itself.
func Mark(tag string) string {
	tag = strings.Trim(tag, `"`)
	return tag[:min(len(tag), markLength)]
}

// An Answer is a whole one.
type Answer struct {
	Status int
	Header http.Header
	Body   []byte
}

// Bytes returns the answer as it lies in a parcel. Its header must state the length of any body.
func (a *Answer) Bytes() []byte {
	text := bytes.NewBuffer(fmt.Appendf(nil, "HTTP/1.1 %d %s\r\n", a.Status, http.StatusText(a.Status)))
	_ = a.Header.Write(text) // a buffer takes all
	return slices.Concat(text.Bytes(), []byte("\r\n"), a.Body)
}

// NotModified returns the answer for a reader who has this one's content.
func (a *Answer) NotModified() *Answer {
	header := a.Header.Clone()
	maps.DeleteFunc(header, func(name string, _ []string) bool { return strings.HasPrefix(name, "Content-") })
	return &Answer{Status: http.StatusNotModified, Header: header}
}

// A Part is the answer that a GET of its target has had after the page was read.
type Part struct {
	Target string
	Text   []byte // from Answer.Bytes
}

// Send answers with a parcel.
func Send(w http.ResponseWriter, page *Answer, parts []Part) {
	body := page.Bytes()
	w.Header().Set(pageField, strconv.Itoa(len(body)))
	for _, p := range parts {
		w.Header().Add(partField, fmt.Sprint(len(p.Text), " ", p.Target))
		body = append(body, p.Text...)
	}
	body = append(body, make([]byte, tail)...)
	w.Header().Set("Content-Type", "application/http; msgtype=response")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.Header().Set("Cache-Control", "no-store") // for a cache in front of the folder
	_, _ = w.Write(body)                        // the visitor may have left
}

// A Listed is a part as a parcel's head names it.
type Listed struct {
	Target string
	Size   int64
}

// Contents reads a parcel's head. It returns no size for a page if the answer is no parcel, or one that breaks the bounds.
func Contents(head *message.Head) (page int64, parts []Listed) {
	page, err := strconv.ParseInt(head.Get(pageField), 10, 32)
	listed, total := head.Values(partField), int64(0)
	if err != nil || page <= 0 || head.Status != http.StatusOK || len(listed) > MostParts {
		return 0, nil
	}
	for _, value := range listed {
		digits, target, _ := strings.Cut(value, " ")
		size, err := strconv.ParseInt(digits, 10, 32)
		if err != nil || size <= 0 {
			return 0, nil
		}
		parts, total = append(parts, Listed{target, size}), total+size
	}
	if total > MostBytes || head.Length != page+total+tail {
		return 0, nil
	}
	return page, parts
}

// Read takes the next part from a parcel's body. It returns nil unless that is one whole answer, with the status 200 or 304.
func (l Listed) Read(body io.Reader) *Answer {
	text, _ := io.ReadAll(io.LimitReader(body, l.Size))
	parser := message.Parser{Asked: func() string { return http.MethodGet }}
	n, part, _, _ := parser.Parse(text) // there is no head after an error
	head := part.Head
	if head == nil || head.Length != l.Size-int64(n) || int64(len(text)) != l.Size || head.Status != http.StatusOK && head.Status != http.StatusNotModified {
		return nil
	}
	return &Answer{head.Status, head.Header(), text[n:]}
}
