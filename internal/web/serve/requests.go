package serve

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/http2"

	"lanternwick.org/wick/internal/access/relay"
	"lanternwick.org/wick/internal/web/message"
)

// These bound what is remembered of the requests that are sent ahead of their answers.
const (
	mostWaiting = 4 << 10
	longestName = 300 // of a host or a method
)

// carriesRequests matches the upgrades behind which a visitor could send requests that the router does not read.
var carriesRequests = regexp.MustCompile(`(?i)^(?:h[23]|(?:https?|tls)\b)`)

// A refusal is the router's own answer to a request.
type refusal struct {
	status int
	text   string
}

func (r refusal) Error() string { return r.text }

func (v *visit) readRequests(p []byte) (int, error) {
	n, err := v.requests.Read(p)
	if r, refused := errors.AsType[refusal](err); refused {
		v.refuse(r)
	}
	v.change(func() {
		if v.complained && n > 0 {
			relay.Disown(v.visitor)
			n, err = 0, io.EOF
		}
		v.noteOpening(p[:n])
		v.broken = v.broken || err != nil
	})
	return n, err
}

// refuse tells the visitor why, unless the program's answer has begun. Join then resets both.
func (v *visit) refuse(r refusal) {
	relay.Disown(v.visitor)
	method, tooLate := "", false
	v.change(func() {
		if x := v.latest; x != nil && !x.whole {
			method, tooLate = x.method, x.answered
		}
		v.broken, v.refused, v.explaining = true, true, !tooLate
	})
	defer v.change(func() { v.explaining = false })
	if !tooLate {
		_, _ = v.visitor.Write(message.Page(method, r.status, "wick: "+r.text)) // the visitor may have left
		relay.Linger(v.visitor)
	}
}

func (v *visit) requestArrived() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	// A request whose answer would not pass must not be carried out, since its client may repeat it.
	futile := v.over && v.web && !v.site.TellReader && !v.site.Insist
	// A program that is told its reader gets one request at a time. Only its answer tells whether the next bytes are one.
	for (v.site.TellReader || futile) && (len(v.waiting) > 0 || v.ending) && v.latest.whole && !v.broken {
		v.changed.Wait()
	}
	if v.switched && (v.latest == nil || v.latest.whole || !v.site.TellReader) {
		return message.ErrPassRest
	}
	if (v.blind || futile) && v.latest.whole {
		relay.Disown(v.visitor)
		return io.EOF
	}
	return nil
}

func (v *visit) editRequest(part *message.Part) error {
	switch {
	case part.Head != nil:
		return v.beginRequest(part.Head)
	case part.Trailer != nil:
		v.editFields(&part.Trailer.Fields)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	defer v.changed.Broadcast()
	if v.refused && v.site.TellReader {
		for v.explaining {
			v.changed.Wait()
		}
		return errUnasked
	}
	x := v.latest
	sent := part.Bytes()
	if x.chunked && v.site.TellReader {
		sent = rechunk(part)
	}
	passing, quotes := v.upload.pass(sent, part.Last, v.site.TellReader)
	if quotes && v.site.TellReader {
		v.refused, v.explaining = true, !x.answered // before the head goes out, which Read may hold
		return errQuotesRequest
	}
	// The program may ignore the body, and answer the request in it.
	v.over = v.over || quotes && !v.site.Insist
	*part = message.Part{Frame: passing, Last: part.Last}
	x.begun, x.whole, x.expectation.Open = true, part.Last, false
	return nil
}

func (v *visit) editFields(fields *message.Fields) {
	fields.Edit(v.mask.hide)
	if v.site.TellReader {
		dropClaims(fields)
	}
}

func (v *visit) beginRequest(head *message.Head) error {
	v.editFields(&head.Fields)
	if host, _ := message.SplitTarget(head.Target); host != "" {
		hidden, _ := v.mask.hide("Host", host)
		head.Target = strings.Replace(head.Target, host, hidden, 1)
	}
	if v.site.TellReader {
		if err := v.vouchFor(head); err != nil {
			return err
		}
	} else if !v.site.Insist {
		head.DelTokens("Upgrade", carriesRequests.MatchString)
	}
	x := &exchange{
		method: brief(head.Method), host: brief(head.Get("Host")),
		expectation: head.Expectation(), whole: head.Length == 0, chunked: head.Length == message.Chunked,
	}
	if v.site.TellReader {
		x.offers, x.closes = head.Tokens("Upgrade"), head.Get("Connection") == "close"
	}
	switch pages := pagesAt(head.Target); {
	case pages == nil || v.site.Insist:
	case v.nextAnswerIsRead():
		x.pages, x.request = pages, head
	default: // a program that misstates where the earlier answer ends would slip this one through
		if err := v.site.tryAsVisitor(v.ctx, v.who, head, pages); err != nil {
			return err
		}
	}
	v.upload = uploadWatch{}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.site.TellReader && (v.over || v.broken) {
		relay.Disown(v.visitor)
		return io.EOF
	}
	v.latest = x
	v.over = v.over || len(v.waiting) == mostWaiting
	if !v.over {
		v.waiting = append(v.waiting, x)
	}
	return nil
}

// nextAnswerIsRead reports whether the program's next bytes will be judged as the answer to a new request.
func (v *visit) nextAnswerIsRead() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return len(v.waiting) == 0 && !v.over
}

// brief lets go of the head that a name is part of.
func brief(name string) string { return strings.Clone(name[:min(len(name), longestName)]) }

// unreadableRequest lets the rest pass unless a web server is waiting for a request. If the program turns out to be one, its answers stop.
func (v *visit) unreadableRequest(held []byte, cause error) ([]byte, error) {
	cutShort := errors.Is(cause, io.ErrUnexpectedEOF)
	inFrames := v.latest == nil && strings.TrimSuffix(string(v.requests.Held()), "\n") == "PRI * HTTP/2.0\r"
	switch {
	case v.site.TellReader && cutShort:
		if len(held) > 0 || v.upload.held != nil {
			relay.Disown(v.visitor)
		}
		return nil, io.EOF
	case v.site.TellReader && inFrames:
		return nil, errOnlyHTTP1
	case v.site.TellReader:
		return nil, refusal{http.StatusBadRequest, cause.Error() + "."}
	case inFrames && !v.site.Insist:
		v.requests.In = bufio.NewReaderSize(v.watchFrames(v.requests.In, len(http2.ClientPreface)-len(v.requests.Held())), headBuffer)
		return held, message.ErrPassRest
	}
	early := v.requests.Held()[:len(v.requests.Held())-len(held)]
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.web && !v.switched && !v.site.Insist && len(v.waiting) == 0 && v.latest != nil && v.latest.whole {
		relay.Disown(v.visitor)
		return nil, io.EOF
	}
	v.unread, v.over = true, true
	v.noteOpening(early)
	if v.requests.InHead() {
		text, _ := v.mask.hide("", string(held))
		held = []byte(text)
	}
	return held, message.ErrPassRest
}

// noteOpening needs the lock.
func (v *visit) noteOpening(sent []byte) {
	if v.unread && len(v.opening) < len("GET ") {
		v.opening = bytes.TrimLeft(append(v.opening, sent...), " \t\v\f\r\n")
		v.opening = slices.Clone(v.opening[:min(len(v.opening), len("GET "))])
	}
}
