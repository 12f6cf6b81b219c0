//go:build !linux

package carrier

import "syscall"

// smallSegments does nothing where the system itself shrinks segments that get no answer.
func smallSegments(_, _ string, _ syscall.RawConn) error { return nil }
