package localmesh

import (
	"context"
	"os"

	"lanternwick.org/wick/internal/harness/launch"
	"lanternwick.org/wick/internal/network"
)

// A Host is the machine on which a mesh runs.
type Host interface {
	// Command runs wick to its end, and returns what it printed. A failure quotes its complaint.
	Command(ctx context.Context, args ...string) (string, error)
	// Start runs the router of a directory in the background, and appends its log to a file.
	Start(dir, log string) (Process, error)
	// Network is where the machine's other programs have their sockets.
	Network() network.Network
	// Address returns one for a new router's tunnels.
	Address() string
}

// A Process is a running router.
type Process interface {
	Signal(os.Signal) error
	// Exited is closed once it has ended.
	Exited() <-chan struct{}
	// Kill ends it without warning, and returns once it is gone.
	Kill()
}

// Real is this machine, with the path of the program wick.
type Real string

// Command implements Host.
func (wick Real) Command(ctx context.Context, args ...string) (string, error) {
	return launch.Output(launch.Command(ctx, string(wick), args...))
}

// Start implements Host.
func (wick Real) Start(dir, log string) (Process, error) {
	process, err := launch.Start(launch.Command(context.Background(), string(wick), "--dir", dir, "run"), log)
	if err != nil {
		return nil, err
	}
	return process, nil
}

// Network implements Host.
func (Real) Network() network.Network { return network.Machine }

// Address implements Host.
func (Real) Address() string { return OwnLoopback() + ":0" }
