package folder

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
)

// A Site keeps the edition that a folder belongs to, and knows its other holders.
type Site interface {
	// Holder returns a snapshot, which must not be changed.
	Holder() *edition.Holder
	// Change may turn out to change nothing. It is also called when other places are away than before.
	Change(func(*edition.Holder))
	// ClockOffset is what the first holder adds to the times of its changes.
	ClockOffset() time.Duration
	// Offered is Holder for readers. A follower's is an earlier one while it fetches the files of the latest.
	Offered() *edition.Holder
	// AwaitVersion is AwaitPublished for a follower's entries at a name. It may return what another follower shows there instead.
	AwaitVersion(ctx context.Context, name string, changes []edition.Stamp) (other *edition.Content, ok bool)
	// RelayEarlier is Relay for that.
	RelayEarlier(ctx context.Context, e filelist.Entry, from, size int64) (io.ReadCloser, error)
	// Followed reports whether a first holder has followers, present or not.
	Followed() bool
	// Published returns the changes that readers may be shown.
	Published() edition.Vector
	// AwaitPublished reports whether some changes have become such before ctx ended.
	AwaitPublished(ctx context.Context, changes []edition.Stamp) bool
	// AwaitConfirmed waits while a first holder is Unconfirmed, and followers that have returned with it may still be catching up.
	AwaitConfirmed(context.Context)
	// AwaitLease waits while a follower may have missed a revocation, and reports whether it may go on with a reader's answer.
	AwaitLease(context.Context) bool
	// CatchUp reports whether a follower has come to offer all changes that were made to the first holder's folder before the call.
	CatchUp(context.Context) bool
	// HasChanged reports whether the first holder is within reach, and has a change at a name that it has yet to stamp.
	HasChanged(ctx context.Context, name string) bool
	// Relay gets a range of a content from another holder. It fails with ErrReplaced if the site has moved on meanwhile,
	// and with ErrNobodyHas once every other holder has said that it lacks the content.
	Relay(ctx context.Context, e filelist.Entry, from, size int64) (io.ReadCloser, error)
	// Token names an edition to a mirror, which has had the token after and the list with a ListSum. Either may be empty.
	// It fails with ErrOlder, or with any other error if it cannot tell just now. ErrUnordered comes with a token.
	Token(e edition.Edition, after, list string) (string, error)
}

// ErrReplaced says that a file could not be relayed, and that asking anew would give something else.
var ErrReplaced = errors.New("the file has been replaced")

// ErrNobodyHas says that a content could not be relayed, and that no holder which has it is merely out of reach.
var ErrNobodyHas = errors.New("no router of the site has that version")

// ErrOlder says that a mirror has had later files than this holder's.
var ErrOlder = errors.New("this router's files are older")

// ErrUnordered says that a mirror has had another router's files, which may be older or later than this holder's.
var ErrUnordered = errors.New("the mirror's files were numbered by another router")

// A Copy is where a follower keeps the bytes.
type Copy interface {
	// Open returns a file that was stored with this hash.
	Open(name string, sum filelist.Sum) (*os.File, error)
	// Recheck is told of a file that has turned out to have other bytes. It does not wait.
	Recheck(name string)
	// Check fails if the folder has no copy, as when its disk is not mounted.
	Check() error
}

// A loneSite has one holder, and forgets its edition when that stops.
type loneSite struct {
	mu     sync.Mutex
	holder edition.Holder
}

var errAlone = errors.New("the site has no other router")

func (s *loneSite) Holder() (snapshot *edition.Holder) {
	s.Change(func(h *edition.Holder) { snapshot = new(*h) })
	return snapshot
}

func (s *loneSite) Change(change func(*edition.Holder)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.holder.First() {
		var run edition.Run
		rand.Read(run[:])
		s.holder.Begin(run)
	}
	change(&s.holder)
}

func (*loneSite) ClockOffset() time.Duration { return 0 }

func (s *loneSite) Offered() *edition.Holder { return s.Holder() }

func (*loneSite) AwaitVersion(context.Context, string, []edition.Stamp) (*edition.Content, bool) {
	return nil, true
}

func (*loneSite) RelayEarlier(context.Context, filelist.Entry, int64, int64) (io.ReadCloser, error) {
	return nil, errAlone
}

func (*loneSite) Followed() bool { return false }

func (s *loneSite) Published() edition.Vector {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.holder.Edition().Vector()
}

func (*loneSite) AwaitPublished(context.Context, []edition.Stamp) bool { return true }

func (*loneSite) AwaitConfirmed(context.Context) {}

func (*loneSite) AwaitLease(context.Context) bool { return true }

func (*loneSite) CatchUp(context.Context) bool { return true }

func (*loneSite) HasChanged(context.Context, string) bool { return false }

func (*loneSite) Relay(context.Context, filelist.Entry, int64, int64) (io.ReadCloser, error) {
	return nil, errAlone
}

func (*loneSite) Token(edition.Edition, string, string) (string, error) { return "", nil }

func (h *Handler) site() Site {
	if h.Site == nil {
		return &h.lone
	}
	return h.Site
}

func (h *Handler) pathOf(name string) edition.Path { return edition.Path{Folder: h.Folder, Name: name} }

// hasAnyAt reports whether an edition has, or may have, something at a place or in it.
func (h *Handler) hasAnyAt(e edition.Edition, place string) bool {
	return !e.At(h.pathOf(place)).Is(edition.Content{}) || e.HasDirectory(h.pathOf(prefixOf(place)))
}

// prefixOf returns what the names in a directory begin with.
func prefixOf(place string) string {
	if place == "." {
		return ""
	}
	return place + "/"
}

func contentOf(size int64, sum filelist.Sum) edition.Content {
	if sum == (filelist.Sum{}) {
		return edition.Content{Kind: edition.Unhashed, Size: size}
	}
	return edition.Content{Kind: edition.File, Size: size, Sum: sum}
}

func entryOf(name string, c edition.Content) filelist.Entry {
	return filelist.Entry{Name: name, Size: c.Size, Sum: c.Sum}
}

var aDirectory = edition.Content{Kind: edition.Directory}
