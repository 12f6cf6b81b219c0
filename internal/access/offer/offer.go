// Package offer goes through the documents that a site leaves in its depot. It asks the site's own folders and programs
// as a visitor with no cookie would, so it gets nothing that such a visitor would not. The smallest come first.
package offer

import (
	"cmp"
	"context"
	"iter"
	"net"
	"net/http"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/depot"
	"lanternwick.org/wick/internal/web/hiding"
)

const (
	// MostPaths is more than a depot has room for.
	MostPaths = 1 << 14
	// A document whose size was not listed waits for the smaller ones if it has more than this.
	largestPage = 256 << 10
	// A service that is silent for so long loses the document.
	patience = 30 * time.Second
)

// A Service is a folder or a program that speaks HTTP.
type Service struct {
	Host string
	// Serve answers the requests on a connection, and closes that.
	Serve func(ctx context.Context, visit net.Conn)
	// List gives the escaped paths of its documents, and their sizes or 0. If it is nil, they are the front page and those in /sitemap.xml.
	List func(context.Context) iter.Seq2[string, int64]
}

type document struct {
	of   *Service
	path string
	size int64
}

func bySize(a, b document) int { return cmp.Compare(a.size, b.size) }

// Pieces gives those of all the services' documents.
func Pieces(ctx context.Context, services []*Service) iter.Seq[*depot.Piece] {
	return func(yield func(*depot.Piece) bool) {
		for queue := list(ctx, services); len(queue) > 0 && ctx.Err() == nil; {
			d := queue[0]
			queue = queue[1:]
			size, goOn := d.read(ctx, yield)
			if !goOn {
				return
			} else if size > 0 {
				d.size = size
				at, _ := slices.BinarySearchFunc(queue, d, func(queued, d document) int { return cmp.Or(bySize(queued, d), -1) })
				queue = slices.Insert(queue, at, d)
			}
		}
	}
}

func list(ctx context.Context, services []*Service) (all []document) {
	for _, s := range services {
		paths := s.List
		if paths == nil {
			paths = s.sitemap
		}
		for path, size := range paths(ctx) {
			if size <= depot.MaxDocument {
				all = append(all, document{s, path, size})
			}
			if len(all) == 2*MostPaths {
				slices.SortStableFunc(all, bySize)
				all = all[:MostPaths]
			}
		}
	}
	slices.SortStableFunc(all, bySize)
	return all[:min(len(all), MostPaths)]
}

// read gives the pieces of what a browser gets, and then of what other programs get if that may differ.
// It returns the size of a document that is to wait instead.
func (d document) read(ctx context.Context, yield func(*depot.Piece) bool) (later int64, goOn bool) {
	for _, fields := range []http.Header{{"Accept": {"text/html,*/*"}, "Accept-Encoding": {"gzip"}}, {"Accept": {"*/*"}}} {
		goOn = true
		varies := false
		d.of.get(ctx, d.path, fields, func(answer *http.Response) {
			switch size := answer.ContentLength; {
			case size <= 0 || size > depot.MaxDocument || !hiding.IsShared(answer.Header):
			case d.size == 0 && size > largestPage:
				later = size
			default:
				varies = answer.Header.Get("Vary") != ""
				for p := range depot.Pieces(int(size), answer.Body) {
					if goOn = yield(p); !goOn {
						return
					}
				}
			}
		})
		if !varies || !goOn {
			break
		}
	}
	return later, goOn
}

// get gives take the answer to a request, if that is a success.
func (s *Service) get(ctx context.Context, path string, fields http.Header, take func(*http.Response)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+s.Host+path, nil)
	if err != nil {
		return
	}
	request.Header = fields
	fields.Set("User-Agent", "wick-depot")
	transport := &http.Transport{DisableCompression: true, DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go s.Serve(ctx, far)
		return impatient{near}, nil
	}}
	answer, err := transport.RoundTrip(request)
	if err != nil {
		return
	}
	defer answer.Body.Close()
	if answer.StatusCode == http.StatusOK {
		take(answer)
	}
}

// impatient fails a read that takes too long. Time between reads does not count, since a leg may be slow.
type impatient struct{ net.Conn }

func (c impatient) Read(p []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(patience)) // the read fails too if it is closed
	return c.Conn.Read(p)
}
