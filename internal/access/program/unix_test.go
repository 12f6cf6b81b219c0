package program

import (
	"io"
	"net"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/iotest"

	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/stream/relay"
)

func TestAUnixSocketGetsOnlyProtocolsThatShowACut(t *testing.T) {
	listener := listen(t, "unix", filepath.Join(t.TempDir(), "s"))
	for _, c := range []struct {
		sent           string
		insist, passes bool
	}{
		{"\r\nPUT /file HTTP/1.1\r\nContent-Length: 9\r\n\r\nhalf", false, true},
		{"\x16\x03\x01\x00\x05", false, true},
		{"SSH-2.0-OpenSSH\r\n", false, true},
		{"\x00half a file", false, false},
		{"PUT file\nhalf", false, false},
		{"HALF A FILE", false, false},
		{strings.Repeat("A", 2*longestOpening), false, false},
		{"\x00half a file", true, true},
	} {
		visitor, err := begin(t, local(home.Service{Port: 80, Target: home.SocketPrefix + listener.Addr().String(), Insist: c.insist}), Visitor{})
		check(t, err)
		go func() {
			_, _ = io.WriteString(visitor, c.sent)
			visitor.Close()
		}()
		conn, err := listener.Accept()
		check(t, err)
		got, _ := io.ReadAll(conn)
		if conn.Close(); c.passes && string(got) != c.sent || !c.passes && len(got) > 0 {
			t.Errorf("of %.30q the program got %.30q", c.sent, got)
		}
	}
}

func TestOnlyAnUnknownPortOnAUnixSocketIsSuspect(t *testing.T) {
	const socket = home.SocketPrefix + "/run/a.sock"
	for service, want := range map[home.Service]bool{
		{Port: 9000, Target: socket}:                            true,
		{Port: 9000, Target: socket, Insist: true}:              false,
		{Port: 9000, Target: socket, TellReader: home.ByHeader}: false,
		{Port: 80, Target: socket}:                              false,
		{Port: 9000, Target: "localhost:9000"}:                  false,
	} {
		if MayLackMarkedEnds(service) != want {
			t.Errorf("%+v: want %v", service, want)
		}
	}
}

func FuzzOpening(f *testing.F) {
	endsMarked := regexp.MustCompile(`^(\s*\S+ .+ HTTP/\d\.\d\r?\n|\x16\x03|SSH-2\.0-)`)
	for _, seed := range []string{"GET / HTTP/1.0\n\n", "\r\nPRI * HTTP/2.0\r\n", "\x16\x03", "SSH-2.0-a\n", "file"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, sent string) {
		for _, pieces := range []io.Reader{strings.NewReader(sent), iotest.OneByteReader(strings.NewReader(sent))} {
			got, err := io.ReadAll(withMarkedEnds(relay.Through(new(net.TCPConn), pieces)))
			if err == nil && (string(got) != sent || sent != "" && !endsMarked.MatchString(sent)) || err != nil && len(got) > 0 {
				t.Errorf("of %q came %q, %v", sent, got, err)
			}
		}
	})
}
