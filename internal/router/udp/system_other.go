//go:build !linux && !darwin && !windows

package udp

var newSocket = newPortable

func forbidFragments(uintptr) {}
