//go:build linux

package tun

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"strings"

	"lanternwick.org/wick/internal/core/claim"
)

// connecting is the state of a socket whose SYN is still to be answered. This run will do that.
const connecting = "02"

// endLeftovers resets the connections of an earlier run that was killed. A program that only reads would wait
// for ever, so its socket is made to speak, and is then answered like any that sendTCP does not know.
func (i *Interface) endLeftovers() {
	sockets, _ := os.ReadFile("/proc/self/net/tcp6") // the service has no /proc/net. Without it they end when they next send
	for line := range strings.Lines(string(sockets)) {
		if fields := strings.Fields(line); len(fields) > 3 && fields[3] != connecting {
			if e := (ends{socketAddress(fields[1]), socketAddress(fields[2])}); e.program.Addr() == Local && claim.Prefix.Contains(e.service.Addr()) {
				i.write(e.challenge())
			}
		}
	}
}

// socketAddress reads an address as /proc prints it, in words of the machine's own byte order.
func socketAddress(text string) netip.AddrPort {
	var words [4]uint32
	var port uint16
	if _, err := fmt.Sscanf(text, "%8x%8x%8x%8x:%4x", &words[0], &words[1], &words[2], &words[3], &port); err != nil {
		return netip.AddrPort{}
	}
	var ip [16]byte
	for n, word := range words {
		binary.NativeEndian.PutUint32(ip[4*n:], word)
	}
	return netip.AddrPortFrom(netip.AddrFrom16(ip), port)
}
