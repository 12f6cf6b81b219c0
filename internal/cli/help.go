package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// help fits a screen and ends in an example.
func help(cmd *cobra.Command) string {
	if !cmd.HasParent() {
		return rootHelp
	}
	var text strings.Builder
	fmt.Fprintf(&text, "Usage: %s\n\n%s\n", usage(cmd), cmp.Or(cmd.Long, cmd.Short+"."))
	if cmd.HasAvailableSubCommands() {
		text.WriteString("\n")
		rows := newTable(&text)
		for _, sub := range cmd.Commands() {
			fmt.Fprintf(rows, "  %s\t%s\n", sub.Use, sub.Short)
		}
		_ = rows.Flush() // a strings.Builder cannot fail
	}
	if cmd.HasAvailableLocalFlags() {
		_ = cmd.Flags().MarkHidden("help") // absent when reached through "wick help"
		if flags := cmd.LocalFlags().FlagUsages(); flags != "" {
			text.WriteString("\n" + flags)
		}
	}
	if cmd.Example != "" {
		fmt.Fprintf(&text, "\nExample:\n  %s\n", strings.ReplaceAll(strings.TrimSpace(cmd.Example), "\n", "\n  "))
	}
	return text.String()
}

func usage(cmd *cobra.Command) string {
	if !cmd.HasParent() {
		return "wick COMMAND"
	}
	return cmd.Parent().CommandPath() + " " + cmd.Use
}

func usageError(cmd *cobra.Command, cause string) error {
	return fmt.Errorf("%s\nUsage: %s (see \"%s --help\")", cause, usage(cmd), cmd.CommandPath())
}

const unlimited = 1 << 30

func arguments(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		switch {
		case len(args) < least:
			return usageError(cmd, "an argument is missing")
		case len(args) > most:
			return usageError(cmd, fmt.Sprintf("unexpected argument %q: a name or a path with spaces needs straight quotes around it", args[most]))
		}
		return nil
	}
}

// group makes a command that only holds others.
func group(parent *cobra.Command, children ...*cobra.Command) *cobra.Command {
	parent.AddCommand(children...)
	parent.Use += " COMMAND"
	parent.Args = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 {
			return nil
		}
		return usageError(cmd, fmt.Sprintf("there is no command %q; these are: %s", args[0], strings.Join(collect(children, (*cobra.Command).Name), ", ")))
	}
	parent.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	return parent
}
