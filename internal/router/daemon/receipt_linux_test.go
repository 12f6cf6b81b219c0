package daemon

import (
	"fmt"
	"io"
	"net"
	"path/filepath"
	"testing"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/stream/relay"
)

func TestAReceiptSaysWhetherAProgramReadAllOfTheUpload(t *testing.T) {
	long.Test(t)
	const tcpPort, unixPort, goPort = 1, 2, 3
	owner, reader := pair(t, Options{})
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer tcp.Close()
	path := filepath.Join(owner.dir.Path(""), "..", "s")
	unix, err := net.Listen("unix", path)
	check(t, err)
	defer unix.Close()
	host := owner.hold(0, home.Service{Port: tcpPort, Target: tcp.Addr().String(), Insist: true}, home.Service{Port: unixPort, Target: "unix:" + path, Insist: true})
	inGo, err := control.NewClient(owner.dir.Path("")).Listen(t.Context(), "tcp", "library", goPort)
	check(t, err)
	defer inGo.Close()

	// The router too connects, to see whether a program is there, and sends nothing.
	accept := func(port uint16) (conn net.Conn, err error) {
		for greeted := false; !greeted && err == nil; {
			if port == goPort {
				conn, err = inGo.Accept()
			} else {
				conn, err = map[uint16]net.Listener{tcpPort: tcp, unixPort: unix}[port].Accept()
			}
			if err == nil {
				n, _ := conn.Read(make([]byte, 1))
				greeted = n > 0
			}
		}
		return conn, err
	}
	upload := func(t *testing.T, port uint16, size, read int, halfCloses bool) error {
		near, receipt, err := control.NewClient(reader.dir.Path("")).OpenWithReceipt(t.Context(), host, port)
		check(t, err)
		defer near.Abort()
		_, err = io.WriteString(near, "!")
		check(t, err)
		far, err := accept(port)
		check(t, err)
		if halfCloses {
			check(t, relay.CloseWrite(far))
		}
		go func() {
			_, _ = io.CopyN(io.Discard, far, int64(read))
			_ = far.Close()
		}()
		if _, err = near.Write(make([]byte, size)); err != nil {
			return err
		}
		_ = near.CloseWrite() // a break shows in the receipt
		if _, err = io.ReadAll(near); err != nil {
			return err
		}
		return receipt()
	}
	for _, port := range []uint16{tcpPort, unixPort, goPort} {
		for _, size := range []int{20_000, 3_000_000} {
			for _, read := range []int{0, 1000, size - 10_000, size, size + 1} {
				for _, halfCloses := range []bool{false, true} {
					t.Run(fmt.Sprintf("port %d reads %d of %d, half-close %v", port, read, size, halfCloses), func(t *testing.T) {
						if err := upload(t, port, size, read, halfCloses); (err == nil) != (read >= size) {
							t.Errorf("the receipt is %v", err)
						}
					})
				}
			}
		}
	}
}
