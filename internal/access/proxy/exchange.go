package proxy

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/net/http/httpguts"

	"lanternwick.org/wick/internal/access/relay"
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
	site    net.Conn
	upload  upload
}

func forward(w http.ResponseWriter, r *http.Request, sites http.RoundTripper) {
	e := &exchange{ResponseWriter: w, request: r, upload: upload{ReadCloser: r.Body}}
	r = r.WithContext(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{
		GotConn: func(got httptrace.GotConnInfo) { e.site = got.Conn },
	}))
	r.Body = &e.upload
	proxy := httputil.ReverseProxy{
		Rewrite: rewrite, Transport: sites, ModifyResponse: e.inspect, FlushInterval: -1, ErrorLog: noLog,
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			if !errors.Is(err, errSwitched) {
				explain(w, err)
			}
		},
	}
	proxy.ServeHTTP(e, r)
}

// upload is a request's body, and knows whether all of it has been read.
type upload struct {
	io.ReadCloser
	ended atomic.Bool
}

func (u *upload) Read(p []byte) (int, error) {
	n, err := u.ReadCloser.Read(p)
	u.ended.Store(errors.Is(err, io.EOF))
	return n, err
}

func rewrite(r *httputil.ProxyRequest) {
	keepTarget(r.Out.URL, r.In)
	header := r.Out.Header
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
	return nil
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
		if mustClose(e.request) || e.request.ContentLength != 0 && !e.upload.ended.Load() {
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
