//go:build !linux

package network

import "net/netip"

func (machine) Listens(string, netip.AddrPort) bool { return false }
