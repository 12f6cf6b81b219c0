package play

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/net/proxy"

	"lanternwick.org/wick/audit/record"
)

const (
	// drainLimit is how long clients go on after the plan: a repair, and the longest echo.
	drainLimit = 45 * time.Second
	// An echo sends this much at a time, so that it lasts through faults.
	echoPiece = 4 << 10
	echoGap   = 150 * time.Millisecond
)

// giveUpAt returns when a client that began at some time stops. On a slow machine a step can
// start one after the plan's end, and it must still be given the time that wick is allowed.
func (m *machine) giveUpAt(begin record.Time) record.Time {
	return max(begin, m.zero+m.plan.Length) + drainLimit
}

// client makes one request, with no retry.
type client struct {
	*router
	record.Request
	typed string // the link
	conn  *net.TCPConn
	// patience ends the request.
	patience *time.Timer
}

// Dial is for the SOCKS library, which would otherwise keep the connection to itself.
func (c *client) Dial(_, _ string) (net.Conn, error) { return c.conn, nil }

func (c *client) run(ctx context.Context) error {
	if c.Kind == record.Datagrams {
		return c.runDatagrams(ctx)
	}
	in, hangUp, err := c.dialProxy(ctx)
	if err != nil {
		return err
	}
	defer hangUp()
	if err := c.connect(in); err != nil {
		return err
	}
	if c.KeptAlive {
		if err := c.fetchFirstPage(ctx, in); err != nil {
			return err
		}
	}
	if c.KeptAlive && c.Via == "http" { // the HTTP proxy takes one request on a connection, and gives each its own session
		if in, hangUp, err = c.dialProxy(ctx); err != nil {
			return err
		}
		defer hangUp()
	}
	request := c.message()
	sent := make(chan error, 1)
	go func() { sent <- c.send(ctx, request) }()
	response, err := readResponse(in, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := c.answeredBy([]byte(response.Header.Get(serviceHeader))); err != nil {
		return err
	}
	if c.Rate > 0 {
		return c.readSlowly(response.Body, sent)
	}
	c.Body = record.Consume(c.timed(response.Body))
	// Linux reports a reset once. If a write was told, a read sees an orderly end.
	if err := <-sent; errors.Is(err, syscall.ECONNRESET) && c.Early != record.Refuses {
		return err
	}
	if c.Early == record.Accepts {
		_ = c.conn.SetLinger(-1) // nothing says that the upload has arrived, so a reset could overtake it
	}
	return nil
}

func (c *client) dialProxy(ctx context.Context) (in *bufio.Reader, hangUp func(), err error) {
	conn, err := net.Dial("tcp", c.proxy())
	if err != nil {
		return nil, nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })
	c.conn = conn.(*net.TCPConn)
	_ = c.conn.SetLinger(0) // giving up must not look like finishing
	return bufio.NewReader(conn), func() { stop(); _ = conn.Close() }, nil
}

func (c *client) fetchFirstPage(ctx context.Context, in *bufio.Reader) error {
	request, _ := http.NewRequest(http.MethodGet, "http://"+c.typed+firstPage, nil) // a host name parses
	if err := c.send(ctx, request); err != nil {
		return err
	}
	response, err := readResponse(in, request)
	if err != nil {
		return err
	}
	return response.Body.Close() // which reads it all
}

// connect takes one of the three ways through the proxy.
func (c *client) connect(in *bufio.Reader) error {
	ways := []string{"socks", "connect", "http"}
	if c.Kind == record.Echo {
		ways = ways[:2]
	} else if c.Visit != "" { // a visit keeps to one way
		ways = [][]string{{"socks"}, {"http"}}[c.Visit[0]%2]
	}
	target := net.JoinHostPort(c.typed, strconv.Itoa(servicePort))
	switch c.Via = ways[rand.N(len(ways))]; c.Via {
	case "socks":
		var visit *proxy.Auth
		if c.Visit != "" {
			visit = &proxy.Auth{User: c.Visit, Password: c.Visit}
		}
		socks, err := proxy.SOCKS5("tcp", c.proxy(), visit, c)
		if err == nil {
			_, err = socks.Dial("tcp", target)
		}
		return err
	case "connect":
		fmt.Fprintf(c.conn, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", target)
		_, err := readResponse(in, &http.Request{Method: http.MethodConnect}) //nolint:bodyclose // the body is the connection
		return err
	}
	return nil
}

func (c *client) message() *http.Request {
	request, _ := http.NewRequest(http.MethodGet, "http://"+c.typed+c.Path(), nil) // a host name parses
	request.Header.Set(orderHeader, string(asJSON(c.Order)))
	if c.Visit != "" && c.Via == "http" {
		request.Header.Set("Wick-Visit", c.Visit)
	}
	if c.Cookie {
		request.Header.Set("Cookie", "visit="+c.Visit)
	}
	switch c.Kind {
	case record.Upload:
		request.Method, request.Body, request.ContentLength = http.MethodPost, io.NopCloser(c.Payload()), int64(c.Size)
		if c.Early == record.Accepts { // so that most of it follows the answer
			request.Body = io.NopCloser(paced(c.Payload(), c.Size))
		}
	case record.Echo:
		request.Method = http.MethodPut
	}
	return request
}

func readResponse(in *bufio.Reader, request *http.Request) (*http.Response, error) {
	response, err := http.ReadResponse(in, request)
	if err == nil && response.StatusCode != http.StatusOK {
		cause, _ := bufio.NewReader(response.Body).ReadString('\n') // the status is the error
		return nil, fmt.Errorf("the proxy says %s: %s", response.Status, strings.TrimSpace(cause))
	}
	return response, err
}

func (c *client) answeredBy(service []byte) error {
	c.Answered, c.By = c.clock.now(), &record.Service{}
	c.noteHeard(c.ID)
	return json.Unmarshal(service, c.By)
}

func (c *client) send(ctx context.Context, request *http.Request) error {
	if c.Via == "http" {
		return request.WriteProxy(c.conn)
	}
	if err := request.Write(c.conn); err != nil || request.Method != http.MethodPut {
		return err
	}
	payload := c.Payload()
	if c.Rate > 0 {
		_, err := io.Copy(c.conn, payload)
		return err
	}
	for left := c.Size; left > 0 && sleep(ctx, echoGap); left -= echoPiece {
		if _, err := io.CopyN(c.conn, payload, int64(min(left, echoPiece))); err != nil {
			return err
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return c.conn.CloseWrite()
}
