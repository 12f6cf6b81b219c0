package control

import (
	"context"

	"lanternwick.org/wick/internal/stream"
)

// A break after a site's end has no direction left to show in. So a client can ask for a receipt behind that end.

// joinWithReceipt is relay.Join, and then sends the receipt unless that has aborted the program's socket.
func (s *server) joinWithReceipt(req request, program *afterPeek, site Stream, receipted stream.Receipted) {
	receipted.WantReceipt()
	s.join(req, program.Conn.Conn, keptOpen{program}, site)
	if receipted.Receipt(program.ctx) == nil {
		_ = writeLine(program.Conn.Conn, reply{Taken: program.read.Load()}) // the client may have left
	}
}

type keptOpen struct{ *afterPeek }

func (keptOpen) Close() error { return nil }

// OpenWithReceipt is Open with strict ends. Once both directions have ended, receipt waits until the site has taken all that was
// written, and fails if it never will.
func (c Client) OpenWithReceipt(ctx context.Context, host string, port uint16) (_ Stream, receipt func() error, _ error) {
	conn, _, err := c.open(ctx, request{Op: opOpen, Network: "tcp", Name: host, Port: port, Receipt: true, Strict: true})
	if err != nil {
		return nil, nil, err
	}
	return conn, func() error {
		// The router stops reading once the site has left, and a write may still have reached the socket.
		if r, err := readReply(conn); err != nil || r.Taken != conn.wrote.Load() {
			return ErrReset
		}
		return nil
	}, nil
}
