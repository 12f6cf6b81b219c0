package main

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/home"
)

func forwardCommand(a *app) *cobra.Command {
	return group(&cobra.Command{
		Use:     "forward",
		Short:   "Forward local ports to services in the mesh",
		Long:    "A forward makes a service in the mesh appear on a port of this machine, for programs\nthat know no proxy. It lasts until you remove it.",
		Example: "wick forward add 2222 ada.wick:22\nrsync -e 'ssh -p 2222' -a essays/ writer@localhost:essays/",
	}, forwardAddCommand(a), forwardRemoveCommand(a), &cobra.Command{
		Use:     "list",
		Short:   "List forwards",
		Example: "wick forward list",
		Args:    arguments(0, 0),
		RunE: a.list(func(s *home.State) []string {
			return collect(s.Forwards, func(f home.Forward) string { return fmt.Sprintf("%s\t%s:%d", f.Listen, f.Host, f.Port) })
		}),
	})
}

// list prints rows of tab-separated cells as a table.
func (a *app) list(rows func(*home.State) []string) func(*cobra.Command, []string) error {
	return func(*cobra.Command, []string) error {
		state, err := a.state()
		if err != nil {
			return err
		}
		table := newTable(a.out)
		for _, row := range rows(state) {
			fmt.Fprintln(table, row)
		}
		return table.Flush()
	}
}

// localAddress reads [HOST:]PORT. Only a host that is spelled out can be other than loopback.
func localAddress(typed string) (string, error) {
	address, err := home.CleanListen(strings.TrimPrefix(typed, ":"), "127.0.0.1")
	if err == nil && strings.HasSuffix(address, ":0") {
		_, err = parsePort("0")
	}
	return address, err
}

func forwardAddCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "add LOCALPORT HOST:PORT",
		Short:   "Forward a local TCP port",
		Example: "wick forward add 2222 ada.wick:22",
		Args:    arguments(2, 3),
		RunE: func(cmd *cobra.Command, args []string) error {
			listen, err := localAddress(args[0])
			if err != nil {
				return err
			}
			return a.change(cmd.Context(), func(s *home.State) error {
				host, port, err := resolveService(s, args[1:])
				if err != nil {
					return err
				}
				if !removeForward(s, listen) {
					probe, err := net.Listen("tcp", listen)
					if err != nil {
						return fmt.Errorf("%w: choose another local port", err)
					}
					probe.Close()
				}
				s.Forwards = append(s.Forwards, home.Forward{Listen: listen, Host: host, Port: port})
				return nil
			})
		},
	}
}

func removeForward(s *home.State, listen string) (found bool) {
	before := len(s.Forwards)
	s.Forwards = slices.DeleteFunc(s.Forwards, func(f home.Forward) bool { return f.Listen == listen })
	return len(s.Forwards) < before
}

func forwardRemoveCommand(a *app) *cobra.Command {
	forwarded := func(s *home.State) []string {
		return collect(s.Forwards, func(f home.Forward) string { return f.Listen })
	}
	return &cobra.Command{
		Use:               "remove LOCALPORT",
		Short:             "Stop forwarding a port",
		Example:           "wick forward remove 2222",
		Args:              arguments(1, 1),
		ValidArgsFunction: a.complete(0, 0, forwarded),
		RunE: func(cmd *cobra.Command, args []string) error {
			listen, err := localAddress(args[0])
			if err != nil {
				return err
			}
			return a.change(cmd.Context(), func(s *home.State) error {
				if !removeForward(s, listen) {
					return fmt.Errorf("%s is not forwarded; these are: %s", listen, orElse(forwarded(s), "none"))
				}
				return nil
			})
		},
	}
}
