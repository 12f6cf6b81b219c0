// Wick joins a private routed network, and hosts and reads services in it.
// docs/commands.md describes each command.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/control"
	"lanternwick.org/wick/internal/home"
)

const rootHelp = `wick joins a private network in which members host services that cannot be traced to them.

Join    init, card, friend, run    make a router, swap cards with a friend, start it
Host    publish                    put a folder on the mesh
        claim, serve, unserve      get a host name, and publish ports on it
        block                      list, rename or give up your host names
Read    forward, connect           reach a service with ssh, git or rsync
        nickname                   a short name for a long host name
        tun                        a network interface for every program (Linux)
Keys    backup, restore, keys      keep your blocks safe: in a file, on paper, off the router
        rekey, renew               take a block back; give a copied router its own identity
Check   status, page, doctor, ping what works, and what to do if not
Other   set, reload, demo, version, completion

Every command takes --dir DIR (default $WICK_DIR, else your configuration folder).
"wick help COMMAND" tells more.

Example:
  wick init                        # prints your card: send it to a friend
  wick friend add ada wickcard1... # their card
  wick run &
  wick publish ~/essays            # prints http://....wick/
`

func main() { os.Exit(run(os.Args[1:])) }

func run(args []string) int {
	a := &app{in: os.Stdin, out: os.Stdout, progress: os.Stderr}
	root := rootCommand(a)
	root.SetArgs(args)
	if err := root.Execute(); err != nil {
		a.sayf("wick: %v", err)
		return 1
	}
	return 0
}

func rootCommand(a *app) *cobra.Command {
	root := &cobra.Command{
		Use: "wick", Version: versionText(), SilenceErrors: true, SilenceUsage: true,
		PersistentPreRun: func(*cobra.Command, []string) {
			if a.path == "" {
				a.path, a.pathErr = home.DefaultPath()
			}
		},
	}
	root.PersistentFlags().StringVar(&a.path, "dir", "", "the router's `DIR`ectory")
	_ = root.MarkPersistentFlagDirname("dir") // fails only for an unknown flag
	root.AddCommand(
		initCommand(a), cardCommand(a), friendCommand(a), runCommand(a),
		publishCommand(a), claimCommand(a), serveCommand(a), unserveCommand(a), blockCommand(a),
		forwardCommand(a), connectCommand(a), nicknameCommand(a), tunCommand(a),
		backupCommand(a), restoreCommand(a), keysCommand(a), rekeyCommand(a), renewCommand(a),
		statusCommand(a), doctorCommand(a), pingCommand(a), pageCommand(a),
		setCommand(a), reloadCommand(a), demoCommand(a), versionCommand(a),
	)
	root.InitDefaultCompletionCmd()
	if completion, _, err := root.Find([]string{"completion"}); err == nil {
		completion.Use, completion.Long = "completion SHELL", "Print a script that completes commands and names in your shell."
		completion.Example = "source <(wick completion bash)"
	}
	root.SetVersionTemplate("{{.Version}}\n")
	root.SetHelpFunc(func(cmd *cobra.Command, _ []string) { fmt.Fprint(a.out, help(cmd)) })
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error { return usageError(cmd, err.Error()) })
	return root
}

// app is what every command shares.
type app struct {
	in            *os.File
	out, progress io.Writer
	path          string
	pathErr       error
}

func (a *app) open() (*home.Dir, error) {
	if a.pathErr != nil {
		return nil, a.pathErr
	}
	return home.Open(a.path)
}

// settings opens the directory and reads its configuration.
func (a *app) settings() (*home.Dir, home.Config, error) {
	dir, err := a.open()
	if err != nil {
		return nil, home.Config{}, err
	}
	config, err := dir.Config()
	return dir, config, err
}

func (a *app) state() (*home.State, error) {
	dir, err := a.open()
	if err != nil {
		return nil, err
	}
	return dir.State()
}

func (a *app) router() control.Client { return control.NewClient(a.path) }

// printf writes a line of the result.
func (a *app) printf(format string, args ...any) { fmt.Fprintf(a.out, format+"\n", args...) }

// sayf writes a line that is no part of the result.
func (a *app) sayf(format string, args ...any) { fmt.Fprintf(a.progress, format+"\n", args...) }

// change updates the state, and has a running router take it up.
func (a *app) change(ctx context.Context, change func(*home.State) error) error {
	dir, err := a.open()
	if err != nil {
		return err
	}
	if err := dir.Update(change); err != nil {
		return err
	}
	return a.apply(ctx)
}

// answerWait is how long a router may take over a request that does not involve the mesh.
const answerWait = 30 * time.Second

var errNoAnswer = errors.New("the router does not answer: if it is paused or stuck, restart it")

// apply has a running router read its directory again. One that starts later reads it anyway.
// A router applies all that it can, so if it still answers, its complaint is about
// something else, such as a forward whose port is taken, and fails no command.
func (a *app) apply(ctx context.Context) error {
	err := a.applyAll(ctx)
	if err == nil || errors.Is(err, errNoAnswer) {
		return err
	}
	if _, silent := a.status(ctx); silent != nil {
		return err
	}
	a.sayf("Note: %v", errors.Unwrap(err))
	return nil
}

// applyAll is apply for a change that the router may refuse.
func (a *app) applyAll(ctx context.Context) error {
	if err := a.reload(ctx); err != nil && !errors.Is(err, control.ErrNotRunning) {
		return fmt.Errorf("the change is written, but not all is in effect: %w", err)
	}
	return nil
}

func (a *app) reload(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, answerWait, errNoAnswer)
	defer cancel()
	return withCause(ctx, a.router().Reload(ctx))
}

func (a *app) status(ctx context.Context) (control.Status, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, answerWait, errNoAnswer)
	defer cancel()
	status, err := a.router().Status(ctx)
	return status, withCause(ctx, err)
}

// withCause replaces a bare "context canceled" with the reason for it.
func withCause(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func plural(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

func orElse(items []string, none string) string {
	if len(items) == 0 {
		return none
	}
	return strings.Join(items, ", ")
}
