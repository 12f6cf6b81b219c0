package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/member/home"
)

func statusCommand(a *app) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:     "status",
		Short:   "Show friends, sites and warnings",
		Long:    "Show friends, sites and warnings. It fails if the router is not running.",
		Example: "wick status --json | jq .warnings",
		Args:    arguments(0, 0),
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON, for scripts")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		dir, err := a.open()
		if err != nil {
			return err
		}
		r := doctor.Examine(cmd.Context(), dir, a.router(), doctor.Look)
		if asJSON {
			encoder := json.NewEncoder(a.out)
			encoder.SetIndent("", "  ")
			return errors.Join(r.Err, encoder.Encode(r))
		}
		return errors.Join(r.Err, a.printStatus(r, r.State))
	}
	return cmd
}

func (a *app) printStatus(r doctor.Report, state *home.State) error {
	live := control.Status{}
	if r.Running {
		live = r.Status
		a.printf("Running on the network %q as process %d.", r.Network, r.PID)
		if r.Proxy != "" {
			a.printf("Read with \"wick browse\", or with: curl -x socks5h://%s NICKNAME.wick", r.Proxy)
		}
		if len(r.PublicAddresses) > 0 {
			a.printf("Friends can try this router at %s.", orElse(r.PublicAddresses, ""))
		}
		if v := r.Volume; v.CapBytes > 0 {
			a.printf("Traffic in %s: %.2f of %g GB.", v.Month, float64(v.UsedBytes)/1e9, float64(v.CapBytes)/1e9)
		}
	}
	var friendsErr, blocksErr error
	if len(state.Friends)+len(state.Invitations) > 0 {
		a.printf("\nFriends")
		friendsErr = a.printFriends("  ", state, live, false)
	}
	if len(state.Blocks) > 0 {
		a.printf("\nSites")
		const most = 10
		shown := &home.State{Blocks: state.Blocks[:min(most, len(state.Blocks))]}
		blocksErr = printBlocks(a.out, "  ", home.Owner{State: shown, Ring: &home.Keyring{}}, live)
		if more := len(state.Blocks) - most; more > 0 {
			a.printf("  and %d more: see \"wick site list\"", more)
		}
	}
	if rows := doctor.HolderRows(state, live); len(rows) > 0 {
		a.printf("\nSecond routers")
		table := newTable(a.out)
		fmt.Fprintln(table, "  "+strings.Join(rows, "\n  "))
		blocksErr = errors.Join(blocksErr, table.Flush())
	}
	a.tellOfBins(live.Follows)
	a.printLosses(state)
	a.printRemarks(state)
	if len(r.Warnings) > 0 {
		a.printf("\nWarnings")
	}
	for _, w := range r.Warnings {
		a.printf("%s\n%s", wrap("  ", w.Problem), wrap("    ", w.Remedy))
	}
	return errors.Join(friendsErr, blocksErr)
}
