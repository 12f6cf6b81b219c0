package message

import (
	"cmp"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// The lengths of bodies that state none.
const (
	Chunked  = -1
	ToTheEnd = -2 // of the connection
)

// Start is the first line of a request, which has a Method, or of an answer, which has a Status.
type Start struct {
	Method, Target string
	Status         int
	Minor          int // of its version
}

// A Head is all of a message that comes before its body. A trailer is a Head with no Start.
type Head struct {
	Start
	Fields
	// Length is that of the body which really follows, so 0 for an answer to HEAD. It is not kept in step with edits.
	Length int64

	// These are set only by a Lenient parser.
	Text []byte // the head as it came
	Odd  bool   // two programs could read that differently

	came       Start
	first, end string // the first line, with any empty ones before it, and the last line, as they came
}

// Bytes returns the head as it came, but for what has been edited. A head that was made by hand is written in the usual form.
func (h *Head) Bytes() []byte {
	first := h.first
	switch {
	case h.Start == h.came && (first != "" || h.Start == Start{}):
	case h.Method != "":
		blanks := first[:len(first)-len(strings.TrimLeft(first, "\r\n"))]
		first = fmt.Sprintf("%s%s %s HTTP/1.%d\r\n", blanks, h.Method, h.Target, h.Minor)
	default:
		first = fmt.Sprintf("HTTP/1.%d %d %s\r\n", h.Minor, h.Status, http.StatusText(h.Status))
	}
	return append(h.appendTo([]byte(first)), cmp.Or(h.end, "\r\n")...)
}

// Rewrite forgets how the head came, so that Bytes writes it in the usual form, and without lines that are no fields.
func (h *Head) Rewrite() {
	h.first, h.end = "", ""
	for i := range h.Fields {
		h.Fields[i].line = ""
	}
}

// Clone returns a copy that can be edited by itself.
func (h *Head) Clone() *Head {
	clone := *h
	clone.Fields = slices.Clone(h.Fields)
	return &clone
}

// Interim reports whether another answer to the same request follows this one.
func (h *Head) Interim() bool {
	return h.Status/100 == 1 && h.Status != http.StatusSwitchingProtocols
}

// Switches reports whether this answer, to a request with that method, is the last of HTTP on its connection.
func (h *Head) Switches(method string) bool {
	return h.Status == http.StatusSwitchingProtocols || method == http.MethodConnect && h.Status/100 == 2
}

// Closes reports whether the sender has said that its connection ends with this exchange (RFC 9112, 9.3).
func (h *Head) Closes() bool {
	return h.Length == ToTheEnd || h.HasToken("Connection", "close") || h.Minor == 0 && !h.HasToken("Connection", "keep-alive")
}

// Page returns an excuse as a whole answer with a line of plain text, which ends its connection.
func Page(method string, status int, text string) []byte {
	h := Head{Start: Start{Status: status, Minor: 1}}
	h.Add("Connection", "close")
	h.Add("Content-Length", strconv.Itoa(len(text)+1))
	h.Add("Content-Type", "text/plain; charset=utf-8")
	h.Add(excuseField, excuser)
	h.Add("X-Content-Type-Options", "nosniff")
	if method == http.MethodHead {
		return h.Bytes()
	}
	return append(h.Bytes(), text+"\n"...)
}

var statusLine = regexp.MustCompile(`^HTTP/1\.(\d) +([1-9]\d\d)(?: |\r?\n)`)

// parseStart takes a first line that the parser has let through so far.
func parseStart(line string, ofAnswer bool) (Start, error) {
	if !ofAnswer {
		method, rest, _ := strings.Cut(line, " ")
		end := strings.LastIndexByte(rest, ' ')
		return Start{Method: method, Target: rest[:end], Minor: int(rest[end+len(" HTTP/1.")] - '0')}, nil
	}
	match := statusLine.FindStringSubmatch(line)
	if match == nil {
		return Start{}, ErrNotHTTP
	}
	status, _ := strconv.Atoi(match[2]) // three digits
	return Start{Status: status, Minor: int(match[1][0] - '0')}, nil
}

// IsSafe reports whether a request does no harm if it reaches two holders. What follows
// an upgrade is a conversation with one program, even while the client has said nothing.
func (h *Head) IsSafe() bool {
	return (h.Method == http.MethodGet || h.Method == http.MethodHead) && h.Length == 0 && !h.Has("Upgrade")
}

// findLength follows RFC 9112, 6.3. Of two fields that could each frame the body, it leaves one.
func (h *Head) findLength(method string) error {
	isAnswer := h.Status != 0
	if isAnswer && (h.Status < http.StatusOK || h.Status == http.StatusNoContent || h.Status == http.StatusNotModified || method == http.MethodHead || h.Switches(method)) {
		return nil
	}
	codings := h.Tokens("Transfer-Encoding")
	if isAnswer {
		codings = slices.DeleteFunc(codings, func(coding string) bool { return strings.EqualFold(coding, "identity") })
	}
	chunkedAt := slices.IndexFunc(codings, func(coding string) bool { return strings.EqualFold(coding, "chunked") })
	switch {
	case !isAnswer && h.Has("Transfer-Encoding") && (chunkedAt < 0 || h.Minor == 0), chunkedAt >= 0 && chunkedAt < len(codings)-1:
		return ErrMalformed
	case len(codings) > 0:
		h.Del("Content-Length")
		h.Length = Chunked
		if chunkedAt < 0 {
			h.Length = ToTheEnd
		}
	case h.Has("Content-Length"):
		stated := strings.Join(slices.Compact(h.Tokens("Content-Length")), ",")
		n, err := strconv.ParseUint(stated, 10, 63)
		if err != nil {
			return ErrMalformed
		}
		h.Length = int64(n)
		h.Set("Content-Length", stated)
	case isAnswer:
		h.Length = ToTheEnd
	}
	return nil
}

// SplitTarget returns any host that a request's target names, and the rest.
func SplitTarget(target string) (host, rest string) {
	scheme, after, absolute := strings.Cut(target, "://")
	if !absolute || strings.ContainsAny(scheme, "/?") {
		return "", target
	}
	end := strings.IndexAny(after+"/", "/?")
	return after[strings.LastIndexByte(after[:end], '@')+1 : end], after[end:]
}
