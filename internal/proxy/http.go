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
	"strconv"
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
			r.Out.URL.RawQuery = r.In.URL.RawQuery // ReverseProxy drops what it cannot parse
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

func via(major, minor int) string { return fmt.Sprintf("%d.%d wick", major, minor) }

func (p *webProxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch {
	case r.Method == http.MethodConnect:
		p.connect(w, r)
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

// spendForward counts Max-Forwards down (RFC 9110, 7.6.2), and reports whether
// the request may go on.
func spendForward(r *http.Request) bool {
	left, err := strconv.ParseUint(r.Header.Get("Max-Forwards"), 10, 32)
	if err != nil || r.Method != http.MethodTrace && r.Method != http.MethodOptions {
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
