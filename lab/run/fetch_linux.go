package run

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/site"
	"lanternwick.org/wick/lab/workload"
)

const (
	// A reader tries again only after an error, never because an answer is slow.
	retryPause = 250 * time.Millisecond
	readBytes  = 32 << 10
)

var errWrongBytes = errors.New("wrong bytes")

// reader makes one fetch through a router's SOCKS proxy.
type reader struct {
	workload.Fetch
	transport *http.Transport
	host      string
	start     time.Time
	progress  time.Time // of the last new byte
	received  func(bytes int)
	result    record.Fetch
}

func newReader(f workload.Fetch, start time.Time, proxy, host string, received func(int)) *reader {
	return &reader{
		Fetch: f, host: host, start: start, progress: start, received: received,
		// Prose is asked for as a browser would, so that whatever compresses it on the way counts.
		transport: &http.Transport{Proxy: http.ProxyURL(&url.URL{Scheme: "socks5h", Host: proxy}), DisableKeepAlives: true, DisableCompression: !f.Text},
		result:    record.Fetch{ID: f.ID, Wait: record.Never, FirstByte: record.Never, Router: -1, Late: workload.ToMillis(time.Since(start))},
	}
}

func (r *reader) fetch(ctx context.Context, deadline time.Duration) record.Fetch {
	ctx, cancel := context.WithDeadline(ctx, r.start.Add(deadline))
	defer cancel()
	defer r.transport.CloseIdleConnections() // also ends a dial that is still waiting
	for ctx.Err() == nil && !r.result.WrongBytes {
		r.result.Attempts++
		err := r.attempt(ctx)
		if err == nil {
			r.result.Wait = workload.ToMillis(r.progress.Sub(r.start))
			return r.result
		}
		r.result.WrongBytes = errors.Is(err, errWrongBytes)
		if ctx.Err() == nil || r.result.Error == "" {
			// Only the cause is kept: addresses would make every error unique.
			causes := strings.Split(err.Error(), ": ")
			r.result.Error = causes[len(causes)-1]
		}
		_ = sleepUntil(ctx, time.Now().Add(retryPause))
	}
	r.noteProgress()
	return r.result
}

func (r *reader) attempt(ctx context.Context) error {
	request, err := site.Request(r.Fetch, r.host)
	if err != nil {
		return err
	}
	response, err := r.transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	router, err := strconv.Atoi(response.Header.Get(routerHeader))
	if err != nil || response.ContentLength != int64(r.Bytes) && !response.Uncompressed {
		return errWrongBytes
	}
	r.result.Router = router
	return r.compare(response.Body)
}

func (r *reader) compare(body io.Reader) error {
	expected := site.Body(r.Fetch)
	got, want := make([]byte, readBytes), make([]byte, readBytes)
	for offset := 0; ; {
		n, err := body.Read(got)
		_, _ = expected.Read(want[:n]) // never fails
		if offset+n > r.Bytes || !bytes.Equal(got[:n], want[:n]) {
			return errWrongBytes
		}
		if offset += n; offset > r.result.Received {
			r.received(offset - r.result.Received)
			r.result.Received = offset
			r.noteProgress()
			if r.result.FirstByte == record.Never {
				r.result.FirstByte = workload.ToMillis(r.progress.Sub(r.start))
			}
		}
		if errors.Is(err, io.EOF) && offset == r.Bytes {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (r *reader) noteProgress() {
	now := time.Now()
	if stall := workload.ToMillis(now.Sub(r.progress)); stall > r.result.Stall {
		r.result.Stall, r.result.StallEnd = stall, workload.ToMillis(now.Sub(r.start))
	}
	r.progress = now
}
