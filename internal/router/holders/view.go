package holders

import (
	"crypto/rand"
	"encoding/json"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/upgrade"
)

const (
	// saveEvery lets a burst of changes share a write.
	saveEvery = 100 * time.Millisecond
	diskRetry = 3 * time.Second
	notesMemo = "holders"
)

// A Store keeps what a holder knows of one block. Its failures are the router's to report.
type Store interface {
	Load() (edition.Holder, error)
	Save(edition.Holder) error
}

// A view is all that a holder knows at one moment. It is never changed, nor are its maps and slices.
type view struct {
	edition.Holder
	Notes

	made        uint64                      // how many came before it
	signpost    claim.Claim                 // the one that it has seen
	signpostOf  leader                      // whose that is
	savedPost   claim.Claim                 // a first holder's last signpost that was Saved
	savedAt     time.Time                   // and when
	acks        map[home.Key]edition.Vector // what a first holder's followers have said that they have stored
	inherited   edition.Vector              // a first holder's at its start, until it has posted or no friend can show that its disk was put back
	hasCovered  bool                        // its Covered is from since its start
	asksFriends bool                        // it has started on a copy of its directory, and has yet to hear them
	vouches     bool                        // a first holder has heard them in this period
	replaced    map[version]edition.Vector  // what a follower may show in place of later versions, with the last edition that had each
	firm        edition.Vector              // the changes that it knows to be firm, or cannot date
	copied      edition.Vector              // and those whose bytes it has had before that
	elsewhere   edition.Vector              // the changes that another holder shows, so that a follower need not have stored them
	outranAt    home.Key                    // the signpost, if the mesh has its notice of outranLabel
	watching    bool                        // it has merged with the first holder in this period
	away        []place                     // likewise
	tally       tally                       // in this period
	taken       bool                        // a follower has stored links since its start
	untaken     error                       // why it could not store the last, as on a full disk
}

// Notes are what a Site stores with its edition.
type Notes struct {
	Leader leader `json:"leader,omitzero"`
	Links  serial `json:"links,omitzero"`
	// Marked has, for each follower of a first holder, the signposts whose acknowledgement no unnoticed snapshot lacks.
	Marked map[home.Key]edition.Vector `json:"marked,omitempty"`
	// Scanned are the folders of which the edition has a whole scan. Of any other it may lack most files.
	Scanned []FolderID `json:"scanned,omitempty"`
	Mirrors mirrors    `json:"mirrors,omitzero"`
	// Panels are the followers' arbiters, as the first holder has them.
	Panels []panel `json:"panels,omitempty"`
	// Upgraded says that all this is from release 0.4.0 or earlier, and that no other holder has been met since.
	Upgraded bool `json:"upgraded,omitempty"`

	// A first holder's.
	SignpostKey home.Key       `json:"signpost_key,omitzero"`
	Posted      posted         `json:"posted,omitzero"`
	Claim       home.Key       `json:"claim,omitzero"`      // the hash of the last that it has served
	Unlisted    []home.Key     `json:"unlisted,omitempty"`  // followers that its state knows nothing of, as on an old disk
	Unmet       []home.Key     `json:"unmet,omitempty"`     // followers that it has not met since it was Upgraded
	Published   []FolderID     `json:"published,omitempty"` // the last on each port
	Restored    bool           `json:"restored,omitempty"`  // its directory has been put back
	Awaiting    bool           `json:"awaiting,omitempty"`  // it is Unconfirmed, and had followers when that began
	Awaited     []home.Key     `json:"awaited,omitempty"`   // the followers that may have what it has lost, retired ones too
	Covered     covered        `json:"covered,omitzero"`
	Recalling   bool           `json:"recalling,omitempty"` // it has been put back, so a follower that is not Known is from the lost time
	Known       []home.Key     `json:"known,omitempty"`
	Unscanned   bool           `json:"unscanned,omitempty"` // it was put back with no whole scan, so any file would pass for new
	Blank       bool           `json:"blank,omitempty"`     // or with no edition at all, and has merged none since
	Ahead       edition.Vector `json:"ahead,omitempty"`     // stamps that mirrors have had, and that it may lack
	Released    edition.Vector `json:"released,omitempty"`  // the changes that it has published although a follower lacked them
	Main        home.Port      `json:"main,omitzero"`       // the folder whose copies lie at the top of followers' folders
	Further     []home.Port    `json:"further,omitempty"`   // the folders whose copies have ever lain elsewhere

	// A follower's.
	Passed  home.Key       `json:"passed,omitzero"`   // the signpost in spite of which its member has had it serve
	Adopted edition.Vector `json:"adopted,omitempty"` // stamps that only its copies had, whose changes it has stamped anew
	Foreign bool           `json:"foreign,omitempty"` // its entries may be another first holder's, and this one has yet to store them
	Disk    home.Path      `json:"disk,omitempty"`    // where the disk was mounted that its copy lies on
	// Named are the arbiters that it has proposed. Until Panels has them, it counts both lists.
	Named arbiters `json:"named,omitempty"`
	// Unpublished says that it may show only the changes in Shown.
	Unpublished bool           `json:"unpublished,omitempty"`
	Shown       edition.Vector `json:"shown,omitempty"`
	Abreast     home.Key       `json:"abreast,omitzero"` // the signpost whose notice of outranLabel does not stop it
	// Imported is what an earlier release has left, until its first holder has that.
	Imported []upgrade.Numbers `json:"imported,omitempty"`
}

// A leader is a first holder, as its followers know it.
type leader struct {
	Seal     home.Key  `json:"seal,omitzero"` // the key of the lists' editions, which tells it from every other router
	Key      home.Key  `json:"key,omitzero"`  // that it greets with
	Signpost home.Link `json:"signpost,omitzero"`
}

// NotesOf returns those that were stored with an edition.
func NotesOf(h *edition.Holder) (notes Notes) {
	_ = json.Unmarshal([]byte(h.Memo(notesMemo)), &notes) // a new holder has none
	return notes
}

// Keep has the notes stored with an edition.
func (n *Notes) Keep(h *edition.Holder) {
	text, _ := json.Marshal(n) // it has no value that could fail
	h.SetMemo(notesMemo, string(text))
}

// PutBack records that the directory from which an edition was read is a copy.
func PutBack(h *edition.Holder) {
	v := view{Holder: *h, Notes: NotesOf(h)}
	v.putBack()
	v.Keep(&v.Holder)
	*h = v.Holder
}

// A FolderID stays the same for as long as a folder is published.
type FolderID struct {
	Port     home.Port `json:"port"`
	Identity home.Link `json:"identity,omitzero"`
}

// IDOf returns that of an offered folder.
func IDOf(f home.Folder) FolderID { return FolderID{f.Files, f.Identity()} }

func (n *Notes) hasScanned(id FolderID) bool { return slices.Contains(n.Scanned, id) }

func (v *view) vector() edition.Vector { return v.Edition().Vector() }

func newRun() (run edition.Run) {
	_, _ = rand.Read(run[:]) // documented never to fail
	return run
}

// load reports false if the site has ended first.
func (s *Site) load() bool {
	stored, err := s.Store.Load()
	for ; err != nil; stored, err = s.Store.Load() {
		pause(s.running, diskRetry, nil)
		if s.running.Err() != nil {
			return false
		}
	}
	v := &view{Holder: stored, Notes: NotesOf(&stored)}
	s.saved.Store(new(*v))
	if !s.first() {
		v.Recalling = false
		v.SetUnconfirmed(false)
	}
	v.SetMemo("dating", "") // of release 0.6.0
	if b := s.block(); s.first() && b != nil {
		v.Begin(newRun())
		v.await(v.unknown(s.followers(v)))
		v.asksFriends = v.Unconfirmed()
		v.SetUnconfirmed(v.Unconfirmed() && (v.Awaiting || len(v.Awaited) > 0))
		s.lead(v, b)
		v.inherited = v.vector()
		v.Keep(&v.Holder)
	} else if s.first() {
		return false // it has just been forgotten
	}
	s.now.Store(v)
	close(s.loaded)
	return true
}

// view waits until the site has been loaded. One that ends before that answers for nothing.
func (s *Site) view() *view {
	select {
	case <-s.loaded:
	case <-s.running.Done():
	}
	if v := s.now.Load(); v != nil {
		return v
	}
	return &view{}
}

// change makes the next view, and returns it. The function must not wait for anything.
func (s *Site) change(change func(*view)) *view {
	if v := s.view(); s.now.Load() == nil {
		return v
	}
	s.changing.Lock()
	defer s.changing.Unlock()
	v := new(*s.now.Load())
	v.made++
	v.SetTime(time.Now().Add(s.ClockOffset()))
	change(v)
	if v.Awaiting = v.Unconfirmed(); !v.Awaiting {
		v.Awaited = nil
	}
	v.Keep(&v.Holder)
	s.now.Store(v)
	s.Notify()
	return v
}

// Holder returns the edition, with what this router alone knows. It must not be changed.
func (s *Site) Holder() *edition.Holder { return &s.view().Holder }

// Change changes them, and has that stored and told to the other holders. The function must not wait for anything.
func (s *Site) Change(change func(*edition.Holder)) { s.change(func(v *view) { change(&v.Holder) }) }

func (s *Site) keepSaved() {
	s.onNews(s.running, func() {
		for !s.save() && s.running.Err() == nil {
			pause(s.running, diskRetry, nil)
		}
	})
}

func (s *Site) save() (saved bool) {
	v := s.view()
	if v == s.saved.Load() {
		return true
	} else if s.Store.Save(v.Holder) != nil {
		return false
	}
	s.saved.Store(v)
	s.Notify()
	pause(s.running, saveEvery/2, nil)
	return true
}
