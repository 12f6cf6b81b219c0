package fetch

import (
	"bufio"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/message"
	"lanternwick.org/wick/internal/web/server"
)

const (
	// answerHeaderWait is how long the header of an answer may take once it has begun. It outlasts the outage that a stream survives.
	answerHeaderWait = 4 * time.Minute
	// drainWait is how long one side may go on writing once the other has stopped reading: what it sends may explain why.
	drainWait = 30 * time.Second
)

var (
	errUnasked = errors.New("the site switched to a protocol that was not asked for")
	errExcuse  = errors.New("wick has answered in the site's place")
	// errUndelivered says that a copy failed at its destination, and not at its source.
	errUndelivered = errors.New("the recipient takes no more")
)

// An Answer is the head of a site's answer, as a proxy may edit it.
type Answer struct {
	Minor  int // of its version
	Status int
	Header http.Header
}

// OfFolder reports whether the answer is about a file that a router publishes itself.
func (a *Answer) OfFolder() bool { return a.Header.Get(resumable) != "" }

func (a *Answer) text() []byte {
	return (&message.Head{Start: message.Start{Status: a.Status, Minor: 1}, Fields: fieldsOf(a.Header)}).Bytes()
}

// An Exchange passes one request to a site on a connection of its own, and the answer back, as relay.Join would pass their
// bytes: each arrives whole or in a reset, neither waits for the other, and nothing is sent twice. Both are written anew,
// so no part of a body can pass for a header. httputil.ReverseProxy keeps none of that: see journal/one-exchange.md.
type Exchange struct {
	Target, Host string
	Header       http.Header // from Onward

	// EditTrailer, unless nil, sees the fields that follow the request's body, and before that their names alone.
	EditTrailer func(http.Header)
	// EditAnswer sees each answer before the client does, interim ones too.
	EditAnswer func(*Answer)
	// Explain gives the page that stands for an answer which failed before it began. A page's scripts can read it.
	Explain func(error) (status int, text string)

	// ToProxy says that the site is a proxy, whose password the client gives.
	ToProxy bool
	// FromBrowser says that the client never half-closes, so its end means that it has left.
	FromBrowser bool
	// NoExcuses says that the client may take any page for the site's file. In the place of one of wick's own, its answer breaks off.
	NoExcuses bool
}

// exchange is an Exchange under way.
type exchange struct {
	Exchange
	request      *http.Request
	client, site net.Conn
	fromSite     *message.Reader
	fromClient   *message.Reader

	uploadBegun atomic.Bool // some has been read
	uploadEnded atomic.Bool // all has been read; set before the last of it is written
	uploadErr   error
	uploaded    chan struct{} // closed once uploadErr is set
	unwatched   chan struct{} // closed once nothing reads the client any more
	halfClosed  atomic.Bool   // by the client, behind its request
	status      atomic.Int64  // of the final answer, once that has begun
	continued   bool          // the client has had a 100 Continue
	saidClose   bool          // the answer says that the client's connection ends with it
}

// Run takes over the connection of a request to server.ServeHTTP, and hands it back if it can carry another. It closes site.
func (x Exchange) Run(w http.ResponseWriter, r *http.Request, site net.Conn) {
	client, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		relay.Abort(site)
		panic(http.ErrAbortHandler)
	}
	e := &exchange{
		Exchange: x, request: r, client: client, site: site,
		fromSite: message.Answers(bufio.NewReader(site), func() string { return r.Method }), fromClient: message.Requests(buffered.Reader),
		uploaded: make(chan struct{}), unwatched: make(chan struct{}),
	}
	e.uploadEnded.Store(r.ContentLength == 0)
	go e.send(e.head())
	switch err := e.passAnswer(); {
	case errors.Is(err, errUndelivered):
		e.finishUnheard()
	case err != nil:
		e.finishBroken(err)
	case e.status.Load() == http.StatusSwitchingProtocols:
		e.finishSwitched()
	default:
		e.finishAnswered()
	}
}

// editTrailer sees the fields that follow the request's body.
func (x Exchange) editTrailer(trailer http.Header) {
	cleanTrailer(trailer)
	dropForwarding(trailer)
	if x.EditTrailer != nil {
		x.EditTrailer(trailer)
	}
}

// head returns the request's first line and header. It never says close: a site may then drop an upload
// that it has answered, or give its answer no framing, so that a cut looks like its end.
func (e *exchange) head() []byte {
	r, header := e.request, e.Header.Clone()
	header.Del("Trailer")
	if r.ContentLength == message.Chunked {
		header.Set("Transfer-Encoding", "chunked")
		e.editTrailer(r.Trailer)
		if len(r.Trailer) > 0 {
			header.Set("Trailer", strings.Join(slices.Sorted(maps.Keys(r.Trailer)), ", "))
		}
	} else if r.Header["Content-Length"] != nil {
		header.Set("Content-Length", strconv.FormatInt(r.ContentLength, 10))
	}
	if header.Get("Upgrade") != "" {
		header.Set("Connection", "Upgrade")
	}
	if header.Get("Te") != "" {
		header.Add("Connection", "TE") // RFC 9110, 10.1.4
	}
	if e.ToProxy {
		header["Proxy-Authorization"] = r.Header["Proxy-Authorization"]
	}
	head := message.Head{Start: message.Start{Method: r.Method, Target: e.Target, Minor: 1}}
	head.Add("Host", e.Host)
	head.Fields = append(head.Fields, fieldsOf(header)...)
	return head.Bytes()
}

// send passes the request on, and then watches for the client's end.
func (e *exchange) send(head []byte) {
	defer close(e.unwatched)
	_, _, _, err := e.fromClient.Parse(head) // net/http has read the client's own, which frames the same body
	if err == nil {
		err = deliver(e.site, head)
	}
	if err == nil && e.request.ContentLength != 0 {
		err = passBody(e.site, e.fromClient, e.request.ContentLength == message.Chunked, e.editTrailer, func(part message.Part) {
			e.uploadBegun.Store(true)
			e.uploadEnded.Store(part.Last)
		})
	}
	e.uploadErr = err
	close(e.uploaded)
	switch {
	case err == nil:
		e.watch()
	case errors.Is(err, os.ErrDeadlineExceeded):
	// The answer may say why the site takes no more, or be why the client sends no more.
	case errors.Is(err, errUndelivered), errors.Is(err, io.ErrUnexpectedEOF) && e.status.Load() >= http.StatusMultipleChoices:
		_ = e.site.SetReadDeadline(time.Now().Add(drainWait))
	default:
		e.abandon()
	}
}

// watch leaves what the client sends behind its request unread: that is the next one, or follows a switch.
func (e *exchange) watch() {
	in := e.fromClient.In
	var err error
	for err == nil {
		_, err = in.Peek(in.Buffered() + 1)
	}
	switch ended := errors.Is(err, io.EOF) && !e.FromBrowser; {
	case errors.Is(err, os.ErrDeadlineExceeded), errors.Is(err, bufio.ErrBufferFull), ended && in.Buffered() > 0:
	case e.status.Load() == http.StatusSwitchingProtocols: // Join passes on what has been read, and then meets the same error
	case ended:
		e.halfClosed.Store(true)
		_ = relay.CloseWrite(e.site)
		relay.GiveUpIfClosed(e.site, e.client)
	default:
		relay.Abort(e.client)
		e.breakSite()
	}
}

// stopReading returns once the client is no longer read. That cuts an upload short.
func (e *exchange) stopReading() {
	_ = e.client.SetReadDeadline(time.Now())
	<-e.unwatched
	_ = e.client.SetReadDeadline(time.Time{})
}

func (e *exchange) abandon() {
	relay.Abort(e.client)
	relay.Abort(e.site)
}

// breakSite tells the site that its client has gone. An upload that was whole by then still arrives.
func (e *exchange) breakSite() {
	if e.uploadErr == nil && e.request.ContentLength != 0 {
		relay.Break(e.site)
	} else {
		relay.Abort(e.site)
	}
}

// passAnswer passes on any interim answers, and then the final one with its body.
func (e *exchange) passAnswer() error {
	for {
		a, head, err := e.nextAnswer()
		if err != nil {
			return err
		}
		if a.Status >= http.StatusOK {
			return e.passFinal(a, head)
		}
		if a.Status == http.StatusSwitchingProtocols {
			a.Header.Set("Connection", "Upgrade")
			e.status.Store(http.StatusSwitchingProtocols)
			return deliver(e.client, a.text())
		}
		if err := e.passInterim(a); err != nil {
			return err
		}
	}
}

func (e *exchange) passInterim(a *Answer) error {
	if !e.passesInterim(a.Status) {
		return nil
	}
	e.continued = e.continued || a.Status == http.StatusContinue
	return deliver(e.client, a.text())
}

// passesInterim reports whether the client gets an interim answer, of which HTTP/1.0 has none. Some clients take one that
// they have not asked for as final, and the final one as the answer to their next request, which may be for another site.
func (e *exchange) passesInterim(status int) bool {
	return e.request.ProtoAtLeast(1, 1) && status == http.StatusContinue && e.Header.Get("Expect") != "" && !e.continued
}

// nextAnswer returns an answer as the client gets it, and its head as it came.
func (e *exchange) nextAnswer() (*Answer, *message.Head, error) {
	if _, err := e.fromSite.In.Peek(1); err != nil {
		return nil, nil, err
	}
	defer time.AfterFunc(answerHeaderWait, func() { relay.Abort(e.site) }).Stop()
	part, err := e.fromSite.Next(nil)
	if err != nil {
		return nil, nil, err
	}
	head := part.Head
	a := &Answer{Minor: head.Minor, Status: head.Status, Header: head.Header()}
	switch {
	case e.NoExcuses && message.IsExcuse(a.Header):
		return nil, nil, errExcuse
	case a.Status == http.StatusResetContent:
		// Browsers read no body after a 205, and would take one for their next answer, which may be another site's. Other clients need its length.
		a.Header.Set("Content-Length", "0")
		head.Length = 0
	case a.Status < http.StatusOK, a.Status == http.StatusNoContent:
		a.Header.Del("Content-Length") // RFC 9110, 8.6
	}
	keep := []string{"Content-Length"}
	if a.Status == http.StatusSwitchingProtocols {
		if chosen := a.Header.Get("Upgrade"); chosen == "" || !httpguts.HeaderValuesContainsToken(e.Header["Upgrade"], chosen) {
			return nil, nil, errUnasked
		}
		keep = append(keep, "Upgrade")
	}
	if e.ToProxy {
		keep = append(keep, "Proxy-Authenticate")
	}
	DropHopByHop(a.Header, keep...)
	e.EditAnswer(a)
	return a, head, nil
}

func (e *exchange) passFinal(a *Answer, head *message.Head) error {
	if head.ReadsOn() && e.waitsToBeAsked() && !e.uploadEnded.Load() {
		if err := e.passInterim(&Answer{Status: http.StatusContinue}); err != nil {
			return err
		}
	}
	knowsCodings, codings := e.request.ProtoAtLeast(1, 1), []string(nil)
	if head.Length < 0 {
		codings = slices.DeleteFunc(head.Tokens("Transfer-Encoding"), func(coding string) bool {
			return strings.EqualFold(coding, "chunked") || strings.EqualFold(coding, "identity")
		})
	}
	chunked := head.Length < 0 && knowsCodings
	if chunked {
		a.Header.Set("Transfer-Encoding", strings.Join(append(codings, "chunked"), ", "))
	} else if len(codings) > 0 {
		return message.ErrMalformed
	}
	// Clients differ on where an answer ends, and would take its rest for their next one, which may be another site's.
	// And one that stops its upload leaves nothing to tell where its next request begins.
	// But told of a close, curl would stop an upload that the site has accepted, and report success.
	e.saidClose = e.uploadEnded.Load() || !knowsCodings || !e.acceptsUpload(a.Status)
	if e.saidClose {
		a.Header.Set("Connection", "close")
	} else {
		a.Header.Del("Content-Range") // it means nothing here (RFC 9110, 14.4), but wget takes the body's length from it
	}
	e.status.Store(int64(a.Status))
	if err := deliver(e.client, a.text()); err != nil || head.Length == 0 {
		return err
	}
	return passBody(e.client, e.fromSite, chunked, cleanTrailer, func(message.Part) {})
}

// acceptsUpload reports whether a client goes on with its upload after a final answer. One that still waits to be asked for it may not.
func (e *exchange) acceptsUpload(status int) bool {
	needsRange := status == http.StatusPartialContent && e.request.Method == http.MethodGet
	return status < http.StatusMultipleChoices && !e.waitsToBeAsked() && !needsRange
}

func (e *exchange) waitsToBeAsked() bool {
	return e.Header.Get("Expect") != "" && !e.continued && !e.uploadBegun.Load()
}

// finishAnswered lets the upload run to its end, since a site may answer first and read afterwards.
func (e *exchange) finishAnswered() {
	if e.saidClose {
		_ = relay.CloseWrite(e.client)
	} else {
		e.stopIfOver()
	}
	<-e.uploaded
	if e.uploadErr != nil {
		relay.Abort(e.site)
		<-e.unwatched
		if e.status.Load() >= http.StatusBadRequest {
			relay.Linger(e.client)
		} else {
			relay.Break(e.client) // or the answer would confirm what never arrived
		}
		return
	}
	e.stopReading()
	_ = e.site.Close()
	if e.saidClose || e.request.Close || !server.HandBack(e.client, e.fromClient.In) {
		relay.Linger(e.client)
	}
}

// stopIfOver waits for the upload, and cuts it short once the site takes no more. Its client must hear of that before it writes again.
func (e *exchange) stopIfOver() {
	over := make(chan struct{})
	relay.Wrapper{Conn: e.site}.WhenOver(func() { close(over) })
	select {
	case <-e.uploaded:
	case <-over:
		_ = e.client.SetReadDeadline(time.Now())
	}
}

// finishSwitched joins client and site after an upgrade.
func (e *exchange) finishSwitched() {
	<-e.uploaded
	if e.uploadErr != nil {
		e.finishBroken(e.uploadErr)
		return
	}
	e.stopReading()
	relay.Join(relay.Through(e.client, e.fromClient.In), relay.Through(e.site, e.fromSite.In))
}

// finishBroken follows the site's failure.
func (e *exchange) finishBroken(cause error) {
	relay.Abort(e.site)
	e.stopReading()
	if e.status.Load() != 0 {
		relay.Break(e.client)
		return
	}
	if e.NoExcuses {
		server.BreakBeforeHead(e.client)
		return
	}
	status, text := e.Explain(cause)
	_ = deliver(e.client, message.Page(e.request.Method, status, text)) // the client may have left
	relay.Linger(e.client)
}

// finishUnheard follows a client that takes no more of its answer. What it has sent may still be on its way.
func (e *exchange) finishUnheard() {
	giveUp := time.Now().Add(drainWait)
	_, _ = e.client.SetReadDeadline(giveUp), e.site.SetWriteDeadline(giveUp)
	<-e.uploaded
	e.stopReading()
	relay.Abort(e.client)
	if e.halfClosed.Load() {
		_ = e.site.Close()
	} else {
		e.breakSite()
	}
}
