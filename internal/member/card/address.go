package card

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
)

// SplitAddress checks a HOST:PORT that can be dialled, and returns the host in its usual spelling.
func SplitAddress(address string) (host string, port uint16, err error) {
	host, portText, err := net.SplitHostPort(strings.TrimSpace(address))
	if err != nil {
		return "", 0, fmt.Errorf("%q is not HOST:PORT, such as example.org:7465 or [2001:db8::1]:7465", address)
	}
	number, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || number == 0 {
		return "", 0, fmt.Errorf("%q needs a port from 1 to 65535", address)
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		ip = ip.Unmap()
		if ip.IsUnspecified() || ip.IsMulticast() || ip.Zone() != "" {
			return "", 0, fmt.Errorf("%q is not the address of one machine", address)
		}
		return ip.String(), uint16(number), nil
	}
	host = strings.ToLower(host)
	if host == "" || len(host) > maxHost || strings.Trim(host, "abcdefghijklmnopqrstuvwxyz0123456789.-_") != "" {
		return "", 0, fmt.Errorf("%q needs a host name or an IP address before the port", address)
	}
	return host, uint16(number), nil
}

// CleanAddress checks a HOST:PORT that can be dialled, and returns its usual spelling.
func CleanAddress(address string) (string, error) {
	host, port, err := SplitAddress(address)
	if err != nil {
		return "", err
	}
	return net.JoinHostPort(host, strconv.Itoa(int(port))), nil
}
