//go:build unix

package cli

import (
	"errors"
	"io"
	"os"
	"syscall"
	"testing"
)

func TestConnectEndsASocketForAllOnlyIfItIsTheInputToo(t *testing.T) {
	for _, isInput := range []bool{false, true} {
		ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
		given, dupErr := syscall.Dup(ends[0])
		in, openErr := os.Open(os.DevNull)
		if err := errors.Join(err, dupErr, openErr, syscall.Shutdown(ends[1], syscall.SHUT_WR)); err != nil {
			t.Fatal(err)
		}
		shell, far := os.NewFile(uintptr(ends[0]), "shell"), os.NewFile(uintptr(ends[1]), "far")
		a := &app{in: in, out: os.NewFile(uintptr(given), "given")}
		if isInput {
			a.in = shell
		}
		if err := a.joinStandard(&halfClosed{}, func() error { return nil }); err != nil {
			t.Fatal(err)
		}
		if _, err := io.WriteString(shell, "the next command's output"); (err != nil) != isInput {
			t.Errorf("the socket is the input: %v, and a later write has %v", isInput, err)
		}
		_, _, _ = in.Close(), shell.Close(), far.Close()
	}
}
