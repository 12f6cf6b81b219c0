package relay

import (
	"io"
	"net"

	"lanternwick.org/wick/internal/core/claim"
)

// Through returns a connection that reads from a filter of conn's bytes. To Join, it is otherwise conn.
func Through(conn net.Conn, filter io.Reader) net.Conn { return through{Wrapper{conn}, filter} }

type through struct {
	Wrapper
	filter io.Reader
}

func (c through) Read(p []byte) (int, error) { return c.filter.Read(p) }

// Wrapper passes on the methods that embedding a net.Conn would hide.
type Wrapper struct{ net.Conn }

// NetConn returns what is wrapped.
func (c Wrapper) NetConn() net.Conn { return c.Conn }

// CloseWrite half-closes it.
func (c Wrapper) CloseWrite() error { return CloseWrite(c.Conn) }

// Abort resets it.
func (c Wrapper) Abort() { Abort(c.Conn) }

// Break resets it behind what has been written.
func (c Wrapper) Break() { Break(c.Conn) }

// WhenEvicted calls do if the router evicts its visitor.
func (c Wrapper) WhenEvicted(do func()) { whenEvicted(c.Conn, do) }

// WhenOver calls do once nothing more can be written to it.
func (c Wrapper) WhenOver(do func()) { whenOver(c.Conn, do) }

func whenEvicted(conn net.Conn, do func()) {
	if watched, ok := conn.(interface{ WhenEvicted(func()) }); ok {
		watched.WhenEvicted(do)
	}
}

func whenOver(conn net.Conn, do func()) {
	if watched, ok := conn.(interface{ WhenOver(func()) }); ok {
		watched.WhenOver(do)
	}
}

// OutOfTouch reports whether conn is a visit from the mesh that an outage holds up.
func OutOfTouch(conn net.Conn) bool {
	visitor, ok := within[interface{ OutOfTouch() bool }](conn)
	return ok && visitor.OutOfTouch()
}

// KeepsUp reports whether conn is a visit from the mesh whose reader takes all that arrives.
func KeepsUp(conn net.Conn) bool {
	visitor, ok := within[interface{ KeepsUp() bool }](conn)
	return ok && visitor.KeepsUp()
}

// SpeechOf returns what the port speaks that a connection into the mesh leads to. It may wait for the site's word.
func SpeechOf(conn net.Conn) claim.Speech {
	if site, ok := within[interface{ Speech() claim.Speech }](conn); ok {
		return site.Speech()
	}
	return claim.HTTP
}

// Caller names the machine from which a connection has come, and on Linux also which of this machine's users made it.
func Caller(conn net.Conn) string {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	return userOf(conn) + "@" + host
}
