package serve

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http2"

	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/message"
)

// These bound what is remembered of the requests that are sent ahead of their answers.
const (
	mostWaiting = 4 << 10
	longestName = 300 // of a host or a method
)

// waitForAnswer is how long a program that has never answered in HTTP may keep a further request waiting.
const waitForAnswer = 30 * time.Second

// A refusal is the router's own answer to a request.
type refusal struct {
	status int
	text   string
}

func (r refusal) Error() string { return r.text }

func (v *visit) readRequests(p []byte) (int, error) {
	n, err := v.requests.Read(p)
	n, err = v.sameRequests.Check(p[:n], err)
	if v.line != nil && !v.requests.Midway() { // no web server acts on a part of a head
		v.line.use(nil)
	}
	if r, refused := errors.AsType[refusal](err); refused {
		v.refuse(r)
	}
	v.change(func() {
		if v.complained && n > 0 {
			relay.Disown(v.visitor)
			n, err = 0, io.EOF
		}
		v.noteOpening(p[:n])
		v.midway = v.requests.Midway()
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
	futile := v.over && v.web && !v.site.tellsReader() && !v.site.Insist && !v.midway
	// A program that is told its reader gets one request at a time. Only its answer tells whether the next bytes are one.
	for (v.site.tellsReader() || futile) && (len(v.waiting) > 0 || v.ending) && v.latest.whole && !v.broken {
		v.changed.Wait()
	}
	if v.switched && (v.latest == nil || v.latest.whole || !v.site.tellsReader()) {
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
		return v.beginRequest(part)
	case part.Trailer != nil:
		part.Trailer.Edit(func(_, value string) (string, bool) { return string(v.mask.hide([]byte(value))), true })
		if v.site.tellsReader() {
			dropClaims(&part.Trailer.Fields)
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	defer v.changed.Broadcast()
	x := v.latest
	// The program may ignore the body, and answer the request in it.
	if !v.site.tellsReader() && v.upload.quotesRequest(part.Bytes(), part.Last) {
		v.adrift = true
	}
	v.over = v.over || v.upload.quotesPage && !v.site.Insist
	x.whole, x.expectation.Open = part.Last, false
	return nil
}

func (v *visit) beginRequest(part *message.Part) error {
	head := part.Head
	if v.latest == nil && !v.mask.link.Bare() && head.IsSafe() && head.Has(message.AliasField) {
		return refusal{message.UseAlias, "this site's pages are shown under an alias, which the browser could not note."}
	}
	if v.site.tellsReader() {
		if err := v.vouchFor(head); err != nil {
			return err
		}
		*part = message.Part{Last: part.Last}
		for line := range bytes.Lines(head.Bytes()) {
			part.Frame = append(part.Frame, v.mask.hide(line)...)
		}
	}
	x := &exchange{
		askedAs: brief(head.Get("Host")), method: brief(head.Method), host: brief(string(v.mask.hide([]byte(head.Get("Host"))))),
		expectation: head.Expectation(), whole: head.Length == 0,
	}
	if v.site.tellsReader() {
		x.offers, x.closes = head.Tokens("Upgrade"), head.Get("Connection") == "close"
	}
	if !v.site.Insist {
		x.asked = pagesAskedBy(head, v.mask)
	}
	if x.asked != nil && (head.Odd || !v.nextAnswerIsRead()) {
		if err := v.site.tryOwn(v.ctx, x.asked); err != nil {
			return err
		}
	}
	mayHide := v.mayHidePage(head, x.asked)
	v.upload = uploadWatch{}
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.site.tellsReader() && !v.site.Insist && (x.asked != nil || mayHide || v.over) {
		// A program that misstates where an earlier answer ends would slip the next one through.
		v.awaitAnswers()
	}
	if v.site.tellsReader() && (v.over || v.broken) || v.web && !v.switched && !v.site.Insist && (v.over || v.broken || v.adrift && mayHide) {
		relay.Disown(v.visitor)
		if v.midway { // some programs take an end for that of a head
			return errUnasked
		}
		return io.EOF
	}
	v.latest, v.midway = x, false
	v.over = v.over || len(v.waiting) == mostWaiting
	if !v.over {
		v.waiting = append(v.waiting, x)
	}
	v.adrift, v.over = v.adrift || head.Odd, v.over || mayHide
	// A request in a body that is left unread could take in the next head, and have the program show the secret field.
	v.over = v.over || v.site.tellsReader() && head.Length != 0
	return nil
}

// mayHidePage reports whether a head could lead to a private page whose answer the router would not search.
// A program that divides the bytes otherwise could find a request anywhere in them.
func (v *visit) mayHidePage(head *message.Head, asked *askedPages) bool {
	if v.site.Insist || !v.adrift && !head.Odd || !mentionsPage(head.Text) {
		return false
	}
	inFields := slices.ContainsFunc(head.Fields, func(f message.Field) bool {
		return f.Name == "" || strings.Contains(f.Value, "\r") || mentionsPage([]byte(f.Value)) // the first two could hide a host
	})
	return inFields || asked == nil || strings.Contains(head.Target, " ") || v.site.tryBeside(v.ctx, asked, false) != nil
}

// nextAnswerIsRead reports whether the program's next bytes will be judged as the answer to a new request.
func (v *visit) nextAnswerIsRead() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return len(v.waiting) == 0 && !v.over
}

// awaitAnswers needs the lock, and returns once the earlier requests have had theirs. A program that has never
// given one may be waiting for more. It gets that once it is taken for no web server, and no page of it then passes.
func (v *visit) awaitAnswers() {
	silent := false
	if !v.web {
		defer time.AfterFunc(message.Silence, func() {
			if !v.site.answersHTTP(v.ctx) {
				v.change(func() { silent = true })
			}
		}).Stop()
		defer time.AfterFunc(waitForAnswer, func() { v.change(func() { silent = silent || !v.site.web.Load() }) }).Stop()
	}
	for (len(v.waiting) > 0 || v.ending) && !v.broken && !v.switched {
		if silent && !v.web {
			v.unread, v.over, v.waiting = true, true, nil
			return
		}
		v.changed.Wait()
	}
}

// brief lets go of the head that a name is part of.
func brief(name string) string { return strings.Clone(name[:min(len(name), longestName)]) }

// unreadableRequest lets the rest pass unless a web server is waiting for a request. If the program turns out to be one, its answers stop.
func (v *visit) unreadableRequest(held []byte, cause error) ([]byte, error) {
	cutShort := errors.Is(cause, io.ErrUnexpectedEOF)
	inFrames := v.latest == nil && strings.TrimSuffix(string(v.requests.Held()), "\n") == "PRI * HTTP/2.0\r"
	switch {
	case v.site.tellsReader() && cutShort:
		if len(held) > 0 {
			relay.Disown(v.visitor)
		}
		return nil, io.EOF
	case v.site.tellsReader() && inFrames:
		return nil, errOnlyHTTP1
	case v.site.tellsReader():
		return nil, refusal{http.StatusBadRequest, cause.Error() + "."}
	case inFrames && (!v.site.Insist || v.mask.hides):
		v.inFrames.Store(true)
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
	return held, message.ErrPassRest
}

// noteOpening needs the lock.
func (v *visit) noteOpening(sent []byte) {
	if v.unread && len(v.opening) < len("GET ") {
		v.opening = bytes.TrimLeft(append(v.opening, sent...), " \t\v\f\r\n")
		v.opening = slices.Clone(v.opening[:min(len(v.opening), len("GET "))])
	}
}
