// Package mirror keeps a verified copy of a published folder. It trusts the site with nothing but the copy's content.
//
// A pass fetches the site's list, compares the copy with it, and fetches what differs. A file takes its name only
// once its hash is the listed one, so the copy never holds a mixture of two versions.
package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

const (
	defaultPatience = 2 * time.Minute
	// A follower asks for the list every one to two of these, so that its visits have no beat to recognise.
	defaultPoll = 3 * time.Second
	// maxStrikes is how often a file may fail to arrive as listed. A follower tries it anew after strikesLast.
	maxStrikes  = 4
	strikesLast = 10 * time.Minute
)

// ErrPending is a follower's report while the site is still hashing files.
var ErrPending = errors.New("the site is still working out the hashes of some files")

// ErrChanging is the error for a pass that was left for a newer list, or that lacks a file which keeps changing.
var ErrChanging = errors.New("files change faster than they can be copied")

// A Mirror is one copy of one site. It must not be copied.
type Mirror struct {
	Folder string
	// Site names the site without any secret. Files that came from another are not overwritten.
	Site string
	// Within is the path of the one folder or file to copy. If it is empty, all is copied.
	Within string
	// Dial connects to a holder's HTTP port. It is called several times at once.
	Dial func(context.Context) (net.Conn, error)
	// Ask, if it is set, is Dial with the first bytes to send, which saves a round trip.
	Ask func(ctx context.Context, opening []byte) (net.Conn, error)
	// Delete moves the files that the site has dropped to the bin. It is off because an archive should outlast a site's
	// mistakes, and is for a copy that is served as the site: journal/folder-lists.md.
	Delete bool
	// Verify reads the whole copy again, which finds damage that the file system has not noticed.
	Verify bool
	// Older takes a site's files even if they are older than the copy's, or may be. It is off because a holder that is behind would
	// then set the copy back, and is for a site that has lost its latest files for good: journal/editions.md.
	Older bool
	// Mends is set if Folder is the one which publishes the site. Its router then has the other holders give what that lacks.
	// It returns the Unix nanoseconds from which a file's time shows it to be an edit, which stays in its place unless Older is set.
	Mends func(context.Context) int64
	// Guard, if it is set, is called before each pass, and keeps that from writing if it fails.
	Guard func() error
	// Wary, if it is set, reports whether Follow must lose no file to a holder that cannot show its own to be newer.
	Wary func() bool
	// Lags, if it is set, reports whether the copy is behind. It then keeps back the files that the site had replaced before a limit.
	Lags func() (limit time.Time, lags bool)
	// Patience is how long the site may be silent or out of reach. The default is two minutes.
	Patience time.Duration

	poll     time.Duration                         // for tests
	measure  func() (free, total int64, err error) // for tests
	shortage shortage
	record   record
	meter    meter
	edition  atomic.Pointer[string]   // nil until it has been read
	sighted  atomic.Pointer[sighting] // of the last pass, or else of the kept list
	nudging  sync.Once
	nudged   chan struct{}
}

// A Result says what the copy holds, and what was done to it.
type Result struct {
	Files int   // that the site lists
	Bytes int64 // their sizes together
	Tag   string

	// No file of the copy is older than the list that was asked for at AsOf and had Edition. AsOf is zero if there is no such list yet.
	AsOf    time.Time
	Edition string
	Exact   bool // it has just that list's files
	Ahead   bool // the holders that answered have older files, so the copy kept to its last list

	Fetched  int      // files that were written
	Received int64    // bytes of them that came from the site
	Removed  int      // files that the site has dropped, and that went to the bin
	Replaced int      // files whose earlier version went to the bin
	Erased   int      // files that left the bin early, because the disk needed the room
	Dropped  []string // files that the site no longer has, and that were kept
	Damaged  []string // those of them that Verify has found damaged, and that nothing can repair
	SetAside []string // where files that had been changed in the copy now lie, from the copy's top
	// Edits has the files that a mending has left as they are, each with where the site's version lies.
	Edits map[string]string
	// Unlisted has what a mending of the whole site has found in the folder beside the site's files. Folders end in a slash.
	Unlisted []string
}

// Progress is how far the present pass has come.
type Progress struct {
	Files, AllFiles int   // of those that differ
	Bytes, AllBytes int64 // counting what an earlier run had fetched
	Received        int64 // since the mirror was made
	Pending         int   // files that the site has yet to hash
}

type meter struct{ files, allFiles, bytes, allBytes, received, pending atomic.Int64 }

// Progress may be called at any time.
func (m *Mirror) Progress() Progress {
	c := &m.meter
	return Progress{int(c.files.Load()), int(c.allFiles.Load()), c.bytes.Load(), c.allBytes.Load(), c.received.Load(), int(c.pending.Load())}
}

func (m *Mirror) patience() time.Duration { return cmp.Or(m.Patience, defaultPatience) }

func (m *Mirror) pause(ctx context.Context, share float64) error {
	return m.pauseUnless(ctx, share, nil)
}

func (m *Mirror) pauseUnless(ctx context.Context, share float64, signal <-chan struct{}) error {
	select {
	case <-ctx.Done():
	case <-signal:
	case <-time.After(time.Duration(float64(cmp.Or(m.poll, defaultPoll)) * share * (1 + rand.Float64()))):
	}
	return context.Cause(ctx)
}

// A strike counts a file's failures to arrive.
type strike struct {
	sum   filelist.Sum
	count int
	last  time.Time
	rest  time.Duration // after which a follower tries anew
	err   error
	// excused says that the site lacked some of what it listed, so the strike ends when it no longer does.
	excused bool
}

// A FilesError has the files that could not be copied, each with its reason. All others were.
type FilesError map[string]error

func (e FilesError) Error() string {
	first := slices.Min(slices.Collect(maps.Keys(e)))
	if len(e) == 1 {
		return fmt.Sprintf("%q was not copied: %v", first, e[first])
	}
	return fmt.Sprintf("%d files were not copied, such as %q: %v", len(e), first, e[first])
}

// Sync returns nil once the copy holds all that one list of the site names. Of a file that changes faster than it can
// be copied, it takes any version that the site has had meanwhile. It can be stopped at any moment, and the next Sync goes on from there.
func (m *Mirror) Sync(ctx context.Context) (result Result, failure error) {
	there, _ := os.ReadDir(m.Folder) // the pass tells what is wrong
	site, owed := &lister{Mirror: m, wary: !m.Older, empty: len(there) == 0 && strings.Trim(m.Within, "/") == ""}, newBacklog()
	defer site.hangUp()
	begun := false
	if m.Mends != nil {
		stop := m.tellOfMending()
		defer func() { stop(begun, failure == nil && !result.Ahead && strings.Trim(m.Within, "/") == "") }()
	}
	list, err := site.fetch(ctx)
	for began := time.Now(); m.Mends != nil && time.Since(began) < mendingWait && (errors.Is(err, errUnavailable) || errors.Is(err, errCatchingUp)) && m.pause(ctx, 0.25) == nil; {
		list, err = site.fetch(ctx)
	}
	for tries := 1; tries < maxStrikes && isBroken(err) && site.reached; tries++ {
		list, err = site.fetch(ctx)
	}
	if err != nil && !isBehind(err) {
		return result, err // before anything is made, since the link may be mistyped
	}
	strikes, hopeful := map[string]strike{}, time.Now()
	var isEdit func(disk.Stamp) bool
	if m.Mends != nil && !m.Older { // before anything is back, which may end the loss
		from := m.Mends(ctx)
		isEdit = func(stamp disk.Stamp) bool { return stamp.Modified >= from }
	}
	for verify := m.Verify; ; {
		received, began := m.meter.received.Load(), time.Now()
		if result.Ahead = errors.Is(err, ErrOlder); result.Ahead {
			if list = m.kept(); list != nil {
				err = nil
			}
		}
		if err == nil {
			begun = true
			p := &pass{Mirror: m, list: list, result: &result, strikes: strikes, backlog: owed, verify: verify, isEdit: isEdit}
			p.compared = func(*listing) { hopeful = hopeful.Add(time.Since(began)) } // the site was not silent, but unasked
			if err = p.run(ctx, site.lend()); !p.mayYetFinish(err) {
				return result, err
			}
			verify = p.verify
		}
		if !isBroken(err) && !errors.Is(err, ErrChanging) || m.meter.received.Load() > received {
			hopeful = time.Now()
		} else if time.Since(hopeful) > m.patience() {
			return result, err
		}
		if err := m.pause(ctx, 0.25); err != nil {
			return result, err
		}
		if list, err = site.fetch(ctx); err == nil {
			listed := list
			if list, err = site.chase(ctx, owed); disk.Full(err) && !m.shortage.hopeless() {
				list, err = listed, nil // the pass makes room
			}
		}
		if err != nil && !isBroken(err) {
			return result, err
		}
	}
}

// chase fetches the restless files between two lists of one holder, and returns the later.
func (l *lister) chase(ctx context.Context, owed *backlog) (list *listing, err error) {
	wanted := owed.claim(false)
	if len(wanted) == 0 {
		return l.last, nil
	}
	defer owed.release(wanted)
	if err = l.fetchWhole(ctx, l.conn, owed, wanted, l.last.prefix, l.last.mark); err == nil {
		list, err = l.fetch(ctx)
	}
	if err != nil {
		l.hangUp()
		owed.discard()
	}
	return list, err
}
