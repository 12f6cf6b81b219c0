package cli

import (
	"errors"
	"net"
	"slices"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

func initCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "init",
		Short:   "Make a router, and print its card",
		Example: "wick init --address home.example.org:7465 --uplink 20",
		Args:    arguments(0, 0),
	}
	cmd.Flags().SortFlags = false
	addRouterFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		dir, err := a.createFromFlags(cmd, config.Default())
		if err != nil {
			return err
		}
		a.sayf("Made a router in %s. This is its card:", dir.Path(""))
		if err := a.printCard(nil); err != nil {
			return err
		}
		a.sayf("Next: start the router with \"wick service install\". Then bring a friend in with \"wick invite NAME\", or add their card with \"wick friend add NAME CARD\".")
		return nil
	}
	return cmd
}

// routerFlags choose the settings of a new router.
var routerFlags = []struct{ flag, setting, help string }{
	{"listen", "listen", "`HOST:PORT` for friends (default :7465)"},
	{"address", "public_addresses", "the `HOST:PORT` to put on your card (default: ask your gateway)"},
	{"proxy", "proxy", "`HOST:PORT` of the proxy for reading (default 127.0.0.1:7466)"},
	{"proxy-password", "proxy_password", "its `PASSWORD`, without which other machines may not use it"},
	{"network", "network", "`NAME` of the mesh to join (default lanternwick)"},
	{"uplink", "uplink_mbit", "your upload speed in `MBIT`/s"},
}

// addRouterFlags adds those that are named, or else all.
func addRouterFlags(cmd *cobra.Command, only ...string) {
	for _, f := range routerFlags {
		if len(only) == 0 || slices.Contains(only, f.flag) {
			cmd.Flags().String(f.flag, "", f.help)
		}
	}
}

func (a *app) createFromFlags(cmd *cobra.Command, settings config.Config, chosen ...config.Setting) (*home.Dir, error) {
	for _, f := range routerFlags {
		if flag := cmd.Flags().Lookup(f.flag); flag != nil && flag.Changed {
			setting, err := config.Find(f.setting)
			if err == nil {
				err = setting.Assign(&settings, flag.Value.String())
			}
			if err != nil {
				return nil, err
			}
			chosen = append(chosen, setting)
		}
	}
	if settings.CheckProxy() != nil {
		return nil, errors.New("a proxy that other machines can reach needs a password: add --proxy-password, or leave --proxy out")
	}
	return a.create(settings, chosen...)
}

func (a *app) create(settings config.Config, chosen ...config.Setting) (*home.Dir, error) {
	if a.pathErr != nil {
		return nil, a.pathErr
	}
	// A card must stay true, so port 0 is settled once and not at every start.
	if host, port, _ := net.SplitHostPort(settings.Listen); port == "0" {
		socket, err := net.ListenPacket("udp", settings.Listen)
		if err != nil {
			return nil, err
		}
		_, port, _ = net.SplitHostPort(socket.LocalAddr().String())
		settings.Listen = net.JoinHostPort(host, port)
		socket.Close()
	}
	return home.Create(a.path, settings, chosen...)
}
