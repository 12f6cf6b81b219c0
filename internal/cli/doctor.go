package cli

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/doctor"
)

func doctorCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "doctor",
		Short: "Find which step is failing, and what to do",
		Long: "Check each thing that must work, in order: files, router, friends, mesh, sites, keys.\n" +
			"It fails if one does not work; a warning alone is no failure.",
		Example: "wick doctor",
		Args:    arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			dir, err := a.open()
			if err != nil {
				return err
			}
			r := doctor.Examine(cmd.Context(), dir, a.router(), doctor.Probe)
			var failed error
			for _, step := range doctor.Steps {
				own := slices.DeleteFunc(slices.Clone(r.Warnings), func(f doctor.Finding) bool { return f.Step != step })
				verdict := "ok"
				switch {
				case slices.ContainsFunc(own, func(f doctor.Finding) bool { return f.Severe }):
					verdict, failed = "FAIL", cmp.Or(failed, fmt.Errorf("the first step that fails is: %s", step))
				case len(own) > 0:
					verdict = "warn"
				case failed != nil && step != doctor.Router && (step != doctor.Friends || !r.Running):
					continue // it needs the step that failed, and may not have been checked
				}
				a.printf("%-4s  %s", verdict, step)
				for _, f := range own {
					a.printf("%s\n%s", wrap("      ", f.Problem), wrap("        ", f.Remedy))
				}
			}
			return failed
		},
	}
}
