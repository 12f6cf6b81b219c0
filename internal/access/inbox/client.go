package inbox

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"lanternwick.org/wick/internal/stream/relay"
)

// A Dial opens a connection to an inbox, or to a follower's spool.
type Dial func(context.Context) (net.Conn, error)

var errSilent = errors.New("the other side has fallen silent")

// A client makes requests that say nothing of this machine, and ends them once no byte has moved for silenceLimit.
type client struct {
	ctx       context.Context
	transport *http.Transport
	moved     func()
}

// newClient calls moved whenever bytes do.
func newClient(ctx context.Context, dial Dial, moved func()) (_ client, done func()) {
	asked := ctx
	ctx, cancel := context.WithCancelCause(ctx)
	watchdog := time.AfterFunc(silenceLimit, func() { cancel(errSilent) })
	transport := &http.Transport{
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			conn, err := dial(ctx)
			if err != nil {
				return nil, err
			}
			return abandonable{conn, asked}, nil
		},
		DisableCompression: true, MaxResponseHeaderBytes: maxAnswer, MaxIdleConnsPerHost: atOnce,
	}
	return client{ctx, transport, func() { watchdog.Reset(silenceLimit); moved() }}, func() {
		cancel(nil)
		watchdog.Stop()
		transport.CloseIdleConnections()
	}
}

// do gives the answer to read, and then closes it. body and header may be nil.
func (c client) do(method, path string, header http.Header, body io.Reader, read func(*http.Response, io.Reader) error) error {
	if body != nil {
		body = watched{body, c.moved}
	}
	request, err := http.NewRequestWithContext(c.ctx, method, "http://inbox"+path, body)
	if err != nil {
		return err
	}
	if header != nil {
		request.Header = header
	}
	request.Header["User-Agent"] = nil
	answer, err := c.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	c.moved()
	return read(answer, watched{answer.Body, c.moved})
}

type watched struct {
	from  io.Reader
	moved func()
}

func (w watched) Read(p []byte) (int, error) {
	defer w.moved()
	return w.from.Read(p)
}

// An abandonable connection is reset once its caller has given up. After an orderly close, all that was written would still be sent.
type abandonable struct {
	net.Conn
	asked context.Context
}

func (c abandonable) Close() error {
	if c.asked.Err() != nil {
		relay.Abort(c.Conn)
		return nil
	}
	return c.Conn.Close()
}
