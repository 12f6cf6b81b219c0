package holders

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/member/home"
)

// Relay returns bytes that this holder lacks, from the first other holder that has them.
func (p *Part) Relay(ctx context.Context, file filelist.Entry, from, size int64) (io.ReadCloser, error) {
	now := p.present()
	if now == nil {
		return nil, errOutOfReach
	}
	for _, m := range now.met() {
		if !m.fresh() || file.Pending() && !m.withFirst { // without a hash, only the folder itself has the right bytes
			continue
		}
		// The client keeps its connections by their host.
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%x.%d.%d%s", m.key, p.id.Port.Port, p.id.Port.Host, filelist.ContentURL(file, from, size)), nil)
		if err != nil {
			return nil, err
		}
		request.Header["User-Agent"] = nil
		reply, err := p.relay.RoundTrip(request)
		if err == nil && reply.StatusCode == http.StatusOK {
			return watchedBody{reply.Body}, nil
		} else if err == nil {
			reply.Body.Close()
		}
	}
	return nil, errOutOfReach
}

func (s *Site) dialRelay(ctx context.Context, _, address string) (net.Conn, error) {
	var key []byte
	var port home.Port
	host, _, _ := strings.Cut(address, ":")
	if _, err := fmt.Sscanf(host, "%x.%d.%d", &key, &port.Port, &port.Host); err != nil {
		return nil, err
	}
	return s.dialFiles(ctx, home.Key(key), port)
}

// A watchedBody fails if its holder falls silent.
type watchedBody struct{ io.ReadCloser }

func (b watchedBody) Read(p []byte) (int, error) {
	defer time.AfterFunc(silentAfter, func() { b.Close() }).Stop()
	return b.ReadCloser.Read(p)
}
