package holders

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
)

// relayWait is how long a request waits for a file that the holders which are there have refused. They may have replaced it, which they will soon tell.
const relayWait = 5 * time.Second

// Relay returns bytes that this holder lacks, from the first other holder that has them.
func (p *Part) Relay(ctx context.Context, file filelist.Entry, from, size int64) (io.ReadCloser, error) {
	path := edition.Path{Folder: folderAt(p.id.Port), Name: file.Name}
	replaced := func() bool {
		now, _ := p.view().Answer(path)
		return !now.IsFile() || now.Sum != file.Sum || p.hasCopied(file)
	}
	for began := time.Now(); ; {
		bytes, asked := p.askUnless(ctx, file, from, size, func() bool { return from == 0 && replaced() })
		switch {
		case bytes != nil:
			return bytes, nil
		case from == 0 && asked && p.await(ctx, time.Second, replaced):
			return nil, folder.ErrReplaced
		case from > 0 || !asked || ctx.Err() != nil || time.Since(began) > relayWait:
			return nil, errOutOfReach
		}
	}
}

// askUnless is ask, but gives up as soon as the answer is needless. Finding a holder may take long, while one is failing or returning.
func (p *Part) askUnless(ctx context.Context, file filelist.Entry, from, size int64, needless func() bool) (io.ReadCloser, bool) {
	asking, giveUp := context.WithCancel(ctx)
	watching, answered := context.WithCancel(ctx)
	var watch sync.WaitGroup
	watch.Go(func() {
		p.onNews(watching, func() {
			if needless() {
				giveUp()
			}
		})
	})
	bytes, asked := p.ask(asking, file, from, size)
	answered()
	watch.Wait()
	if bytes == nil || asking.Err() != nil {
		giveUp()
		return nil, asked
	}
	return watchedBody{bytes, giveUp}, true
}

func (p *Part) hasCopied(file filelist.Entry) bool {
	c := p.Copy(p.id.Port)
	if c == nil {
		return false
	}
	has, _ := c.Has(file.Name)
	return has == file
}

// ask tries each holder that is there, and reports whether there was any.
func (p *Part) ask(ctx context.Context, file filelist.Entry, from, size int64) (_ io.ReadCloser, asked bool) {
	now := p.present()
	if now == nil {
		return nil, false
	}
	// The first holder's news is in the edition a moment before its meeting counts.
	asked = len(now.meetingsThat(func(m *meeting) bool { return m.withFirst && m.fresh() && m.heardAt.Load() != nil })) > 0
	for _, m := range now.met() {
		if !m.fresh() || file.Pending() && !m.withFirst { // without a hash, only the folder itself has the right bytes
			continue
		}
		// The client keeps its connections by their host.
		address := fmt.Sprintf("http://%x.%d.%d%s", m.key, p.id.Port.Port, p.id.Port.Host, filelist.ContentURL(file, from, size))
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
		if err != nil {
			return nil, false
		}
		request.Header["User-Agent"], asked = nil, true
		reply, err := p.relay.RoundTrip(request)
		if err == nil && reply.StatusCode == http.StatusOK {
			return reply.Body, true
		} else if err == nil {
			reply.Body.Close()
		}
	}
	return nil, asked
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
type watchedBody struct {
	io.ReadCloser
	end context.CancelFunc
}

func (b watchedBody) Close() error {
	defer b.end()
	return b.ReadCloser.Close()
}

func (b watchedBody) Read(p []byte) (int, error) {
	defer time.AfterFunc(silentAfter, func() { b.Close() }).Stop()
	return b.ReadCloser.Read(p)
}
