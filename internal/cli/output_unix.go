//go:build unix

package cli

import (
	"os"
	"syscall"
)

// endOutput lets the program that reads a file see its end. Closing is not enough for a socket that is the input too.
// No other is shut down, since that would also end it for every process that shares it.
func endOutput(out, in *os.File) {
	written, _ := out.Stat() // what is not known is not the same
	read, _ := in.Stat()
	if raw, err := out.SyscallConn(); err == nil && os.SameFile(written, read) {
		_ = raw.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_WR) }) // fails for all but sockets
	}
	_ = out.Close()
}
