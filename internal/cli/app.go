package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/network"
)

// app is what every command shares.
type app struct {
	in            *os.File
	out, progress io.Writer
	sockets       network.Network // nil = the machine's
	path          string
	pathErr       error
	typed         <-chan string // the terminal's lines, once one has been asked for
	// premise, if set, must accept the state under the lock of the command's first change.
	premise func(*home.State) error
	// named, if set, is told each text that the command puts into a line of its own wording, such as a file's name.
	named func(string)
	// takesBack says that the command must be saved although the state shows no new withdrawal, as when it is repeated.
	takesBack bool
	revokesAt string // the block, if it takes back only links of that
	unsaved   error  // see settle
	roomless  error  // see awaitKept
	onlyHere  bool   // awaitKept has said so
	unkept    string // what the command has changed, if friends' sealed copies do not bring that back
	fleeting  bool   // this process runs the router, for as long as the browser is open
	unordered error  // see checkOrder
	// tookBack says that the command has waited for that, and adds that it may have added something as well.
	tookBack, adds bool
	// awaitsPhrase says that the member expects to be asked for one, and has not been.
	awaitsPhrase bool
}

func (a *app) open() (*home.Dir, error) {
	if a.pathErr != nil {
		return nil, a.pathErr
	}
	return home.Open(a.path)
}

// settings opens the directory and reads its configuration.
func (a *app) settings() (*home.Dir, config.Config, error) {
	dir, err := a.open()
	if err != nil {
		return nil, config.Config{}, err
	}
	settings, err := dir.Config()
	return dir, settings, err
}

// owner opens the directory and reads its blocks and their keys.
func (a *app) owner() (*home.Dir, config.Config, home.Owner, error) {
	dir, settings, err := a.settings()
	if err != nil {
		return nil, settings, home.Owner{}, err
	}
	owner, err := dir.Owner(settings.Network)
	return dir, settings, owner, err
}

// seededOwner first makes the seed if need be, so that a copy of the keys also covers blocks claimed later.
func (a *app) seededOwner() (*home.Dir, config.Config, home.Owner, error) {
	dir, err := a.open()
	if err == nil {
		err = dir.EnsureSeed()
	}
	if err != nil {
		return nil, config.Config{}, home.Owner{}, err
	}
	return a.owner()
}

func (a *app) state() (*home.State, error) {
	dir, err := a.open()
	if err != nil {
		return nil, err
	}
	return dir.State()
}

func (a *app) router() control.Client { return control.NewClient(a.path).On(a.network()).Watchful() }

func (a *app) network() network.Network { return cmp.Or(a.sockets, network.Machine) }

// claimed asks the router which blocks have a claim. Nothing is asked of other routers.
func (a *app) claimed(ctx context.Context) (func(claim.Address) bool, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, control.AnswerWait, control.ErrSilent)
	defer cancel()
	blocks, err := a.router().Blocks(ctx)
	if err != nil {
		return nil, withCause(ctx, err)
	}
	slices.SortFunc(blocks, claim.Address.Compare)
	return func(address claim.Address) bool {
		_, found := slices.BinarySearchFunc(blocks, address, claim.Address.Compare)
		return found
	}, nil
}

// versionAt returns that of the claim which the router has on an address.
func (a *app) versionAt(ctx context.Context, at claim.Address) (uint64, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, control.AnswerWait, control.ErrSilent)
	defer cancel()
	claims, err := a.router().Claims(ctx, []claim.Address{at})
	if err != nil || len(claims) == 0 {
		return 0, withCause(ctx, err)
	}
	return claims[0].Version(), nil
}

// printf writes a line of the result.
func (a *app) printf(format string, args ...any) { a.write(a.out, format, args) }

// sayf writes a line that is no part of the result.
func (a *app) sayf(format string, args ...any) { a.write(a.progress, format, args) }

func (a *app) write(to io.Writer, format string, args []any) {
	fmt.Fprintf(to, format+"\n", args...)
	passesOn := strings.Trim(format, "%s\n") == "" // whole messages
	for _, arg := range args {
		if text, isText := arg.(string); isText && a.named != nil && !passesOn {
			a.named(text)
		}
	}
}

func (a *app) reload(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, control.AnswerWait, control.ErrSilent)
	defer cancel()
	return withCause(ctx, a.router().Reload(ctx))
}

func (a *app) status(ctx context.Context) (control.Status, error) {
	return a.statusWithin(ctx, control.AnswerWait)
}

func (a *app) statusWithin(ctx context.Context, wait time.Duration) (control.Status, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, wait, control.ErrSilent)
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

// brokenPipes is never read: it only keeps that signal from ending the process.
var brokenPipes = make(chan os.Signal, 1)

// untilStopped ends at Ctrl-C or a request to terminate, and not when whatever reads the command's output has gone.
func untilStopped(cmd *cobra.Command) (context.Context, context.CancelFunc) {
	signal.Notify(brokenPipes, syscall.SIGPIPE) // the programs that it starts would inherit Ignore
	return signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
}
