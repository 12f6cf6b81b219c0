package relay

import (
	"bufio"
	"bytes"
	"errors"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

var (
	errNotHTTP = errors.New("the answer is not HTTP/1")
	errFraming = errors.New("the answer has a malformed length")

	statusLine = regexp.MustCompile(`^HTTP/1\.(\d) +([1-9]\d\d)(?: |\r?$)`)
)

// An Answer is the start of an HTTP/1 response.
type Answer struct {
	Minor  int // of its version
	Status int
	Header http.Header

	closes  bool // the site says that it ends its connection
	length  int64
	codings []string // the transfer codings that stay on the body once it is out of its chunks
}

// readAnswer parses nothing before the whole header has come, so an unfinished one costs only its bytes.
// http.ReadResponse would refuse some lawful answers, and hide what Connection names if that also says close.
func readAnswer(in *bufio.Reader, method string) (*Answer, error) {
	// Another protocol may never send an empty line.
	if start, err := in.Peek(len("HTTP/")); err == nil && string(start) != "HTTP/" {
		return nil, errNotHTTP
	} else if err != nil {
		return nil, unexpected(err)
	}
	text, err := readLines(in, maxAnswerHeader)
	if err != nil {
		return nil, err
	}
	line, fields, _ := bytes.Cut(text, []byte("\n"))
	match := statusLine.FindSubmatch(line)
	if match == nil {
		return nil, errNotHTTP
	}
	a := &Answer{Minor: int(match[1][0] - '0')}
	a.Status, _ = strconv.Atoi(string(match[2])) // three digits
	if a.Header, err = parseFields(fields); err != nil {
		return nil, err
	}
	a.closes = a.Minor == 0 || httpguts.HeaderValuesContainsToken(a.Header["Connection"], "close")
	// Browsers read no body after a 205, and would take one for their next answer, which may be another site's. Other clients need its length.
	if a.Status == http.StatusResetContent {
		a.Header.Set("Content-Length", "0")
		return a, nil
	}
	if a.Status < http.StatusOK || a.Status == http.StatusNoContent {
		a.Header.Del("Content-Length") // RFC 9110, 8.6
		return a, nil
	}
	if method == http.MethodHead || a.Status == http.StatusNotModified {
		return a, nil
	}
	return a, a.findLength()
}

// findLength follows RFC 9112, 6.3.
func (a *Answer) findLength() error {
	a.length = toTheEnd
	a.codings = slices.DeleteFunc(Tokens(a.Header["Transfer-Encoding"]), func(coding string) bool { return strings.EqualFold(coding, "identity") })
	if len(a.codings) > 0 {
		a.Header.Del("Content-Length")
		if last := len(a.codings) - 1; isChunked(a.codings[last]) {
			a.length, a.codings = inChunks, a.codings[:last]
		}
		if slices.ContainsFunc(a.codings, isChunked) {
			return errFraming
		}
	} else if stated := a.Header["Content-Length"]; stated != nil {
		lengths := strings.Join(slices.Compact(Tokens(stated)), ",")
		n, err := strconv.ParseUint(lengths, 10, 63)
		if err != nil {
			return errFraming
		}
		a.length = int64(n)
		a.Header.Set("Content-Length", lengths)
	}
	return nil
}

func isChunked(coding string) bool { return strings.EqualFold(coding, "chunked") }

func (a *Answer) text() []byte {
	return message("HTTP/1.1 "+strconv.Itoa(a.Status)+" "+http.StatusText(a.Status), a.Header)
}
