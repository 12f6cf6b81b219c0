package program

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"lanternwick.org/wick/internal/member/home"
)

func TestAPrivatePageIsJudgedInHTTP2(t *testing.T) {
	var on atomic.Bool
	var both, second http.Protocols
	both.SetHTTP1(true)
	both.SetUnencryptedHTTP2(true)
	second.SetUnencryptedHTTP2(true)
	listener := listen(t, "tcp", "127.0.0.1:0")
	server := &http.Server{Protocols: &both, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if on.Load() && r.Host == "intranet.example" && r.URL.Path == "/server-status" {
			fmt.Fprint(w, "Apache Server Status for marta.example")
		} else {
			fmt.Fprint(w, "an essay by ", r.Proto)
		}
	})}
	go func() { _ = server.Serve(listener) }()
	p := New(home.Service{Port: 80, Target: listener.Addr().String()})
	visitor := &http.Transport{Protocols: &second, DialContext: func(context.Context, string, string) (net.Conn, error) { return begin(t, p, wiki) }}
	const page = "http://intranet.example/server-status"
	if text, _, err := ask(t.Context(), visitor, http.MethodGet, page); string(text) != "an essay by HTTP/2.0" {
		t.Fatalf("with the page off, a visitor got %q, %v", text, err)
	}
	on.Store(true) // the same request now goes as a few numbers from the table of fields
	if text, _, _ := ask(t.Context(), visitor, http.MethodGet, page); strings.Contains(string(text), "marta") {
		t.Error("a visitor got the page")
	}
}

// inFrames is a request in the most roundabout form, after a frame of data.
func inFrames(t *testing.T, path string) string {
	var block, frames bytes.Buffer
	fields, framer := hpack.NewEncoder(&block), http2.NewFramer(&frames, nil)
	check(t, fields.WriteField(hpack.HeaderField{Name: ":path", Value: path}))
	check(t, fields.WriteField(hpack.HeaderField{Name: ":authority", Value: "intranet"}))
	check(t, framer.WriteDataPadded(1, false, []byte("a\nb"), make([]byte, 3)))
	check(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: block.Next(4), PadLength: 10, Priority: http2.PriorityParam{Weight: 10}}))
	check(t, framer.WriteContinuation(3, false, block.Bytes()))
	check(t, framer.WriteContinuation(3, true, nil))
	return http2.ClientPreface + frames.String()
}

func TestFramesAreReadWhereverTheyStart(t *testing.T) {
	const (
		upgrade = "GET / HTTP/1.1\r\nUpgrade: h2c\r\n\r\n"
		decoy   = http2.ClientPreface + "\xff\xff\xff\x00\x00\x00\x00\x00\x01" // whose frame swallows all that follows
	)
	for before, lost := range map[string]bool{"": false, upgrade: false, decoy + upgrade: false, strings.Repeat(decoy, mostFrameReaders) + upgrade: true} {
		for _, size := range []int{1, 7, 1000} {
			var a asking
			for piece := range slices.Chunk([]byte(before+inFrames(t, "/a/../%63onsole?x")), size) {
				a.read(piece)
			}
			found, err := a.take()
			if read := len(found.pages) == 1 && slices.Equal(found.hosts, []string{"intranet"}); err != nil || read == lost || a.frames.lost != lost {
				t.Errorf("after %q in pieces of %d, it found %v, %v; lost: %v", before, size, found, err, a.frames.lost)
			}
		}
	}
}
