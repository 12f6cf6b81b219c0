package folder

import (
	"cmp"
	"context"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fsnotify/fsnotify"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
)

// A large folder is scanned where the system says that it has changed, and whole only now and then. That is a hint and no
// more: whoever asks for a scan gets a whole one. See journal/large-folders.md.
const (
	// Watch rests for scanRest times as long as a scan has taken, but within these bounds.
	scanRest      = 4
	leastScanRest = time.Second
	mostScanRest  = 5 * time.Second

	// A folder of manyFiles is worth notifications. With them it is scanned whole just often enough to stamp any edit within sweptWithin.
	manyFiles   = 1000
	sweptWithin = 12 * time.Second
	// A hint is taken up once no other has come for hintCalm, so that a file is seldom seen half written.
	hintCalm = 200 * time.Millisecond
	// mostHints is where a whole scan is about as cheap.
	mostHints = 50_000
	// Directories tell nothing of a mount, nor of an edit by a mapping or by a hard link elsewhere. So mounts, the files that
	// a fileWatch suspects, and up to manyFiles with further links, which may have no watch, are looked at this often.
	untoldEvery = mostScanRest
)

// A scope has names without a final slash: true for those that a scan looks at with all that is in them, and false for the directories on the way.
type scope map[string]bool

func everything() scope { return scope{".": true} }

func (s scope) add(name string) {
	name = path.Clean(name)
	if len(s) >= mostHints {
		name = "."
	}
	for s[name] = true; name != "."; {
		name = path.Dir(name)
		if _, has := s[name]; !has {
			s[name] = false
		}
	}
}

func (s scope) reaches(name string) bool {
	_, reaches := s[name]
	for end := len(name); !reaches && !s["."] && end > 0; end = strings.LastIndexByte(name[:end], '/') {
		reaches = s[name[:end]]
	}
	return reaches || s["."]
}

// hints are the names that may have changed since a scan last looked at them.
type hints struct {
	sync.Mutex
	names    scope
	linked   map[string]bool // files with further names, which wait for addUntold
	written  map[string]bool // by place
	sharedAt time.Time       // when it last came upon a disk that others may write too
	came     chan struct{}
	wanted   bool
	notifier *notifier // nil unless every directory is being watched, or will be by the end of the present scan
	failedAt time.Time
}

type notifier struct {
	*fsnotify.Watcher
	files   *fileWatch
	top     string
	watched sync.Map // by place
	mounts  atomic.Pointer[[]int]
}

func (h *hints) add(names ...string) {
	h.Lock()
	defer h.Unlock()
	for _, name := range names {
		if h.notifier != nil {
			h.names.add(name)
		}
	}
}

// noteLinks is told of each file that a scan has seen.
func (h *hints) noteLinks(name string, stamp disk.Stamp) {
	if stamp.Links <= 1 || !stamp.Type.IsRegular() {
		return
	}
	h.Lock()
	defer h.Unlock()
	if h.notifier != nil && len(h.linked) < manyFiles {
		h.linked[name] = true
	}
}

// addUntold adds the names of whose changes no notification would tell.
func (h *hints) addUntold() {
	h.Lock()
	n, linked := h.notifier, h.linked
	h.linked = map[string]bool{}
	h.Unlock()
	if n == nil {
		return
	}
	h.add(slices.Concat(sortedKeys(linked), n.files.suspects())...)
	mounts := disk.MountsIn(n.top)
	if !slices.Equal(*n.mounts.Swap(&mounts), mounts) {
		h.add(".")
	}
}

// take returns the scope of a scan that begins now.
func (h *hints) take(top string, whole bool) scope {
	h.Lock()
	defer h.Unlock()
	names := h.names
	h.names = (scope{})
	if h.notifier != nil && h.notifier.top != top {
		h.drop()
	}
	if whole || h.notifier == nil || h.isShared() {
		names = everything()
	}
	if h.notifier == nil && h.wanted && time.Since(h.failedAt) > time.Hour {
		if watcher, err := fsnotify.NewWatcher(); err == nil {
			h.notifier, h.linked = &notifier{Watcher: watcher, files: newFileWatch(top), top: top}, map[string]bool{}
			h.notifier.mounts.Store(new(disk.MountsIn(top)))
			go h.listen(h.notifier, h.came)
		}
	}
	return names
}

// drop runs under the lock.
func (h *hints) drop() {
	if h.notifier != nil {
		go h.notifier.Close() // which waits for any call that a disk holds up
		go h.notifier.files.close()
	}
	h.notifier = nil
}

func (h *hints) listen(n *notifier, came chan struct{}) {
	for open := true; open; {
		var event fsnotify.Event
		select {
		case event, open = <-n.Events:
		case <-n.Errors: //nolint:errcheck // some events were lost, and so the paths of the watched directories may be wrong
			open = false
		}
		if place, err := filepath.Rel(n.top, event.Name); open && err == nil && (place == "." || !leftOut(filepath.Base(place))) {
			if event.Has(fsnotify.Rename | fsnotify.Remove) {
				n.forget(place, event.Has(fsnotify.Rename))
			}
			if event.Has(fsnotify.Write) {
				h.noteWritten(place)
			}
			h.add(slashed(place))
			select {
			case came <- struct{}{}:
			default:
			}
		}
	}
	h.Lock()
	defer h.Unlock()
	if h.notifier == n {
		h.drop()
	}
}

// forget is for a name that has gone. The directories in one that was moved would go on telling of their old paths.
func (n *notifier) forget(place string, moved bool) {
	if _, was := n.watched.LoadAndDelete(place); !was || !moved {
		return
	}
	_ = n.Remove(filepath.Join(n.top, place)) // it may have ended by itself
	for inner := range n.watched.Range {
		if inside(inner.(string), place) {
			n.watched.Delete(inner)
			_ = n.Remove(filepath.Join(n.top, inner.(string)))
		}
	}
}

// watch comes before a directory is read.
func (h *hints) watch(directory *item) {
	local := disk.Local(directory.File)
	h.Lock()
	n := h.notifier
	if !local {
		h.sharedAt = time.Now()
	}
	h.Unlock()
	if n == nil {
		return
	}
	n.watched.Store(directory.place, nil)
	if local {
		n.files.cover(directory.place, directory.errand.progress)
	}
	err := n.Add(filepath.Join(n.top, directory.place))
	if disk.Full(err) { // which here means watches, and directories need them more
		n.files.close()
		err = n.Add(filepath.Join(n.top, directory.place))
	}
	if err != nil && !disk.Absent(err) { // as when the system's limit is reached
		h.Lock()
		defer h.Unlock()
		h.drop()
		h.failedAt = time.Now()
	}
}

// isShared reports whether notifications tell only of this machine's edits. It runs under the lock.
func (h *hints) isShared() bool { return time.Since(h.sharedAt) < time.Hour }

func (h *hints) noteWritten(place string) {
	h.Lock()
	defer h.Unlock()
	if h.written == nil {
		h.written = map[string]bool{}
	}
	if len(h.written) < mostHints {
		h.written[place] = true
	}
}

// takeWritten returns the places that were written to since the last call, and whether some disk is shared.
func (h *hints) takeWritten() (written map[string]bool, shared bool) {
	h.Lock()
	defer h.Unlock()
	written, h.written = h.written, nil
	return written, h.isShared()
}

// want reports whether there already are notifications of all edits. Only Linux is asked: macOS takes a descriptor for
// each file, and Windows lets nobody rename a watched folder.
func (h *hints) want(wanted bool, came chan struct{}) bool {
	h.Lock()
	defer h.Unlock()
	wanted = wanted && runtime.GOOS == "linux"
	if !wanted || came != h.came {
		h.drop()
	}
	h.wanted, h.came = wanted, came
	return h.notifier != nil && !h.isShared()
}

// Rejudge says that Allowed may answer otherwise from now on. It waits for nothing.
func (h *Handler) Rejudge() { h.hints.add(".") }

// Watch keeps the edition up with the folder until ctx ends. It is for a first holder with followers.
func (h *Handler) Watch(ctx context.Context) {
	h.watchers.Add(1)
	defer h.watchers.Add(-1)
	defer h.hints.want(false, nil)
	came := make(chan struct{}, 1)
	for sweepAt, checked := (time.Time{}), time.Now(); ; {
		began := time.Now()
		if began.Sub(checked) >= untoldEvery {
			h.hints.addUntold()
			checked = began
		}
		written, shared := h.hints.takeWritten()
		stamps := map[string]disk.Stamp{}
		for place := range written {
			stamps[place] = h.memory.get(place).Stamp
		}
		// Virtual time stands still meanwhile, and would never go on while anything waits for the system.
		notified := h.hints.want((h.isLarge() || shared) && time.Since(began) > 0, came)
		whole := !notified || !began.Before(sweepAt)
		next := h.joinScan(func(s *scan) { s.hashes, s.whole = true, s.whole || whole })
		if !next.await(ctx) { // Away tells of all else that is wrong
			return
		} else if next.value.whole {
			sweepAt = time.Now().Add(cmp.Or(h.sweepRest, sweepRest(next.value.took)))
		}
		for place, stamp := range stamps {
			if known := h.memory.get(place); known.hashed() && known.Stamp == stamp { // some disks let a writer put all times back
				h.suspect(place)
			}
		}
		rest := min(scanRest*next.value.took, mostScanRest)
		if next.value.whole && notified {
			rest = 0
		} else if notified {
			rest = max(0, min(rest, time.Until(sweepAt)))
		}
		if !pause(ctx.Done(), rest) || !awaitHint(ctx, came, leastScanRest-rest) {
			return
		}
	}
}

// sweepRest is the time between two whole scans. An edit that one has just missed is stamped at the end of the next.
// Hints get at least half of the time, since they bring nearly all edits sooner.
func sweepRest(took time.Duration) time.Duration { return max(sweptWithin-2*took, took) }

func (h *Handler) isLarge() bool { return h.memory.count() >= manyFiles || h.sweepRest > 0 }

// awaitHint waits until hints have come and ceased, or else for about a time. It reports false if ctx has ended.
func awaitHint(ctx context.Context, came <-chan struct{}, wait time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(wait):
	case <-came:
		for range leastScanRest / hintCalm {
			if !pause(ctx.Done(), hintCalm) || len(came) == 0 {
				break
			}
			<-came
		}
	}
	return ctx.Err() == nil
}

// unsettled returns the names that the next scan must look at again, since no notification may come for them.
func (h *Handler) unsettled(s *sight) (names []string) {
	holder := h.site().Holder()
	for name, f := range s.found {
		isFile := !strings.HasSuffix(name, "/") && !entryOf(name, f.content()).IsWithheldFront()
		if s.trustAt(name) != away && h.isNews(holder, edition.Found{Name: name, Content: f.content()}) ||
			isFile && (!f.hashed() || f.Again != 0 || h.memory.get(filepath.FromSlash(f.place)) != f.facts || h.snapshots.isRestless(f.place)) {
			names = append(names, name)
		}
	}
	for _, name := range s.missing {
		if s.trustAt(name) != away && h.isNews(holder, edition.Found{Name: name}) {
			names = append(names, name)
		}
	}
	return slices.Concat(names, sortedKeys(s.links), sortedKeys(s.unread))
}
