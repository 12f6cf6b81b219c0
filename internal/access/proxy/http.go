package proxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/discreet"
	"lanternwick.org/wick/internal/stream"
	"lanternwick.org/wick/internal/stream/relay"
	"lanternwick.org/wick/internal/web/fetch"
	"lanternwick.org/wick/internal/web/message"
	"lanternwick.org/wick/internal/web/server"
)

// ServeHTTP is the HTTP side: CONNECT, and requests for absolute http URIs.
func (p Proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name, password, _ := (&http.Request{Header: http.Header{"Authorization": r.Header["Proxy-Authorization"]}}).BasicAuth()
	if !p.admits(password) {
		w.Header().Set("Proxy-Authenticate", `Basic realm="wick", charset="UTF-8"`)
		w.Header().Set("Connection", "close")
		http.Error(w, "wick: this proxy needs its password, with any user name. On its router, \"wick set proxy_password\" shows it.", http.StatusProxyAuthRequired)
		return
	}
	ctx := labelled(r, name+":"+password)
	visit := discreet.NewVisit(r.URL.Hostname(), p.Expand)
	if r.Method == http.MethodConnect {
		p.connect(ctx, w, r, visit)
		return
	}
	if mustClose(r) {
		r.Close = true
		w.Header().Set("Connection", "close")
	}
	refuse := func(status int, text string) { message.Excuse(w, text, status) }
	switch {
	case r.URL.Host == "":
		refuse(http.StatusBadRequest, "This is wick's proxy, not a site. To read sites in a browser, open wick, which starts one.")
	case r.URL.Scheme != "http":
		refuse(http.StatusNotImplemented, "wick: only http:// addresses can be requested this way. For the rest, use CONNECT or SOCKS5.")
	case !spendForward(r):
		refuse(http.StatusNotImplemented, "wick: Max-Forwards is used up, and the proxy itself answers no "+r.Method+" requests.")
	case visit.ByNickname() && askedByPage(r):
		// Or a page could try nicknames until it found one that leads back to its own site.
		refuse(http.StatusForbidden, "wick: pages cannot use your nicknames. Type it into the address bar yourself.")
	case visit.ByNickname() && opensPage(r):
		// A page's scripts can read the address bar, so the nickname must leave that too.
		w.Header().Set("Location", "http://"+visit.Field("Host", r.URL.Host)+fetch.PathAndQuery(r))
		http.Error(w, "wick: this nickname stands for "+visit.Host, http.StatusTemporaryRedirect)
	default:
		p.forward(ctx, w, r, visit)
	}
}

// labelled returns the context for a request's dial.
func labelled(r *http.Request, credentials string) context.Context {
	ctx := stream.WithinVisit(server.UntilBreak(r), credentials)
	switch names := r.Header[control.VisitField]; {
	case names == nil:
		return ctx
	case names[0] == "":
		return stream.WithVisit(ctx, "")
	default:
		return stream.WithChosenVisit(ctx, names[0])
	}
}

// opensPage reports whether a browser is about to show the answer. No other program sends this field.
func opensPage(r *http.Request) bool { return r.Header.Get("Upgrade-Insecure-Requests") != "" }

// askedByPage reports whether a browser says that a page, and not its user, made the request.
func askedByPage(r *http.Request) bool {
	return cmp.Or(r.Header.Get("Sec-Fetch-Site"), "none") != "none"
}

// mustClose reports whether a request ends its connection. RFC 9112 demands that for an HTTP/1.0 client (9.3),
// and for a chunked request that also states a length (6.1), which net/http hides from us.
func mustClose(r *http.Request) bool { return !r.ProtoAtLeast(1, 1) || len(r.TransferEncoding) > 0 }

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

func (p Proxy) connect(ctx context.Context, w http.ResponseWriter, r *http.Request, visit discreet.Visit) {
	stream, err := p.dial(ctx, visit.Host, r.URL.Port())
	if err != nil {
		w.Header().Set("Connection", "close") // bytes meant for the tunnel may follow
		showFailure(w, err)
		return
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		stream.Abort()
		return
	}
	_, _ = io.WriteString(conn, "HTTP/1.1 200 Connection established\r\n\r\n")
	relay.Join(visit.Filter(relay.Through(conn, buffered), stream))
}

var errBadTarget = errors.New("the target must be HOST:PORT, with a port from 1 to 65535")

func (p Proxy) dial(ctx context.Context, host, digits string) (control.Stream, error) {
	port, err := strconv.ParseUint(digits, 10, 16)
	if err != nil || port == 0 {
		return nil, errBadTarget
	}
	return p.Open(ctx, host, uint16(port))
}

// showFailure writes an error page. It is plain text, so a host name in it cannot
// become markup.
func showFailure(w http.ResponseWriter, err error) {
	status, text := explain(err)
	message.Excuse(w, text, status)
}

// seeRouter names no command, since its reader may have no terminal.
const seeRouter = "the Router tab of wick's home page tells more."

var (
	errNoAnswer = errors.New("no usable answer came")
	errNoSite   = errors.New("this network has no site with that link")
)

// explain quotes only the router's own errors. A page can read the text, and the system's errors may hold addresses.
func explain(err error) (status int, text string) {
	status, advice := http.StatusBadGateway, "The site broke off or did not answer in HTTP. Try again."
	switch {
	case errors.Is(err, errBadTarget):
		status, advice = http.StatusBadRequest, "Check the address."
	case errors.Is(err, control.ErrBadHost):
		status, advice = http.StatusForbidden, "This proxy reaches only .wick links and your nicknames for them, never the ordinary Internet."
	case errors.Is(err, control.ErrUnknown):
		err, advice = errNoSite, "Check the link, and that it is for the same network as you. If no site loads at all, "+seeRouter
	case errors.Is(err, control.ErrRefused):
		err, advice = control.ErrRefused, "The site's router answered, so the link is right. Check the port, or try later: the program behind it may be stopped."
	case errors.Is(err, control.ErrOffline):
		status, err = http.StatusGatewayTimeout, control.ErrOffline
		advice = "Check this computer's network. If that works, your friends' routers may be off, and " + seeRouter
	case errors.Is(err, stream.ErrAway):
		return control.StatusAway, "wick: this site is away.\n\nIts computer seems to have been off or asleep for over a minute. This page keeps trying, and shows the site as soon as it is back."
	case errors.Is(err, control.ErrOverloaded):
		status, advice = http.StatusGatewayTimeout, "Try again in a moment, with fewer pages at once."
	case errors.Is(err, control.ErrUnreachable):
		status, err = http.StatusGatewayTimeout, control.ErrUnreachable
		advice = "Its router may be switched off, or this link may have been revoked. If no site loads at all, " + seeRouter
	case !errors.Is(err, control.ErrReset):
		err = errNoAnswer
	}
	return status, fmt.Sprintf("wick: %v.\n\n%s", err, advice)
}
