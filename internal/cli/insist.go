package cli

import (
	"errors"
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
