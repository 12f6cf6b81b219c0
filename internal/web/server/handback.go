package server

import (
	"bufio"
	"net"
	"time"
)

// HandBack undoes the Hijack of a connection of ServeHTTP, if its client begins another request. It skips
// empty lines before that (RFC 9112, 2.2). If it reports true, the handler must leave the connection alone.
func HandBack(conn net.Conn, in *bufio.Reader) bool {
	client, ok := conn.(*oneConn)
	if !ok {
		return false
	}
	client.awaitHeader()
	defer client.inHeader.Store(false)
	_ = client.SetReadDeadline(time.Now().Add(idleWait))
	for next, err := in.Peek(1); err == nil; next, err = in.Peek(1) {
		if !isBlank(next) {
			unread, _ := in.Peek(in.Buffered())
			client.handBack(unread)
			return true
		}
		_, _ = in.Discard(1)
	}
	return false
}
