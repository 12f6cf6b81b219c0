package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

const manualStart = `.TH WICK 1 "" "wick" "User Commands"
.SH NAME
wick \- router for a private mesh of friends
.SH SYNOPSIS
.B wick
.RB [ \-\-dir
.IR DIR ]
.I COMMAND
.RI [ ARGUMENT ...]
.SH DESCRIPTION
%s.SH COMMANDS
`

const manualEnd = `.SH ENVIRONMENT
.TP
.B WICK_DIR
The router's directory, unless \-\-dir names one.
.TP
.B WICK_PASSPHRASE
The passphrase of a backup.
.TP
.B WICK_BROWSER
The browser that "wick browse" starts.
.SH FILES
.TP
.I ~/.config/wick
The router's directory, with its keys. Its settings are in config.toml.
.TP
.I /usr/share/doc/wick/docs
The manual, if wick came as a package. Begin with quick\-start.md.
.SH EXIT STATUS
0 on success. 3 if a change holds on this router, but no friend has stored it yet. 4 if a mirror is complete but may be out of date, or a rekey holds but doubts its clock. Otherwise 1, with the cause on standard error.
`

func manualCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "manual",
		Short:   "Print the manual page",
		Example: "wick manual | man -l -",
		Args:    arguments(0, 0),
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintf(a.out, manualStart, verbatim(rootHelp))
			fmt.Fprint(a.out, manualSections(cmd.Root()), manualEnd)
		},
	}
}

// manualSections repeats each command's help, so that the two cannot differ.
func manualSections(parent *cobra.Command) (text string) {
	for _, cmd := range parent.Commands() {
		if cmd.IsAvailableCommand() {
			_, body, _ := strings.Cut(fullHelp(cmd), "\n\n")
			text += ".SS " + roffEscapes.Replace(usage(cmd)) + "\n" + verbatim(body)
			if cmd.Name() != "completion" {
				text += manualSections(cmd)
			}
		}
	}
	return text
}

var roffEscapes = strings.NewReplacer(`\`, `\e`, "-", `\-`, "'", `\(aq`, `"`, `\(dq`, "~", `\(ti`, "\n.", "\n\\&.")

func verbatim(text string) string { return ".nf\n\\&" + roffEscapes.Replace(text) + ".fi\n" }
