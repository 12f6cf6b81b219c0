package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/member/home"
)

func doctorCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "doctor [LINK]",
		Short: "Find which step is failing, and what to do",
		Long: "Check each thing that must work, in order: files, router, friends, mesh, sites, keys.\n" +
			"It fails if one does not work; a warning alone is no failure.\nWith LINK, it also asks whether that site answers.",
		Example:           "wick doctor\nwick doctor -",
		ValidArgsFunction: a.complete(0, 0, nicknames),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir, err := a.open()
			if err != nil {
				return err
			}
			r := doctor.Examine(cmd.Context(), dir, a.router(), doctor.Probe)
			visiting, cancel := context.WithTimeout(cmd.Context(), control.AnswerWait) // for all together
			defer cancel()
			for _, b := range r.State.Blocks {
				r.Warnings = append(r.Warnings, doctor.Visit(visiting, a.network(), b)...)
			}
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
			if failed != nil || len(args) == 0 {
				return failed
			}
			err = a.tryLink(cmd.Context(), r.State, strings.Join(args, " ")) // a link that mail has folded may come in pieces
			a.printf("%-4s  link", either(err == nil, "ok", "FAIL"))
			if err == nil {
				a.printf("%s", wrap("      ", "The site's router answers. If a page is still missing, its owner may have taken it down, or can find the cause with \"wick doctor\"."))
			}
			return err
		},
	}
}

func (a *app) tryLink(ctx context.Context, state *home.State, pasted string) error {
	host, err := resolve(state, pasted)
	if err != nil {
		return err
	}
	a.sayf("Asking the site, for up to %.0f seconds...", reachWait.Seconds())
	_, err = a.ping(ctx, host)
	return err
}
