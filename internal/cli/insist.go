package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/member/home"
)

// insistence is the flag that lifts a program's checks.
type insistence struct{ *home.Service }

func insistFlag(cmd *cobra.Command, service *home.Service) {
	cmd.Flags().VarPF(insistence{service}, "insist", "", "with =CHECK, lift the check that has refused a program").NoOptDefVal = "true"
}

func (i insistence) String() string { return i.InsistOn }
func (i insistence) Type() string   { return "bool" }

func (i insistence) Set(typed string) error {
	if typed == "true" || typed == "false" {
		i.Insist, i.InsistOn = typed != "false", ""
		return nil
	}
	for check := range strings.SplitSeq(typed, ",") {
		if !slices.Contains(home.Checks, home.Check(check)) {
			return errors.New("the checks are " + orElse(collect(home.Checks, func(c home.Check) string { return string(c) }), ""))
		}
	}
	i.Insist, i.InsistOn = true, strings.TrimPrefix(i.InsistOn+","+typed, ",")
	return nil
}

// A checkError is a refusal that --insist can lift.
type checkError struct {
	check  home.Check
	cause  error
	advice string
}

func (e checkError) Error() string {
	return fmt.Sprintf("not published: %v.\n%s, add --insist=%s", e.cause, e.advice, e.check)
}

// vet examines a program, and narrows a bare --insist to the checks that refuse it, so that the others go on guarding.
func (a *app) vet(ctx context.Context, block string, service *home.Service) error {
	if !service.Insist || service.InsistOn != "" {
		return a.examine(ctx, block, *service)
	}
	service.Insist = false
	for {
		err := a.examine(ctx, block, *service)
		if refused, ok := errors.AsType[checkError](err); ok && !service.Lifts(refused.check) {
			a.sayf("You insist, although %v.", refused.cause)
			*service = service.Lifting(refused.check)
			continue
		}
		if err == nil && !service.Insist {
			service.Insist = true // the member may know of a refusal that only a visitor meets
			a.sayf("No check refuses the program just now, so --insist lifts them all. To lift only one, use --insist=CHECK.")
		}
		return err
	}
}
