package main

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// resolve reads a host as members paste it: a host name, a link, a mesh IP address,
// a nickname or the name of one of their own blocks.
func resolve(state *home.State, typed string) (string, error) {
	host := strings.ToLower(strings.TrimSpace(typed))
	if link, err := url.Parse(host); err == nil && link.Host != "" {
		host = link.Hostname()
	}
	host = strings.TrimRight(host, "./")
	if ip, err := netip.ParseAddr(host); err == nil {
		if address, ok := claim.AddressOf(ip); ok {
			return address.Host(), nil
		}
	}
	bare := !strings.HasSuffix(host, claim.Suffix)
	address, err := state.Resolve(strings.TrimSuffix(host, claim.Suffix) + claim.Suffix)
	switch own := state.Block(host); {
	case err == nil:
		return address.Host(), nil
	case own != nil:
		return own.Address.Host(), nil
	case bare && !errors.Is(err, claim.ErrHostTypo):
		return "", fmt.Errorf("%q is neither a %s host name nor one of your nicknames", typed, claim.Suffix)
	}
	return "", fmt.Errorf("%s: %w", typed, err)
}

// resolveService reads HOST:PORT, or HOST and PORT as two arguments.
func resolveService(state *home.State, args []string) (host string, port uint16, err error) {
	if len(args) == 1 {
		name, number, err := net.SplitHostPort(args[0])
		if err != nil {
			return "", 0, fmt.Errorf("%q needs a port, as in ada.wick:22", args[0])
		}
		args = []string{name, number}
	}
	if host, err = resolve(state, args[0]); err == nil {
		port, err = parsePort(args[1])
	}
	return host, port, err
}

func parsePort(typed string) (uint16, error) {
	port, err := strconv.ParseUint(strings.TrimSpace(typed), 10, 16)
	if err != nil || port == 0 {
		return 0, fmt.Errorf("%q is not a port: use a number from 1 to 65535", typed)
	}
	return uint16(port), nil
}

func udpFlag(cmd *cobra.Command) *bool { return cmd.Flags().Bool("udp", false, "UDP instead of TCP") }

// cutProtocol reads the end of 53/udp, the form in which wick prints ports.
func cutProtocol(typed string) (rest string, udp bool) {
	return strings.CutSuffix(strings.TrimSuffix(strings.ToLower(strings.TrimSpace(typed)), "/tcp"), "/udp")
}

func parseProtocolPort(typed string, udp bool) (uint16, bool, error) {
	number, marked := cutProtocol(typed)
	port, err := parsePort(number)
	return port, udp || marked, err
}
