package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

func forwardCommand(a *app) *cobra.Command {
	return group(&cobra.Command{
		Use:     "forward",
		Short:   "Forward local ports to sites",
		Long:    "A forward makes one port of a site appear on a port of this machine, for programs\nthat know no proxy. It lasts until you remove it. For ssh, use \"wick connect\".",
		Example: "wick forward add 8730 ada.wick:873\nrsync -a rsync://localhost:8730/essays/ essays/",
	}, forwardAddCommand(a), forwardRemoveCommand(a), &cobra.Command{
		Use:     "list",
		Short:   "List forwards",
		Example: "wick forward list",
		Args:    arguments(0, 0),
		RunE: a.list(func(s *home.State) []string {
			return collect(s.Forwards, func(f home.Forward) string { return fmt.Sprintf("%s\t%s:%d", f.LocalEnd(), f.Host, f.Port) })
		}),
	})
}

// parseLocalEnd reads [HOST:]PORT[/udp]. Only a host that is spelled out can be other than loopback.
func parseLocalEnd(typed string, udp bool) (f home.Forward, err error) {
	typed, marked := cutProtocol(typed)
	f.UDP = udp || marked
	f.Listen, err = config.CleanListen(strings.TrimPrefix(typed, ":"), "127.0.0.1")
	if err == nil && strings.HasSuffix(f.Listen, ":0") {
		_, err = parsePort("0")
	}
	return f, err
}

func forwardAddCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "add LOCALPORT LINK:PORT",
		Short:   "Forward a local port",
		Example: "wick forward add 8730 ada.wick:873\nwick forward add 5353/udp ada.wick:53",
		Args:    arguments(2, 3),
	}
	udp := udpFlag(cmd)
	ssh := cmd.Flags().Bool("ssh", false, "let ssh through, which usually tells your login name and keys")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var marked bool
		args[len(args)-1], marked = cutProtocol(args[len(args)-1])
		f, err := parseLocalEnd(args[0], *udp || marked)
		if err != nil {
			return err
		}
		f.SSH = *ssh && !f.UDP
		if err := a.checkNotSSH(&f, args[1:]); err != nil {
			return err
		}
		mesh := a.news(cmd.Context())
		return a.change(cmd.Context(), func(s *home.State) error {
			if f.Host, f.Port, err = resolveService(s, args[1:]); err != nil {
				return err
			}
			if err := refusePublished(s, config.Config{}, f); err != nil {
				return err
			}
			if !removeForward(s, f) {
				if err := doctor.CanListen(a.network(), f.Listen, f.UDP); err != nil {
					return fmt.Errorf("%w: choose another local port, since %s", err, config.WhyCannotListen(f.Listen, err, "wick forward add %s - PORT"))
				}
			}
			s.ConfirmShortcut(f, mesh)
			s.Forwards = append(s.Forwards, f)
			return nil
		})
	}
	return cmd
}

// checkNotSSH refuses a forward to ssh's port unless it is meant for ssh. A yes at a terminal makes it so.
func (a *app) checkNotSSH(f *home.Forward, service []string) error {
	const (
		sshPort = 22
		harm    = "Through a forward, ssh's usual settings tell the site your login name and public keys."
	)
	state, err := a.state()
	if err != nil {
		return err
	}
	if _, port, err := resolveService(state, service); err != nil || port != sshPort || f.UDP || f.SSH {
		return err
	} else if f.SSH = a.attended() && a.agrees(harm+" Add it all the same?"); !f.SSH {
		return errors.New("nothing was added. " + harm + ` See "wick connect --help", or add --ssh if you give ssh settings of its own`)
	}
	return nil
}

// removeForward removes the forward with the same local end as f.
func removeForward(s *home.State, f home.Forward) (found bool) {
	before := len(s.Forwards)
	s.Forwards = slices.DeleteFunc(s.Forwards, func(other home.Forward) bool { return other.LocalEnd() == f.LocalEnd() })
	return len(s.Forwards) < before
}

func forwardRemoveCommand(a *app) *cobra.Command {
	forwarded := func(s *home.State) []string { return collect(s.Forwards, home.Forward.LocalEnd) }
	cmd := &cobra.Command{
		Use:               "remove LOCALPORT",
		Short:             "Stop forwarding a port",
		Example:           "wick forward remove 8730",
		Args:              arguments(1, 1),
		ValidArgsFunction: a.complete(0, 0, forwarded),
	}
	udp := udpFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		f, err := parseLocalEnd(args[0], *udp)
		if err != nil {
			return err
		}
		return a.change(cmd.Context(), func(s *home.State) error {
			if !removeForward(s, f) {
				return fmt.Errorf("%s is not forwarded; these are: %s", f.LocalEnd(), orElse(forwarded(s), "none"))
			}
			return nil
		})
	}
	return cmd
}
