package cli

import "github.com/spf13/cobra"

// keepZonesFlag starts the part of "wick tun" that stays root.
const keepZonesFlag = "keep-zones"

func tunCommand(a *app) *cobra.Command {
	var name string
	cmd := &cobra.Command{
		Use:   "tun",
		Short: "Reach the mesh from any program, through a network interface (Linux)",
		Long: "Make a network interface through which any program reaches the mesh over TCP, UDP and\n" +
			"ping, with a resolver for .wick names. It needs root to start, lets nothing in, and\nlasts until Ctrl-C.",
		Example: "sudo wick tun",
		Args:    arguments(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return a.runInterface(cmd, name) },
	}
	cmd.Flags().StringVar(&name, "name", "wick0", "the interface's `NAME`")
	cmd.Flags().Bool(keepZonesFlag, false, "only tell systemd-resolved of new search domains, until standard input ends")
	cmd.Flags().Lookup(keepZonesFlag).Hidden = true
	return cmd
}
