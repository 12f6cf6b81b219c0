package relay

import (
	"io"
	"net"
)

// Through returns a connection that reads from a filter of conn's bytes. To Join, it is otherwise conn.
func Through(conn net.Conn, filter io.Reader) net.Conn { return through{wrapper{conn}, filter} }

type through struct {
	wrapper
	filter io.Reader
}

func (c through) Read(p []byte) (int, error) { return c.filter.Read(p) }

// wrapper passes on the methods that embedding a net.Conn would hide.
type wrapper struct{ net.Conn }

func (c wrapper) NetConn() net.Conn     { return c.Conn }
func (c wrapper) CloseWrite() error     { return CloseWrite(c.Conn) }
func (c wrapper) Abort()                { Abort(c.Conn) }
func (c wrapper) Break()                { Break(c.Conn) }
func (c wrapper) WhenEvicted(do func()) { whenEvicted(c.Conn, do) }
func (c wrapper) WhenOver(do func())    { whenOver(c.Conn, do) }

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
