package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lanternwick.org/wick/internal/member/home"
)

const rootHelp = `wick joins a private mesh of friends, in which members publish sites that are hard to trace to them.

Join     join INVITATION    join by a friend's invitation
         invite NAME        invite a friend; the very first member runs "wick init" before
Read     open, browse LINK  open your home page, which has a button for each job; or a site
         follow LINK        see on your home page what is new at a site
Publish  publish FOLDER     put a folder or a program on the mesh, and print its link
         unpublish FOLDER   take it off again
         allow PATH         publish a file although it names an author or a place
         link               give a reader a link of their own, or revoke a link
Send     send FILE LINK     send a file to somebody's inbox
         inbox FOLDER       receive files
Check    status, doctor     what works, and what to do if not

"wick help COMMAND" tells more. "wick help all" lists the rest: keys, second routers, mirrors.

Example:
  wick join INVITATION
  wick publish ~/essays
`

const allHelpEnd = `
Each takes --dir DIR (default $WICK_DIR, or ~/.config/wick). "wick help COMMAND" tells more,
and "wick help all COMMAND" adds the flags that few members need.
`

func helpCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "help [all] [COMMAND]",
		Short:   "Explain a command, or list all",
		Example: "wick help publish",
		ValidArgsFunction: func(cmd *cobra.Command, _ []string, _ string) ([]string, cobra.ShellCompDirective) {
			return append(collect(cmd.Root().Commands(), (*cobra.Command).Name), "all"), cobra.ShellCompDirectiveNoFileComp
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			explain := help
			if len(args) > 0 && args[0] == "all" {
				explain, args = fullHelp, args[1:]
			}
			about, _, err := cmd.Root().Find(args)
			if err == nil {
				fmt.Fprint(a.out, explain(about))
			}
			return err
		},
	}
}

// forExperts leaves flags out of the usual help.
func forExperts(cmd *cobra.Command, flags ...string) {
	for _, name := range flags {
		flag := cmd.Flags().Lookup(name)
		flag.Hidden, flag.Annotations = true, map[string][]string{"for": {"experts"}}
	}
}

// fullHelp is help with every command, or every flag.
func fullHelp(cmd *cobra.Command) string {
	if !cmd.HasParent() {
		return commandsOf(cmd, (*cobra.Command).Name) + allHelpEnd
	}
	cmd.Flags().VisitAll(func(flag *pflag.Flag) { flag.Hidden = flag.Hidden && flag.Annotations["for"] == nil })
	return help(cmd)
}

func commandsOf(cmd *cobra.Command, name func(*cobra.Command) string) string {
	var text strings.Builder
	rows := newTable(&text)
	for _, sub := range cmd.Commands() {
		fmt.Fprintf(rows, "  %s\t%s\n", name(sub), sub.Short)
	}
	_ = rows.Flush() // a strings.Builder cannot fail
	return text.String()
}

// help fits a screen and ends in an example.
func help(cmd *cobra.Command) string {
	if !cmd.HasParent() {
		return rootHelp
	}
	var text strings.Builder
	fmt.Fprintf(&text, "Usage: %s\n\n%s\n", usage(cmd), cmp.Or(cmd.Long, cmd.Short+"."))
	if cmd.HasAvailableSubCommands() {
		text.WriteString("\n" + commandsOf(cmd, func(sub *cobra.Command) string { return sub.Use }))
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
		case len(args) > 0 && most == 0:
			return usageError(cmd, fmt.Sprintf("unexpected argument %q", home.Redact(args[0])))
		case len(args) > most:
			return usageError(cmd, fmt.Sprintf("unexpected argument %q: a name or a path with spaces needs straight quotes around it", home.Redact(args[most])))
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
