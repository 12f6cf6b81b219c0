// Package stream says what a connection across the mesh is, and how it fails. The router offers such connections, the web
// layer follows them, and every way in passes them on. So it lies below all three.
package stream

import (
	"context"
	"errors"
	"fmt"
	"net"
)

// Why a connection fails, in the words that its program's user reads.
var (
	ErrNotRunning  = errors.New("the router is not running; start it with \"wick run\"")
	ErrUnreachable = errors.New("the site cannot be reached just now")
	ErrOverloaded  = fmt.Errorf("%w: the site, the mesh or your router is overloaded", ErrUnreachable)
	ErrOffline     = fmt.Errorf("%w: your router is offline, with no friend up", ErrUnreachable)
	ErrRefused     = errors.New("nothing is published on that port")
	ErrReset       = errors.New("the connection broke before its end")
)

// Conn is a TCP-like connection across the mesh. Read returns io.EOF only
// if the other side finished writing; a break is always another error.
type Conn interface {
	net.Conn
	CloseWrite() error
	// Abort closes the stream so that the other side sees an error, not an end.
	Abort()
}

// Receipted is a router's stream that can tell what became of the bytes that were written to it.
type Receipted interface {
	// WantReceipt comes before the first Write.
	WantReceipt()
	// Receipt follows the stream's close. It waits until the site has taken all, and fails if it never will.
	Receipt(ctx context.Context) error
}
