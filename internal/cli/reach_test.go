package cli

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"

	"lanternwick.org/wick/internal/access/control"
)

// halfClosed is a site that has ended its own direction, and takes room more bytes before it breaks.
type halfClosed struct {
	net.Conn
	room  int
	got   []byte
	ended bool
}

func (s *halfClosed) Read([]byte) (int, error) { return 0, io.EOF }
func (s *halfClosed) Close() error             { return s.CloseWrite() }
func (s *halfClosed) Abort()                   {}

func (s *halfClosed) CloseWrite() error {
	s.ended = true
	return nil
}

func (s *halfClosed) Write(p []byte) (int, error) {
	if s.ended || len(s.got)+len(p) > s.room {
		return 0, control.ErrReset
	}
	s.got = append(s.got, p...)
	return len(p), nil
}

func TestConnectSendsAllItsInputOrFails(t *testing.T) {
	const upload = "sent only once the output has ended"
	for _, room := range []int{len(upload), 1} {
		in, feed, inErr := os.Pipe()
		shown, out, outErr := os.Pipe()
		if err := errors.Join(inErr, outErr); err != nil {
			t.Fatal(err)
		}
		go func() {
			_, _ = io.ReadAll(shown)
			_, _ = io.WriteString(feed, upload)
			_, _ = feed.Close(), shown.Close()
		}()
		site := &halfClosed{room: room}
		err := (&app{in: in, out: out}).joinStandard(site, func() error { return nil })
		if fits := room == len(upload); (err == nil) != fits || site.ended != fits || fits && string(site.got) != upload {
			t.Errorf("a site with room for %d got %q, ended %v, and the command said %v", room, site.got, site.ended, err)
		}
		_, _ = in.Close(), out.Close()
	}
}

func TestConnectFailsWithoutAReceipt(t *testing.T) {
	in, err := os.Open(os.DevNull)
	if err != nil {
		t.Fatal(err)
	}
	defer in.Close()
	if err := (&app{in: in, out: io.Discard}).joinStandard(&halfClosed{}, func() error { return control.ErrReset }); !errors.Is(err, control.ErrReset) {
		t.Errorf("the command said %v", err)
	}
}
