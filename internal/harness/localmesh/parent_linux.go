package localmesh

import "syscall"

// dieWithParent leaves no router behind when the demo or a test is killed.
func dieWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
