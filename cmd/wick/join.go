package main

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/card"
	"lanternwick.org/wick/internal/doctor"
	"lanternwick.org/wick/internal/home"
	"lanternwick.org/wick/internal/node"
)

func initCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "init",
		Short:   "Make a router, and print its card",
		Example: "wick init --address home.example.org:7465 --uplink 20",
		Args:    arguments(0, 0),
	}
	flags := []struct{ flag, setting, help string }{
		{"listen", "listen", "UDP `HOST:PORT` for friends (default :7465)"},
		{"address", "public_addresses", "the `HOST:PORT` to put on your card (default: this machine's own)"},
		{"proxy", "proxy", "`HOST:PORT` of the proxy for your browser (default 127.0.0.1:7466)"},
		{"network", "network", "`NAME` of the mesh to join (default lanternwick)"},
		{"uplink", "uplink_mbit", "your upload speed in `MBIT`/s"},
	}
	cmd.Flags().SortFlags = false
	for _, f := range flags {
		cmd.Flags().String(f.flag, "", f.help)
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config := home.DefaultConfig()
		for _, f := range flags {
			if flag := cmd.Flags().Lookup(f.flag); flag.Changed {
				setting, err := home.FindSetting(f.setting)
				if err == nil {
					err = setting.Assign(&config, flag.Value.String())
				}
				if err != nil {
					return err
				}
			}
		}
		dir, err := a.create(config)
		if err != nil {
			return err
		}
		a.sayf("Made a router in %s. Send this card to a friend:", dir.Path(""))
		if err := a.printCard(nil); err != nil {
			return err
		}
		a.sayf("Next: add theirs with \"wick friend add NAME CARD\", then \"wick run\".")
		return nil
	}
	return cmd
}

func (a *app) create(config home.Config) (*home.Dir, error) {
	if a.pathErr != nil {
		return nil, a.pathErr
	}
	// A card must stay true, so port 0 is settled once and not at every start.
	if host, port, _ := net.SplitHostPort(config.Listen); port == "0" {
		socket, err := net.ListenPacket("udp", config.Listen)
		if err != nil {
			return nil, err
		}
		_, port, _ = net.SplitHostPort(socket.LocalAddr().String())
		config.Listen = net.JoinHostPort(host, port)
		socket.Close()
	}
	return home.Create(a.path, config)
}

func cardCommand(a *app) *cobra.Command {
	var at []string
	cmd := &cobra.Command{
		Use:     "card",
		Short:   "Print the line to give to a friend",
		Long:    "Print the line to give to a friend: your tunnel key and where to reach you.\nIt tells nothing about your blocks, but it does tell your real address.",
		Example: "wick card",
		Args:    arguments(0, 0),
		RunE:    func(*cobra.Command, []string) error { return a.printCard(at) },
	}
	cmd.Flags().StringSliceVar(&at, "at", nil, "the `HOST:PORT` to put on this card, or \"none\"")
	return cmd
}

func (a *app) printCard(at []string) error {
	dir, config, err := a.settings()
	if err != nil {
		return err
	}
	own := card.Card{Network: config.Network, Key: node.TunnelKey(dir.Secret()).Public()}
	if own.Addresses, err = chooseAddresses(at, ownAddresses(config)); err != nil {
		return err
	}
	text, err := own.Encode()
	if err != nil {
		return err
	}
	a.printf("%s", text)
	if len(at) == 0 && !slices.ContainsFunc(own.Addresses, doctor.Public) {
		a.sayf("The card has no public address (%s). That is fine if your friend's has one.\n"+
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

// ownAddresses returns the configured addresses, or else this machine's best for each IP version.
func ownAddresses(config home.Config) []string {
	if len(config.PublicAddresses) > 0 {
		return config.PublicAddresses
	}
	host, port, _ := net.SplitHostPort(config.Listen)
	if number, _ := strconv.Atoi(port); number == 0 {
		return nil
	}
	bound, err := netip.ParseAddr(host)
	if err == nil && !bound.IsUnspecified() {
		return []string{config.Listen}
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

func renewCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "renew",
		Short: "Give the router a new identity",
		Long: "Give a stopped router a new identity, and print its new card. Do this in a copied\n" +
			"directory, or if somebody else may have a copy. Blocks and friends stay, but each\nfriend must replace your card.",
		Example: "cp -r ~/.config/wick second && wick --dir second renew",
		Args:    arguments(0, 0),
		RunE: func(*cobra.Command, []string) error {
			dir, err := a.open()
			if err != nil {
				return err
			}
			if err := dir.RenewIdentity(); errors.Is(err, home.ErrRunning) {
				return errors.New("the router is running: stop it first")
			} else if err != nil {
				return err
			}
			a.sayf("The router has a new identity. No friend knows it until they add this card:")
			return a.printCard(nil)
		},
	}
}
