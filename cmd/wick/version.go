package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"
)

// version is that of the changelog's newest entry.
const version = "0.2.0"

func versionText() string {
	return fmt.Sprintf("wick %s (%s, %s/%s)", version, runtime.Version(), runtime.GOOS, runtime.GOARCH)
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
