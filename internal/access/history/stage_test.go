//go:build unix

package history

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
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
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/edition"
)

type files = map[string]string

var blockKey = [32]byte{7}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// read returns the files in a folder, but for hidden ones.
func read(t testing.TB, folder string) files {
	found := files{}
	_ = fs.WalkDir(os.DirFS(folder), ".", func(name string, e fs.DirEntry, err error) error { // there may be no such folder
		if err == nil && !e.IsDir() && name[0] != '.' {
			text, err := os.ReadFile(filepath.Join(folder, name))
			must(t, err)
			found[name] = string(text)
		}
		return nil
	})
	return found
}

// A stage has a first holder and its followers, in virtual time.
type stage struct {
	*testing.T
	contents  string // the folder that has each by its hash
	followers []*follower
	orders    []Order

	mu       sync.Mutex
	holder   edition.Holder
	folder   FolderID
	withheld string // the ending of the names that the first holder does not send
}

func onStage(t *testing.T, play func(*stage)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2036, 1, 1, 12, 0, 0, 0, time.UTC)))
		s := &stage{T: t, contents: t.TempDir(), folder: "essays", withheld: "nothing"}
		s.holder.Begin(edition.Run{1})
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for connections to end
		play(s)
	})
}

func (s *stage) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	withheld := strings.HasSuffix(r.URL.Path, s.withheld)
	s.mu.Unlock()
	servePart(w, r, func(sum filelist.Sum) (*os.File, error) {
		if withheld {
			return nil, fs.ErrNotExist
		}
		return os.Open(filepath.Join(s.contents, sum.String()))
	})
}

// change lets 10 s pass after it, and returns a time at which the site has it, and no later one.
func (s *stage) change(change func(*edition.Holder)) time.Time {
	s.mu.Lock()
	change(&s.holder)
	s.mu.Unlock()
	time.Sleep(10 * time.Second)
	synctest.Wait()
	return time.Now().Add(-5 * time.Second)
}

func (s *stage) put(content files, deleted ...string) time.Time {
	var found []edition.Found
	for name, text := range content {
		sum := filelist.Sum(sha256.Sum256([]byte(text)))
		must(s, os.WriteFile(filepath.Join(s.contents, sum.String()), []byte(text), 0o600))
		found = append(found, edition.Found{Name: name, Content: edition.Content{Kind: edition.File, Size: int64(len(text)), Sum: sum}})
	}
	for _, name := range deleted {
		found = append(found, edition.Found{Name: name})
	}
	return s.change(func(h *edition.Holder) { h.Scan(edition.Scan{Found: found}) })
}

func (s *stage) withhold(ending string) { s.change(func(*edition.Holder) { s.withheld = ending }) }

// A follower does with its Keeper what package holders does.
type follower struct {
	*Keeper
	stage     *stage
	folder    string
	site      string
	away      atomic.Bool
	unspanned atomic.Bool // it follows, but is not yet in step
	unvouched atomic.Bool
	ahead     atomic.Int64 // how wrong the time is that it is given
	standing  atomic.Pointer[Standing]
	stop      func()
}

func (s *stage) follower(folder string) *follower {
	f := &follower{stage: s, folder: filepath.Join(folder, "copy"), site: "site"}
	f.stand(Standing{Version: 1, Invitation: "first"})
	s.followers = append(s.followers, f)
	f.start(true)
	s.Cleanup(func() { f.stop() })
	return f
}

func (f *follower) stand(s Standing, cancelled ...string) {
	s.Cancelled = func(token string) bool { return slices.Contains(cancelled, token) }
	f.standing.Store(&s)
}

// start forgets all that was only in memory. The copy runs only if its folder is published.
func (f *follower) start(published bool) {
	k := &Keeper{
		Site: f.site, Folders: func() []string { return []string{f.folder} },
		Owner:    func() (claim.PublicKey, bool) { return claim.NewSigner(blockKey).Public(), true },
		Now:      func() (time.Time, bool) { return time.Now().Add(time.Duration(f.ahead.Load())), !f.unvouched.Load() },
		Standing: func(context.Context) Standing { return *f.standing.Load() },
	}
	ctx, cancel := context.WithCancel(f.stage.Context())
	var running sync.WaitGroup
	if published {
		c := &mirror.Copy{Folder: f.folder, Site: f.site, Delete: true}
		c.Sources([]mirror.Source{SourceFor(f.stage)})
		k.Follow(c)
		running.Go(func() { c.Run(ctx) })
		running.Go(func() { f.follow(ctx, k, c) })
	}
	k.Repeat(f.stage.orders)
	running.Go(func() { k.Run(ctx) })
	f.Keeper, f.stop = k, func() { cancel(); running.Wait() }
	time.Sleep(10 * time.Second)
}

func (f *follower) follow(ctx context.Context, k *Keeper, c *mirror.Copy) {
	for contact := uint64(1); ctx.Err() == nil; time.Sleep(400 * time.Millisecond) {
		if f.away.Load() {
			contact++
			k.Note(c, nil)
			continue
		}
		f.stage.mu.Lock()
		e, folder := f.stage.holder.Edition(), f.stage.folder
		f.stage.mu.Unlock()
		if c.Follow(e, 0); f.unspanned.Load() {
			continue
		}
		k.Note(c, &Sighting{Folder: folder, Port: 80, Contact: contact, Holds: time.Second, State: fmt.Sprint(e.Vector()), Edition: e})
	}
}

// skip lets days pass while the follower is off.
func (f *follower) skip(days int, published bool) {
	f.stop()
	time.Sleep(time.Duration(days) * day)
	f.start(published)
	f.Seal(f.stage.Context())
}

// remote is the follower as its first holder reaches it.
func (f *follower) remote() mirror.Source {
	source := SourceFor(f.Keeper)
	source.Name = f.folder
	return source
}

// expectBin takes "NAME=TEXT" for each file that the bin has in the clear, oldest first.
func (f *follower) expectBin(want ...string) {
	f.stage.Helper()
	synctest.Wait()
	var got []string
	all := read(f.stage, filepath.Join(f.folder, mirror.BinFolder))
	for _, place := range slices.Sorted(maps.Keys(all)) {
		got = append(got, strings.SplitN(place, "/", 3)[2]+"="+all[place])
	}
	if !slices.Equal(got, want) {
		f.stage.Errorf("the bin has %q, not %q", got, want)
	}
}

// restore returns what all followers give for a time. The Key may be nil.
func (s *stage) restore(at time.Time, key *Key) (Past, files) {
	s.Helper()
	var all []Recollection
	for _, f := range s.followers {
		some, err := Recall(s.Context(), f.remote(), "", at, key)
		must(s, err)
		all = append(all, some...)
	}
	past, folder := PastAt(all, at), s.TempDir()
	_, err := Restore(s.Context(), &mirror.Copy{Folder: folder}, all, past, key)
	must(s, err)
	if left, _ := filepath.Glob(filepath.Join(folder, ".*")); len(left) > 0 {
		s.Errorf("%q are left", left)
	}
	return past, read(s, folder)
}

func (s *stage) key() *Key {
	key, err := KeyOf(blockKey)
	must(s, err)
	return key
}

func (s *stage) expectPast(at time.Time, want files) {
	s.Helper()
	if past, got := s.restore(at, s.key()); !maps.Equal(got, want) || !past.Sure || past.Missing != nil || past.Unsure != nil {
		s.Errorf("at %v the site had %.20q, not %.20q: %+v", at, got, want, past)
	}
}

// expectDoubt wants a restore to be Sure or not, and to name just some files.
func (s *stage) expectDoubt(at time.Time, sure bool, unsure ...string) Past {
	s.Helper()
	past, _ := s.restore(at, s.key())
	if past.Sure != sure || !slices.Equal(past.Unsure, unsure) {
		s.Errorf("at %v the past is %+v", at, past)
	}
	return past
}

// order has the first holder keep one, and gives it to some followers.
func (s *stage) order(path string, last bool, to ...*follower) Order {
	s.Helper()
	s.mu.Lock()
	e, o := s.holder.Edition(), NewOrder("site", path, Scope{Folders: []FolderID{s.folder}, Last: last}, time.Now())
	s.mu.Unlock()
	if o.Seen = e.Vector(); !last {
		o.Mark([]FolderID{s.folder}, func(yield func(filelist.Entry) bool) {
			for name, content := range e.Present(edition.Path{Name: path}) {
				yield(filelist.Entry{Name: name, Size: content.Size, Sum: content.Sum})
			}
		})
	}
	s.orders = append(slices.Clip(s.orders), o)
	for _, f := range to {
		must(s, Amend(s.Context(), f.remote(), Amendment{Order: &o, Path: filelist.Escape(path)}))
	}
	return o
}
