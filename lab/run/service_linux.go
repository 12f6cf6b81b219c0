package run

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"

	"lanternwick.org/wick/internal/access/offer"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/site"
)

const routerHeader = "Lab-Router"

// service is a web server that one router publishes. What it says about itself comes from the socket
// that the router was told to connect to, never from the request.
type service struct {
	m                     *machine
	router, block, number int
}

func (s service) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if request.URL.Path == offer.SitemapPath {
		_, _ = w.Write(site.Sitemap(s.m.busy[s.block], s.number)) // the router asks again later
		return
	}
	f, err := site.Asked(request, s.block, s.number)
	if err != nil {
		http.NotFound(w, request)
		return
	}
	if f.ID != site.NoFetch {
		s.m.journal.Add(record.Delivery{At: s.m.now(), Fetch: f.ID, Block: s.block, Router: s.router})
	}
	w.Header().Set(routerHeader, strconv.Itoa(s.router))
	w.Header().Set("Content-Type", site.ContentType(f))
	w.Header().Set("Content-Length", strconv.Itoa(f.Bytes))
	// Hiding ReadFrom makes the head and the body leave together. A failed write is the reader's to report.
	_, _ = io.CopyN(struct{ io.Writer }{w}, site.Body(f), int64(f.Bytes))
}

// servicesOf starts the router's servers for a block, once. They run until ctx ends.
func (r *router) servicesOf(ctx context.Context, block int) ([]home.Service, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for number := len(r.services[block]); number < r.m.w.Blocks[block].Services; number++ {
		listener, err := net.Listen("tcp4", "127.0.0.1:0")
		if err != nil {
			return nil, fmt.Errorf("%w (each service needs an open file: see ulimit -Hn)", err)
		}
		server := &http.Server{Handler: service{r.m, r.id, block, number}}
		context.AfterFunc(ctx, func() { server.Close() })
		go func() { _ = server.Serve(listener) }() // ends only by Close
		r.services[block] = append(r.services[block], home.Service{Port: uint16(site.FirstPort + number), Target: listener.Addr().String(), HTTP: true}.Lifting(home.LocalVisitors))
	}
	return r.services[block], nil
}

func (m *machine) isBusy(block int) bool {
	_, busy := m.busy[block]
	return busy
}
