//go:build unix

package mirror

import (
	"context"
	"crypto/sha256"
	"io"
	"maps"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/web/server"
)

// A stage has a first holder's edition and its followers, in virtual time. Each change takes a minute.
type stage struct {
	*testing.T
	holder    edition.Holder
	first     *origin
	followers []*follower
}

func onStage(t *testing.T, play func(*stage)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2036, 1, 1, 12, 0, 0, 0, time.UTC)))
		s := &stage{T: t}
		s.first = s.origin("first")
		s.holder.Begin(edition.Run{1})
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for slow origins to end
		play(s)
	})
}

// An origin is a holder that gives contents by their hashes.
type origin struct {
	Source
	contents sync.Map
	requests atomic.Int64
	// meddle may answer a request in its place.
	meddle atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
}

func (s *stage) origin(name string) *origin {
	o := &origin{}
	o.Source = Source{Name: name, Dial: func(context.Context) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go server.ServeHTTP(s.Context(), theirs, o)
		return ours, nil
	}}
	return o
}

func (o *origin) keep(text string) edition.Content {
	sum := sha256.Sum256([]byte(text))
	o.contents.Store(filelist.Sum(sum).String(), text)
	return edition.Content{Kind: edition.File, Size: int64(len(text)), Sum: sum}
}

func (o *origin) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	o.requests.Add(1)
	if meddle := o.meddle.Load(); meddle != nil && (*meddle)(w, r) {
		return
	}
	kept, has := o.contents.Load(r.URL.RawQuery[max(0, len(r.URL.RawQuery)-2*sha256.Size):])
	text, _ := kept.(string)
	switch part, isPart := filelist.ParsePart(r.URL.RawQuery); {
	case !has:
		http.NotFound(w, r)
	case isPart:
		_, _ = io.WriteString(w, text[part.From:part.From+part.Size])
	default:
		for ; text != ""; text = text[min(len(text), partSize):] {
			sum := sha256.Sum256([]byte(text[:min(len(text), partSize)]))
			_, _ = w.Write(sum[:])
		}
	}
}

// answer has the requests for the names with some ending answered otherwise.
func (o *origin) answer(ending string, answer func(http.ResponseWriter, *http.Request) bool) {
	o.meddle.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		return strings.HasSuffix(r.URL.Path, ending) && answer(w, r)
	}))
}

// change tells the followers that are in touch of what it has done to the edition.
func (s *stage) change(change func(*edition.Holder)) {
	s.holder.SetTime(time.Now())
	change(&s.holder)
	for _, f := range s.followers {
		if !f.away {
			f.Follow(s.holder.Edition(), 0)
		}
	}
}

func (s *stage) stamp(found ...edition.Found) {
	s.change(func(h *edition.Holder) { h.Scan(edition.Scan{Found: found}) })
}

// putNow does not let time pass.
func (s *stage) putNow(content files, deleted ...string) {
	var found []edition.Found
	for name, text := range content {
		found = append(found, edition.Found{Name: name, Content: s.first.keep(text)})
	}
	for _, name := range deleted {
		found = append(found, edition.Found{Name: name})
	}
	s.stamp(found...)
}

// put returns a time at which the site has that change, and no later one.
func (s *stage) put(content files, deleted ...string) time.Time {
	s.putNow(content, deleted...)
	time.Sleep(time.Minute)
	synctest.Wait()
	return time.Now().Add(-time.Second)
}

func (s *stage) delete(names ...string) time.Time { return s.put(nil, names...) }

type follower struct {
	*Copy
	stage *stage
	away  bool
	ahead atomic.Int64 // its clock
	stop  func()
}

// follower starts one on a folder, or on a new one.
func (s *stage) follower(folder string) *follower {
	if folder == "" {
		folder = filepath.Join(s.TempDir(), "copy")
	}
	f := &follower{Copy: &Copy{Folder: folder}, stage: s}
	s.followers = append(s.followers, f)
	f.start()
	s.Cleanup(func() { f.stop() })
	return f
}

// start forgets all that was only in memory.
func (f *follower) start() {
	c := &Copy{Folder: f.Folder, Site: "site", Delete: true, swept: f.swept, Clock: func() time.Time { return time.Now().Add(time.Duration(f.ahead.Load())) }}
	c.Sources([]Source{f.stage.first.Source})
	c.Follow(f.stage.holder.Edition(), 0)
	ctx, cancel := context.WithCancel(f.stage.Context())
	var running sync.WaitGroup
	running.Go(func() { c.Run(ctx) })
	f.Copy, f.stop = c, func() { cancel(); running.Wait() }
	synctest.Wait()
}

func (f *follower) restart() {
	f.stop()
	f.start()
}

func (f *follower) expect(want files) {
	f.stage.Helper()
	synctest.Wait()
	if got := read(f.stage, f.Folder); !maps.Equal(got, want) {
		f.stage.Fatalf("the copy has %.20q, not %.20q: %+v", got, want, f.Status())
	}
}

func (f *follower) expectBin(want ...string) {
	f.stage.Helper()
	synctest.Wait()
	(&scene{T: f.stage.T, copy: f.Folder}).expectBin(want...)
}
