package config

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
)

// OwnAddress reports whether the host of a HOST:PORT is this machine. It leaves the port alone.
func OwnAddress(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	socket, err := net.ListenPacket("udp", net.JoinHostPort(host, "0"))
	return err == nil && socket.Close() == nil
}

// WhyCannotListen names the cause of a failure to listen on an address, and its remedy.
// Change is a command that chooses another port, with %s in the place of that.
func WhyCannotListen(address string, err error, change string) string {
	host, port, _ := net.SplitHostPort(address)
	switch {
	case !OwnAddress(address):
		return fmt.Sprintf("%s is not an address of this machine now: if it has changed for good, run %q", host, fmt.Sprintf(change, port))
	case errors.Is(err, fs.ErrPermission):
		return fmt.Sprintf("the system does not let this user have port %s: choose one above 1023 with %q", port, fmt.Sprintf(change, "PORT"))
	}
	return fmt.Sprintf("another program has port %s: stop it, or run %q", port, fmt.Sprintf(change, "PORT"))
}
