package main

import (
	"encoding/json"
	"errors"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/member/home"
)

// report is the output of status --json.
type report struct {
	Running bool `json:"running"`
	control.Status
	Warnings []doctor.Finding `json:"warnings"`
}

func statusCommand(a *app) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:     "status",
		Short:   "Show friends, blocks and warnings",
		Long:    "Show friends, blocks and warnings. It fails if the router is not running.",
		Example: "wick status --json | jq .routes",
		Args:    arguments(0, 0),
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON, for scripts")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		state, err := a.state()
		if err != nil {
			return err
		}
		status, routerErr := a.status(cmd.Context())
		r := report{Running: routerErr == nil, Status: status, Warnings: []doctor.Finding{}}
		if r.Running {
			r.Warnings = append(r.Warnings, doctor.Warnings(status, state)...)
		} else {
			r.Status = stoppedStatus(state)
		}
		if asJSON {
			encoder := json.NewEncoder(a.out)
			encoder.SetIndent("", "  ")
			return errors.Join(routerErr, encoder.Encode(r))
		}
		return errors.Join(routerErr, a.printStatus(r, state))
	}
	return cmd
}

func stoppedStatus(state *home.State) control.Status {
	status := control.Status{Friends: []control.Friend{}, Blocks: []control.Block{}, Problems: []string{}}
	for _, f := range state.Friends {
		status.Friends = append(status.Friends, control.Friend{Name: f.Name})
	}
	for _, b := range state.Blocks {
		if b.Standing != home.GivenUp {
			status.Blocks = append(status.Blocks, control.Block{Name: b.Name, Host: b.Host(), BareHost: b.Address.Host(), Superseded: b.Standing == home.Superseded})
		}
	}
	return status
}

func (a *app) printStatus(r report, state *home.State) error {
	live := control.Status{}
	if r.Running {
		live = r.Status
		a.printf("Running on the network %q as process %d, with routes to %s.", r.Network, r.PID, plural(r.Routes, "block"))
		if r.Proxy != "" {
			a.printf("Read with: curl -x socks5h://%s http://HOST.wick/", r.Proxy)
		}
		if v := r.Volume; v.CapBytes > 0 {
			a.printf("Traffic in %s: %.2f of %g GB.", v.Month, float64(v.UsedBytes)/1e9, float64(v.CapBytes)/1e9)
		}
	}
	var friendsErr, blocksErr error
	if len(state.Friends) > 0 {
		a.printf("\nFriends")
		friendsErr = printFriends(a.out, "  ", state, live)
	}
	if len(state.Blocks) > 0 {
		a.printf("\nBlocks")
		const most = 10
		shown := &home.State{Blocks: state.Blocks[:min(most, len(state.Blocks))]}
		blocksErr = printBlocks(a.out, "  ", home.Owner{State: shown, Ring: &home.Keyring{}}, live)
		if more := len(state.Blocks) - most; more > 0 {
			a.printf("  and %d more: see \"wick block list\"", more)
		}
	}
	if len(r.Warnings) > 0 {
		a.printf("\nWarnings")
	}
	for _, w := range r.Warnings {
		a.printf("%s\n%s", wrap("  ", w.Problem), wrap("    ", w.Remedy))
	}
	return errors.Join(friendsErr, blocksErr)
}
