package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/access/statuspage"
)

func pageCommand(a *app) *cobra.Command {
	var port uint16
	cmd := &cobra.Command{
		Use:     "page",
		Short:   "Show the router's status in your browser",
		Long:    "Print a private link to a page with warnings, traffic plots, friends and your blocks.\nThe page is on this machine only, and lasts until Ctrl-C.",
		Example: "wick page",
		Args:    arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			dir, err := a.open()
			if err != nil {
				return err
			}
			page, err := statuspage.Listen(port, func(ctx context.Context) (control.Status, []doctor.Finding, error) {
				status, err := a.status(ctx)
				if err != nil {
					return status, nil, err
				}
				state, err := dir.State()
				if err != nil {
					return status, nil, err
				}
				return status, doctor.Warnings(status, state), nil
			})
			if err != nil {
				return fmt.Errorf("%w; choose another --port, or leave it out", err)
			}
			ctx, stop := untilStopped(cmd)
			defer stop()
			a.sayf("Open this link in your browser. It works until you press Ctrl-C.")
			a.printf("%s", page.URL())
			page.Serve(ctx)
			return nil
		},
	}
	cmd.Flags().Uint16Var(&port, "port", 0, "the `PORT` on 127.0.0.1 (default: any free one)")
	return cmd
}
