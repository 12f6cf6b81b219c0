package proxy

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/discreet"
	"lanternwick.org/wick/internal/access/headers"
	"lanternwick.org/wick/internal/access/relay"
)

const (
	// continueWait is how long a site has to say whether it wants an upload that waits to be asked for.
	continueWait = 10 * time.Second
	// maxAnswerHeader bounds what a site can make a reader's router hold.
	maxAnswerHeader = 256 << 10
)

var (
	errSwitched = errors.New("the connection has left HTTP")
	errUnasked  = errors.New("the site switched to a protocol that was not asked for")
	errFraming  = errors.New("the site's answer has a malformed length")

	noLog = log.New(io.Discard, "", 0) // it would name the sites visited
)

// An exchange is one request passed on to a site, and its answer. httputil.ReverseProxy does the
// copying. It is made for gateways, so the rest of what a proxy must do is here.
type exchange struct {
	http.ResponseWriter
	request *http.Request
	visit   discreet.Visit
	site    control.Stream
	upload  body
	answer  body
}

// forward opens a session for each request. That takes no longer than using an old one, and a site cannot link two.
func (p Proxy) forward(w http.ResponseWriter, r *http.Request, visit discreet.Visit) {
	e := &exchange{ResponseWriter: w, request: r, visit: visit, upload: body{ReadCloser: r.Body}}
	var err error
	if e.site, err = p.dial(r.Context(), visit.Host, cmp.Or(r.URL.Port(), "80")); err != nil {
		e.fail(err)
		return
	}
	defer e.finish()
	proxy := httputil.ReverseProxy{
		Rewrite: e.rewrite, ModifyResponse: e.inspect, FlushInterval: -1, ErrorLog: noLog,
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, err error) { e.fail(err) },
		Transport: &http.Transport{
			DialContext:            func(context.Context, string, string) (net.Conn, error) { return lent{e.site}, nil },
			DisableKeepAlives:      true,
			DisableCompression:     true,
			ExpectContinueTimeout:  continueWait,
			MaxResponseHeaderBytes: maxAnswerHeader,
		},
	}
	counted := *r
	counted.Body = &e.upload
	proxy.ServeHTTP(e, &counted)
}

func (e *exchange) fail(err error) {
	switch {
	case errors.Is(err, errSwitched):
	case e.request.Context().Err() != nil:
		panic(http.ErrAbortHandler) // the client has left, and an error page would blame the site
	default:
		explain(e, err)
	}
}

// finish lets the site see an orderly end only if both the request and the answer were whole.
func (e *exchange) finish() {
	if e.uploaded() && e.answer.ended.Load() {
		_ = e.site.Close()
	} else {
		e.site.Abort()
	}
}

func (e *exchange) uploaded() bool { return e.request.ContentLength == 0 || e.upload.ended.Load() }

// lent is a connection that net/http may stop using, but not end: it would end a broken one in good order.
type lent struct{ net.Conn }

func (c lent) Close() error { return c.SetDeadline(time.Now()) }

// body knows whether all of it has been read.
type body struct {
	io.ReadCloser
	ended atomic.Bool
}

func (b *body) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.ended.Store(errors.Is(err, io.EOF))
	return n, err
}

func (e *exchange) rewrite(r *httputil.ProxyRequest) {
	keepTarget(r.Out.URL, r.In)
	r.Out.Host = e.visit.Field("Host", r.In.URL.Host)
	header := r.Out.Header
	// Told to send no referrers, Chromium does not name the site to its own forms, which sites then refuse.
	own := "http://" + r.In.URL.Host
	if origin := header.Get("Origin"); origin == own || origin == "null" && header.Get("Sec-Fetch-Site") == "same-origin" {
		header.Set("Origin", own)
		header.Set("Referer", cmp.Or(header.Get("Referer"), own+"/"))
	}
	for _, name := range discreet.Fields {
		told := e.visit.Field(name, header.Get(name))
		if header.Del(name); told != "" {
			header.Set(name, told)
		}
	}
	// ReverseProxy removes only the three best known.
	maps.DeleteFunc(header, func(name string, _ []string) bool { return strings.HasPrefix(name, "X-Forwarded-") })
	header.Add("Via", via(r.In.ProtoMajor, r.In.ProtoMinor))
	if header.Get("Te") != "" {
		header.Add("Connection", "TE") // RFC 9110, 10.1.4
	}
}

// keepTarget passes a request's path and query on as they were sent (RFC 9110, 7.7). Left to
// itself, net/http drops a query that it cannot parse, and may turn %2F into a slash.
func keepTarget(out *url.URL, in *http.Request) {
	out.RawQuery = in.URL.RawQuery
	switch sent := in.URL.RawPath; {
	case in.Method == http.MethodOptions && in.URL.Path == "" && in.URL.RawQuery == "":
		out.Opaque = "*" // RFC 9112, 3.2.4
	case !strings.HasPrefix(sent, "//"): // which Opaque would take for a host
		out.Opaque = sent
	}
}

func via(major, minor int) string { return fmt.Sprintf("%d.%d wick", major, minor) }

// inspect sees the site's final answer before the client does.
func (e *exchange) inspect(answer *http.Response) error {
	if answer.StatusCode < http.StatusContinue {
		return fmt.Errorf("the site answered with the impossible status %d", answer.StatusCode)
	}
	if err := trimNames(answer.Header); err != nil {
		return err
	}
	answer.Header.Add("Via", via(answer.ProtoMajor, answer.ProtoMinor))
	if answer.StatusCode == http.StatusSwitchingProtocols {
		return e.switchProtocols(answer)
	}
	e.restoreNames(answer)
	e.answer.ReadCloser, answer.Body = answer.Body, &e.answer
	return nil
}

// restoreNames undoes rewrite where the site repeats a name that it was told.
func (e *exchange) restoreNames(answer *http.Response) {
	const allowed = "Access-Control-Allow-Origin"
	told := answer.Request.Header.Get("Origin")
	repeated := told != "" && answer.Header.Get(allowed) == told
	if headers.EditAll(answer.Header, e.visit.Back); repeated {
		answer.Header.Set(allowed, e.request.Header.Get("Origin"))
	}
}

// trimNames removes spaces before a field's colon (RFC 9112, 5.1), for which net/http would drop
// the field. For those that frame the message it is too late.
func trimNames(header http.Header) error {
	for name, values := range header {
		clean := http.CanonicalHeaderKey(strings.TrimRight(name, " "))
		if clean == name {
			continue
		}
		if slices.Contains([]string{"Content-Length", "Transfer-Encoding", "Connection"}, clean) {
			return errFraming
		}
		delete(header, name)
		header[clean] = append(header[clean], values...)
	}
	return nil
}

// switchProtocols joins client and site after an upgrade. ReverseProxy would refuse a choice among
// several protocols, lose the client's first bytes, and pass a break on as an orderly end.
func (e *exchange) switchProtocols(answer *http.Response) error {
	if !httpguts.HeaderValuesContainsToken(e.request.Header["Upgrade"], answer.Header.Get("Upgrade")) {
		return errUnasked
	}
	conn, buffered, err := http.NewResponseController(e.ResponseWriter).Hijack()
	if err != nil {
		return err
	}
	fmt.Fprint(buffered, "HTTP/1.1 101 Switching Protocols\r\n")
	_ = answer.Header.Write(buffered)
	fmt.Fprint(buffered, "\r\n")
	_ = buffered.Flush() // a dead client shows in the relay too
	relay.Join(&readAhead{conn, buffered.Reader}, &readAhead{e.site, bufio.NewReader(answer.Body)})
	return errSwitched
}

func (e *exchange) WriteHeader(status int) {
	header := e.Header()
	switch {
	case status >= http.StatusOK:
		if _, stated := header["Content-Type"]; !stated {
			header["Content-Type"] = nil // or net/http would guess one
		}
		// While the connection is to be used again, net/http takes the rest of an upload away from the site.
		if mustClose(e.request) || !e.uploaded() {
			header.Set("Connection", "close")
		}
	case !e.request.ProtoAtLeast(1, 1):
		return // HTTP/1.0 has no interim answers
	default:
		for name := range header {
			if name != "Connection" && httpguts.HeaderValuesContainsToken(header["Connection"], name) {
				delete(header, name)
			}
		}
		delete(header, "Connection")
		header.Add("Via", via(1, 1))
	}
	e.ResponseWriter.WriteHeader(status)
}

func (e *exchange) Unwrap() http.ResponseWriter { return e.ResponseWriter }
