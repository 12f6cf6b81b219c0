package relay

import (
	"bufio"
	"errors"
	"fmt"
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
)

// answerHeaderWait is how long the header of an answer may take once it has begun.
const answerHeaderWait = outageWait

var errUnasked = errors.New("the site switched to a protocol that was not asked for")

// An Exchange passes one request to a site on a connection of its own, and the answer back, as Join would pass their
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
	// OneSite says that all requests on the client's connection are for this site, so that it may stay open.
	OneSite bool
	// Vouches says that the site trusts what Header says of the client. So a body that it ignores must not pass for a request.
	Vouches bool
	// KeepFraming leaves an answer in the site's own chunks, or in none. The client's bytes then do not depend on timing.
	KeepFraming bool
}

// exchange is an Exchange under way.
type exchange struct {
	Exchange
	request      *http.Request
	client, site net.Conn
	fromSite     *bufio.Reader
	upload       body

	uploadErr  error
	uploaded   chan struct{} // closed once uploadErr is set
	unwatched  chan struct{} // closed once nothing reads the client any more
	halfClosed atomic.Bool   // by the client, behind its request
	status     atomic.Int64  // of the final answer, once that has begun
	continued  bool          // the client has had a 100 Continue
	last       bool          // the client's connection ends with this exchange
	saidClose  bool          // the answer says so
}

// Run takes over the connection of a request to ServeHTTP, and hands it back if it can carry another. It closes site.
func (x Exchange) Run(w http.ResponseWriter, r *http.Request, site net.Conn) {
	client, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		Abort(site)
		panic(http.ErrAbortHandler)
	}
	e := &exchange{
		Exchange: x, request: r, client: client, site: site, fromSite: bufio.NewReaderSize(site, idleSize),
		upload:   body{in: buffered.Reader, length: r.ContentLength, edit: x.editTrailer},
		uploaded: make(chan struct{}), unwatched: make(chan struct{}), last: r.Close || !r.ProtoAtLeast(1, 1),
	}
	e.upload.ended.Store(r.ContentLength == 0)
	whenEvicted(client, e.abandon)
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

func (x Exchange) editTrailer(trailer http.Header) {
	if dropForwarding(trailer); x.EditTrailer != nil {
		x.EditTrailer(trailer)
	}
}

// head returns the request's first line and header. It says close only where it must: a site may then drop an upload
// that it has answered, or give its answer no framing, so that a cut looks like its end.
func (e *exchange) head() []byte {
	r, header := e.request, e.Header.Clone()
	header.Del("Trailer")
	if r.ContentLength == inChunks {
		header.Set("Transfer-Encoding", "chunked")
		if e.upload.clean(r.Trailer); len(r.Trailer) > 0 {
			header.Set("Trailer", strings.Join(slices.Sorted(maps.Keys(r.Trailer)), ", "))
		}
	} else if r.Header["Content-Length"] != nil {
		header.Set("Content-Length", strconv.FormatInt(r.ContentLength, 10))
	}
	// Without it, a server in Go that answers first drops chunks from the middle unnoticed. Holders of 0.3.1 are such servers.
	if r.ContentLength == inChunks || e.Vouches && r.ContentLength != 0 {
		header.Set("Connection", "close")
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
	return message(fmt.Sprintf("%s %s HTTP/1.1\r\nHost: %s", r.Method, e.Target, e.Host), header)
}

// send passes the request on, and then watches for the client's end.
func (e *exchange) send(head []byte) {
	defer close(e.unwatched)
	err := deliver(e.site, head)
	if err == nil {
		err = e.upload.pass(e.site, e.upload.length == inChunks)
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
	in := e.upload.in
	var err error
	for err == nil {
		_, err = in.Peek(in.Buffered() + 1)
	}
	switch ended := errors.Is(err, io.EOF) && !e.FromBrowser; {
	case errors.Is(err, os.ErrDeadlineExceeded), errors.Is(err, bufio.ErrBufferFull), ended && in.Buffered() > 0:
	case e.status.Load() == http.StatusSwitchingProtocols: // Join passes on what has been read, and then meets the same error
	case ended:
		account(e.client, e.site)
		e.halfClosed.Store(true)
		_ = CloseWrite(e.site)
		whenOver(e.client, func() { _ = e.site.Close() })
	default:
		Abort(e.client)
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
	Abort(e.client)
	Abort(e.site)
}

// breakSite tells the site that its client has gone. An upload that was whole by then still arrives.
func (e *exchange) breakSite() {
	if e.uploadErr == nil && e.upload.length != 0 {
		Break(e.site)
	} else {
		Abort(e.site)
	}
}

// passAnswer passes on any interim answers, and then the final one with its body.
func (e *exchange) passAnswer() error {
	for {
		a, err := e.nextAnswer()
		if err != nil {
			return err
		}
		if a.Status >= http.StatusOK {
			return e.passFinal(a)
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
	return e.request.ProtoAtLeast(1, 1) && (e.OneSite || status == http.StatusContinue && e.Header.Get("Expect") != "" && !e.continued)
}

func (e *exchange) nextAnswer() (*Answer, error) {
	if _, err := e.fromSite.Peek(1); err != nil {
		return nil, unexpected(err)
	}
	defer time.AfterFunc(answerHeaderWait, func() { Abort(e.site) }).Stop()
	a, err := readAnswer(e.fromSite, e.request.Method)
	if err != nil {
		return nil, err
	}
	keep := []string{"Content-Length"}
	if a.Status == http.StatusSwitchingProtocols {
		if chosen := a.Header.Get("Upgrade"); chosen == "" || !httpguts.HeaderValuesContainsToken(e.Header["Upgrade"], chosen) {
			return nil, errUnasked
		}
		keep = append(keep, "Upgrade")
	}
	if e.ToProxy {
		keep = append(keep, "Proxy-Authenticate")
	}
	dropHopByHop(a.Header, keep...)
	e.EditAnswer(a)
	return a, nil
}

func (e *exchange) passFinal(a *Answer) error {
	// A site that says success in place of 100, and nothing of a close, reads on (RFC 9110, 10.1.1).
	if a.Status < http.StatusMultipleChoices && !a.closes && e.waitsToBeAsked() && !e.upload.ended.Load() {
		if err := e.passInterim(&Answer{Status: http.StatusContinue}); err != nil {
			return err
		}
	}
	knowsCodings, bare := e.request.ProtoAtLeast(1, 1), e.KeepFraming && a.length == toTheEnd
	chunked := a.length < 0 && knowsCodings && !bare
	if chunked {
		a.codings = append(a.codings, "chunked")
	}
	if len(a.codings) > 0 && !knowsCodings {
		return errFraming
	} else if len(a.codings) > 0 {
		a.Header.Set("Transfer-Encoding", strings.Join(a.codings, ", "))
	}
	// Clients differ on where an answer ends, and would take its rest for their next one, which may be another site's.
	// And one that stops its upload leaves nothing to tell where its next request begins.
	ended := e.upload.ended.Load()
	goesOn := !ended && knowsCodings && !bare && e.acceptsUpload(a.Status)
	e.last = e.last || bare || !goesOn && (!ended || !e.OneSite)
	// Told of a close, curl would stop an upload that the site has accepted, and report success.
	if e.saidClose = e.last && !goesOn; e.saidClose {
		a.Header.Set("Connection", "close")
	} else if !e.OneSite {
		a.Header.Del("Content-Range") // it means nothing here (RFC 9110, 14.4), but wget takes the body's length from it
	}
	e.status.Store(int64(a.Status))
	if err := deliver(e.client, a.text()); err != nil {
		return err
	}
	answer := body{in: e.fromSite, length: a.length}
	if chunked && e.KeepFraming {
		return answer.passChunks(e.client)
	}
	return answer.pass(e.client, chunked)
}

// acceptsUpload reports whether a client goes on with its upload after a final answer. One that still waits to be asked for it may not.
func (e *exchange) acceptsUpload(status int) bool {
	needsRange := status == http.StatusPartialContent && e.request.Method == http.MethodGet
	return status < http.StatusMultipleChoices && !e.waitsToBeAsked() && !needsRange
}

func (e *exchange) waitsToBeAsked() bool {
	return e.Header.Get("Expect") != "" && !e.continued && !e.upload.begun.Load()
}

// finishAnswered lets the upload run to its end, since a site may answer first and read afterwards.
func (e *exchange) finishAnswered() {
	if e.saidClose {
		_ = CloseWrite(e.client)
	}
	<-e.uploaded
	if e.uploadErr != nil {
		Disown(e.client)
		Abort(e.site)
		<-e.unwatched
		if e.status.Load() >= http.StatusBadRequest {
			Linger(e.client)
		} else {
			Break(e.client) // or the answer would confirm what never arrived
		}
		return
	}
	if e.stopReading(); !e.halfClosed.Load() {
		account(e.client, e.site)
	}
	_ = e.site.Close()
	one, ok := e.client.(*oneConn)
	goesOn := ok && !e.last && e.awaitRequest(one)
	unread, _ := e.upload.in.Peek(e.upload.in.Buffered())
	if goesOn {
		one.handBack(unread)
		return
	}
	if !isBlank(unread) {
		Disown(e.client)
	}
	Linger(e.client)
}

// awaitRequest reports whether the client begins another request. It skips empty lines before that (RFC 9112, 2.2).
func (e *exchange) awaitRequest(client *oneConn) bool {
	client.awaitHeader()
	defer client.inHeader.Store(false)
	_ = client.SetReadDeadline(time.Now().Add(idleWait))
	for {
		next, err := e.upload.in.Peek(1)
		if err != nil || next[0] != '\r' && next[0] != '\n' {
			return err == nil
		}
		_, _ = e.upload.in.Discard(1)
	}
}

// finishSwitched joins client and site after an upgrade.
func (e *exchange) finishSwitched() {
	if <-e.uploaded; e.uploadErr != nil {
		e.finishBroken(e.uploadErr)
		return
	}
	e.stopReading()
	Join(Through(e.client, e.upload.in), Through(e.site, e.fromSite))
}

// finishBroken follows the site's failure.
func (e *exchange) finishBroken(cause error) {
	Disown(e.client)
	Abort(e.site)
	if e.stopReading(); e.status.Load() != 0 {
		Break(e.client)
		return
	}
	status, text := e.Explain(cause)
	page := (&Answer{Status: status, Header: http.Header{
		"Content-Type": {"text/plain; charset=utf-8"}, "X-Content-Type-Options": {"nosniff"},
		"Content-Length": {strconv.Itoa(len(text) + 1)}, "Connection": {"close"},
	}}).text()
	if e.request.Method != http.MethodHead {
		page = append(page, text+"\n"...)
	}
	_ = deliver(e.client, page) // the client may have left
	Linger(e.client)
}

// finishUnheard follows a client that takes no more of its answer. What it has sent may still be on its way.
func (e *exchange) finishUnheard() {
	giveUp := time.Now().Add(drainWait)
	_, _ = e.client.SetReadDeadline(giveUp), e.site.SetWriteDeadline(giveUp)
	<-e.uploaded
	e.stopReading()
	Abort(e.client)
	if e.halfClosed.Load() {
		_ = e.site.Close()
	} else {
		e.breakSite()
	}
}
