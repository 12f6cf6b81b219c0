package engine

import (
	"bufio"
	"bytes"
	"net/http"
	"regexp"
	"strconv"
)

// maxRepeat is the most that is kept of a connection's requests, and of any header.
const maxRepeat = 128 << 10

// requestStart matches the beginning of an HTTP request, however little of it has come.
var requestStart = regexp.MustCompile(`^[A-Z-]+( (\S+( [HTP/1.0]*\r?)?)?)?$|^[A-Z-]+ \S+ HTTP/1\.[01]\r?\n$`)

// dialogue follows what a program writes and reads on a dialled connection, wherever the pieces
// end. It tells which requests are safe to repeat, and when all have had their whole answers.
type dialogue struct {
	requests, answers framing
	methods           []string // of the requests that await an answer
	spokeHTTP         bool
	opaque            bool // it is not HTTP/1, or no longer

	asked   []byte // all that was written since the last whole answer
	checked int    // how much of that is whole requests
	unsafe  bool   // some of it must not be repeated
}

// wrote takes the next bytes that the program has written. It returns all
// that it has written since the last whole answer, if that is safe to repeat.
func (d *dialogue) wrote(p []byte) []byte {
	for len(p) > 0 && !d.opaque {
		if d.requests.inBody() {
			d.forbid()
			p, d.opaque = d.requests.skipBody(p)
			continue
		}
		part, header := d.requests.gather(p)
		d.keep(part)
		if p = p[len(part):]; header != nil {
			d.takeRequest(header)
		} else if text := d.requests.text; len(text) > maxRepeat || !requestStart.Match(through(text, "\n")) {
			d.opaque = true
		}
	}
	if d.opaque && d.spokeHTTP && len(p) > 0 {
		d.forbid()
	}
	d.keep(p)
	if open := d.asked[d.checked:]; len(repeatable(open)) == len(open) {
		return d.asked
	}
	if d.opaque && len(d.asked) > tlsHeader {
		d.forbid()
	}
	return nil
}

// awaitsPage reports whether safe HTTP requests, and nothing else, are still to be answered in full.
func (d *dialogue) awaitsPage() bool { return d.checked > 0 }

func (d *dialogue) keep(p []byte) {
	if d.unsafe || len(d.asked)+len(p) > maxRepeat {
		d.forbid()
		return
	}
	d.asked = append(d.asked, p...)
}

func (d *dialogue) forbid() { d.unsafe, d.asked, d.checked = true, nil, 0 }

func (d *dialogue) takeRequest(header []byte) {
	request, err := http.ReadRequest(bufio.NewReaderSize(bytes.NewReader(header), len(header)))
	if d.opaque = err != nil || request.ProtoMajor != 1 || request.Method == http.MethodConnect || len(d.methods) == maxUnanswered; d.opaque {
		return
	}
	// What follows an upgrade is a conversation with one program, even while the client has said nothing.
	if !safeRequest.Match(header) || request.Header.Get("Upgrade") != "" {
		d.forbid()
	}
	d.spokeHTTP, d.checked, d.methods = true, len(d.asked), append(d.methods, request.Method)
	d.requests.expect(request.ContentLength, request.TransferEncoding)
}

// maxUnanswered bounds the requests that are remembered until their answers come.
const maxUnanswered = 1 << 10

// read takes the next bytes that the program has read, and reports whether they end the last answer that was due.
func (d *dialogue) read(p []byte) (answered bool) {
	for len(p) > 0 && !d.opaque {
		switch {
		case d.answers.inBody():
			p, d.opaque = d.answers.skipBody(p)
		case len(d.methods) == 0:
			d.opaque = true
		default:
			part, header := d.answers.gather(p)
			if p, d.opaque = p[len(part):], len(d.answers.text) > maxRepeat; header != nil {
				d.takeAnswer(header)
			}
		}
	}
	if d.opaque || len(d.methods) > 0 || d.answers.inBody() || d.requests.inBody() || len(d.requests.text) > 0 {
		return false
	}
	d.unsafe, d.asked, d.checked = false, nil, 0
	return true
}

func (d *dialogue) takeAnswer(header []byte) {
	if interimAnswer.Match(header) {
		return
	}
	answer, err := http.ReadResponse(bufio.NewReaderSize(bytes.NewReader(header), len(header)), &http.Request{Method: d.methods[0]}) //nolint:bodyclose // it reads from memory
	d.methods = d.methods[1:]
	switch {
	case err != nil || answer.StatusCode == http.StatusSwitchingProtocols:
		d.opaque = true
	case answer.Close: // it may last as long as the connection, or its program wait for that end
		d.opaque = true
	case answer.Body == http.NoBody:
	default:
		d.answers.expect(answer.ContentLength, answer.TransferEncoding)
	}
}

// framing finds the ends of the HTTP/1 messages in one direction of a connection.
type framing struct {
	text             []byte // of the header or line that is under way
	left             uint64 // bytes of a body or a chunk
	chunked, trailer bool
}

func (f *framing) expect(length int64, encodings []string) {
	f.left, f.chunked = uint64(max(length, 0)), len(encodings) > 0
}

func (f *framing) inBody() bool { return f.left > 0 || f.chunked }

// gather takes the part of p that belongs to a header, and returns the header once it is whole.
func (f *framing) gather(p []byte) (part, header []byte) {
	n := 0
	for n < len(p) && len(f.text) <= maxRepeat && !endsHeader(f.text) {
		line := through(p[n:], "\n")
		f.text, n = append(f.text, line...), n+len(line)
	}
	if endsHeader(f.text) {
		header, f.text = f.text, nil
	}
	return p[:n], header
}

func endsHeader(text []byte) bool {
	return bytes.HasSuffix(text, []byte("\n\r\n")) || bytes.HasSuffix(text, []byte("\n\n"))
}

// skipBody passes over the next piece of a body.
func (f *framing) skipBody(p []byte) (rest []byte, malformed bool) {
	if f.left > 0 {
		n := min(f.left, uint64(len(p)))
		f.left -= n
		return p[n:], false
	}
	part := through(p, "\n")
	if f.text, rest = append(f.text, part...), p[len(part):]; part[len(part)-1] != '\n' {
		return rest, len(f.text) > maxRepeat
	}
	line := bytes.TrimSpace(f.text)
	if f.text = nil; f.trailer {
		f.chunked, f.trailer = len(line) > 0, len(line) > 0
		return rest, false
	}
	digits, _, _ := bytes.Cut(line, []byte(";"))
	size, err := strconv.ParseUint(string(bytes.TrimSpace(digits)), 16, 63)
	if f.trailer = size == 0; !f.trailer {
		f.left = size + uint64(len("\r\n"))
	}
	return rest, err != nil
}
