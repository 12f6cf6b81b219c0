package config

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"strconv"
	"strings"
)

// CanBindHost reports whether a socket can have the host of a HOST:PORT just now. It leaves the port alone.
func CanBindHost(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	socket, err := net.ListenPacket("udp", net.JoinHostPort(host, "0"))
	return err == nil && socket.Close() == nil
}

// WhyCannotListen names the cause of a failure to listen on an address, and its remedy.
// Change is a command that chooses another port, with %s in the place of that.
func WhyCannotListen(address string, err error, change string) string {
	host, port, _ := net.SplitHostPort(address)
	switch {
	case !CanBindHost(address):
		return fmt.Sprintf("%s is not an address of this machine now: if it has changed for good, run %q", host, fmt.Sprintf(change, port))
	case errors.Is(err, fs.ErrPermission):
		return fmt.Sprintf("the system does not let this user have port %s: choose one above 1023 with %q", port, fmt.Sprintf(change, "PORT"))
	}
	return fmt.Sprintf("another program has port %s: stop it, or run %q", port, fmt.Sprintf(change, "PORT"))
}

const loopback = "127.0.0.1"

// CleanListen checks an address to listen on. A port alone means that port on defaultHost.
func CleanListen(address, defaultHost string) (string, error) {
	address = strings.ToLower(strings.TrimSpace(address))
	if _, err := strconv.ParseUint(address, 10, 32); err == nil {
		address = net.JoinHostPort(defaultHost, address)
	}
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", fmt.Errorf("%q is not HOST:PORT, such as 127.0.0.1:8080", address)
	}
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return "", fmt.Errorf("%q needs a port from 1 to 65535", address)
	}
	if host == "localhost" {
		host = loopback
	}
	if _, err := netip.ParseAddr(host); err != nil && host != "" {
		return "", fmt.Errorf("%q needs one of this machine's IP addresses before the port", address)
	}
	return net.JoinHostPort(host, port), nil
}

// IsLoopback reports whether only this machine can reach a HOST:PORT.
func IsLoopback(address string) bool {
	parsed, err := netip.ParseAddrPort(address)
	return err == nil && parsed.Addr().IsLoopback()
}

// cleanLocal opens a port to other machines only if the member spells out a host.
func cleanLocal(address *string) (err error) {
	if text := strings.TrimSpace(*address); text == "" || strings.EqualFold(text, "off") {
		*address = ""
		return nil
	}
	*address, err = CleanListen(strings.TrimPrefix(strings.TrimSpace(*address), ":"), loopback)
	return err
}
