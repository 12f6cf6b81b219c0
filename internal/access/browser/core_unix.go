//go:build unix

package browser

import "syscall"

// forbidCoreFiles keeps the system from saving the memory of this process, or of a browser that it starts, after a crash.
func forbidCoreFiles() {
	_ = syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{}) // lowering a limit is always allowed
}
