package proxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"time"

	"lanternwick.org/wick/internal/control"
	"lanternwick.org/wick/internal/relay"
)

// webProxy is the HTTP side: CONNECT, and requests for absolute http URIs.
type webProxy struct {
	open    Open
	forward httputil.ReverseProxy
}

func newWebProxy(open Open) *webProxy {
	p := &webProxy{open: open}
	p.forward = httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			keepTarget(r.Out.URL, r.In)
			r.Out.Header.Add("Via", via(r.In.ProtoMajor, r.In.ProtoMinor))
		},
		Transport: &http.Transport{
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return p.dial(ctx, address) },
			// A new session takes no longer than an old one, and a site cannot
			// link two of them.
			DisableKeepAlives:     true,
			DisableCompression:    true,
			ExpectContinueTimeout: 10 * time.Second,
		},
		ModifyResponse: func(r *http.Response) error {
			r.Header.Add("Via", via(r.ProtoMajor, r.ProtoMinor))
			return nil
		},
		FlushInterval: -1,
		ErrorHandler:  func(w http.ResponseWriter, _ *http.Request, err error) { explain(w, err) },
		ErrorLog:      log.New(io.Discard, "", 0), // it would name the sites visited
	}
	return p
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

func (p *webProxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodConnect {
		p.connect(w, r)
		return
	}
	if old := !r.ProtoAtLeast(1, 1); old || len(r.TransferEncoding) > 0 {
		w = lastResponse{w, old}
		if old {
			r.Header.Del("Upgrade") // RFC 9110, 7.8
		}
	}
	switch {
	case r.URL.Host == "":
		http.Error(w, "This is wick's proxy, not a site. Give its address to your browser as a SOCKS5 or HTTP proxy, then open a .wick address.", http.StatusBadRequest)
	case r.URL.Scheme != "http":
		http.Error(w, "wick: only http:// addresses can be requested this way. For the rest, use CONNECT or SOCKS5.", http.StatusNotImplemented)
	case !spendForward(r):
		http.Error(w, "wick: Max-Forwards is used up, and the proxy itself answers no "+r.Method+" requests.", http.StatusNotImplemented)
	default:
		w.Header()["Content-Type"] = nil // or net/http would guess one that the site left out
		p.forward.ServeHTTP(w, r)
	}
}

// lastResponse closes the connection afterwards. RFC 9112 demands that for an HTTP/1.0 client (9.3),
// and for a chunked request that also states a length (6.1), which net/http hides from us.
type lastResponse struct {
	http.ResponseWriter
	finalOnly bool // HTTP/1.0 has no 1xx responses
}

func (w lastResponse) WriteHeader(status int) {
	if status >= http.StatusOK {
		w.Header().Set("Connection", "close")
	} else if w.finalOnly {
		return
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w lastResponse) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// spendForward counts Max-Forwards down (RFC 9110, 7.6.2), and reports whether
// the request may go on.
func spendForward(r *http.Request) bool {
	left, err := strconv.ParseUint(r.Header.Get("Max-Forwards"), 10, 32)
	if errors.Is(err, strconv.ErrSyntax) || r.Method != http.MethodTrace && r.Method != http.MethodOptions {
		return true
	}
	r.Header.Set("Max-Forwards", strconv.FormatUint(left-1, 10))
	return left > 0
}

func (p *webProxy) connect(w http.ResponseWriter, r *http.Request) {
	// A client may send all it has and half-close, which ends r's context.
	stream, err := p.dial(context.WithoutCancel(r.Context()), r.URL.Host)
	if err != nil {
		w.Header().Set("Connection", "close") // bytes meant for the tunnel may follow
		explain(w, err)
		return
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		stream.Abort()
		return
	}
	_, _ = io.WriteString(conn, "HTTP/1.1 200 Connection established\r\n\r\n")
	relay.Join(&client{Conn: conn, in: buffered.Reader}, stream)
}

var errBadTarget = errors.New("the target must be HOST:PORT, with a port from 1 to 65535")

func (p *webProxy) dial(ctx context.Context, address string) (control.Stream, error) {
	host, digits, _ := net.SplitHostPort(address) // on an error, digits is empty
	port, err := strconv.ParseUint(digits, 10, 16)
	if err != nil || port == 0 {
		return nil, errBadTarget
	}
	return p.open(ctx, host, uint16(port))
}

// explain writes an error page. It is plain text, so a host name in it cannot
// become markup.
func explain(w http.ResponseWriter, err error) {
	status, advice := http.StatusBadGateway, "The site broke off or did not answer in HTTP. Try again."
	switch {
	case errors.Is(err, errBadTarget):
		status, advice = http.StatusBadRequest, "Check the address."
	case errors.Is(err, control.ErrBadHost):
		status, advice = http.StatusForbidden, "This proxy reaches only .wick addresses and your nicknames for them, never the ordinary Internet."
	case errors.Is(err, control.ErrUnknown):
		advice = "Check the address, and that it is on the same network as you. If \"wick status\" shows no friend up, run \"wick doctor\"."
	case errors.Is(err, control.ErrRefused):
		err, advice = control.ErrRefused, "The site's router answered, so the address is right. Check the port, or try later: the program behind it may be stopped."
	case errors.Is(err, control.ErrUnreachable):
		status, err = http.StatusGatewayTimeout, control.ErrUnreachable
		advice = "Its router may be switched off. If no site loads at all, run \"wick doctor\"."
	}
	http.Error(w, fmt.Sprintf("wick: %v.\n\n%s", err, advice), status)
}
