package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
)

func versionText() string {
	return fmt.Sprintf("wick %s (%s, %s/%s)", control.Release, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

func versionCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version",
		Example: "wick version",
		Args:    arguments(0, 0),
		Run:     func(*cobra.Command, []string) { a.printf("%s", versionText()) },
	}
}
