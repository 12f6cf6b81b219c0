// Package news finds out what the sites that a member follows have, and which of it is new.
// It asks only when it is called, since a timer would show those sites when the member is online.
package news

import (
	"cmp"
	"context"
	"iter"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"lanternwick.org/wick/internal/member/store"
)

const (
	// freshFor is how long an answer is used again, so that a site is not told of each return to the home page.
	freshFor = 10 * time.Minute
	atOnce   = 32
)

// A Site is what one look has found. All its texts come from a stranger.
type Site struct {
	Host, Title string
	Entries     []Entry
	Err         error
	Look        string // stands for the entries, in MarkRead
}

// HasFeed reports whether the site tells of more than changes to its front page.
func (s Site) HasFeed() bool {
	return !slices.ContainsFunc(s.Entries, func(e Entry) bool { return e.id == frontPageID })
}

// An Entry is one of a site's pages, or another site that it lists.
type Entry struct {
	Title string
	Link  string // an address in the mesh, and never by a nickname
	Other string // the host, if that is another site's
	Mark  Mark

	id, version string
}

// A Mark says how an entry differs from what the member has seen.
type Mark string

// The marks.
const (
	Seen    Mark = ""
	New     Mark = "new"
	Changed Mark = "changed"
)

// Unread returns the new entries, and then the changed ones.
func (s Site) Unread() []Entry {
	unread := slices.DeleteFunc(slices.Clone(s.Entries), func(e Entry) bool { return e.Mark == Seen })
	slices.SortStableFunc(unread, func(a, b Entry) int { return cmp.Compare(b.Mark, a.Mark) })
	return unread
}

// A Reader looks at sites for one member.
type Reader struct {
	Dir  *store.Dir
	Dial func(ctx context.Context, host string, port uint16) (net.Conn, error)

	mu     sync.Mutex // also guards the records
	recent map[string]answer
	looks  map[look][]byte     // what a record would have seen
	large  *semaphore.Weighted // see mostLarge
}

type look struct{ host, id string }

type answer struct {
	Site
	at time.Time
}

// Look asks a site, unless that has just answered.
func (r *Reader) Look(ctx context.Context, host string) Site {
	r.mu.Lock()
	a := r.recent[host]
	r.mu.Unlock()
	if time.Since(a.at).Abs() > freshFor {
		a = answer{r.ask(ctx, host), time.Now().Round(0)} // the wall clock also runs while a laptop sleeps
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	stored := r.load(host)
	a.Title = cmp.Or(a.Title, stored.Title)
	if a.Err != nil {
		return a.Site
	}
	if r.recent == nil {
		r.recent, r.looks = map[string]answer{}, map[look][]byte{}
	}
	r.recent[host] = a
	if a.Title != stored.Title {
		stored.Title = a.Title
		_ = r.store(host, stored) // the title then shows only once the site has answered
	}
	return Site{Host: host, Title: a.Title, Entries: stored.marked(a.Entries), Look: r.noteLook(host, a.Entries)}
}

// LookAll yields each site as soon as it has answered or failed.
func (r *Reader) LookAll(ctx context.Context, hosts []string) iter.Seq[Site] {
	return func(yield func(Site) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		found, turns := make(chan Site, len(hosts)), make(chan struct{}, atOnce)
		for _, host := range hosts {
			go func() {
				turns <- struct{}{}
				found <- r.Look(ctx, host)
				<-turns
			}()
		}
		for range hosts {
			if !yield(<-found) {
				return
			}
		}
	}
}

// Refresh has the next look at each site ask it again.
func (r *Reader) Refresh() {
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.recent)
}
