package play

import (
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"lanternwick.org/wick/audit/record"
)

func TestAnEchoTellsAResetFromAnEndBeforeItsHeader(t *testing.T) {
	reset := func(c *net.TCPConn) error { return errors.Join(c.SetLinger(0), c.Close()) }
	for name, c := range map[string]struct {
		leave  func(*net.TCPConn) error
		broken bool
	}{
		"a reset":              {reset, true},
		"an end":               {(*net.TCPConn).CloseWrite, false},
		"a close":              {(*net.TCPConn).Close, false},
		"an end, then a reset": {func(c *net.TCPConn) error { return errors.Join(c.CloseWrite(), reset(c)) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			m, _ := watched(t)
			visitor, served := connected(t)
			order := asJSON(record.Order{ID: "a", Kind: record.Echo, Size: 100})
			_, err := fmt.Fprintf(visitor, "PUT / HTTP/1.1\r\nHost: a\r\n%s: %s\r\n\r\n", orderHeader, order)
			if err := errors.Join(err, c.leave(visitor)); err != nil {
				t.Fatal(err)
			}
			time.Sleep(20 * time.Millisecond) // for all of that to arrive before the header is written
			service{machine: m}.answer(served)
			r, err := record.Read(m.RecordPath())
			if err != nil || len(r.Receipts) != 1 {
				t.Fatal(r, err)
			}
			if got := r.Receipts[0]; (got.Error != "") != c.broken {
				t.Errorf("the receipt is %+v", got)
			}
		})
	}
}

func connected(t *testing.T) (dialled, accepted *net.TCPConn) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if dialled, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialled.Close() })
	if accepted, err = listener.AcceptTCP(); err != nil {
		t.Fatal(err)
	}
	return dialled, accepted
}
