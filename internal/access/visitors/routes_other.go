//go:build !linux

package visitors

import (
	"errors"
	"net/netip"
)

// Routed reports false, since only Linux has such routes.
func Routed(netip.Addr) (bool, error) { return false, nil }

// Route fails.
func Route(netip.Addr) error { return errors.ErrUnsupported }

func unroute(netip.Addr) error { return errors.ErrUnsupported }
