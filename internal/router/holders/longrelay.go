package holders

import (
	"bufio"
	"context"
	"io"
	"net/http"

	"lanternwick.org/wick/internal/member/home"
)

// Links send short transfers first, so a meeting that carried megabytes would wait behind every download, and its news with it.

// longHead is how much of a long relay travels within the meeting. An answer waits only for that before it begins.
const longHead = 32 << 10

// A longRelay reads a part of a file in one way after another, each from where the last has ended.
type longRelay struct {
	io.Reader
	at, end int64
	ways    []func(from int64) io.Reader
	stop    func() // ends them all
}

func (r *longRelay) Close() error {
	r.stop()
	return nil
}

func (r *longRelay) Read(p []byte) (int, error) {
	for r.at < r.end {
		n, err := r.Reader.Read(p[:min(int64(len(p)), r.end-r.at)])
		r.at += int64(n)
		if n > 0 || err == nil {
			return n, nil
		} else if len(r.ways) == 0 {
			return 0, err
		}
		r.Reader, r.ways = r.ways[0](r.at), r.ways[1:]
	}
	return 0, io.EOF
}

// fetch gets a part from a holder on a connection of its own. It gives nothing if that fails.
func (p *Part) fetch(ctx context.Context, key home.Key, url string) io.Reader {
	dialling, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	conn, err := p.dialFiles(dialling, key, p.id.Port)
	if err != nil {
		return http.NoBody
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	_, _ = io.WriteString(conn, "GET "+url+" HTTP/1.1\r\nHost: wick\r\n\r\n") // the reply tells of a failure
	reply, err := http.ReadResponse(bufio.NewReader(patient{conn}), nil)      //nolint:bodyclose // its connection is closed
	if err != nil || reply.StatusCode != http.StatusOK {
		return http.NoBody
	}
	return reply.Body
}
