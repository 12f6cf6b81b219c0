//go:build unix

package main

import (
	"os"
	"syscall"
)

// endOutput lets the program that reads a file see its end. A socket may be the standard input too, so closing is not enough.
func endOutput(out *os.File) {
	if raw, err := out.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_WR) }) // fails for all but sockets
	}
	_ = out.Close()
}
