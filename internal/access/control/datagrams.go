package control

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"net"
	"sync"
)

// MaxDatagram is the largest datagram that a UDP stream carries.
const MaxDatagram = 1<<16 - 1

// Datagrams turns a UDP stream into a connection like a connected UDP socket:
// each Write is one datagram, and each Read returns one, cut to fit.
func Datagrams(stream net.Conn) net.Conn {
	return &datagramConn{Conn: stream, in: bufio.NewReaderSize(stream, 2+MaxDatagram)}
}

type datagramConn struct {
	net.Conn
	reading, writing sync.Mutex
	in               *bufio.Reader
	out              []byte // the frame being written
}

func (c *datagramConn) Read(p []byte) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	// Peeking consumes nothing, so a timeout cannot lose the framing.
	header, err := c.in.Peek(2)
	if err != nil {
		return 0, err
	}
	frame, err := c.in.Peek(2 + int(binary.BigEndian.Uint16(header)))
	if err != nil {
		return 0, err
	}
	n := copy(p, frame[2:])
	_, err = c.in.Discard(len(frame))
	return n, err
}

func (c *datagramConn) Write(p []byte) (int, error) {
	if len(p) > MaxDatagram {
		return 0, fmt.Errorf("a datagram of %d bytes is over the limit of %d", len(p), MaxDatagram)
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	// c.out starts with what a timeout left of the previous frame.
	whole := 2 + len(p)
	c.out = append(binary.BigEndian.AppendUint16(c.out, uint16(len(p))), p...)
	n, err := c.Conn.Write(c.out)
	c.out = c.out[:copy(c.out, c.out[n:])]
	if err == nil {
		return len(p), nil
	}
	if len(c.out) >= whole {
		c.out = c.out[:len(c.out)-whole]
	}
	return 0, err
}
