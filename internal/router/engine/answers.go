package engine

import (
	"bufio"
	"bytes"
	"net/textproto"
	"regexp"
	"strconv"

	"lanternwick.org/wick/internal/core/session"
)

// lengthyStart matches the start of an HTTP answer, or of a request that may have a body.
var lengthyStart = regexp.MustCompile(`^(HTTP/1\.|POST |PUT |PATCH )`)

// messageLength returns how long the HTTP answer or upload is that p begins. An answer that does not say is as long as its header.
func messageLength(p []byte) (n uint64, known bool) {
	if !lengthyStart.Match(p[:min(len(p), len("HTTP/1."))]) {
		return 0, false
	}
	head := headOf(p)
	_, fields, _ := bytes.Cut(head, []byte("\n"))
	header, err := textproto.NewReader(bufio.NewReaderSize(bytes.NewReader(fields), len(fields))).ReadMIMEHeader()
	if stated := header.Get("Content-Length"); err == nil && (stated != "" || !bytes.HasPrefix(p, []byte("HTTP/"))) {
		n, err = strconv.ParseUint(stated, 10, 63)
	}
	if err != nil {
		return 0, false
	}
	return uint64(len(head)) + n, true
}

// longestHeader bounds what is kept of a header that a program writes in pieces.
const longestHeader = 32 << 10

// foresee tells the stream what it can learn from a program's next write: how much will follow, and where an answer ends.
func (c *Conn) foresee(p []byte) {
	start, before := p, uint64(len(c.header))
	if before > 0 {
		c.header = append(c.header, p[:min(len(p), longestHeader)]...)
		if latest := c.header[before-uint64(len("\n\r")):]; len(c.header) < longestHeader && !endsHeader(headOf(latest)) {
			return
		}
		start, c.header = c.header, nil
	}
	n, known := messageLength(start)
	if known {
		c.stream.Expect(n - min(n, before))
	}
	if c.dialled {
		return
	}
	if bytes.HasPrefix(start, []byte("HTTP/1.")) {
		head := headOf(start)
		if c.unsized = !known || n == uint64(len(head)); known {
			c.stream.FillAfter(n - min(n, before))
		} else if !endsHeader(head) && len(head) < longestHeader {
			c.header = bytes.Clone(head)
		}
	}
	if rest, ok := bytes.CutSuffix(p, []byte("0\r\n\r\n")); ok && c.unsized && (len(rest) == 0 || rest[len(rest)-1] == '\n') { // the last chunk
		c.unsized = false
		c.stream.FillRestAfter(uint64(len(p)))
	}
}

// foreseeEnd comes before the stream is closed, which ends an answer that nothing else has.
func (c *Conn) foreseeEnd() {
	if c.unsized {
		c.unsized = false
		c.stream.FillRestAfter(1)
	}
}

var (
	// Two web servers differ in the date even on the same file, and two connections in how many more requests they take.
	momentFields = regexp.MustCompile(`(?im)^(Date|Keep-Alive): [^\r\n]*`)
	// They may differ in these too, but so would two versions of a file.
	versionFields = regexp.MustCompile(`(?im)^(Date|Keep-Alive|Last-Modified|Expires|ETag): [^\r\n]*`)
)

var interimAnswer = regexp.MustCompile(`^HTTP/1\.\d 1(00|0[2-9]|[1-9]\d)`)

// headersOf cuts an HTTP answer after its header, and those of the interim answers that come before it.
func headersOf(answer []byte) (headers []byte, whole bool) {
	for n := 0; ; {
		head := headOf(answer[n:])
		if !bytes.HasPrefix(head, []byte("HTTP/1.")[:min(len(head), len("HTTP/1."))]) {
			return answer[:n], true
		}
		if n += len(head); !endsHeader(head) || !interimAnswer.Match(head) {
			return answer[:n], endsHeader(head)
		}
	}
}

// InHeader reports whether the start of an answer ends within an HTTP header.
func InHeader(start []byte) bool {
	_, whole := headersOf(start)
	return !whole
}

// CompareAnswers judges the first bytes of two holders' answers to one request.
func CompareAnswers(a, b []byte) session.Likeness {
	without := func(fields *regexp.Regexp, answer []byte) []byte {
		head, _ := headersOf(answer)
		return append(fields.ReplaceAll(head, []byte("-")), answer[len(head):]...)
	}
	switch {
	case !bytes.HasPrefix(a, []byte("HTTP/1.")):
	case bytes.Equal(without(momentFields, a), without(momentFields, b)):
		return session.Same
	case bytes.Equal(without(versionFields, a), without(versionFields, b)):
		return session.Alike
	}
	return session.Different
}
