package program

import (
	"context"
	"encoding/binary"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"

	"lanternwick.org/wick/internal/access/headers"
	"lanternwick.org/wick/internal/access/relay"
)

// ReaderHeader holds the member's name for the link that a visitor used, percent-encoded.
const ReaderHeader = "Wick-Reader"

// proxyHeader starts a connection in version 2 of the PROXY protocol. Its addresses are those kept for
// documentation, which no program takes for its own machine's.
func proxyHeader(port uint16, reader string) []byte {
	const proxyCommand, tcpOverIPv4, firstCustomField = 0x21, 0x11, 0xe0
	body := binary.BigEndian.AppendUint16([]byte{192, 0, 2, 1, 192, 0, 2, 2, 0xff, 0xff}, port)
	if reader != "" {
		body = append(binary.BigEndian.AppendUint16(append(body, firstCustomField), uint16(len(reader))), reader...)
	}
	head := append([]byte("\r\n\r\n\x00\r\nQUIT\n"), proxyCommand, tcpOverIPv4)
	return append(binary.BigEndian.AppendUint16(head, uint16(len(body))), body...)
}

// serveRequests reads each request and writes it anew, so that nothing a visitor sends can pass for our header.
func (p *Program) serveRequests(v Visitor, visit, first net.Conn) {
	spare := make(chan net.Conn, 1)
	spare <- first
	defer first.Close()
	web := &http.Transport{DisableCompression: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		select {
		case conn := <-spare:
			return conn, nil
		default:
			return p.Connect(ctx, v)
		}
	}}
	defer web.CloseIdleConnections()
	mask := p.maskFor(v)
	proxy := &httputil.ReverseProxy{
		Transport: web, FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0),
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host, r.Out.URL.RawQuery = "http", v.Link.Block.Host(), r.In.URL.RawQuery
			r.Out.Trailer = nil
			r.Out.Host, _ = mask.hide("Host", r.In.Host)
			headers.EditAll(r.Out.Header, mask.hide)
			for name := range r.Out.Header {
				if passesForOurs(name) {
					delete(r.Out.Header, name)
				}
			}
			r.Out.Header.Set(ReaderHeader, url.PathEscape(v.Reader))
		},
		ModifyResponse: func(reply *http.Response) error {
			headers.EditAll(reply.Header, mask.restore)
			return nil
		},
	}
	relay.ServeVisitor(visit, proxy)
}

// passesForOurs knows that many programs read any punctuation in a header's name as an underscore.
func passesForOurs(name string) bool {
	return len(name) == len(ReaderHeader) && strings.EqualFold(name[:len("Wick")]+"-"+name[len("Wick-"):], ReaderHeader)
}
