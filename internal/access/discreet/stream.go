package discreet

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"

	"lanternwick.org/wick/internal/access/relay"
	"lanternwick.org/wick/internal/web/message"
)

const (
	tlsHandshake  = "\x16\x03"
	tlsHeaderSize = 5
	maxTLSRecord  = tlsHeaderSize + 1<<16
	// maxUnanswered bounds the requests that are remembered until their answers come.
	maxUnanswered = 1 << 10
)

var errCannotHide = errors.New("this protocol would tell the site your nickname for it")

// Filter returns the program's connection as the site may hear it, and the site's as the program should. Under a
// nickname, HTTP/1 requests name the link in its place. TLS and HTTP/2 would tell the nickname and cannot be
// rewritten, so they fail before they have. Other protocols pass as they are.
func (v Visit) Filter(program, site net.Conn) (_, _ net.Conn) {
	if !v.ByNickname() {
		return program, site
	}
	asking := v.newRequests(program)
	back := &answers{requests: asking}
	back.parser.Asked = func() string { return asking.first().method }
	return relay.Through(program, asking), relay.Through(site, &filter{in: site, take: back.take, end: back.end})
}

// FilterRequests is for a browser, whose requests may name another site's secret link under any host.
func (v Visit) FilterRequests(browser net.Conn) net.Conn {
	return relay.Through(browser, v.newRequests(browser))
}

// A filter reads one direction of a connection. One Read takes all that has arrived, since only a whole request can travel with a hello.
type filter struct {
	in   io.Reader
	take func(out, data []byte) ([]byte, error) // appends what data becomes
	end  func(out []byte, cause error) ([]byte, error)
	out  []byte
	err  error
}

func (f *filter) Read(p []byte) (int, error) {
	for len(f.out) == 0 && f.err == nil && len(p) > 0 {
		n, err := f.in.Read(p)
		f.out, f.err = f.take(nil, p[:n])
		if f.err == nil && err != nil {
			f.out, f.err = f.end(f.out, err)
		}
	}
	n := copy(p, f.out)
	f.out = f.out[n:]
	if n > 0 {
		return n, nil
	}
	return 0, f.err
}

// A question is a request that awaits its answer.
type question struct {
	method    string
	old       bool // it is HTTP/1.0, which has no interim answers
	holdsBack bool // it said Expect, and none of its body has come
}

// requests edits what a program sends. Only those bytes decide, so nothing that a site says can switch it off.
type requests struct {
	filter
	visit   Visit
	opening *bufio.Reader // until the first bytes have been found harmless
	parser  message.Parser
	passed  int // of the first line that the parser holds
	inBody  bool
	spoke   bool // there has been a request

	other, binary bool   // a first line is no request's, and has a zero byte
	lineEnd       []byte // of that line so far
	raw           bool   // it has ended

	mu        sync.Mutex
	questions []*question
	awaited   *question // whose body comes next, if its client sends that
}

func (v Visit) newRequests(program net.Conn) *requests {
	r := &requests{visit: v}
	r.filter = filter{in: program, take: r.take, end: r.end}
	if v.ByNickname() {
		r.opening = bufio.NewReaderSize(program, maxTLSRecord)
		r.in = r.opening
	}
	return r
}

func (r *requests) Read(p []byte) (int, error) {
	if r.opening != nil {
		r.err, r.opening = r.judgeTLS(), nil
	}
	return r.filter.Read(p)
}

// judgeTLS refuses a TLS hello that holds the nickname.
func (r *requests) judgeTLS() error {
	in := r.opening
	if _, err := in.Peek(1); err != nil {
		return err
	}
	if first, _ := in.Peek(in.Buffered()); !bytes.HasPrefix(first, []byte(tlsHandshake)) {
		return nil
	}
	header, err := in.Peek(tlsHeaderSize)
	if err != nil {
		return nil // too short to be TLS
	}
	hello, _ := in.Peek(tlsHeaderSize + int(header[3])<<8 + int(header[4]))
	if bytes.Contains(bytes.ToLower(hello), []byte(siteOf(r.visit.Typed))) {
		return errCannotHide
	}
	return nil
}

func (r *requests) take(out, data []byte) ([]byte, error) {
	for len(data) > 0 && !r.other {
		if r.passesForBody(data) {
			return out, errCannotHide
		}
		n, part, whole, err := r.parser.Parse(data)
		data = data[n:]
		switch {
		case errors.Is(err, message.ErrNotHTTP):
			r.other = true
			r.scanLine(r.parser.Held()[:r.passed])
			data = slices.Concat(r.parser.Held()[r.passed:], data)
		case err != nil:
			return out, errors.Join(errCannotHide, err)
		case whole:
			r.edit(part)
			out, r.passed = append(out, part.Bytes()[r.passed:]...), 0
		case r.inFirstLine(): // in another protocol, the program may be waiting for an answer
			out, r.passed = append(out, r.parser.Held()[r.passed:]...), len(r.parser.Held())
		}
	}
	if r.other && !r.raw && r.scanLine(data) {
		return out, errCannotHide
	}
	return append(out, data...), nil
}

func (r *requests) inFirstLine() bool {
	return !r.inBody && !bytes.Contains(bytes.TrimLeft(r.parser.Held(), "\r\n"), []byte("\n"))
}

var requestEnd = regexp.MustCompile(` HTTP/\d\.\d\r?\n$`)

// scanLine takes more of a first line that the parser has refused. It reports whether that is a request's all the same, as
// in HTTP/2. An archive may also have one at the end of its first line, but behind a zero byte.
func (r *requests) scanLine(data []byte) (isRequest bool) {
	for _, c := range data {
		r.lineEnd = append(r.lineEnd[max(0, len(r.lineEnd)-len(" HTTP/1.1\r")):], c)
		r.binary = r.binary || c == 0
		if c == '\n' && len(bytes.TrimSpace(r.lineEnd)) > 0 {
			r.raw = true
			return requestEnd.Match(r.lineEnd) && (r.spoke || !r.binary)
		}
	}
	return false
}

// end fails if something is held back, since an end in good order would hide that it is left out.
func (r *requests) end(out []byte, cause error) ([]byte, error) {
	if errors.Is(cause, io.EOF) && !r.other && len(r.parser.Held()) > r.passed {
		return out, errCannotHide
	}
	return out, cause
}

func (r *requests) edit(part message.Part) {
	head := part.Head
	r.inBody = !part.Last
	if part.Trailer != nil {
		part.Trailer.Edit(r.visit.edit)
	}
	if head == nil {
		return
	}
	head.Edit(r.visit.edit)
	q := &question{method: head.Method, old: head.Minor == 0, holdsBack: head.Has("Expect") && head.Length != 0}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.spoke = true
	if q.holdsBack {
		r.awaited = q
	}
	if len(r.questions) < maxUnanswered {
		r.questions = append(r.questions, q)
	}
}

// passesForBody reports whether a client has left out a body that it was not asked for, and sends its next request.
// It does not count on the answer's Connection field, which a site that wanted to could slip past its filter.
func (r *requests) passesForBody(data []byte) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.awaited == nil {
		return false
	}
	r.awaited.holdsBack, r.awaited = false, nil
	isRequest, _ := message.Sniff(data)
	return isRequest
}

func (v Visit) edit(name, value string) (string, bool) {
	if slices.Contains(Fields, name) {
		told := v.Field(name, value)
		return told, told != ""
	}
	if name == "Upgrade" && strings.Contains(value, "h2c") {
		return "", false // the program goes on in HTTP/1
	}
	return v.OtherField(name, value)
}

// first returns the oldest question, which has no method if there is none.
func (r *requests) first() question {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.questions) == 0 {
		return question{}
	}
	return *r.questions[0]
}

func (r *requests) answered() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.questions = slices.Delete(r.questions, 0, min(1, len(r.questions)))
}

// answers edits what a site sends, for as long as that is HTTP/1.
type answers struct {
	requests  *requests
	parser    message.Parser
	raw       bool
	continued bool // there has been a 100 Continue since the last final answer
}

func (a *answers) take(out, data []byte) ([]byte, error) {
	for len(data) > 0 && !a.raw {
		if a.parser.Idle() && a.requests.first().method == "" {
			a.raw = true
			break
		}
		n, part, whole, err := a.parser.Parse(data)
		data, a.raw = data[n:], err != nil
		if part.Head != nil {
			out = a.edit(out, part.Head)
		}
		if whole {
			out = append(out, part.Bytes()...)
		}
	}
	if a.raw {
		out, a.parser = append(out, a.parser.Held()...), message.Parser{}
	}
	return append(out, data...), nil
}

func (a *answers) end(out []byte, cause error) ([]byte, error) {
	return append(out, a.parser.Held()...), cause
}

// edit also sees to it that the program cannot leave out a body and go on, since its next request would pass for that body, unedited.
func (a *answers) edit(out []byte, head *message.Head) []byte {
	head.Edit(a.requests.visit.Back)
	if head.Interim() {
		a.continued = a.continued || head.Status == http.StatusContinue
		return out
	}
	q, succeeds := a.requests.first(), head.Status/100 == 2
	// A server that says success in place of 100, and nothing of a close, reads on (RFC 9110, 10.1.1). Some clients
	// then send their body and some their next request, so they are asked for the body in the server's name.
	if q.holdsBack && !q.old && !a.continued && succeeds && head.Minor > 0 && !head.HasToken("Connection", "close") {
		out, a.continued = append(out, "HTTP/1.1 100 Continue\r\n\r\n"...), true
	}
	a.raw = head.Switches(q.method)
	if q.holdsBack && !a.raw && (!a.continued || !succeeds) {
		head.Del("Connection")
		head.Add("Connection", "close")
	}
	a.continued = false
	a.requests.answered()
	return out
}
