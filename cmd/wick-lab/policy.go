package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
)

func policyFlags(cmd *cobra.Command, policy *node.Policy) {
	flags := cmd.Flags()
	flags.IntVar(&policy.Heralds, "heralds", 0, "policy: heralds for each block (in all policy flags, 0 is the router's default)")
	flags.Float64Var(&policy.DoorShare, "door-share", 0, "policy: share of routers that open a door, whatever their uplink")
	flags.IntVar(&policy.MinDoors, "min-doors", 0, "policy: more routers open doors until there are this many")
	flags.BoolVar(&policy.NoPad, "no-pad", false, "policy: do not pad the first leg")
	flags.DurationVar(&policy.Wait, "secret-wait", 0, "policy: bound of the owner's secret wait; negative for none")
	flags.BoolVar(&policy.NoEntry, "no-entry", false, "policy: send hellos straight to the heralds")
	flags.BoolVar(&policy.ByHerald, "by-herald", false, "policy: replies go back by the heralds, not straight to the entry")
	flags.BoolVar(&policy.Backtrack, "backtrack", false, "policy: an entry may use the link that its guest came by")
	flags.IntVar(&policy.Race, "race", 0, "policy: heralds that an entry tries at once")
	flags.DurationVar(&policy.Keepalive, "keepalive", 0, "policy: mean gap between keepalives on first legs")
	flags.DurationVar(&policy.SelfTest, "self-test", 0, "policy: mean gap between an owner's polls, which may set off a test; negative for none")
}

func checkHiding(legs int, policy node.Policy) error {
	switch {
	case legs < 0 || legs > 2:
		return errors.New("--legs must be 0, 1 or 2")
	case policy.Heralds < 0 || policy.Heralds > claim.MaxHeralds:
		return fmt.Errorf("--heralds must be at most %d", claim.MaxHeralds)
	}
	return nil
}
