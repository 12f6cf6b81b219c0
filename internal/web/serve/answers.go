package serve

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/message"
)

var errUnasked = errors.New("the program has answered something other than the requests that the router has read")

// answerState is what is known of the answer under way.
type answerState struct {
	to     *exchange // nil between final answers
	search *search   // for the private pages that its request may lead to
	fresh  *exchange // whose final answer the present Read has some of
}

// readAnswers passes no answer once the router has given its own.
func (v *visit) readAnswers(p []byte) (int, error) {
	v.change(func() { v.ending = v.ending && !v.answers.Drained() })
	n, err := v.answers.Read(p)
	n, err = v.sameAnswers.Check(p[:n], err)
	v.mu.Lock()
	defer v.mu.Unlock()
	defer v.changed.Broadcast()
	if x := v.answer.fresh; x != nil {
		if v.refused {
			n, err = 0, errUnasked
		}
		x.answered = n > 0 || x.answered
	}
	v.answer.fresh = nil
	if err != nil {
		v.over, v.waiting, v.ending = true, nil, false
	}
	if x := v.latest; errors.Is(err, io.EOF) && x != nil && x.accepted && !x.whole {
		go relay.BreakIfClosed(v.visitor, v.program, func() bool { return v.stillUploads(x) })
	}
	// The visitor must get the router's own answer before the reset.
	for err != nil && v.explaining {
		v.changed.Wait()
	}
	return n, err
}

func (v *visit) stillUploads(x *exchange) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return !x.whole && !v.broken
}

func (v *visit) oldest() *exchange {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.waiting) == 0 {
		return nil
	}
	return v.waiting[0]
}

func (v *visit) method() string {
	if x := v.oldest(); x != nil {
		return x.method
	}
	return ""
}

func (v *visit) answerArrived() error {
	v.answers.Eager = !v.web && !v.complained && v.oldest() == nil
	return nil
}

func (v *visit) editAnswer(part *message.Part) (err error) {
	a := &v.answer
	if v.complained {
		return io.EOF
	}
	if part.Head != nil {
		x := v.oldest()
		if x == nil {
			return v.unaskedAnswer(part.Head)
		}
		err = v.beginAnswer(x, part)
		if err != nil && !errors.Is(err, message.ErrPassRest) {
			return err
		}
	} else if part.Trailer != nil && a.to != nil {
		v.restore(&part.Trailer.Fields, a.to)
	}
	if a.search != nil && !a.search.clears(part, v.answerGoesOn) {
		v.site.noteFind()
		return errPrivate
	}
	a.fresh = a.to
	if part.Last && a.to != nil {
		v.change(func() {
			v.waiting, v.ending, a.to, a.search = v.waiting[1:], true, nil, nil
		})
	}
	return err
}

// answerGoesOn reports whether more of the answer arrives within a wait.
func (v *visit) answerGoesOn(wait time.Duration) bool {
	return v.answers.In.Buffered() > 0 || v.fromProgram.Arrives(wait)
}

func (v *visit) restore(fields *message.Fields, x *exchange) {
	if x.host != "" {
		fields.Edit(message.MovePort(x.host, v.site.Port))
	}
	v.restoreLink(fields, x.askedAs)
}

func (v *visit) beginAnswer(x *exchange, part *message.Part) error {
	head := part.Head
	if err := v.judgeAnswer(x, head); err != nil {
		return err
	}
	v.restore(&head.Fields, x)
	v.mu.Lock()
	defer v.mu.Unlock()
	v.web = true
	v.site.web.Store(true)
	if head.Interim() {
		x.expectation.Settle(part)
		return nil
	}
	if head.Switches(x.method) {
		chosen := head.Get("Upgrade")
		if v.site.tellsReader() && !slices.ContainsFunc(x.offers, func(offer string) bool { return strings.EqualFold(offer, chosen) }) {
			return errUnasked
		} else if !v.site.Insist && slices.ContainsFunc(head.Tokens("Upgrade"), carriesRequests.MatchString) && x.method != http.MethodConnect {
			return errUnasked
		}
		// A web server that ignores the method answers CONNECT with a page, and reads on.
		if x.method == http.MethodConnect && !v.site.Insist && (head.Has("Content-Type") || cmp.Or(head.Get("Content-Length"), "0") != "0") {
			return errUnasked
		}
		v.switched, v.answer.to = true, x
		return message.ErrPassRest
	}
	closes := head.Closes()
	v.answer.to = x
	x.accepted = head.ReadsOn()
	if x.expectation.Open {
		x.expectation.Settle(part)
	} else if v.over && x.whole && len(v.waiting) == 1 && !closes {
		head.Set("Connection", "close")
	}
	v.over = v.over || v.site.tellsReader() && (x.closes || closes)
	return nil
}

// unaskedAnswer is for one to a request that the router has not read, or to none.
func (v *visit) unaskedAnswer(head *message.Head) error {
	v.mu.Lock()
	unread, asked := v.unread || v.midway, v.latest != nil
	v.mu.Unlock()
	switch {
	case v.site.tellsReader():
		return io.EOF
	case v.site.Insist, !v.web && !unread && !asked, unread && !v.web && !v.site.answersHTTP(v.ctx):
		return v.passRest()
	case head.Status < http.StatusBadRequest:
		return errUnasked
	}
	// A complaint is no private page. But if it answers HEAD, then what passes for its body is the next answer.
	if head.Length != 0 {
		head.Del("Transfer-Encoding", "Content-Encoding")
		head.Set("Content-Length", "0")
		head.Set("Connection", "close")
	}
	v.change(func() { v.complained = true })
	return nil
}

func (v *visit) unreadableAnswer(held []byte, cause error) ([]byte, error) {
	v.mu.Lock()
	waiting, lost := slices.Clone(v.waiting), v.unread || v.over && v.latest != nil && !slices.Contains(v.waiting, v.latest)
	// HTTP/0.9 starts with the one and HTTP/2 with the other, and their answers have no head.
	headless := slices.Contains([]string{"GET", "PRI"}, strings.ToUpper(strings.TrimSpace(string(v.opening))))
	v.mu.Unlock()
	notHTTP := errors.Is(cause, message.ErrNotHTTP)
	switch {
	case v.complained:
		return nil, io.EOF
	case v.site.tellsReader() && notHTTP && !v.web:
		return nil, errUnasked
	case v.answer.search != nil && !v.answer.search.isClear():
		return nil, errPrivate
	case errors.Is(cause, io.ErrUnexpectedEOF), v.site.Insist:
		if s := v.answer.search; s != nil {
			held = append(s.held, held...)
		}
	case v.web && len(waiting) == 0 && !lost: // such as a body behind the answer to HEAD
		return nil, io.EOF
	case !v.web && notHTTP:
		if headless && v.site.answersHTTP(v.ctx) {
			return nil, errUnasked
		}
	case notHTTP || lost || len(waiting) != 1 || waiting[0].asked != nil:
		return nil, errUnasked
	default: // where this answer ends is not known, so the program must be asked nothing more
		v.change(func() { v.blind = true })
	}
	return held, v.passRest()
}

// passRest stops the reading of answers.
func (v *visit) passRest() error {
	v.change(func() { v.over, v.waiting = true, nil })
	return message.ErrPassRest
}
