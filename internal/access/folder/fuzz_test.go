//go:build unix

package folder

import (
	"bytes"
	"crypto/sha256"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/metadata"
)

func FuzzPart(f *testing.F) {
	h := site(f)
	f.Add("poem.txt", "2+3")
	f.Add(".env", "0+1")
	f.Add("latest", "9223372036854775807+1")
	f.Fuzz(func(t *testing.T, name, query string) {
		request, reply := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		request.URL.Path, request.URL.RawQuery = filelist.PartPrefix+name, query
		h.ServeHTTP(reply, request)
		body := reply.Body.String()
		if strings.Contains(body, secret) && !strings.Contains(name+query, secret) {
			t.Fatalf("%q?%q shows %q", name, query, body)
		}
		if p, _ := filelist.ParsePart(query); name == "poem.txt" && reply.Code == http.StatusOK && body != "0123456789"[p.From:p.From+p.Size] {
			t.Fatalf("%q gives %q", query, body)
		}
	})
}

func FuzzSavedMemory(f *testing.F) {
	var saved bytes.Buffer
	var m memory
	m.put("poem.txt", facts{Sum: filelist.Sum{1}, Traces: metadata.Traces{Author: true}})
	writeFacts(&saved, m.known)
	saved.Truncate(saved.Len() - sha256.Size)
	f.Add(saved.Bytes())
	path := site(f).Path
	f.Fuzz(func(t *testing.T, data []byte) {
		h, sum := &Handler{Path: path, Private: t.TempDir()}, sha256.Sum256(data)
		must(t, os.Mkdir(filepath.Dir(h.memoryPath()), 0o700))
		must(t, os.WriteFile(h.memoryPath(), append(bytes.Clone(data), sum[:]...), 0o600))
		h.recall()
		if body := get(h, "/poem.txt").Body.String(); body != "0123456789" {
			t.Fatalf("the file reads %q", body)
		}
	})
}
