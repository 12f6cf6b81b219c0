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
	"sync/atomic"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/stream/relay"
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
//
// On a port that is said to be raw, the stream fails in the place of an edit. So a site gains no nickname by saying that.
func (v Visit) Filter(program, site net.Conn) (_, _ net.Conn) {
	if !v.ByNickname() {
		return program, site
	}
	same := &message.Verbatim{Source: program}
	asking := v.newRequests(same)
	asking.site, asking.same, same.MayEdit = site, same, asking.mayEdit
	return relay.Through(program, asking), relay.Through(site, asking.answers(site))
}

// FilterRequests is for a browser, whose requests may name another site's secret link under any host.
func (v Visit) FilterRequests(browser net.Conn) net.Conn {
	return relay.Through(browser, v.newRequests(browser))
}

// A question is a request that awaits its answer.
type question struct {
	method string
	message.Expectation
	answered bool // its client has had more than a 100 Continue
}

// requests edits what a program sends. Only those bytes decide, so nothing that a site says can switch it off.
type requests struct {
	message.Filter
	visit   Visit
	same    *message.Verbatim // nil for a browser, like site
	site    net.Conn
	marked  atomic.Bool // the holder has been told of an edit
	opened  bool        // the first bytes have been found harmless
	awaited *question   // whose body comes next, if its client sends that

	mu        sync.Mutex // guards the rest
	questions []*question
	followed  bool // the answers are
}

func (v Visit) newRequests(program io.Reader) *requests {
	r := &requests{visit: v, opened: !v.ByNickname()}
	r.Filter = message.EditRequests(program, maxTLSRecord, message.Lines{Edit: r.editLine, Settled: v.settled, Awaits: namesHost, Versioned: true})
	r.Edit, r.Unreadable = r.edit, r.unreadable
	return r
}

func (r *requests) mayEdit() bool { return r.marked.Load() || relay.SpeechOf(r.site) == claim.HTTP }

// editLine leaves it to the holder of a port whose protocol is unsaid to find out whether an edit may reach the program.
func (r *requests) editLine(line message.Line) []byte {
	edited := r.visit.editLine(line)
	if !bytes.Equal(edited, line.Text) && bytes.HasSuffix(line.Text, []byte("\n")) && relay.SpeechOf(r.site) == claim.Unsaid {
		r.marked.Store(true)
		return append(edited, message.EditedMark...)
	}
	return edited
}

func (r *requests) Read(p []byte) (n int, err error) {
	switch {
	case !r.opened:
		r.opened, err = true, r.judgeTLS()
	case r.awaited != nil && r.Drained():
		err = r.judgeBody()
	}
	if err != nil {
		return 0, err
	}
	n, err = r.Filter.Read(p)
	return r.same.Check(p[:n], err)
}

// judgeTLS refuses a TLS hello that holds the nickname. A client that falls silent has sent none.
func (r *requests) judgeTLS() error {
	first, err := r.In.Peek(1)
	for err == nil && beginsHello(first) && (r.In.Buffered() > len(first) || r.Arrives(message.Silence)) {
		first, err = r.In.Peek(max(len(first)+1, r.In.Buffered()))
	}
	if bytes.HasPrefix(first, []byte(tlsHandshake)) && r.hasNickname(first) {
		return errCannotHide
	}
	return nil // the connection repeats its error
}

// beginsHello reports whether bytes may be the start of a TLS handshake's first record, and not all of it.
func beginsHello(first []byte) bool {
	n := min(len(first), len(tlsHandshake))
	return string(first[:n]) == tlsHandshake[:n] && (len(first) < tlsHeaderSize || len(first) < tlsHeaderSize+int(first[3])<<8+int(first[4]))
}

func (r *requests) hasNickname(data []byte) bool {
	return bytes.Contains(bytes.ToLower(data), []byte(siteOf(r.visit.Typed)))
}

// judgeBody refuses a request that would tell the nickname in the place of an expected body, where its client may have had a
// final answer. It does not count on that answer's Connection field, which a site that wanted to could slip past its filter.
func (r *requests) judgeBody() error {
	if _, err := r.In.Peek(1); err != nil {
		return err
	}
	arrived, _ := r.In.Peek(r.In.Buffered())
	r.mu.Lock()
	defer r.mu.Unlock()
	if isRequest, _ := message.Sniff(arrived); isRequest && (r.awaited.answered || !r.followed) && r.hasNickname(arrived) {
		return errCannotHide
	}
	r.awaited.Open, r.awaited = false, nil
	return nil
}

func (r *requests) edit(part *message.Part) error {
	if part.Trailer != nil {
		part.Trailer.Edit(r.visit.edit)
	}
	head := part.Head
	if head == nil {
		return nil
	}
	q := &question{method: head.Method, Expectation: head.Expectation()}
	r.mu.Lock()
	if len(r.questions) < maxUnanswered {
		r.questions = append(r.questions, q)
	}
	r.mu.Unlock()
	if q.Open {
		r.awaited = q
	}
	if r.awaited != nil && r.In.Buffered() > 0 {
		return r.judgeBody()
	}
	return nil
}

const hostEnds = "/? \t\r\n"

// webAddressStart matches the start of a request for a web address. The rest of its host is waited for, however long that takes.
var webAddressStart = regexp.MustCompile(`^\s*[A-Z-]+ (?i:https?|wss?)://`)

// addressStart matches the start of a first line whose target names a host.
var addressStart = regexp.MustCompile(`^\s*\S+\s+[^/?\s]*://`)

func (v Visit) editLine(line message.Line) []byte {
	if !line.First {
		return line.Edited(v.edit)
	}
	start := addressStart.Find(line.Text)
	if start == nil {
		return line.Text
	}
	rest := line.Text[len(start):]
	rest = rest[:bytes.IndexAny(append(slices.Clip(rest), '/'), hostEnds)]
	at := len(start) + bytes.LastIndexByte(rest, '@') + 1
	end := len(start) + len(rest)
	return slices.Concat(line.Text[:at], []byte(v.Field("Host", string(line.Text[at:end]))), line.Text[end:])
}

// settled holds back a host in a first line, and all of a field, which may be dropped.
func (v Visit) settled(line message.Line) int {
	if !line.First {
		return 0
	} else if start := addressStart.Find(line.Text); start != nil {
		if !bytes.ContainsAny(line.Text[len(start):], hostEnds) || !bytes.Equal(v.editLine(line), line.Text) {
			return len(start)
		}
	}
	return len(line.Text)
}

func namesHost(line message.Line) bool {
	return line.First && webAddressStart.Match(line.Text) || slices.Contains(Fields, line.Name)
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

// unreadable leaves the rest to be edited line by line. That cannot be done in HTTP/2, or behind a body that has lost its framing.
func (r *requests) unreadable(held []byte, cause error) ([]byte, error) {
	inFrames := bytes.HasPrefix(r.Held(), []byte("PRI * HTTP/2.0"))
	if inFrames || !r.BeforeBody() && (len(held) > 0 || !errors.Is(cause, io.ErrUnexpectedEOF)) {
		return nil, errCannotHide
	}
	return held, message.ErrPassRest
}

// answers edits what a site sends, for as long as that is HTTP/1.
func (r *requests) answers(site net.Conn) io.Reader {
	asked := func() string {
		r.mu.Lock()
		defer r.mu.Unlock()
		if len(r.questions) == 0 {
			return ""
		}
		return r.questions[0].method
	}
	f := &message.Filter{Reader: message.Answers(bufio.NewReader(site), asked), Edit: r.editAnswer}
	f.Unreadable = func(held []byte, _ error) ([]byte, error) { return held, r.passRest() }
	f.Arrived = func() error {
		if f.Idle() && (asked() == "" || relay.SpeechOf(site) == claim.Raw) {
			return r.passRest()
		}
		return nil
	}
	r.followed = true
	return f
}

func (r *requests) passRest() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.followed = false
	return message.ErrPassRest
}

func (r *requests) editAnswer(part *message.Part) error {
	head := part.Head
	if head == nil {
		return nil
	}
	edits := r.mayEdit()
	if edits {
		head.Edit(r.visit.Back)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	q := r.questions[0]
	q.answered = q.answered || head.Status != http.StatusContinue
	if head.Switches(q.method) {
		r.followed = false
		return message.ErrPassRest
	}
	if edits {
		q.Settle(part)
	}
	if !head.Interim() {
		r.questions = r.questions[1:]
	}
	return nil
}
