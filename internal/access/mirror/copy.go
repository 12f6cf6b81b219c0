// Package mirror writes verified copies of published folders: a follower's, a reader's mirror, and what is restored from history.
// It trusts a site with nothing but the copy's content.
//
// A Copy brings a plain folder to a goal, path by path. A file takes its name only once its hash is the wanted one,
// so the folder never holds a mixture of two versions, and what a file replaces goes to a bin.
package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
)

const (
	defaultPatience = 2 * time.Minute
	// defaultPoll is the shortest rest of a file that has failed. Each further failure doubles it, up to longestRest.
	defaultPoll = 3 * time.Second
	longestRest = 10 * time.Minute
	// mostReported bounds the failures in a Status.
	mostReported = 100
)

var (
	errBadName        = errors.New("this system cannot have such a name")
	errSameName       = errors.New("this disk takes its name for another that the site lists")
	errNotServed      = errors.New("the site lists it, but does not send it")
	errSiteCannotRead = errors.New("the site cannot read it from its disk, or does not know which version is right")
	errMismatch       = errors.New("what the site sends does not match its list; the file may be changing")
	errNoSource       = errors.New("no other router is within reach")
	errAhead          = errors.New("the copy has had a later change of it than this router knows of")
	errUnwanted       = errors.New("it is no longer wanted")
)

// A Copy is one folder that is kept like one site's. It must not be copied.
type Copy struct {
	Folder string
	// Site names the site without any secret. Files that came from another are not overwritten.
	Site string
	// Within is the path of the one folder or file that a Mirror copies. If it is empty, all is copied.
	Within string
	// Delete moves the files that the site has dropped to the bin. It is off because an archive should outlast a site's
	// mistakes, and is for a copy that is served as the site: journal/folder-lists.md.
	Delete bool
	// Guard, if it is set, is called before the folder is opened for writing, and prevents that if it fails.
	Guard func() error
	// Notify, if it is set, is told that Status or Report may have changed. It must not block.
	Notify func()
	// Clock, if it is set, dates a follower's changes.
	Clock func() time.Time
	// Patience is how long a source may be silent or out of reach. The default is two minutes.
	Patience time.Duration

	asOnWindows bool                                  // for tests
	swept       int                                   // for tests
	poll        time.Duration                         // for tests
	measure     func() (free, total int64, err error) // for tests

	record  record
	history ledger
	meter   meter

	// Only the goroutine that writes the folder uses these.
	shortage shortage
	owners   map[string]string // on a disk that ignores case, the name that has each folded one
	unswept  string            // the name that the next sweep begins with

	mu         sync.Mutex // guards the rest, and is never held while the disk is used
	goal       goal
	opened     time.Time       // when it was given its first goal to follow
	damaged    map[string]bool // names whose files count for nothing until they have been read
	lacks      map[string]*lack
	failed     map[string]bool   // has every name whose lack has an error, and may have more
	dirty      map[string]bool   // names to compare with the goal
	whole      bool              // all names are to be compared
	changed    bool              // the goal has, since the last sweep
	known      bool              // they have been
	ahead      map[string]Moment // the last changes of paths, where the goal lacks them
	backlog    backlog           // which only a pass changes
	resumes    bool              // a pass has left that to the next
	doubted    map[string]bool   // names of which the goal knows no content
	redating   int64             // see Redate
	compacting bool              // see compact
	cramped    bool              // see Cramped
	staging    staging
	sources    []Source
	err        error // of the last pass
	woken      chan struct{}
}

// A Source is a holder from which files can be fetched.
type Source struct {
	Name string
	// Epoch changes when the holder may have files that it lacked. They are then asked for again at once.
	Epoch string
	// Dial opens a connection that speaks HTTP. It is called several times at once.
	Dial func(context.Context) (net.Conn, error)
	// Near, if it is set, is Dial for a few small files. It takes no handshake, but a round trip for each file.
	Near func(context.Context) (net.Conn, error)
}

// A goal says what each name in a copy should be. Its names form a tree, and it never changes.
type goal interface {
	at(name string) want
	names() iter.Seq[string] // which may include some that are gone
}

// A want is what one name should be. A file without a hash stays as it is until it has one.
type want struct {
	filelist.Entry
	gone    bool // nothing should have the name
	leave   bool // whatever has the name stays, and is recorded if it has the content
	setBack bool // the name has had this content before
	since   Moment
}

func (w want) live() bool { return !w.gone && !w.leave }

// A Moment is when a path took a state: by which change, and at what time on the copy's Clock. Either may be unknown.
type Moment struct {
	Stamp edition.Stamp
	Time  int64 // Unix milliseconds
}

// A lack is a name that may not be as it is wanted. It is replaced when something else is wanted there.
type lack struct {
	begun   string            // an unfinished earlier version, which may have some of its pieces
	refused map[string]string // the sources that have failed since its last rest, with their epochs
	suspect bool              // what came did not match
	current bool              // nothing but what is wanted now is on its way to it
	err     error             // why it rests
	tries   int
	rest    time.Duration
	until   time.Time
}

// Status is how far a copy is from its goal.
type Status struct {
	// Read is set once the whole folder has been compared with a goal. Until then, Lacking means nothing.
	Read    bool
	Lacking int        // names that are not yet as they are wanted, or not yet safely on the disk
	Unfit   int        // those of them that this disk cannot have
	Failed  FilesError // some of those that have failed
	// Ahead has the stamps of changes that the copy has had and its goal lacks. Those paths stay as they are, and count as lacking.
	Ahead  edition.Vector
	Gained int64 // files that have been written since the Copy was made
	Staged int64 // and those that have been staged
	Err    error // why nothing can be written
}

// Status never waits for the disk.
func (c *Copy) Status() Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := Status{Read: c.known && !c.whole, Lacking: len(c.lacks) + len(c.backlog.files), Gained: c.meter.gained.Load(), Staged: c.staging.arrived, Err: c.err}
	for _, change := range c.ahead {
		if !s.Ahead.Covers(change.Stamp) {
			s.Ahead = s.Ahead.With(change.Stamp)
		}
	}
	for name, l := range c.failures {
		if isUnfit(l.err) {
			s.Unfit++
		}
		if s.Failed == nil {
			s.Failed = FilesError{}
		}
		if len(s.Failed) < mostReported {
			s.Failed[name] = l.err
		}
	}
	return s
}

// failures goes through the lacks that have an error. The caller holds mu.
func (c *Copy) failures(yield func(string, *lack) bool) {
	for name := range c.failed {
		if l := c.lacks[name]; l == nil || l.err == nil {
			delete(c.failed, name)
		} else if !yield(name, l) {
			return
		}
	}
}

func isUnfit(err error) bool {
	return errors.Is(err, errBadName) || errors.Is(err, errSameName) || disk.Absent(err) && !isSourceFault(err)
}

// isSourceFault reports whether another source may do better, or this one later.
func isSourceFault(err error) bool {
	return isBroken(err) || errors.Is(err, errNotServed) || errors.Is(err, errSiteCannotRead) || errors.Is(err, errMismatch) || errors.Is(err, errNoSource)
}

// A FilesError has the files that could not be copied, each with its reason. All others were.
type FilesError map[string]error

// Lasts reports whether a later run would fail for every one of the names again.
func (e FilesError) Lasts() bool {
	for _, err := range e {
		if !errors.Is(err, errOwnVersion) && !errors.Is(err, errBadName) && !errors.Is(err, errSameName) {
			return false
		}
	}
	return true
}

func (e FilesError) Error() string {
	if len(e) == 0 {
		return "all files were copied"
	}
	first := slices.Min(slices.Collect(maps.Keys(e)))
	if len(e) == 1 {
		return fmt.Sprintf("%q was not copied: %v", first, e[first])
	}
	return fmt.Sprintf("%d files were not copied, such as %q: %v", len(e), first, e[first])
}

// Progress is how far the copying has come since it last began.
type Progress struct {
	Files, AllFiles int   // of those that differ
	Bytes, AllBytes int64 // counting what an earlier run had fetched
	Received        int64 // since the Copy was made
	Pending         int   // files that the site has yet to hash
}

type meter struct{ files, allFiles, bytes, allBytes, received, pending, gained atomic.Int64 }

// Progress may be called at any time.
func (c *Copy) Progress() Progress {
	c.lock()
	defer c.mu.Unlock()
	m := &c.meter
	return Progress{int(m.files.Load()), int(m.allFiles.Load()) + len(c.backlog.files), m.bytes.Load(), m.allBytes.Load() + c.backlog.bytes, m.received.Load(), int(m.pending.Load())}
}

func (c *Copy) patience() time.Duration     { return cmp.Or(c.Patience, defaultPatience) }
func (c *Copy) shortestRest() time.Duration { return cmp.Or(c.poll, defaultPoll) }

// lock takes mu, and makes what the zero Copy lacks.
func (c *Copy) lock() {
	c.mu.Lock()
	if c.woken == nil {
		c.lacks, c.failed, c.dirty, c.woken = map[string]*lack{}, map[string]bool{}, map[string]bool{}, make(chan struct{}, 1)
		c.damaged, c.doubted = map[string]bool{}, map[string]bool{}
		c.staging.lacks, c.staging.ready = map[filelist.Entry]*lack{}, map[filelist.Sum]stagedFile{}
	}
}

func raise(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (c *Copy) notify() {
	if c.Notify != nil {
		c.Notify()
	}
}

// aim gives the copy a goal that differs from the last in at most these names. The caller holds mu.
func (c *Copy) aim(next goal, changed iter.Seq[string]) {
	last := c.goal
	c.goal = next
	raise(c.woken)
	if last == nil {
		c.whole = true
		return
	}
	for name := range changed {
		was, now := last.at(name), next.at(name)
		if was.Entry == now.Entry && was.gone == now.gone && was.leave == now.leave {
			continue
		}
		c.changed = true
		c.lacks[name], c.dirty[name] = &lack{begun: cmp.Or(c.lacks[name], &lack{}).begun}, true
	}
}

// Sources says from which holders files are fetched from now on, the best first.
func (c *Copy) Sources(sources []Source) {
	c.lock()
	defer c.mu.Unlock()
	same := func(a, b Source) bool { return a.Name == b.Name && a.Epoch == b.Epoch }
	last := c.sources
	c.sources = slices.Clone(sources)
	if slices.EqualFunc(last, sources, same) {
		return
	}
	for _, s := range sources {
		if slices.ContainsFunc(last, func(had Source) bool { return same(had, s) }) {
			continue
		}
		c.staging.wake(func(*lack) bool { return true })
		for name, l := range c.failures {
			delete(l.refused, s.Name)
			if isSourceFault(l.err) {
				c.dirty[name] = true
			}
		}
	}
	raise(c.woken)
}

// sourceFor returns the best source that has not failed with a name. The caller holds mu.
func (c *Copy) sourceFor(l *lack) (Source, bool) {
	for _, s := range c.sources {
		if epoch, refused := l.refused[s.Name]; !refused || epoch != s.Epoch {
			return s, true
		}
	}
	return Source{}, false
}

// Recheck is for a file that may have other bytes than its stamp vouches for. It is read before it is given out again, and replaced if it is damaged.
func (c *Copy) Recheck(name string) {
	if c.record.get(name).Name != "" {
		c.lock()
		c.damaged[name] = true
		c.mu.Unlock()
	}
	c.compareAgain(name)
}

// mayBeDamaged reports whether a name has been given to Recheck since it was last compared.
func (c *Copy) mayBeDamaged(name string) bool {
	c.lock()
	defer c.mu.Unlock()
	return c.damaged[name]
}

// compareAgain is for a file that may have been changed or removed.
func (c *Copy) compareAgain(name string) {
	c.lock()
	defer c.mu.Unlock()
	if c.goal != nil && c.lacks[name] == nil {
		c.lacks[name], c.dirty[name] = &lack{}, true
		raise(c.woken)
	}
}

// retry has the failed names compared again that are picked.
func (c *Copy) retry(pick func(*lack) bool) (some bool) {
	c.lock()
	defer c.mu.Unlock()
	c.staging.wake(pick)
	for name, l := range c.failures {
		if !l.until.IsZero() && pick(l) {
			l.refused, c.dirty[name], some = nil, true, true
		}
	}
	return some
}

func (c *Copy) hasWork() bool {
	c.lock()
	defer c.mu.Unlock()
	return c.whole || c.resumes || c.redating != 0 || c.compacting || c.staging.due || len(c.dirty) > 0
}

func (c *Copy) wantAt(name string) want {
	c.lock()
	g := c.goal
	c.mu.Unlock()
	return g.at(name)
}
