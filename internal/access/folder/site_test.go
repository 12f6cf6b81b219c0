//go:build unix

package folder

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
)

// A testSite relays from one other holder.
type testSite struct {
	loneSite
	follows bool
	dated   bool // its changes bear times
	other   *Handler
	earlier *edition.Holder
}

func (s *testSite) Holder() *edition.Holder {
	if !s.follows {
		return s.loneSite.Holder()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return new(s.holder)
}

func (s *testSite) Change(change func(*edition.Holder)) {
	s.loneSite.Change(func(h *edition.Holder) {
		if s.dated {
			h.SetTime(time.Now())
		}
		change(h)
	})
}

func (s *testSite) Followed() bool { return s.other != nil }

func (s *testSite) CatchUp(context.Context) bool { return s.other != nil }

func (s *testSite) Offered() *edition.Holder { return cmp.Or(s.earlier, s.Holder()) }

func (s *testSite) Relay(_ context.Context, e filelist.Entry, from, size int64) (io.ReadCloser, error) {
	if s.other == nil {
		return nil, errAlone
	}
	if reply := asHolder(s.other, filelist.ContentURL(e, from, size)); reply.Code == http.StatusOK {
		return io.NopCloser(reply.Body), nil
	}
	return nil, fs.ErrNotExist
}

func siteOf(h *Handler) *testSite { return h.Site.(*testSite) } //nolint:forcetypeassert // the tests make no other

func asHolder(h *Handler, url string, headers ...string) *httptest.ResponseRecorder {
	return ask(h.ServeHolder, url, headers...)
}

func ask(serve http.HandlerFunc, url string, headers ...string) *httptest.ResponseRecorder {
	request, reply := httptest.NewRequest(http.MethodGet, url, nil), httptest.NewRecorder()
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	serve(reply, request)
	return reply
}

// A testCopy keeps each content under its hash.
type testCopy struct {
	folder    string
	rechecked sync.Map
}

func (c *testCopy) Open(_ string, sum filelist.Sum) (*os.File, error) {
	return os.Open(filepath.Join(c.folder, sum.String()))
}
func (c *testCopy) Recheck(name string) { c.rechecked.Store(name, true) }
func (*testCopy) Check() error          { return nil }

func copyOf(follower *Handler) *testCopy { return follower.Copy.(*testCopy) } //nolint:forcetypeassert // as above

// followerOf returns a follower that has a first holder's edition and all its bytes. Each can relay from the other.
func followerOf(t *testing.T, first *Handler) *Handler {
	t.Helper()
	follower := &Handler{
		Path: first.Path, OneFile: first.OneFile, Listed: first.Listed, TagKey: first.TagKey,
		Site: &testSite{follows: true, other: first}, Copy: &testCopy{folder: t.TempDir()},
	}
	first.watchers.Store(1)
	siteOf(first).other = follower
	follow(t, follower)
	fetchAll(t, follower)
	return follower
}

// follow has the first holder scan, and a follower merge its edition.
func follow(t *testing.T, follower *Handler) {
	t.Helper()
	s := siteOf(follower)
	scanned(t, s.other)
	s.mu.Lock()
	defer s.mu.Unlock()
	must(t, s.holder.Merge(s.other.Site.Holder().Edition().Since(s.holder.Edition().Vector())))
	s.holder.Vouch()
}

func fetchAll(t *testing.T, follower *Handler) {
	t.Helper()
	for name, c := range follower.Site.Holder().Edition().List(0) {
		if e := entryOf(name, c); c.Kind == edition.File && !e.IsWithheldFront() {
			reply := asHolder(siteOf(follower).other, filelist.ContentURL(e, 0, e.Size))
			if reply.Code != http.StatusOK || sha256.Sum256(reply.Body.Bytes()) != e.Sum {
				t.Fatalf("%s comes with status %d and %d bytes", name, reply.Code, reply.Body.Len())
			}
			must(t, os.WriteFile(filepath.Join(copyOf(follower).folder, e.Sum.String()), reply.Body.Bytes(), 0o600))
		}
	}
}

func scanned(t *testing.T, h *Handler) {
	t.Helper()
	if err := h.Scan(t.Context()); !errors.Is(err, ErrUnfinished) {
		must(t, err)
	}
}

var archived = []string{"a.txt", "b.txt", "scans/c.txt"}

func fill(t *testing.T, folder string, names ...string) {
	t.Helper()
	for _, name := range names {
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(folder, name)), 0o700))
		must(t, os.WriteFile(filepath.Join(folder, name), []byte(name), 0o600))
	}
}

// published returns a first holder that has scanned a folder with the archived files.
func published(t *testing.T, folder string) *Handler {
	t.Helper()
	fill(t, folder, archived...)
	h := &Handler{Path: folder, Listed: true, Site: &testSite{}, Private: t.TempDir(), Stop: t.Context().Done()}
	expectLoss(t, h, "")
	return h
}

// restarted has the same edition, and nothing else that was in memory.
func restarted(h *Handler) *Handler {
	site := &testSite{other: siteOf(h).other}
	site.holder = *h.Site.Holder()
	site.holder.Begin(edition.Run{byte(len(site.holder.Edition().Vector()) + 1)})
	again := &Handler{Path: h.Path, Listed: h.Listed, Allowed: h.Allowed, Site: site, Stop: h.Stop}
	if again.watchers.Store(h.watchers.Load()); site.other != nil {
		siteOf(site.other).other = again
	}
	return again
}

// expectLoss is for a folder without followers, which gives a list just if nothing is away.
func expectLoss(t *testing.T, h *Handler, cause Cause) {
	t.Helper()
	want := map[Cause]int{"": http.StatusOK, Unfilled: http.StatusTooEarly}[cause]
	if want == 0 {
		want = http.StatusServiceUnavailable
	}
	status, lost := get(h, filelist.ListPath).Code, h.Away()
	if status != want || (len(lost) > 0) != (cause != "") || cause != "" && lost[0].Cause != cause {
		t.Fatalf("the list has status %d, and the losses are %v; want %q", status, lost, cause)
	}
}

// expectEdition scans, and expects the edition to have just some names. One in doubt ends in a question mark.
func expectEdition(t *testing.T, h *Handler, want ...string) {
	t.Helper()
	scanned(t, h)
	var names []string
	for name, c := range h.Site.Holder().Edition().List(0) {
		names = append(names, name+map[edition.Kind]string{edition.Unknown: "?", edition.Unhashed: " without a hash"}[c.Kind])
	}
	if !slices.Equal(names, want) {
		t.Fatalf("the edition has %q, want %q", names, want)
	}
}

func expectStatus(t *testing.T, h *Handler, want map[string]int) {
	t.Helper()
	for path, status := range want {
		if got := get(h, path).Code; got != status {
			t.Errorf("%s has status %d, want %d", path, got, status)
		}
	}
}

func expectText(t *testing.T, h *Handler, path, want string) {
	t.Helper()
	if reply := get(h, path); reply.Code != http.StatusOK || reply.Body.String() != want {
		t.Errorf("%s gives %d %.60q, want %.60q", path, reply.Code, reply.Body, want)
	}
}
