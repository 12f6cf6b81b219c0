package launch

import "syscall"

// attributes leave nothing behind when the parent is killed. Linux sends the signal when the thread
// that started the program ends, so a caller whose threads end must start it on one that lasts.
func attributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
