//go:build !linux

package cli

import (
	"errors"

	"github.com/spf13/cobra"
)

func (*app) runInterface(*cobra.Command, string) error {
	return errors.New(`the network interface needs Linux; use the proxy, or "wick forward"`)
}
