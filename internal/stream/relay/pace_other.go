//go:build !linux && !darwin

package relay

import "net"

// keepPace has no setting for it on this system.
func keepPace(*net.TCPConn) {}
