// Package visitors has the addresses from which visitors reach a member's programs, and prepares a machine for them.
// That needs root: a route makes them usable, and a name keeps programs from asking the provider about them.
package visitors

import (
	"errors"
	"net/netip"
	"os"
)

// The addresses are kept for documentation, so no program takes them for its own machine or network. They are the same for all
// services and routers, so they outlast a restart, and tell nothing of the machine.
var (
	from4, routed4 = netip.MustParsePrefix("203.0.113.193/29"), netip.MustParsePrefix("203.0.113.192/26")
	from6, routed6 = netip.MustParsePrefix("2001:db8:77::1/125"), netip.MustParsePrefix("2001:db8:77::/120")
)

// For returns the visitors' addresses in the family of another. The range is written with the one that is used first.
func For(family netip.Addr) netip.Prefix {
	if family.Is4() {
		return from4
	}
	return from6
}

// Prepare routes the addresses until the next boot, and names them for good.
func Prepare() error {
	if err := Route(from4.Addr()); err != nil {
		return err
	}
	_ = Route(from6.Addr()) // IPv6 may be switched off
	return name()
}

// PrepareUnasked is Prepare for a router that finds no route, and fails unless that runs as root. It adds none that would
// leave visitors nameless. But a network namespace only borrows the machine's names, so a router in one edits none.
func PrepareUnasked(ip netip.Addr) error {
	if !Named(ip) && inMachinesNetwork() {
		if err := name(); err != nil {
			return err
		}
	}
	return Route(ip)
}

func inMachinesNetwork() bool {
	own, _ := os.Readlink("/proc/self/ns/net")
	first, err := os.Readlink("/proc/1/ns/net") // only root may
	return err == nil && own == first
}

// Undo takes back all that Prepare has done.
func Undo() error {
	_ = unroute(from6.Addr()) // IPv6 may be switched off
	return errors.Join(unroute(from4.Addr()), unname())
}
