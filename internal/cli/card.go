package cli

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/member/card"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/router/gateway"
)

func cardCommand(a *app) *cobra.Command {
	var at []string
	cmd := &cobra.Command{
		Use:     "card",
		Short:   "Print the line to give to a friend",
		Long:    "Print the line to give to a friend: your router's public key and where to reach it.\nIt tells nothing about your sites, but it does tell your real address.",
		Example: "wick card",
		Args:    arguments(0, 0),
		RunE:    func(*cobra.Command, []string) error { return a.printCard(at) },
	}
	cmd.Flags().StringSliceVar(&at, "at", nil, "the `HOST:PORT` to put on this card, or \"none\"")
	return cmd
}

// ownCard takes an --at flag.
func (a *app) ownCard(at []string) (card.Card, error) {
	dir, config, err := a.settings()
	if err != nil {
		return card.Card{}, err
	}
	own := card.Card{Network: config.Network, Key: node.TunnelKey(dir.Secret()).Public()}
	var found []string
	if len(at) == 0 {
		found = a.ownAddresses(config)
	}
	own.Addresses, err = chooseAddresses(at, found)
	return own, err
}

func (a *app) printCard(at []string) error {
	own, err := a.ownCard(at)
	if err != nil {
		return err
	}
	text, err := own.Encode()
	if err != nil {
		return err
	}
	a.printf("%s", text)
	if len(at) == 0 && !slices.ContainsFunc(own.Addresses, doctor.Public) {
		a.sayf("The card has no public address (%s). That is fine if your friend's has one, or if you have a friend in common.\n"+
			"If not, run \"wick set public_addresses HOST:PORT\", then \"wick card\".", orElse(own.Addresses, "none"))
	}
	return nil
}

// chooseAddresses reads an --at flag.
func chooseAddresses(at, otherwise []string) (addresses []string, err error) {
	switch {
	case len(at) == 0:
		return otherwise, nil
	case len(at) == 1 && at[0] == "none":
		return nil, nil
	case len(at) > card.MaxAddresses:
		return nil, fmt.Errorf("give at most %d addresses", card.MaxAddresses)
	}
	addresses = make([]string, len(at))
	for i := 0; i < len(at) && err == nil; i++ {
		addresses[i], err = card.CleanAddress(at[i])
	}
	return addresses, err
}

// findGateway is replaced in tests, which must leave the real network alone.
var findGateway = gateway.Find

// ownAddresses returns the configured addresses, or else the public ones that can be found, and the machine's own.
func (a *app) ownAddresses(settings config.Config) []string {
	if len(settings.PublicAddresses) > 0 {
		return settings.PublicAddresses
	}
	own := machineAddresses(settings)
	public := slices.DeleteFunc(a.publicAddresses(settings), func(address string) bool { return slices.Contains(own, address) })
	return append(public[:min(len(public), card.MaxAddresses-len(own))], own...)
}

// publicAddresses asks the router where it can be reached, or else the gateway for the port that the router will get.
func (a *app) publicAddresses(settings config.Config) []string {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	status, stopped := a.router().Status(ctx)
	if status.Gateway != "" { // it has asked already
		return status.PublicAddresses
	}
	if listen, err := net.ResolveUDPAddr("udp", settings.Listen); err == nil {
		if found, err := findGateway(netip.AddrPortFrom(listen.AddrPort().Addr().Unmap(), uint16(listen.Port))); err == nil {
			if mapping, err := found.Map(ctx, false, gateway.Receipt{}); err == nil {
				if stopped != nil {
					mapping.Release(ctx) // or some gateways would tell the router that the port is taken
				}
				return []string{mapping.Address.String()}
			}
		}
	}
	return status.PublicAddresses
}

// machineAddresses returns this machine's best address for each IP version.
func machineAddresses(settings config.Config) []string {
	host, port, _ := net.SplitHostPort(settings.Listen)
	if number, _ := strconv.Atoi(port); number == 0 {
		return nil
	}
	bound, err := netip.ParseAddr(host)
	if err == nil && !bound.IsUnspecified() {
		return []string{settings.Listen}
	}
	var best4, best6 string
	interfaces, _ := net.InterfaceAddrs() // without them the card waits to be dialled
	for _, assigned := range interfaces {
		prefix, err := netip.ParsePrefix(assigned.String())
		if err != nil || !prefix.Addr().IsGlobalUnicast() {
			continue
		}
		address := net.JoinHostPort(prefix.Addr().String(), port)
		switch public := doctor.Public(address); {
		case prefix.Addr().Is4() && (best4 == "" || public && !doctor.Public(best4)):
			best4 = address
		case prefix.Addr().Is6() && !bound.Is4() && public && best6 == "":
			best6 = address
		}
	}
	return slices.DeleteFunc([]string{best4, best6}, func(address string) bool { return address == "" })
}
