// Package cli is the commands of wick. docs/commands.md describes each.
package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/inconshreveable/mousetrap"
	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/network"
)

// Main runs the process's command, and exits.
func Main() {
	hideLinks()
	cobra.MousetrapHelpText = "" // or it turns a double click away
	args := os.Args[1:]
	if len(args) == 0 && clicked() {
		args = []string{"open"}
	}
	code := Run(context.Background(), network.Machine, os.Stdout, os.Stderr, args)
	if code != 0 && len(os.Args) == 1 && mousetrap.StartedByExplorer() { // whose window would close before she has read why
		fmt.Fprintln(os.Stderr, "Press Enter to close this window.")
		_, _ = fmt.Scanln()
	}
	os.Exit(code)
}

// Run runs one command, and returns its exit code.
func Run(ctx context.Context, sockets network.Network, out, progress io.Writer, args []string) int {
	a := &app{in: os.Stdin, out: out, progress: progress, sockets: sockets}
	root := rootCommand(a)
	root.SetArgs(expandHome(root, plainFlags(root, args)))
	err := root.ExecuteContext(ctx)
	a.dropTypedAhead()
	return a.exit(err)
}

func rootCommand(a *app) *cobra.Command {
	root := &cobra.Command{
		Use: "wick", Version: versionText(), SilenceErrors: true, SilenceUsage: true,
		PersistentPreRun: func(cmd *cobra.Command, _ []string) {
			a.awaitsPhrase = cmd.Name() == "recover" || cmd.Flags().Changed("phrase")
			if a.path == "" {
				a.path, a.pathErr = home.DefaultPath()
			}
		},
	}
	root.PersistentFlags().StringVar(&a.path, "dir", "", "the router's `DIR`ectory")
	_ = root.MarkPersistentFlagDirname("dir") // fails only for an unknown flag
	root.AddCommand(
		inviteCommand(a), joinCommand(a), initCommand(a), cardCommand(a), friendCommand(a), runCommand(a), serviceCommand(a),
		publishCommand(a), unpublishCommand(a), allowCommand(a), confirmCommand(a), claimCommand(a), serveCommand(a), unserveCommand(a), visitorsCommand(a),
		inboxCommand(a), sendCommand(a), outboxCommand(a),
		blockCommand(a), linkCommand(a), holderCommand(a), historyCommand(a),
		openCommand(a), browseCommand(a), followCommand(a), unfollowCommand(a), mirrorCommand(a), forwardCommand(a), connectCommand(a), nicknameCommand(a), tunCommand(a),
		backupCommand(a), restoreCommand(a), keysCommand(a), rekeyCommand(a), renewCommand(a),
		statusCommand(a), doctorCommand(a), pingCommand(a), pageCommand(a),
		setCommand(a), reloadCommand(a), demoCommand(a), releaseCommand(a), versionCommand(a), manualCommand(a),
	)
	a.readLinks(root)
	root.InitDefaultCompletionCmd()
	if completion, _, err := root.Find([]string{"completion"}); err == nil {
		completion.Use, completion.Long = "completion SHELL", "Print a script that completes commands and names in your shell."
		completion.Example = "source <(wick completion bash)"
	}
	root.SetVersionTemplate("{{.Version}}\n")
	root.SetHelpFunc(func(cmd *cobra.Command, _ []string) { fmt.Fprint(a.out, help(cmd)) })
	root.SetHelpCommand(helpCommand(a))
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error { return usageError(cmd, err.Error()) })
	return root
}
