package play

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"lanternwick.org/wick/audit/record"
)

// datagramSizes lie on both sides of a tunnel's payload and of a link's MTU.
var datagramSizes = []int{1, 100, 448, 1200, 1500, 9000, 30000}

// runDatagrams sends one datagram at a time, so that no socket's buffer can
// lose any. It goes through the control socket, as the proxy has no UDP.
func (c *client) runDatagrams(ctx context.Context) error {
	c.Via = "control"
	conn, err := c.dialControl()
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })()
	in := bufio.NewReader(conn)
	if err := exchange(conn, in, request{Op: "dial", Network: "udp", Name: c.typed, Port: servicePort}, &struct{}{}); err != nil {
		return err
	}
	stream := &datagramStream{conn: conn, in: in}
	service, err := stream.exchange(asJSON(c.Order))
	if err != nil {
		return err
	}
	if err := c.answeredBy(service); err != nil {
		return err
	}
	echoes, echoed := io.Pipe()
	// Over slow links a conversation may outlast the plan. Its last datagram still has the repair time.
	payload := c.until(c.giveUpAt(c.Begin)-calm, c.Payload())
	go func() { echoed.CloseWithError(stream.echo(ctx, payload, echoed)) }()
	c.Body = record.Consume(c.timed(echoes))
	c.Left = c.Error == errLeft.Error()
	return nil
}

// datagramStream carries datagrams, each after its length, inside chunks, each after its length.
type datagramStream struct {
	conn    net.Conn
	in      io.Reader
	pending []byte
}

func withLength(p []byte) []byte {
	return slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(len(p))), p)
}

func readWithLength(r io.Reader) ([]byte, error) {
	var length uint16
	if err := binary.Read(r, binary.BigEndian, &length); err != nil {
		return nil, fmt.Errorf("the stream broke: %v", err) //nolint:errorlint // an EOF here is no clean end
	}
	p := make([]byte, length)
	_, err := io.ReadFull(r, p)
	return p, err
}

func (s *datagramStream) Read(p []byte) (n int, err error) {
	if len(s.pending) == 0 {
		if s.pending, err = readWithLength(s.in); err == nil && len(s.pending) == 0 {
			err = io.EOF
		}
	}
	n = copy(p, s.pending)
	s.pending = s.pending[n:]
	return n, err
}

func (s *datagramStream) exchange(datagram []byte) ([]byte, error) {
	if _, err := s.conn.Write(withLength(withLength(datagram))); err != nil {
		return nil, err
	}
	return readWithLength(s)
}

// echo passes on what comes back. A datagram whose bounds have changed is
// spoilt, so that the digest shows it.
func (s *datagramStream) echo(ctx context.Context, payload io.Reader, echoed io.Writer) error {
	for sleep(ctx, echoGap) {
		sent, err := io.ReadAll(io.LimitReader(payload, int64(datagramSizes[rand.N(len(datagramSizes))])))
		if len(sent) == 0 {
			return err
		}
		back, err := s.exchange(sent)
		if err != nil {
			return err
		}
		if len(back) != len(sent) {
			back = append(back, "other bounds"...)
		}
		if _, err := echoed.Write(back); err != nil {
			return err
		}
	}
	return ctx.Err()
}
