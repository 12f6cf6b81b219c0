// Package site says what the lab's web services serve, alike in real runs and simulated ones:
// the path of each document, and every byte of it.
package site

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"strings"

	"lanternwick.org/wick/lab/workload"
)

const (
	// FirstPort is the port of a block's first service. The others follow it.
	FirstPort = 80
	// NoFetch is the ID of a request for a document that no reader has made, as when a router fills its depot.
	NoFetch = math.MinInt32

	uniquePath = "/fetch/%d/bytes/%d"
	sharedPath = "/document/%d/bytes/%d"
	textSuffix = ".txt"
	// fetchField tells a service which fetch wants a document that all readers ask for by one path.
	// A field that browsers do not send might hold a credential, and would keep the request out of the hello.
	fetchField, fetchPrefix = "User-Agent", "wick-lab-fetch/"
)

// Path returns the path of a fetch's document.
func Path(f workload.Fetch) string {
	path := fmt.Sprintf(uniquePath, f.ID, f.Bytes)
	if f.Document > 0 {
		path = fmt.Sprintf(sharedPath, f.Document, f.Bytes)
	}
	if f.Text {
		path += textSuffix
	}
	return path
}

// Request returns the request that makes a fetch.
func Request(f workload.Fetch, host string) (*http.Request, error) {
	path, header := Path(f), http.Header{}
	if f.Document > 0 {
		header.Set(fetchField, fetchPrefix+strconv.Itoa(f.ID))
	}
	request, err := http.NewRequest(http.MethodGet, "http://"+net.JoinHostPort(host, strconv.Itoa(FirstPort+f.Service))+path, nil)
	if err == nil {
		request.Header = header
	}
	return request, err
}

// Asked returns as much of a fetch as Body needs. The block and the service are those that the request has reached.
func Asked(request *http.Request, block, service int) (f workload.Fetch, err error) {
	path, text := strings.CutSuffix(request.URL.Path, textSuffix)
	f = workload.Fetch{Block: block, Service: service, Text: text}
	if id, shared := strings.CutPrefix(request.Header.Get(fetchField), fetchPrefix); shared {
		_, err = fmt.Sscanf(id+path, "%d"+sharedPath, &f.ID, &f.Document, &f.Bytes)
	} else if strings.HasPrefix(path, "/document/") {
		f.ID = NoFetch
		_, err = fmt.Sscanf(path, sharedPath, &f.Document, &f.Bytes)
	} else {
		_, err = fmt.Sscanf(path, uniquePath, &f.ID, &f.Bytes)
	}
	return f, err
}

// Sitemap lists those of a block's documents that one of its services has.
func Sitemap(documents []workload.Fetch, service int) []byte {
	text := []byte("<urlset>")
	for _, f := range documents {
		if f.Service == service {
			text = fmt.Appendf(text, "<url><loc>%s</loc></url>", Path(f))
		}
	}
	return append(text, "</urlset>"...)
}

// ContentType returns the type that a fetch's body is served as.
func ContentType(f workload.Fetch) string {
	if f.Text {
		return "text/plain; charset=utf-8"
	}
	return "application/octet-stream"
}

// Body returns the endless content whose start answers a fetch. Each Read fills its buffer.
// Two fetches get the same bytes only if they are for the same document.
func Body(f workload.Fetch) io.Reader {
	name := []int{f.Block, f.Service, f.ID, 0}
	if f.Document > 0 {
		name[2], name[3] = f.Document, f.Bytes
	}
	var seed [32]byte
	for i, n := range name {
		binary.BigEndian.PutUint64(seed[8*i:], uint64(n))
	}
	if f.Text {
		seed[0] = 't'
		return &prose{random: rand.NewChaCha8(seed)}
	}
	return rand.NewChaCha8(seed)
}
