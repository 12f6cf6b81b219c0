package relay

import (
	"net"
	"syscall"
	"time"
)

// A write succeeds once the system has the bytes, and a program that closes behind a half-close drops them without a
// reset. So where a sender wants a receipt, its end is passed on only once the program has read all that came before.

// Accountable is a connection whose sender can ask whether its bytes were taken. Close says that they were, unless Disown came first.
type Accountable interface {
	// OwesReceipt reports whether the sender has asked.
	OwesReceipt() bool
	// Disown says that not all which was read has reached the program.
	Disown()
}

// fate is what the system says of the bytes that were written to a socket.
type fate int

const (
	taken fate = iota
	unread
	dropped
)

// longestLook bounds the wait between two looks at a program that does not read.
const longestLook = time.Second

func nextLook(begun time.Time) time.Duration {
	return min(time.Millisecond+time.Since(begun)/8, longestLook)
}

// within returns the connection of some kind that conn is, or wraps.
func within[T any](conn net.Conn) (found T, ok bool) {
	for {
		found, ok = conn.(T)
		outer, wraps := conn.(interface{ NetConn() net.Conn })
		if ok || !wraps {
			return found, ok
		}
		conn = outer.NetConn()
	}
}

func owesReceipt(source net.Conn) bool {
	sender, ok := within[Accountable](source)
	return ok && sender.OwesReceipt()
}

// Disown tells source, if it is Accountable, that bytes which were read from it have reached no program.
func Disown(source net.Conn) {
	if sender, ok := within[Accountable](source); ok {
		sender.Disown()
	}
}

// account waits, if source owes a receipt, until all that was written to program has been read or dropped. It replaces source's WhenOver.
func account(source, program net.Conn) {
	if !owesReceipt(source) {
		return
	}
	over, look := make(chan struct{}), fateOf(program)
	whenOver(source, func() { close(over) })
	for begun := time.Now(); ; {
		switch look() {
		case taken:
			return
		case dropped:
			Disown(source)
			return
		case unread:
		}
		select {
		case <-over:
			return
		case <-time.After(nextLook(begun)):
		}
	}
}

// stopProbing follows a program's end. A probe of one that has closed would in time draw a reset, as dropped bytes do.
func stopProbing(source, program net.Conn) {
	if tcp, ok := within[*net.TCPConn](program); ok && owesReceipt(source) {
		_ = tcp.SetKeepAlive(false)
	}
}

// BreakIfClosed follows a program's end, which may be a half-close. For as long as source owes it bytes, source is reset
// unless the program is known to read on. A write would show a close only after the sender's own had succeeded.
func BreakIfClosed(source, program net.Conn, owes func() bool) {
	breakIfClosed(source, program, owes, true)
}

func breakIfClosed(source, program net.Conn, owes func() bool, inDoubt bool) {
	for begun := time.Now(); owes(); time.Sleep(nextLook(begun)) {
		if closed, unknown := hasClosed(program); (closed || unknown && inDoubt) && owes() {
			Disown(source)
			Break(source)
			return
		}
	}
}

// GiveUpIfClosed follows a client's end. While site only waits for pages, it is reset once that client is known to have closed.
func GiveUpIfClosed(site, client net.Conn) {
	_, canTell := within[syscall.Conn](client)
	if asking, ok := within[interface{ OnlyAsks() bool }](site); ok && canTell && asking.OnlyAsks() {
		go breakIfClosed(site, client, asking.OnlyAsks, false)
	}
}
