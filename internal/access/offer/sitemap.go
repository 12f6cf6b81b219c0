package offer

import (
	"context"
	"encoding/xml"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strings"
)

const (
	// SitemapPath is where a program lists its pages, in the format of sitemaps.org.
	SitemapPath = "/sitemap.xml"

	longestSitemap = 8 << 20
	mostSitemaps   = 64 // that an index leads to
)

type sitemap struct {
	Pages    []string `xml:"url>loc"`
	Sitemaps []string `xml:"sitemap>loc"`
}

// sitemap gives a program's front page, and those that it lists. Only their paths count, so nothing but the program is asked.
func (s *Service) sitemap(ctx context.Context) iter.Seq2[string, int64] {
	return func(yield func(string, int64) bool) {
		top := s.readSitemap(ctx, SitemapPath)
		pages := append([]string{"/"}, top.Pages...)
		for _, other := range top.Sitemaps[:min(len(top.Sitemaps), mostSitemaps)] {
			if len(pages) < MostPaths {
				pages = append(pages, s.readSitemap(ctx, pathOf(other)).Pages...)
			}
		}
		seen := map[string]bool{}
		for _, page := range pages {
			if path := pathOf(page); !seen[path] {
				if seen[path] = true; !yield(path, 0) {
					return
				}
			}
		}
	}
}

func (s *Service) readSitemap(ctx context.Context, path string) (m sitemap) {
	s.get(ctx, path, http.Header{}, func(answer *http.Response) {
		_ = xml.NewDecoder(io.LimitReader(answer.Body, longestSitemap)).Decode(&m) // what came before a mistake is kept
	})
	return m
}

// pathOf returns that of the front page for an address that has none.
func pathOf(address string) string {
	u, err := url.Parse(strings.TrimSpace(address))
	if err != nil || !strings.HasPrefix(u.RequestURI(), "/") {
		return "/"
	}
	return u.RequestURI()
}
