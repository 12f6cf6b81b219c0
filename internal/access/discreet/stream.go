package discreet

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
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
}

// requests edits what a program sends. Only those bytes decide, so nothing that a site says can switch it off.
type requests struct {
	message.Filter
	visit   Visit
	opened  bool      // the first bytes have been found harmless
	spoke   bool      // there has been a request
	awaited *question // whose body comes next, if its client sends that
	other   *otherProtocol

	mu        sync.Mutex // guards the questions
	questions []*question
}

func (v Visit) newRequests(program net.Conn) *requests {
	r := &requests{visit: v, opened: !v.ByNickname()}
	r.Filter = message.Filter{Reader: message.Requests(bufio.NewReaderSize(program, maxTLSRecord)), Edit: r.edit, Unreadable: r.unreadable, Eager: true}
	return r
}

func (r *requests) Read(p []byte) (n int, err error) {
	switch {
	case !r.opened:
		r.opened, err = true, r.judgeTLS()
	case r.awaited != nil && r.Drained():
		err = r.judgeBody()
	}
	if err == nil && r.other == nil {
		n, err = r.Filter.Read(p)
	}
	if n == 0 && r.other != nil {
		return r.other.Read(p)
	}
	return n, err
}

// judgeTLS refuses a TLS hello that holds the nickname.
func (r *requests) judgeTLS() error {
	if _, err := r.In.Peek(1); err != nil {
		return err
	}
	if first, _ := r.In.Peek(r.In.Buffered()); !bytes.HasPrefix(first, []byte(tlsHandshake)) {
		return nil
	}
	header, err := r.In.Peek(tlsHeaderSize)
	if err != nil {
		return nil // too short to be TLS
	}
	hello, _ := r.In.Peek(tlsHeaderSize + int(header[3])<<8 + int(header[4]))
	if r.hasNickname(hello) {
		return errCannotHide
	}
	return nil
}

func (r *requests) hasNickname(data []byte) bool {
	return bytes.Contains(bytes.ToLower(data), []byte(siteOf(r.visit.Typed)))
}

// judgeBody refuses a request in the place of an expected body. It does not count on
// the answer's Connection field, which a site that wanted to could slip past its filter.
func (r *requests) judgeBody() error {
	if _, err := r.In.Peek(1); err != nil {
		return err
	}
	arrived, _ := r.In.Peek(r.In.Buffered())
	if isRequest, _ := message.Sniff(arrived); isRequest {
		return errCannotHide
	}
	r.mu.Lock()
	defer r.mu.Unlock()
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
	head.Edit(r.visit.edit)
	if host, _ := message.SplitTarget(head.Target); host != "" {
		head.Target = strings.Replace(head.Target, host, r.visit.Field("Host", host), 1)
	}
	q := &question{method: head.Method, Expectation: head.Expectation()}
	r.mu.Lock()
	if len(r.questions) < maxUnanswered {
		r.questions = append(r.questions, q)
	}
	r.mu.Unlock()
	r.spoke = true
	if q.Open {
		r.awaited = q
	}
	if r.awaited != nil && r.In.Buffered() > 0 {
		return r.judgeBody()
	}
	return nil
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

// unreadable ends in good order only if nothing is held back, since that would hide that it is left out.
func (r *requests) unreadable(held []byte, cause error) ([]byte, error) {
	switch {
	case errors.Is(cause, message.ErrNotHTTP):
		r.other = &otherProtocol{in: io.MultiReader(bytes.NewReader(held), r.In), line: message.OddLine{Binary: !r.spoke}}
		r.other.line.EndsAsRequest(bytes.TrimSuffix(r.Held(), held))
	case errors.Is(cause, io.ErrUnexpectedEOF) && len(held) == 0:
		return nil, io.EOF
	case errors.Is(cause, io.ErrUnexpectedEOF) && !r.spoke && !r.InHead() && !r.hasNickname(held):
		return held, message.ErrPassRest // it only began like a request
	}
	return nil, errCannotHide
}

// otherProtocol passes on a stream whose first line the parser has refused, unless that ends like a request's all the same, as in HTTP/2.
type otherProtocol struct {
	in   io.Reader
	line message.OddLine
}

func (o *otherProtocol) Read(p []byte) (int, error) {
	n, err := o.in.Read(p)
	if o.line.EndsAsRequest(p[:n]) {
		return 0, errCannotHide
	}
	return n, err
}

// answers edits what a site sends, for as long as that is HTTP/1.
func (r *requests) answers(site io.Reader) io.Reader {
	asked := func() string {
		r.mu.Lock()
		defer r.mu.Unlock()
		if len(r.questions) == 0 {
			return ""
		}
		return r.questions[0].method
	}
	f := &message.Filter{Reader: message.Answers(bufio.NewReader(site), asked), Edit: r.editAnswer}
	f.Unreadable = func(held []byte, _ error) ([]byte, error) { return held, message.ErrPassRest }
	f.Arrived = func() error {
		if f.Idle() && asked() == "" {
			return message.ErrPassRest
		}
		return nil
	}
	return f
}

func (r *requests) editAnswer(part *message.Part) error {
	head := part.Head
	if head == nil {
		return nil
	}
	head.Edit(r.visit.Back)
	r.mu.Lock()
	defer r.mu.Unlock()
	q := r.questions[0]
	if head.Switches(q.method) {
		return message.ErrPassRest
	}
	q.Settle(part)
	if !head.Interim() {
		r.questions = r.questions[1:]
	}
	return nil
}
