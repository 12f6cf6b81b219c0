//go:build unix

package folder

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
)

func withEssay(t *testing.T, h *Handler, name, line string) string {
	text := strings.Repeat(line, 5000)
	must(t, os.WriteFile(filepath.Join(h.Path, name), []byte(text), 0o600))
	return text
}

func unpacked(t *testing.T, reply *httptest.ResponseRecorder) string {
	t.Helper()
	sum, header := sha256.Sum256(reply.Body.Bytes()), reply.Header()
	if header.Get("Content-Encoding") != "gzip" || header.Get("Content-Length") != fmt.Sprint(reply.Body.Len()) ||
		!strings.Contains(header.Get("Repr-Digest"), base64.StdEncoding.EncodeToString(sum[:])) || !slices.Contains(header["Vary"], "Accept-Encoding") {
		t.Fatalf("%d bytes came with %v", reply.Body.Len(), header)
	}
	in, err := gzip.NewReader(bytes.NewReader(reply.Body.Bytes()))
	must(t, err)
	text, err := io.ReadAll(in)
	must(t, err)
	if in.Name != "" || !in.ModTime.IsZero() || in.OS != 255 {
		t.Errorf("it tells %v", in.Header)
	}
	return string(text)
}

func TestTextIsCompressedForThoseWhoAcceptIt(t *testing.T) {
	h := site(t)
	for _, line := range []string{"the first line\n", "an edited line\n"} {
		text := withEssay(t, h, "essay.txt", line)
		for accepted, packs := range map[string]bool{
			"gzip": true, "deflate, GZIP;q=0.05, br": true, "gzip; q=1.0": true, "": false, "identity": false, "gzip;q=0": false, "br, gzip;q=0.000": false,
		} {
			reply := get(h, "/essay.txt", "Accept-Encoding", accepted)
			got := reply.Body.String()
			if packs {
				got = unpacked(t, reply)
			}
			if got != text {
				t.Errorf("%q got %.20q", accepted, got)
			}
		}
	}
	if binary := withEssay(t, h, "film", "\xff\x00"); get(h, "/film", "Accept-Encoding", "gzip").Body.String() != binary {
		t.Error("a file that is no text was compressed")
	}
}

func TestNoConditionJoinsACompressedTextToThePlainOne(t *testing.T) {
	h := site(t)
	text := withEssay(t, h, "essay.txt", "a line\n")
	plain, small := get(h, "/essay.txt").Header(), get(h, "/essay.txt", "Accept-Encoding", "gzip").Header()
	for _, c := range []struct {
		fields []string
		want   string
	}{
		{[]string{"Accept-Encoding", "gzip", "Range", "bytes=9-"}, text[9:]},
		{[]string{"Accept-Encoding", "gzip", "Range", "bytes=9-", "If-Range", plain.Get("ETag")}, text[9:]},
		{[]string{"Accept-Encoding", "gzip", "Range", "bytes=9-", "If-Range", small.Get("ETag")}, text},
		{[]string{"Range", "bytes=9-", "If-Range", small.Get("Last-Modified")}, text},
		{[]string{"If-None-Match", small.Get("ETag")}, text},
		{[]string{"Accept-Encoding", "gzip", "If-None-Match", small.Get("ETag")}, ""},
	} {
		if reply := get(h, "/essay.txt", c.fields...); reply.Body.String() != c.want || reply.Header().Get("Content-Encoding") != "" {
			t.Errorf("%q got %d, with %d bytes", c.fields, reply.Code, reply.Body.Len())
		}
	}
}

func TestSlowReadersHoldNoMoreThanTheRoomForCompressedTexts(t *testing.T) {
	var texts packedTexts
	third := func() *packedText { return &packedText{body: body{bytes: make([]byte, packedRoom/3)}} }
	first, second := texts.hold("a", third()), texts.hold("b", third())
	if texts.hold("c", third()) != nil {
		t.Fatal("there was room for three")
	}
	texts.release(first)
	if texts.hold("c", third()) == nil || texts.hold("a", nil) != nil || texts.hold("b", nil) != second {
		t.Error("the text that nobody reads has not made room")
	}
}

func TestABrowserAsksForEveryFileEachTime(t *testing.T) {
	h := site(t)
	for _, name := range []string{"a.html", "a.md", "a.pdf", "a.json", "a.css", "a.js", "a.woff2", "a.ico"} {
		must(t, os.WriteFile(filepath.Join(h.Path, name), nil, 0o600))
		if got := get(h, "/"+name).Header().Get("Cache-Control"); got != "no-cache" {
			t.Errorf("%s has %q", name, got)
		}
	}
}

// Otherwise no holder could finish another's answer.
func TestATextIsCompressedToTheSameBytesEachTime(t *testing.T) {
	source, err := os.ReadFile("types.go")
	must(t, err)
	var first string
	for i := range 4 {
		h := site(t)
		h.TagKey = []byte(h.Path) // so that nothing is remembered
		must(t, os.WriteFile(filepath.Join(h.Path, "essay.txt"), bytes.Repeat(source, 20), 0o600))
		must(t, os.WriteFile(filepath.Join(h.Path, "other.txt"), source[100*i:], 0o600))
		unpacked(t, get(h, "/other.txt", "Accept-Encoding", "gzip"))
		got := get(h, "/essay.txt", "Accept-Encoding", "gzip").Body.String()
		first = cmp.Or(first, got)
		if got != first || len(got) > len(source) {
			t.Errorf("it has %d bytes, and had %d others", len(got), len(first))
		}
	}
}

func TestLongTextsAndOldEncodingsAreCompressed(t *testing.T) {
	long.Test(t)
	h := site(t)
	for name, line := range map[string]string{"old.txt": "caf\xe9\n", "wide.txt": "a\x00\n\x00", "book.txt": strings.Repeat("word ", 200)} {
		if text := withEssay(t, h, name, line); unpacked(t, get(h, "/"+name, "Accept-Encoding", "gzip")) != text {
			t.Errorf("%s has changed", name)
		} else if kept := gzipped.hold(string(h.tag(sha256.Sum256([]byte(text)))), nil); len(text) > mostShared && kept != nil {
			t.Errorf("the next reader of %s could tell that it has been read", name)
		} else if kept != nil {
			gzipped.release(kept)
		}
	}
}

func TestAReaderWhoCanUseNothingElseGetsTheSameCompressedTextFromABusyRouter(t *testing.T) {
	long.Test(t)
	h := site(t)
	text := withEssay(t, h, "corpus.txt", strings.Repeat("a long line, ", mostShared/5000/10))
	calm := get(h, "/corpus.txt", "Accept-Encoding", "gzip")
	must(t, longTexts.Acquire(t.Context(), 2*mostPacked))
	defer longTexts.Release(2 * mostPacked)
	if coding := get(h, "/corpus.txt", "Accept-Encoding", "gzip").Header().Get("Content-Encoding"); coding != "" {
		t.Fatalf("the router is not busy, since a new reader gets %s", coding)
	}
	busy := get(h, "/corpus.txt", "Accept-Encoding", "gzip, identity;q=0")
	if unpacked(t, busy) != text || !reflect.DeepEqual(busy.Header(), calm.Header()) {
		t.Errorf("the head is %v, and was %v", busy.Header(), calm.Header())
	}
}
