package play

import (
	"errors"
	"io"
	"syscall"
	"time"

	"lanternwick.org/wick/audit/record"
)

// pacedRate is the bytes a second of a paced answer.
const pacedRate = 200_000

var errLeft = errors.New("the client left")

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// paced reads a tenth of a second's worth at a time.
func paced(from io.Reader, rate int) io.Reader {
	due := time.Now()
	return readerFunc(func(p []byte) (int, error) {
		time.Sleep(time.Until(due))
		n, err := from.Read(p[:min(len(p), rate/10)])
		due = due.Add(time.Duration(n) * time.Second / time.Duration(rate))
		return n, err
	})
}

// maxOvertime is how long a download may go on after its client would have left.
const maxOvertime = 5 * time.Minute

// awaited puts off the end of a download's patience while its bytes still come, or that end would count as a break.
func (m *machine) awaited(answer io.Reader, begin record.Time, patience *time.Timer) io.Reader {
	return readerFunc(func(p []byte) (int, error) {
		n, err := answer.Read(p)
		if left := m.giveUpAt(begin) - m.clock.now(); n > 0 && left < calm && left > -maxOvertime {
			patience.Reset(calm)
		}
		return n, err
	})
}

// timed notes the longest wait for more of an answer.
func (c *client) timed(answer io.Reader) io.Reader {
	if c.Kind == record.Download {
		answer = c.awaited(answer, c.Begin, c.patience)
	}
	return readerFunc(func(p []byte) (int, error) {
		from := c.clock.now()
		n, err := answer.Read(p)
		if until := c.clock.now(); until-from > c.Silence.Until-c.Silence.From {
			c.Silence = record.Span{From: from, Until: until}
		}
		if n > 0 {
			c.Heard = c.clock.now()
		}
		return n, err
	})
}

// until has the client leave at a time.
func (c *client) until(at record.Time, from io.Reader) io.Reader {
	return readerFunc(func(p []byte) (int, error) {
		if c.clock.now() > at {
			return 0, errLeft
		}
		return from.Read(p)
	})
}

// readSlowly reads until the plan ends. A reset may by then be waiting behind
// bytes in the socket, or have been told to the writer.
func (c *client) readSlowly(answer io.Reader, sent <-chan error) error {
	c.Body = record.Consume(c.until(c.zero+c.plan.Length, paced(c.timed(answer), c.Rate)))
	defer c.conn.Close() // before the answer's own Close, which would read it all
	if c.Error != errLeft.Error() {
		return nil
	}
	err := c.pendingError()
	if err == nil && len(sent) > 0 {
		err = <-sent
	}
	c.Left = err == nil
	return err
}

func (c *client) pendingError() error {
	raw, err := c.conn.SyscallConn()
	if err != nil {
		return err
	}
	var code int
	failed := raw.Control(func(fd uintptr) { code, err = syscall.GetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_ERROR) })
	if code != 0 {
		return syscall.Errno(code)
	}
	return errors.Join(failed, err)
}
