package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"golang.org/x/term"
)

// A phrase is shown and typed on the terminal's second screen, as an editor's text is. That has no scrollback, and is wiped afterwards.
const (
	enterSecondScreen = "\x1b[?1049h\x1b[H\x1b[2J"
	leaveSecondScreen = "\x1b[H\x1b[?1049l"
)

func (a *app) hasSecondScreen() bool {
	return isTerminal(a.in) && isTerminal(a.progress) && os.Getenv("TERM") != "dumb" && takesEscapes(a.progress.(*os.File))
}

// wipe erases each line by itself. GNU screen has no second screen, and moves one that is erased whole into its scrollback.
func (a *app) wipe() string {
	const leastRows = 100 // further ones only erase the last again
	_, rows, _ := term.GetSize(int(a.progress.(*os.File).Fd()))
	return "\x1b[H" + strings.Repeat("\x1b[2K\x1b[B", max(rows, leastRows))
}

// privately holds a dialogue on the second screen, if there is one. A signal ends that with errStopped.
func privately[T any](ctx context.Context, a *app, dialogue func() (T, error)) (result T, _ error) {
	stopped, stop := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	if a.hasSecondScreen() {
		fmt.Fprintln(a.progress, enterSecondScreen)
		defer func() { fmt.Fprint(a.progress, a.wipe()+leaveSecondScreen) }()
	}
	var answer T
	done := make(chan error, 1)
	go func() {
		var err error
		answer, err = dialogue()
		done <- err
	}()
	select {
	case err := <-done:
		return answer, err
	case <-stopped.Done():
		return result, errStopped
	}
}

// dropTypedAhead is for a command that has ended before it could ask for a phrase. The shell would run the words, and keep them in its history.
func (a *app) dropTypedAhead() {
	if !a.awaitsPhrase || !isTerminal(a.in) {
		return
	}
	before, err := term.MakeRaw(int(a.in.Fd())) // which also gives up a line that is not finished
	if err != nil {
		return
	}
	defer func() { _ = term.Restore(int(a.in.Fd()), before) }() // a terminal that has gone needs none
	if a.typed == nil {
		a.typed = linesOf(a.in)
	}
	for open := true; open; {
		select {
		case _, open = <-a.typed:
		case <-time.After(pastePause):
			return
		}
	}
}
