package program

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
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

// opaqueUpgrades are the protocols that a visitor may switch to: WebSocket, and the raw stream that Docker has made
// common. In others, such as HTTP/2 or TLS, requests may follow whose headers the visitor alone would write.
var opaqueUpgrades = []string{"websocket", "tcp"}

const noAnswer = "wick: the site's program gave no usable answer."

// serveRequests reads each request and writes it anew, so that nothing a visitor sends can pass for our header.
// Each goes on a connection of its own: on a used one, a request might meet the program's close and be lost.
func (p *Program) serveRequests(ctx context.Context, v Visitor, visit, first net.Conn) {
	spare := make(chan net.Conn, 1)
	spare <- first
	relay.ServeVisitor(visit, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodConnect || r.ProtoMajor != 1 {
			relay.Disown(visit)
			w.Header().Set("Connection", "close")
			http.Error(w, "wick: this site takes only HTTP/1 requests, and no CONNECT.", http.StatusNotImplemented)
			return
		}
		var conn net.Conn
		var err error
		select {
		case conn = <-spare:
		default:
			conn, err = p.Connect(relay.UntilBreak(r), v)
		}
		if err != nil {
			relay.Disown(visit)
			http.Error(w, noAnswer, http.StatusBadGateway)
			return
		}
		defer context.AfterFunc(ctx, func() { relay.Abort(conn) })()
		p.exchangeFor(v, r).Run(w, r, conn)
	}))
	select {
	case unused := <-spare:
		_ = unused.Close()
	default:
	}
}

func (p *Program) exchangeFor(v Visitor, r *http.Request) relay.Exchange {
	mask := p.maskFor(v)
	edit := func(fields http.Header) {
		headers.EditAll(fields, mask.hide)
		maps.DeleteFunc(fields, func(name string, _ []string) bool { return passesForOurs(name) })
	}
	header := relay.Onward(r)
	edit(header)
	header.Set(ReaderHeader, url.PathEscape(v.Reader))
	upgrades := slices.DeleteFunc(relay.Tokens(header["Upgrade"]), func(name string) bool { return !slices.Contains(opaqueUpgrades, strings.ToLower(name)) })
	// A program that ignores both an upgrade and a body would take that body for the next request.
	if header.Del("Upgrade"); len(upgrades) > 0 && r.ContentLength == 0 {
		header.Set("Upgrade", strings.Join(upgrades, ", "))
	}
	host, _ := mask.hide("Host", cmp.Or(r.Host, v.Link.Block.Host()))
	return relay.Exchange{
		Target: relay.PathAndQuery(r), Host: host, Header: header, EditTrailer: edit, OneSite: true, Vouches: true,
		KeepFraming: true, // or no other holder could finish the answer
		EditAnswer:  func(answer *relay.Answer) { headers.EditAll(answer.Header, mask.restore) },
		Explain:     func(error) (int, string) { return http.StatusBadGateway, noAnswer },
	}
}

// passesForOurs knows that many programs read any punctuation in a header's name as an underscore.
func passesForOurs(name string) bool {
	return len(name) == len(ReaderHeader) && strings.EqualFold(name[:len("Wick")]+"-"+name[len("Wick-"):], ReaderHeader)
}
