package daemon

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/stream/relay"
)

// programAt runs handle for each visitor of a TCP port, and returns its address.
func programAt(t *testing.T, handle func(net.Conn)) string {
	listener := listen(t, "127.0.0.1:0")
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				handle(conn)
			}()
		}
	}()
	return listener.Addr().String()
}

func TestNoProgramCanDialTheHoldersPort(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, reader := pair(t, Options{})
		host := owner.hold(0)
		if stream, err := reader.Open(t.Context(), host, 0); err == nil {
			stream.Abort()
			t.Error("port 0 was opened")
		}
		// The router's own call takes any first bytes along as early data.
		c, err := reader.prepare(t.Context(), host, holdersService)
		check(t, err)
		defer c.Abort()
		_, err = io.WriteString(c, "POST / HTTP/1.1\r\n\r\n")
		check(t, err)
	})
}

func TestANicknameLeadsToItsOwnAddress(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, reader := pair(t, Options{})
		saying := func(text string) string {
			return programAt(t, func(conn net.Conn) { _, _ = io.WriteString(conn, text) })
		}
		host := owner.hold(0, home.Service{Port: 9, Target: saying("essays")}, home.Service{Port: 9, Host: claim.HostNumber(7), Target: saying("drafts")})
		check(t, reader.change(func(s *home.State) { s.Nicknames = []home.Nickname{{Name: "drafts", Host: "7." + host}} }))
		stream, err := reader.Dial(t.Context(), "tcp", "drafts.wick", 9)
		check(t, err)
		defer stream.Close()
		if got, err := io.ReadAll(stream); string(got) != "drafts" {
			t.Errorf("got %q, %v", got, err)
		}
	})
}

func TestAnAnswerBeforeAResetIsDelivered(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, reader := pair(t, Options{})
		host := owner.hold(0, home.Service{Port: 9, Target: programAt(t, func(conn net.Conn) {
			_, _ = conn.Read(make([]byte, 1))
			_, _ = io.WriteString(conn, "refused")
			relay.Abort(conn)
		})})
		for range 20 {
			stream, err := reader.Dial(t.Context(), "tcp", host, 9)
			check(t, err)
			check(t, stream.SetDeadline(time.Now().Add(time.Minute)))
			_, err = io.WriteString(stream, "upload")
			check(t, err)
			got, err := io.ReadAll(stream)
			if stream.Abort(); string(got) != "refused" || err == nil {
				t.Fatalf("got %q, and then %v", got, err)
			}
		}
	})
}

func TestOpenSavesARoundTripAndStillTellsWhyItFails(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		owner, reader := pair(t, Options{})
		host := owner.hold(0, home.Service{Port: 9, Target: programAt(t, func(conn net.Conn) {
			_, _ = conn.Read(make([]byte, 1000))
			_, _ = io.WriteString(conn, emptyReply)
		})})
		client := clientOf(t, reader.dir)
		timeOf := func(want error, dial func() (control.Stream, error)) time.Duration {
			time.Sleep(time.Minute)
			began := time.Now()
			stream, err := dial()
			check(t, err)
			defer stream.Abort()
			_, _ = io.WriteString(stream, "GET / HTTP/1.1\r\n\r\n")
			if _, err := io.ReadFull(stream, make([]byte, len(emptyReply))); !errors.Is(err, want) {
				t.Errorf("got %v, not %v", err, want)
			}
			return time.Since(began)
		}
		open := func(port uint16) func() (control.Stream, error) {
			return func() (control.Stream, error) { return client.Open(t.Context(), host, port) }
		}
		dialled := timeOf(nil, func() (control.Stream, error) { return client.Dial(t.Context(), "tcp", host, 9) })
		if opened := timeOf(nil, open(9)); opened >= dialled {
			t.Errorf("a page took %v, and %v with Dial", opened, dialled)
		}
		timeOf(control.ErrRefused, open(10))
	})
}
