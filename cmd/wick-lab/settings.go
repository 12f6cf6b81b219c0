package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// bookkeeping lists the flags that change nothing which is played, or that a report names elsewhere.
var bookkeeping = []string{"out", "disks", "profile", "progress", "cores", "seed", "hosts", "index", "start", "failed-below", "updates-below", "repair-below"}

// settings lists all other flags that were given, so that a report names a new flag without being taught it. One that
// repeats its default is listed too, since some defaults depend on the mesh.
func settings(cmd *cobra.Command) (given []string) {
	cmd.Flags().Visit(func(f *pflag.Flag) {
		switch value := f.Value.String(); {
		case slices.Contains(bookkeeping, f.Name):
		case value == f.NoOptDefVal:
			given = append(given, "--"+f.Name)
		default:
			given = append(given, fmt.Sprintf("--%s=%s", f.Name, value))
		}
	})
	return given
}
