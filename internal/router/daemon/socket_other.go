//go:build !linux

package daemon

import "syscall"

func keepBuffersSmall(string, string, syscall.RawConn) error { return nil }
