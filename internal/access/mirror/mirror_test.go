//go:build unix

package mirror

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/web/server"
)

type files = map[string]string

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func write(t testing.TB, top string, content files) {
	for name, text := range content {
		name = filepath.Join(top, name)
		must(t, os.MkdirAll(filepath.Dir(name), 0o700))
		must(t, os.WriteFile(name, []byte(text), 0o600))
	}
}

// read returns all files but the mirror's own.
func read(t testing.TB, top string) files {
	found := files{}
	must(t, filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error {
		if name, _ := filepath.Rel(top, path); filepath.Base(name) == ownFolder {
			return fs.SkipDir
		} else if err == nil && entry.Type().IsRegular() {
			data, _ := os.ReadFile(path)
			found[name] = string(data)
		}
		return err
	}))
	return found
}

func noise(seed byte, size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

// A scene is a published folder and a copy of it.
type scene struct {
	*testing.T
	site *folder.Handler
	copy string
	dial func() (net.Conn, error)
	// meddle may answer a request in the site's place.
	meddle atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
	// budget is how many bytes each connection carries before it breaks.
	budget func() int64
}

func newScene(t *testing.T, content files) *scene {
	s := newPipedScene(t, content)
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	s.dial = func() (net.Conn, error) { return net.Dial("tcp", server.Listener.Addr().String()) }
	return s
}

// newPipedScene has no sockets, so it can play in virtual time, where a busy machine uses up no patience.
func newPipedScene(t *testing.T, content files) *scene {
	s := &scene{T: t, site: &folder.Handler{Path: t.TempDir(), Listed: true}, copy: filepath.Join(t.TempDir(), "copy")}
	s.site.Stop = t.Context().Done()
	write(t, s.site.Path, content)
	s.dial = func() (net.Conn, error) {
		ours, theirs := net.Pipe()
		go server.ServeHTTP(t.Context(), theirs, s)
		return ours, nil
	}
	return s
}

func (s *scene) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if meddle := s.meddle.Load(); meddle == nil || !(*meddle)(w, r) {
		s.site.ServeHTTP(w, r)
	}
}

// intercept also has the site send no file with its list, so that each is asked for.
func (s *scene) intercept(meddle func(http.ResponseWriter, *http.Request) bool) {
	s.meddle.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		r.URL.RawQuery = strings.TrimPrefix(r.URL.RawQuery, filelist.FirstQuery)
		return meddle(w, r)
	}))
}

type breaking struct {
	net.Conn
	left io.Reader
}

func (b breaking) Read(p []byte) (int, error) { return b.left.Read(p) }

// mirror is a new one each time, as each command is.
func (s *scene) mirror() *Mirror {
	return &Mirror{Copy: Copy{Folder: s.copy, Site: "site", poll: 5 * time.Millisecond}, Dial: func(context.Context) (net.Conn, error) {
		conn, err := s.dial()
		if err != nil || s.budget == nil {
			return conn, err
		}
		return breaking{conn, io.LimitReader(conn, s.budget())}, nil
	}}
}

func (s *scene) sync(m *Mirror) Result {
	s.Helper()
	result, err := m.Sync(s.Context())
	must(s, err)
	return result
}

func (s *scene) expect(want files) {
	s.Helper()
	if got := read(s, s.copy); !maps.Equal(got, want) {
		s.Fatalf("the copy has %.20q, not %.20q", got, want)
	}
}

func TestOnlyWhatChangedIsFetched(t *testing.T) {
	long.Test(t)
	film := noise(1, 2*laneAhead+5)
	s := newScene(t, files{"index.html": "front", "a.md": "# a", "d/film": film, "d/e/empty": "", "twin": "# a", "odd %41?#+\n": "odd"})
	must(t, os.Mkdir(filepath.Join(s.site.Path, "hollow"), 0o700))
	if got := s.sync(s.mirror()); got.Fetched != 6 || got.Received != int64(len(film))+11 {
		t.Errorf("at first: %+v", got)
	}
	s.expect(read(t, s.site.Path))
	_, err := os.ReadDir(filepath.Join(s.copy, "hollow"))
	must(t, err)
	if got := s.sync(s.mirror()); got.Fetched != 0 || got.Files != 6 {
		t.Errorf("with no change: %+v", got)
	}

	write(t, s.site.Path, files{"a.md": "# b"})
	must(t, os.Rename(filepath.Join(s.site.Path, "d"), filepath.Join(s.site.Path, "moved")))
	if got := s.sync(s.mirror()); got.Received != 3 || !slices.Equal(got.Dropped, []string{"d/e/empty", "d/film"}) || got.SetAside != nil {
		t.Errorf("after a change and a move: %+v", got)
	}
	kept := read(t, s.site.Path)
	kept["d/film"], kept["d/e/empty"] = film, ""
	s.expect(kept)

	m := s.mirror()
	m.Delete = true
	if s.sync(m).Removed != 2 {
		t.Error("two files should have gone")
	}
	s.expect(read(t, s.site.Path))
	if left, _ := os.ReadDir(filepath.Join(s.copy, partsFolder)); len(left) > 0 {
		t.Errorf("left over: %v", left)
	}
}

func TestTheMembersWorkIsNeverLost(t *testing.T) {
	s := newScene(t, files{"edited": "1", "dropped": "2", "becomes a folder": "3"})
	write(t, s.copy, files{"mine": "own", "edited": "there before"})
	m := s.mirror()
	m.Delete = true
	s.sync(m)
	write(t, s.copy, files{"edited": "x", "dropped": "y", "new/in the way": "z"})
	must(t, errors.Join(os.Remove(filepath.Join(s.site.Path, "dropped")), os.Remove(filepath.Join(s.site.Path, "becomes a folder"))))
	write(t, s.site.Path, files{"becomes a folder/a": "4", "new": "5"})
	if got := s.sync(m).SetAside; len(got) != 3 || len(m.Changed()) != 4 {
		t.Errorf("set aside: %q of %q", got, m.Changed())
	}
	s.expect(files{"mine": "own", "edited": "1", "becomes a folder/a": "4", "new": "5"})
	want := files{"1/edited": "there before", "2/edited": "x", "2/dropped": "y", "2/new/in the way": "z"}
	if got := read(t, filepath.Join(s.copy, ChangedFolder)); !maps.Equal(got, want) {
		t.Errorf("aside are %q", got)
	}

	// Another site's link was pasted by mistake.
	other := newScene(t, files{"edited": "other"})
	other.copy = s.copy
	m = other.mirror()
	m.Site, m.Delete = "other", true
	if len(other.sync(m).SetAside) != 1 {
		t.Error("the first site's file was overwritten")
	}
	s.expect(files{"mine": "own", "edited": "other", "becomes a folder/a": "4", "new": "5"})
}

func TestNothingIsFetchedTwiceThroughBreaksAndRestarts(t *testing.T) {
	long.Test(t)
	content := files{"film": noise(1, 3*partSize+77)}
	for i := range 50 {
		content[fmt.Sprint(i)] = noise(byte(i+2), i*3000)
	}
	s := newScene(t, content)
	var dials atomic.Int64
	s.budget = func() int64 { return 70_000 + dials.Add(1)*7919%200_000 }
	var received int64
	for runs := 1; ; runs++ {
		ctx, stop := context.WithCancel(t.Context())
		m, last := s.mirror(), dials.Load()+3
		dial := m.Dial
		m.Dial = func(ctx context.Context) (net.Conn, error) {
			if dials.Load() >= last {
				stop()
			}
			return dial(ctx)
		}
		result, err := m.Sync(ctx)
		stop()
		for name, text := range read(t, s.copy) {
			if text != content[name] {
				t.Fatalf("%s has its name before its content", name)
			}
		}
		received += result.Received
		if err == nil {
			// Files of one chunk are not worth resuming.
			if extra := received - result.Bytes; runs < 5 || extra < 0 || extra > partSize {
				t.Errorf("%d runs fetched %d bytes for %d", runs, received, result.Bytes)
			}
			break
		}
	}
	s.expect(content)
}

func TestAListThatBreaksOffIsAskedForAgain(t *testing.T) {
	s := newScene(t, files{"a": "1"})
	var dials atomic.Int64
	s.budget = func() int64 { return []int64{0, 20, 230, 1 << 20}[min(dials.Add(1)-1, 3)] }
	s.sync(s.mirror())
	s.expect(files{"a": "1"})
}

func TestAFileThatChangesMidwayIsNeverJoined(t *testing.T) {
	long.Test(t)
	s := newScene(t, files{"film": noise(1, 3*partSize)})
	s.sync(s.mirror())
	write(t, s.site.Path, files{"film": noise(2, 3*partSize)})
	change := sync.OnceFunc(func() { write(t, s.site.Path, files{"film": noise(3, 3*partSize)}) })
	s.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasPrefix(r.URL.RawQuery, fmt.Sprint(partSize)) {
			change()
		} else if r.URL.Path == filelist.ListPath && read(t, s.copy)["film"] != noise(1, 3*partSize) {
			t.Error("the old version has gone before a new one was whole")
		}
		return false
	})
	s.sync(s.mirror())
	s.expect(files{"film": noise(3, 3*partSize)})
}

func TestOneBadFileSpoilsNoOther(t *testing.T) {
	s := newScene(t, files{"good": "1", "wrong": "2", "missing": "3"})
	s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "wrong") {
			fmt.Fprint(w, "x")
		} else if strings.HasSuffix(r.URL.Path, "missing") {
			http.NotFound(w, r)
		}
		return strings.HasSuffix(r.URL.Path, "wrong") || strings.HasSuffix(r.URL.Path, "missing")
	})
	_, err := s.mirror().Sync(t.Context())
	if failed, _ := errors.AsType[FilesError](err); !maps.Equal(failed, FilesError{"wrong": errMismatch, "missing": errNotServed}) {
		t.Errorf("got %v", err)
	}
	s.expect(files{"good": "1"})
}

func TestASiteThatNeverDeliversIsGivenUp(t *testing.T) {
	for what, answer := range map[string]func(http.ResponseWriter){
		"too much":    func(w http.ResponseWriter) { fmt.Fprint(w, noise(1, 1<<20)) },
		"too little":  func(w http.ResponseWriter) { fmt.Fprint(w, "x") },
		"unavailable": func(w http.ResponseWriter) { w.WriteHeader(http.StatusServiceUnavailable) },
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newPipedScene(t, files{"a": "right"})
			var asked atomic.Bool
			s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
				if r.URL.Path != filelist.ListPath {
					asked.Store(true)
					answer(w)
				}
				return r.URL.Path != filelist.ListPath
			})
			m := s.mirror()
			m.Patience = 200 * time.Millisecond
			if _, err := m.Sync(t.Context()); err == nil || !asked.Load() || len(read(t, s.copy)) > 0 {
				t.Errorf("%s: %v", what, err)
			}
		})
	}
}

func TestNothingIsWrittenOutsideTheCopy(t *testing.T) {
	s := newScene(t, files{"d/a": "1", "b": "2"})
	outside := filepath.Dir(s.copy)
	write(t, outside, files{"b": "mine", "copy/own": ""})
	must(t, errors.Join(os.Symlink(outside, filepath.Join(s.copy, "d")), os.Symlink("../b", filepath.Join(s.copy, "b"))))
	s.sync(s.mirror())
	s.expect(files{"d/a": "1", "b": "2", "own": ""})
	s.intercept(func(w http.ResponseWriter, _ *http.Request) bool {
		fmt.Fprintf(w, "wick-list 1\n%x 1 ../a\nend\n", sha256.Sum256([]byte("w")))
		return true
	})
	if _, err := s.mirror().Sync(t.Context()); err == nil || !strings.Contains(err.Error(), "refused") {
		t.Errorf("got %v", err)
	}
	if left, _ := os.ReadDir(outside); len(left) != 2 || read(t, outside)["b"] != "mine" {
		t.Errorf("outside are %v", left)
	}
}

func TestOneFolderOrFileOfASite(t *testing.T) {
	for within, want := range map[string]files{"/é/": {"a": "1", "d/b": "2"}, "e\u0301/d": {"b": "2"}, "/é/a": {"a": "1"}} {
		s := newScene(t, files{"é/a": "1", "é/d/b": "2", "é.txt": "3", "z": "4"})
		m := s.mirror()
		m.Within = within
		s.sync(m)
		s.expect(want)
	}
}

func TestVerifyFindsSilentDamage(t *testing.T) {
	s := newScene(t, files{"a": "right"})
	if len(s.sync(s.rotten("a")).SetAside) != 1 {
		t.Error("the damaged file was not kept")
	}
	s.expect(files{"a": "right"})
}

// restless replaces a file before each request is answered. Its versions say what they are.
func (s *scene) restless(size int) (version func(text string) int) {
	var count atomic.Int64
	var changing sync.Mutex
	text := func(n int) string { return fmt.Sprintf("%08d", n) + noise(byte(n), size) }
	change := func() {
		changing.Lock()
		defer changing.Unlock()
		write(s, s.site.Path, files{".draft": text(int(count.Add(1)))})
		must(s, os.Rename(filepath.Join(s.site.Path, ".draft"), filepath.Join(s.site.Path, "log")))
	}
	change()
	s.intercept(func(http.ResponseWriter, *http.Request) bool {
		change()
		return false
	})
	return func(got string) (n int) {
		if _, err := fmt.Sscanf(got, "%8d", &n); err == nil && got != text(n) {
			s.Errorf("the copy has a mixture that starts as version %d", n)
		}
		return n
	}
}

func TestAFileThatChangesFasterThanItIsCopiedArrives(t *testing.T) {
	long.Test(t)
	s := newScene(t, files{"still": "1"})
	version := s.restless(partSize + 5)
	s.sync(s.mirror())
	if version(read(t, s.copy)["log"]) == 0 {
		t.Fatal("the command succeeds without it")
	}
}

// A namedSite is a site by itself that names its editions.
type namedSite struct {
	folder.Site // for what is asked only of a site with followers

	mu     sync.Mutex
	holder edition.Holder
	// refusal is what it says to a mirror that has had a token.
	refusal error
	list    string // the hash of the last mirror's list
}

// name has the site name its editions from now on.
func (s *scene) name() *namedSite {
	site := &namedSite{}
	site.holder.Begin(edition.Run{1})
	s.site.Site = site
	return site
}

func (n *namedSite) Holder() (snapshot *edition.Holder) {
	n.Change(func(h *edition.Holder) { snapshot = new(*h) })
	return snapshot
}

func (n *namedSite) Change(change func(*edition.Holder)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change(&n.holder)
}

func (n *namedSite) Offered() *edition.Holder { return n.Holder() }

func (*namedSite) AwaitVersion(context.Context, string, []edition.Stamp) (*edition.Content, bool) {
	return nil, true
}

func (*namedSite) RelayEarlier(context.Context, filelist.Entry, int64, int64) (io.ReadCloser, error) {
	return nil, io.ErrClosedPipe
}

func (*namedSite) Followed() bool { return false }

func (n *namedSite) Published() edition.Vector { return n.Holder().Edition().Vector() }

func (*namedSite) CatchUp(context.Context) bool { return true }

func (*namedSite) ClockOffset() time.Duration { return 0 }

func (*namedSite) HasChanged(context.Context, string) bool { return false }

func (*namedSite) AwaitConfirmed(context.Context) {}

func (*namedSite) AwaitLease(context.Context) bool { return true }

func (*namedSite) Relay(context.Context, filelist.Entry, int64, int64) (io.ReadCloser, error) {
	return nil, io.ErrClosedPipe
}

func (n *namedSite) Token(e edition.Edition, after, list string) (token string, err error) {
	n.Change(func(*edition.Holder) {
		if after != "" && after != folder.ListSum(e, 0) {
			err, n.list = n.refusal, cmp.Or(list, n.list)
		}
	})
	return folder.ListSum(e, 0), err
}

func TestAMirrorNeverGoesBackUnlessItIsToldTo(t *testing.T) {
	s := newScene(t, files{"a": "later", "b": "only"})
	site := s.name()
	s.sync(s.deleting())
	had := folder.ListSum(site.Holder().Edition(), 0)
	site.Change(func(*edition.Holder) { site.refusal = folder.ErrOlder })
	write(t, s.site.Path, files{"a": "older"})
	s.drop("b")
	if got := s.sync(s.deleting()); !got.Ahead || got.Files != 2 {
		t.Errorf("%+v", got)
	}
	s.expect(files{"a": "later", "b": "only"})
	if site.list != had {
		t.Errorf("it names its list as %q, which the site knows as %q", site.list, had)
	}
	m := s.deleting()
	m.Older = true
	s.sync(m)
	s.expect(files{"a": "older"})
}

func TestAnEditOrAnAppendCostsOnlyItsPieces(t *testing.T) {
	long.Test(t)
	film := noise(1, 6*partSize+100)
	s := newScene(t, files{"film": film})
	s.sync(s.mirror())
	edited := film[:2*partSize] + "x" + film[2*partSize+1:]
	for _, step := range []struct {
		what, text string
		cost       int64
	}{{"an edit", edited, partSize}, {"an append", edited + "more", 104}, {"an undo", film, 0}, {"a cut", film[:3*partSize], 0}} {
		write(t, s.site.Path, files{"film": step.text})
		if got := s.sync(s.mirror()); got.Received != step.cost {
			t.Errorf("%s costs %d bytes", step.what, got.Received)
		}
		s.expect(files{"film": step.text})
	}
	s.drop("film")
	s.sync(s.deleting())
	write(t, s.site.Path, files{"film": film[:3*partSize] + "end"})
	if got := s.sync(s.mirror()); got.Received != 3 {
		t.Errorf("a file whose start is in the bin costs %d bytes", got.Received)
	}
}

func TestFalseHashesOfPiecesOnlyCostTime(t *testing.T) {
	long.Test(t)
	old, film := noise(1, 2*partSize), noise(2, 2*partSize)
	s := newScene(t, files{"film": old})
	s.sync(s.mirror())
	write(t, s.site.Path, files{"film": film})
	s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		asked := strings.HasPrefix(r.URL.Path, filelist.PiecesPrefix)
		if sum := sha256.Sum256([]byte(old[:partSize])); asked {
			_, _ = w.Write(append(sum[:], sum[:]...))
		}
		return asked
	})
	s.sync(s.mirror())
	s.expect(files{"film": film})
}

// overwriting changes a file in place as soon as a reply has begun.
type overwriting struct {
	*httptest.ResponseRecorder
	change func()
}

func (o overwriting) Write(p []byte) (int, error) {
	o.change()
	return o.ResponseRecorder.Write(p)
}

func TestTheFirstFilesComeWithTheListAndAreCheckedLikeAnyOther(t *testing.T) {
	for what, changed := range map[string]files{"nothing": nil, "its bytes": {"b": "xx"}, "its size": {"b": "x"}} {
		s := newScene(t, files{"a": noise(1, 9000), "b": "22", "c": "3", "empty": "", "twin": "3"})
		var requests atomic.Int64
		s.meddle.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
			if requests.Add(1) > 1 {
				return false
			}
			reply := overwriting{httptest.NewRecorder(), sync.OnceFunc(func() { write(t, s.site.Path, changed) })}
			s.site.ServeHTTP(reply, r)
			maps.Copy(w.Header(), reply.Header())
			_, _ = reply.Body.WriteTo(w)
			return true
		}))
		s.sync(s.mirror())
		s.expect(read(t, s.site.Path))
		if (requests.Load() == 1) != (changed == nil) {
			t.Errorf("%d requests after a change of %s", requests.Load(), what)
		}
	}
}

func TestAFolderWithTheMembersWorkGivesWayToAFile(t *testing.T) {
	s := newScene(t, files{"notes/page": "as it came"})
	m := s.mirror()
	m.Delete = true
	s.sync(m)
	write(t, s.copy, files{"notes/page": "edited", "notes/own": "added"})
	if err := os.RemoveAll(filepath.Join(s.site.Path, "notes")); err != nil {
		t.Fatal(err)
	}
	write(t, s.site.Path, files{"notes": "a file"})
	s.sync(m)
	for name, want := range (files{"notes": "a file", ChangedFolder + "/1/notes/page": "edited", ChangedFolder + "/2/notes/own": "added"}) {
		if got, err := os.ReadFile(filepath.Join(s.copy, name)); string(got) != want {
			t.Errorf("%s is %q, %v", name, got, err)
		}
	}
}
