package claim

import (
	"net/netip"
	"strconv"
	"strings"
)

// A block has 256 addresses, numbered by their last byte, and its link leads to address 1. A hello names one by
// its host number, which is 0 for that usual address: the two numberings differ in their lowest bit.

// HostNumber turns the last byte of an address into its host number, and back.
func HostNumber(last byte) byte { return last ^ 1 }

// HostOf returns the host number of a mesh IP address, or of a name such as www.7.NAME.wick.
// A name with no number from 0 to 255 in that place leads to the usual address.
func HostOf(host string) byte {
	if ip, err := netip.ParseAddr(host); err == nil {
		return HostNumber(ip.As16()[15])
	}
	labels := strings.Split(strings.TrimSuffix(strings.TrimSpace(host), "."), ".")
	if len(labels) < 3 {
		return 0
	}
	last, err := strconv.ParseUint(labels[len(labels)-3], 10, 8)
	if err != nil {
		return 0
	}
	return HostNumber(byte(last))
}

// HostLabel returns what goes before a link for it to lead to a host number.
func HostLabel(host byte) string {
	if host == 0 {
		return ""
	}
	return strconv.Itoa(int(HostNumber(host))) + "."
}

// IPOf returns the block's address that has a host number.
func (a Address) IPOf(host byte) netip.Addr {
	ip := a.IP().As16()
	ip[15] = HostNumber(host)
	return netip.AddrFrom16(ip)
}
