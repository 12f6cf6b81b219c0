// Package headers edits the header fields of the HTTP/1 messages in a stream.
// It passes every other byte as it is, and so any other protocol.
package headers

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"
	"net/textproto"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

const (
	// maxLine bounds one line of a header.
	maxLine = 64 << 10
	// maxUnanswered bounds the requests that are remembered until their replies come.
	maxUnanswered = 1 << 10
	// Only the ends of a message's first line matter.
	startSize, endSize = len("HTTP/1.1 200"), len(" HTTP/1.1\r\n")
	// toTheEnd is the length of a body that lasts as long as the stream.
	toTheEnd = math.MaxUint64
)

// ErrUnreadable says that a stream is HTTP, but in a form whose fields cannot be found.
var ErrUnreadable = errors.New("this is not well-formed HTTP/1")

var (
	requestEnd  = regexp.MustCompile(` HTTP/(\d)\.\d\r?\n$`)
	requestLine = regexp.MustCompile(`^\s*[A-Z-]+ \S+ HTTP/1\.\d\r?\n`)
	replyStart  = regexp.MustCompile(`^HTTP/1\.\d (\d{3})`)
)

// An Edit returns a field's new value, or false to drop the field. The name is in its canonical form.
type Edit func(name, value string) (edited string, keep bool)

// EditAll applies an Edit that drops no field to a header that has been parsed.
func EditAll(header map[string][]string, edit Edit) {
	for name, values := range header {
		for i := range values {
			values[i], _ = edit(name, values[i])
		}
	}
}

// A Filter reads one direction of a connection.
type Filter struct {
	// Strict makes Read fail with ErrUnreadable, where it would otherwise pass the rest of the stream unedited.
	Strict bool

	in    *bufio.Reader
	edit  Edit
	begin step // decides by a first line what follows it
	asked *asked

	out  bytes.Buffer
	left uint64 // bytes to pass before the next step
	next step
	err  error

	start, end []byte // of the first line so far
	binary     bool   // that has a zero byte, which no request has
	message    message
	question   *question // the request being read

	ofReplies bool
	continued bool // of replies: there has been a 100 Continue since the last final one
}

// A step moves the next piece of the stream to out, and chooses the step after it.
type step func() error

// message is what a header says of the body after it.
type message struct {
	length            uint64
	chunked, bodiless bool
	expects           bool // of a request: its client may wait to be asked for the body
	last              bool // of a reply: the client must send no further request
}

// A question is a request that awaits its reply.
type question struct {
	head      bool
	old       bool        // it is HTTP/1.0, which has no interim replies
	holdsBack atomic.Bool // it said Expect, and none of its body has come
}

// asked holds the questions in their order.
type asked struct {
	sync.Mutex
	questions []*question
}

// Requests filters what a client sends. Only those bytes decide, so nothing that a server says can switch it off.
func Requests(in *bufio.Reader, edit Edit) *Filter {
	f := &Filter{in: in, edit: edit, asked: &asked{}}
	f.next, f.begin = f.firstLine, f.beginRequest
	return f
}

// Replies filters the answers to the requests that pass through f.
func (f *Filter) Replies(in *bufio.Reader, edit Edit) *Filter {
	replies := &Filter{in: in, edit: edit, asked: f.asked, ofReplies: true}
	replies.next, replies.begin = replies.firstLine, replies.beginReply
	return replies
}

// Read takes all that has arrived, since only a whole request can travel with a session's hello.
func (f *Filter) Read(p []byte) (int, error) {
	for f.err == nil && f.out.Len() < len(p) {
		switch arrived := f.arrived(); {
		case f.left > 0 && f.out.Len() == 0:
			n, err := f.in.Read(p[:min(uint64(len(p)), f.left)])
			f.left -= uint64(n)
			return n, err
		case f.left > 0 && len(arrived) > 0:
			n := min(uint64(len(arrived)), f.left)
			f.pass(int(n))
			f.left -= n
		case f.out.Len() == 0 || f.left == 0 && bytes.IndexByte(arrived, '\n') >= 0:
			f.err = f.next()
		default:
			return f.out.Read(p)
		}
	}
	if f.out.Len() > 0 {
		return f.out.Read(p)
	}
	return 0, f.err
}

func (f *Filter) arrived() []byte {
	data, _ := f.in.Peek(f.in.Buffered())
	return data
}

func (f *Filter) pass(n int) { _, _ = io.CopyN(&f.out, f.in, int64(n)) } // they have arrived

// giveUp ends the editing, at a line that it has taken and cannot use.
func (f *Filter) giveUp(line []byte, cause error) error {
	if f.Strict {
		if len(line) > 0 && errors.Is(cause, io.EOF) {
			return ErrUnreadable // an end in good order would hide that the line is left out
		}
		return cause
	}
	f.out.Write(line)
	if f.left = toTheEnd; errors.Is(cause, ErrUnreadable) {
		return nil
	}
	return cause
}

// firstLine holds nothing back: in another protocol, the sender may be waiting for an answer.
func (f *Filter) firstLine() error {
	_, err := f.in.Peek(1)
	if err == nil && f.ofReplies && len(f.start) == 0 {
		err = f.askForBody()
	}
	data := f.arrived()
	line, _, ended := bytes.Cut(data, []byte("\n"))
	if ended {
		line = data[:len(line)+1]
	}
	f.start = append(f.start, line[:min(len(line), startSize-len(f.start))]...)
	f.end = append(f.end, line[max(0, len(line)-endSize):]...)
	f.end = f.end[max(0, len(f.end)-endSize):]
	f.binary = f.binary || bytes.IndexByte(line, 0) >= 0
	f.pass(len(line))
	if !ended {
		return err
	}
	if len(bytes.TrimSpace(f.end)) > 0 { // RFC 9112, 2.2
		err = f.begin()
	}
	f.start, f.end, f.binary = nil, nil, false
	return err
}

func (f *Filter) beginRequest() error {
	switch version := requestEnd.FindSubmatch(f.end); {
	case version == nil || f.binary && f.question == nil:
		f.left = toTheEnd
	case string(version[1]) != "1":
		return f.giveUp(nil, ErrUnreadable)
	default:
		f.message, f.next = message{}, f.field
		f.question = &question{head: bytes.HasPrefix(f.start, []byte("HEAD ")), old: bytes.Contains(f.end, []byte("HTTP/1.0"))}
		f.asked.add(f.question)
	}
	return nil
}

// beginReply follows RFC 9112, 6.3.
func (f *Filter) beginReply() error {
	match := replyStart.FindSubmatch(f.start)
	if match == nil || string(match[1]) == "101" {
		f.left = toTheEnd
		return nil
	}
	f.message, f.next = message{length: toTheEnd, bodiless: true}, f.field
	if status := string(match[1]); status[0] != '1' {
		q := f.asked.take()
		f.message.bodiless = q.head || status == "204" || status == "304"
		// The client may now leave its body out, and its next request would pass for that body, unedited.
		// One that was asked for it and then hears of success sends it, unless it is told of a close.
		f.message.last = q.holdsBack.Load() && (!f.continued || status[0] != '2')
		f.continued = false
	} else if status == "100" {
		f.continued = true
	}
	return nil
}

func (a *asked) add(q *question) {
	a.Lock()
	defer a.Unlock()
	if len(a.questions) < maxUnanswered {
		a.questions = append(a.questions, q)
	}
}

// firstWaits reports whether the client may wait to be asked for the body of the next request that is to be answered.
func (a *asked) firstWaits() bool {
	a.Lock()
	defer a.Unlock()
	return len(a.questions) > 0 && a.questions[0].holdsBack.Load() && !a.questions[0].old
}

func (a *asked) take() *question {
	a.Lock()
	defer a.Unlock()
	if len(a.questions) == 0 {
		return &question{}
	}
	q := a.questions[0]
	a.questions = a.questions[1:]
	return q
}

func (f *Filter) line() (line []byte, err error) {
	for len(line) < maxLine {
		part, err := f.in.ReadSlice('\n')
		if line = append(line, part...); !errors.Is(err, bufio.ErrBufferFull) {
			return line, err
		}
	}
	return line, ErrUnreadable
}

func (f *Filter) field() error {
	line, err := f.line()
	if err != nil {
		return f.giveUp(line, err)
	}
	name, value, _ := strings.Cut(string(line), ":")
	name, value = textproto.CanonicalMIMEHeaderKey(strings.TrimSpace(name)), strings.TrimSpace(value)
	switch name {
	case "":
		if f.message.last {
			f.out.WriteString("Connection: close\r\n")
		}
		f.out.Write(line)
		f.endHeader()
		return nil
	case "Content-Length":
		if f.message.length, err = strconv.ParseUint(value, 10, 63); err != nil {
			return f.giveUp(line, ErrUnreadable)
		}
	case "Transfer-Encoding":
		f.message.chunked = true
	case "Expect":
		f.message.expects = f.question != nil
	case "Connection":
		if f.message.last {
			return nil
		}
	}
	if edited, keep := f.edit(name, value); keep && edited == value {
		f.out.Write(line)
	} else if keep {
		f.out.WriteString(name + ": " + edited + "\r\n")
	}
	return nil
}

func (f *Filter) endHeader() {
	switch f.next = f.firstLine; {
	case f.message.bodiless:
	case f.message.expects && (f.message.chunked || f.message.length > 0):
		f.question.holdsBack.Store(true)
		f.next = f.awaitBody
	case f.message.chunked:
		f.next = f.chunkSize
	default:
		f.left = f.message.length
	}
}

// awaitBody does not count on the reply's Connection field, which a server that wanted to could slip past its filter.
func (f *Filter) awaitBody() error {
	_, err := f.in.Peek(1)
	f.question.holdsBack.Store(false)
	if f.Strict && requestLine.Match(f.arrived()) {
		return ErrUnreadable
	}
	f.message.expects = false
	f.endHeader()
	return err
}

func (f *Filter) chunkSize() error {
	line, err := f.line()
	if err != nil {
		return f.giveUp(line, err)
	}
	digits, _, _ := strings.Cut(string(line), ";")
	size, err := strconv.ParseUint(strings.TrimSpace(digits), 16, 63)
	if err != nil {
		return f.giveUp(line, ErrUnreadable)
	}
	f.out.Write(line)
	if size == 0 {
		f.message, f.next = message{bodiless: true}, f.field // the trailer
	} else {
		f.left = size + uint64(len("\r\n"))
	}
	return nil
}
