package edition

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"
)

// Folders from reserved on hold what is stamped and merged like a path, but is no file.
const (
	reserved  Folder = 1 << 24
	signposts        = reserved     // a name for each signpost that is covered
	awaited          = reserved + 2 // a name for each signpost that was posted over without being covered
	accepted         = reserved + 1 // a name for each folder and run, whose Size is the last count that AcceptLosses saw
)

// A Holder is all that one router knows about a block's files. Its zero value is a new follower's.
type Holder struct {
	edition   Edition
	unmatched tree[*sighting]
	concealed tree[*Change]
	records
	running
}

// records are the small part of what a holder stores. Their maps and slices are never changed in place.
type records struct {
	memos   map[string]string
	putBack bool // the directory is known to be a copy
	setBack bool // an earlier release has found it behind

	// A first holder's.
	mine      SignpostID // the last that it has prepared
	followers map[string]follower
	lacked    SignpostID // the last that found it behind
	runsSince []Run      // its runs with new files since then, or else since it last saw the mesh

	// A follower's.
	trusts    bool   // the first holder has stored an acknowledgement
	trusted   Vector // what that covered
	confirmed bool   // its member has told it to serve, whatever passed says
	passed    SignpostID
}

// running is what a holder forgets when it stops.
type running struct {
	first     bool
	now       int64
	runs      []Run // the present one comes last
	caughtUp  bool  // the present run has seen a signpost that the edition covers
	mesh      Signpost
	named     bool // mesh names this edition's list
	posted    Signpost
	displaced int
	vouched   bool
}

// Edition returns all that the holder has stamped or merged.
func (h *Holder) Edition() Edition { return h.edition }

// Begin makes this the first holder, and starts a run with a new random name.
// It is called at each start, and again whenever the router has caught up with the mesh.
func (h *Holder) Begin(run Run) {
	if h.caughtUp {
		h.runs = nil
	}
	h.first, h.caughtUp, h.runs = true, false, append(slices.Clip(h.runs), run)
}

// SetTime gives the time that entries bear from now on.
func (h *Holder) SetTime(now time.Time) { h.now = now.UnixMilli() }

// First reports whether Begin has been called.
func (h *Holder) First() bool { return h.first }

// Merge takes in what another holder has. A first holder should then scan the paths that are Unmatched.
func (h *Holder) Merge(d Difference) error { return h.merge(d, h.wary()) }

// MergeUnstored is Merge for a first holder's own changes that it may never have stored. Its member may have undone them
// while it was off, or else its disk is an old one, so each path that differs from the folder is judged as in a replaced place.
func (h *Holder) MergeUnstored(d Difference) error { return h.merge(d, true) }

func (h *Holder) merge(d Difference, suspect bool) error {
	before := h.edition
	after, err := before.Merge(d)
	if err != nil || before.Covers(d.Seen...) {
		return err
	}
	h.edition = after
	if h.first {
		h.unmatch(before, suspect)
	}
	h.review()
	return nil
}

// Retire is called on a first holder after a retirement or a rekey, with the followers that remain. A seized holder may
// have made up entries, so each path that differs from the folder is judged as in a replaced place. So is whatever
// merges bring until each of those followers has acknowledged an edition.
func (h *Holder) Retire(remaining []string) {
	followers := map[string]follower{}
	for _, name := range remaining {
		f := h.followers[name]
		f.unheard = true
		followers[name] = f
	}
	h.followers = followers
	h.suspect()
}

func (h *Holder) wary() bool {
	for _, f := range h.followers {
		if f.unheard {
			return true
		}
	}
	return false
}

// PutBack records that the router's directory is known to be a copy. It may be older than what others were told.
func (h *Holder) PutBack() {
	h.putBack, h.mine, h.confirmed = true, SignpostID{}, false
	if h.lacked == (SignpostID{}) {
		h.runsSince = nil
	}
}

// Memo returns what SetMemo has stored under a key, or nothing.
func (h *Holder) Memo(key string) string { return h.memos[key] }

// SetMemo keeps a few bytes that must reach the disk together with the edition, such as which directory a scan has judged.
// No other holder gets them. An empty value removes the key.
func (h *Holder) SetMemo(key, value string) {
	if h.memos[key] == value {
		return
	}
	h.memos = with(h.memos, key, value)
	if value == "" {
		delete(h.memos, key)
	}
}

func with[V any](old map[string]V, key string, value V) map[string]V {
	next := make(map[string]V, len(old)+1)
	maps.Copy(next, old)
	next[key] = value
	return next
}

// change stamps whatever do does under the present run.
func (h *Holder) change(do func(*draft)) {
	var run Run
	if h.first {
		run = h.runs[len(h.runs)-1]
	}
	d := h.edition.draft(run, h.now)
	do(d)
	d.finish()
	if d.begun {
		h.review()
	}
}

// AcceptLosses records, for every holder, that the member stands by all changes to a folder so far.
func (h *Holder) AcceptLosses(f Folder) {
	h.change(func(d *draft) {
		for _, last := range d.seen {
			if !d.LossAccepted(f, last) {
				d.stamp(acceptedPath(f, last.Run), Entry{Content: Content{Kind: Unhashed, Size: int64(last.Count)}})
			}
		}
	})
}

// LossAccepted reports whether the member has called AcceptLosses for a folder on an edition that covered this change.
func (e Edition) LossAccepted(f Folder, s Stamp) bool {
	return slices.ContainsFunc(e.At(acceptedPath(f, s.Run)), func(e Entry) bool { return uint64(e.Content.Size) >= s.Count })
}

func acceptedPath(f Folder, run Run) Path {
	return Path{accepted, string(binary.BigEndian.AppendUint32(run[:], uint32(f)))}
}
