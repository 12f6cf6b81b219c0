package replica

import (
	"encoding/json"
	"slices"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/upgrade"
)

const (
	notesMemo = "holders"
	// OrdersMemo has, as JSON, the erasures that a first holder repeats at each meeting.
	OrdersMemo = "erasures"
)

// Notes are what a holder stores with its edition.
type Notes struct {
	Leader Leader `json:"leader,omitzero"`
	Links  Serial `json:"links,omitzero"`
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
	SignpostKey home.Key `json:"signpost_key,omitzero"`
	// TellsOlder says that its Panels show which followers are Older. Release 0.7.0 kept no record of that.
	TellsOlder bool           `json:"tells_older,omitempty"`
	Posted     posted         `json:"posted,omitzero"`
	Claim      home.Key       `json:"claim,omitzero"`      // the hash of the last that it has served
	Unlisted   []home.Key     `json:"unlisted,omitempty"`  // followers that its state knows nothing of, as on an old disk
	Unmet      []home.Key     `json:"unmet,omitempty"`     // followers that it has not met since it was Upgraded
	Published  []FolderID     `json:"published,omitempty"` // the last on each port
	Restored   bool           `json:"restored,omitempty"`  // its directory has been put back
	Awaiting   bool           `json:"awaiting,omitempty"`  // it is Unconfirmed, and had followers when that began
	Awaited    []home.Key     `json:"awaited,omitempty"`   // the followers that may have what it has lost, retired ones too
	Covered    covered        `json:"covered,omitzero"`
	Recalling  bool           `json:"recalling,omitempty"` // it has been put back, so a follower that is not Known is from the lost time
	Known      []home.Key     `json:"known,omitempty"`
	Unscanned  bool           `json:"unscanned,omitempty"` // it was put back with no whole scan, so any file would pass for new
	Blank      bool           `json:"blank,omitempty"`     // or with no edition at all, and has merged none since
	Ahead      edition.Vector `json:"ahead,omitempty"`     // stamps that mirrors have had, and that it may lack
	Released   edition.Vector `json:"released,omitempty"`  // the changes that it has published although a follower lacked them
	Main       home.Port      `json:"main,omitzero"`       // the folder whose copies lie at the top of followers' folders
	Further    []home.Port    `json:"further,omitempty"`   // the folders whose copies have ever lain elsewhere

	// A follower's.
	Passed  home.Key       `json:"passed,omitzero"`   // the signpost in spite of which its member has had it serve
	Adopted edition.Vector `json:"adopted,omitempty"` // stamps that only its copies had, whose changes it has stamped anew
	Foreign bool           `json:"foreign,omitempty"` // its entries may be another first holder's, and this one has yet to store them
	Disk    home.Path      `json:"disk,omitempty"`    // where the disk was mounted that its copy lies on
	// Named are the arbiters that it has proposed. Until Panels has them, it counts both lists.
	Named arbiters `json:"named,omitempty"`
	// Former has the list from before that, which it also counts for as long as another follower may give it to an old disk.
	Former []arbiters `json:"former,omitempty"`
	// Unpublished says that it may show only the changes in Shown.
	Unpublished bool           `json:"unpublished,omitempty"`
	Shown       edition.Vector `json:"shown,omitempty"`
	Abreast     home.Key       `json:"abreast,omitzero"` // the signpost whose notice of outranLabel does not stop it
	// Unstored says that the first holder has stored only the changes in Lasting.
	Unstored bool           `json:"unstored,omitempty"`
	Lasting  edition.Vector `json:"lasting,omitempty"`
	// Past is the earlier edition that it offers.
	Past storedPast `json:"past,omitzero"`
	// Imported is what an earlier release has left, until its first holder has that.
	Imported []upgrade.Numbers `json:"imported,omitempty"`
}

// A Leader is a first holder, as its followers know it.
type Leader struct {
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

// A FolderID stays the same for as long as a folder is published.
type FolderID struct {
	Port     home.Port `json:"port"`
	Identity home.Link `json:"identity,omitzero"`
}

// IDOf returns that of an offered folder.
func IDOf(f home.Folder) FolderID { return FolderID{f.Files, f.Identity()} }

// HasScanned reports whether a folder is among the Scanned.
func (n *Notes) HasScanned(id FolderID) bool { return slices.Contains(n.Scanned, id) }

// HasReplaced reports whether a first holder has last published another folder on the same port.
func (n *Notes) HasReplaced(id FolderID) bool {
	return slices.ContainsFunc(n.Published, func(last FolderID) bool { return last.Port == id.Port && last != id })
}

// FolderAt returns the edition's name for the folder on a port.
func FolderAt(port home.Port) edition.Folder { return edition.FolderAt(port.Port, port.Host) }

// A Serial names one state of what is shared. The first holder counts the changes, so that a follower takes no older links from another.
type Serial struct {
	Number uint64   `json:"number,omitempty"`
	Digest home.Key `json:"digest,omitzero"`
}

// mirrors says which mirrors are not ahead of the site, although they have had stamps that its first holder has lost.
type mirrors struct {
	// GivenUp are such stamps.
	GivenUp edition.Vector `json:"given_up,omitempty"`
	// Found has the hash of each folder's list, as that was found after the last restore.
	Found []Found `json:"found,omitempty"`
	// Numbers place the tokens of release 0.4.0 and earlier.
	Numbers []upgrade.Numbers `json:"numbers,omitempty"`
}

// Found is one of those.
type Found struct {
	Port home.Port `json:"port"`
	List string    `json:"list"`
}

// Upgraded returns what a holder starts from after release 0.4.0 or an earlier one.
func Upgraded(old *upgrade.Site, follower bool) edition.Holder {
	notes := Notes{
		Upgraded: true, Leader: Leader{Seal: old.Seal}, Links: Serial{old.Heard, old.Digest}, Mirrors: mirrors{Numbers: old.Numbers},
		Main: old.Main, Further: old.Further, Disk: old.Disk,
	}
	for _, f := range old.Whole {
		notes.Scanned = append(notes.Scanned, IDOf(f))
	}
	if follower {
		notes.Foreign, notes.Imported = true, old.Numbers
	}
	h := old.Holder
	notes.Keep(&h)
	if old.PutBack {
		PutBack(&h)
	}
	return h
}
