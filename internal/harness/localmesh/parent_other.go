//go:build !linux

package localmesh

import "syscall"

func dieWithParent() *syscall.SysProcAttr { return nil }
