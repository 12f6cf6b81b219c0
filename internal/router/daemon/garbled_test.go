package daemon

import (
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/stream/relay"
)

// firstWords are the first bytes that a router treats specially, whichever end sends them.
var firstWords = []string{
	"GET / HTTP/1.1\r\nHost: a\r\n\r\nHEAD / HTTP/1.1\r\nHost: a\r\nRange: bytes=0-\r\n\r\n",
	"POST http://library.wick:1/ HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 4\r\n\r\nnote",
	"PUT http://library.wick:2/ HTTP/1.1\r\nHost: a\r\nTrailer: Sum\r\n" + inChunks + "\r\n2\r\nup\r\n0\r\nSum: 1\r\n\r\n",
	"GET http://library.wick:2/ HTTP/1.1\r\nHost: a\r\n" + webSocket + "\r\nearly",
	"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nDate: today\r\n" + inChunks + "\r\n4\r\ndown\r\n0\r\nSum: 2\r\n\r\n",
	"\x16\x03\x01\x00\x05\x01\x00\x00\x01\x00", "SSH-2.0-a\r\n", switching, emptyReply,
}

// garbled returns one of the firstWords with up to three pieces cut out, doubled or changed.
func garbled(random *rand.Rand) []byte {
	text := []byte(firstWords[random.IntN(len(firstWords))])
	for n := random.IntN(4); n > 0 && len(text) > 0; n-- {
		from := random.IntN(len(text))
		to := from + random.IntN(len(text)-from+1)
		switch random.IntN(3) {
		case 0:
			text = slices.Delete(text, from, to)
		case 1:
			text = slices.Concat(text[:to], text[from:])
		default:
			text[from] = byte(random.Uint32())
		}
	}
	return text
}

// A panic on the way from a program to a site, or back, would end this process.
func TestNothingThatAProgramOrSiteSendsEndsARouter(t *testing.T) {
	long.Test(t)
	const rounds, plainPort, headerPort, soundPort = 40, 1, 2, 3
	owner, reader := pair(t, Options{})
	var mu sync.Mutex
	answers := rand.New(rand.NewPCG(1, 0))
	target := programAt(t, func(conn net.Conn) {
		mu.Lock()
		answer := garbled(answers)
		mu.Unlock()
		_, _ = conn.Read(make([]byte, 100))
		_, _ = conn.Write(answer)
	})
	host := owner.hold(0, home.Service{Port: plainPort, Target: target}, home.Service{Port: headerPort, Target: target, TellReader: home.ByHeader, ReaderField: readerField},
		home.Service{Port: soundPort, Target: programAt(t, func(conn net.Conn) { _, _ = io.WriteString(conn, "alive") })})
	check(t, reader.change(func(s *home.State) { s.Nicknames = []home.Nickname{{Name: "library", Host: host}} }))
	ways := waysIn(reader)
	for name, enter := range ways {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(2, uint64(len(name))))
			var visits sync.WaitGroup
			defer visits.Wait()
			for range rounds {
				conn, _ := enter(t, []string{host, "library.wick"}[random.IntN(2)], []uint16{plainPort, headerPort}[random.IntN(2)])
				sent := garbled(random)
				visits.Go(func() {
					defer relay.Abort(conn)
					_ = conn.SetDeadline(time.Now().Add(time.Second))
					_, _ = conn.Write(sent)
					_ = relay.CloseWrite(conn)
					_, _ = io.Copy(io.Discard, conn)
				})
			}
		})
	}
	conn, _ := ways["SOCKS"](t, host, soundPort)
	defer conn.Close()
	if got := drain(conn); got != whole("alive") {
		t.Errorf("afterwards a visitor got %s", got)
	}
}
