package serve

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"lanternwick.org/wick/internal/stream/relay"
)

// faraway is a connection whose other end the system does not know.
type faraway struct{ relay.Wrapper }

func (faraway) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 80} }

func TestAnUploadIsResetWhenAProgramOnAnotherMachineMayHaveClosed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	const begun = "PUT / HTTP/1.1\r\nContent-Length: 8\r\n\r\nhalf"
	go func() {
		if program, err := listener.Accept(); err == nil {
			_, _ = io.ReadFull(program, make([]byte, len(begun)))
			_, _ = io.WriteString(program, reply("202", ""))
			program.Close()
		}
	}()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	visitor, visit := pipes()
	defer visitor.Close()
	go new(Site).Join(t.Context(), guest, visit, faraway{relay.Wrapper{Conn: conn}})
	_, _ = io.WriteString(visitor, begun)
	_, _ = io.ReadAll(visitor)
	_ = visitor.out.SetReadDeadline(time.Now().Add(10 * time.Second))
	if _, err := visitor.out.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) { // which ends when the router lets go of the visit
		t.Error("the router would take the rest of the upload")
	}
}
