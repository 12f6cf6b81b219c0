package replica

import (
	"time"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/upgrade"
)

// News is the part of a meeting's message that holders decide on. If it has no Position, it only shows that the sender is there.
type News struct {
	Position *Position `json:"position,omitempty"`
	// Differs says that the Difference follows, in a frame of its own.
	Differs    bool               `json:"differs,omitempty"`
	Difference edition.Difference `json:"-"`
	// Orders are all of a first holder's erasures, as in its OrdersMemo, once in each meeting and after each change.
	Orders string `json:"orders,omitempty"`
	// Digest is that of the first holder's edition, once in each meeting. A follower that has the same
	// vector and other entries sets Repair, and its difference is then its whole edition.
	Digest home.Key `json:"digest,omitzero"`
	Repair bool     `json:"repair,omitempty"`
	// Ping is a visitor's number that asks for a message in return. Each message repeats the last that its sender has heard as Pong.
	Ping uint64 `json:"ping,omitempty"`
	Pong uint64 `json:"pong,omitempty"`
}

// A Position is what one holder tells another of itself.
type Position struct {
	Seen    edition.Vector `json:"seen,omitempty"`
	Scanned []FolderID     `json:"scanned,omitempty"`
	Serving bool           `json:"serving,omitempty"`
	Links   Serial         `json:"links,omitzero"`
	Mirrors mirrors        `json:"mirrors,omitzero"`
	// Refusing says that a follower had no room for deliveries when it last looked.
	Refusing bool `json:"refusing,omitempty"`
	// Paces is the first holder's folder.PacesMemo.
	Paces string `json:"paces,omitempty"`
	// A holder may have bytes that it has lacked when other places are Away, or it has Gained more files.
	Away   []Place `json:"away,omitempty"`
	Gained int64   `json:"gained,omitempty"`
	// Stored is what a follower has on its disk. The first holder repeats it once it has stored that in turn, and then sets Trust.
	// Between followers, Trust says that this has happened for the present signpost. To the first holder, it says that the follower has stored it for all.
	Stored edition.Vector `json:"stored,omitempty"`
	Trust  bool           `json:"trust,omitempty"`
	// Unmarked says that the follower may not rely on a first holder's Stored yet, since a snapshot from before would pass unnoticed.
	Unmarked bool `json:"unmarked,omitempty"`
	// Unstored says that the first holder has not stored all that the sender has Seen, but only what is Lasting.
	Unstored bool           `json:"unstored,omitempty"`
	Lasting  edition.Vector `json:"lasting,omitempty"`
	// Firm are the changes from before which no follower is to show anything. To the first holder, a follower names those from before which it does not.
	Firm edition.Vector `json:"firm,omitempty"`
	// Published are the changes that a follower may show once it has them. To the first holder, it names those that it would show after a restart.
	Published edition.Vector `json:"published,omitempty"`
	// Shown are those that wait for nobody. The first holder names them only to a follower that has not stored them.
	Shown edition.Vector `json:"shown,omitempty"`
	// Between followers, Ready are the changes that the sender has stored, and from before which it shows nothing.
	// One of release 0.7.0 may still show what came before them, as far back as the Points of its Copying.
	Ready   edition.Vector `json:"ready,omitempty"`
	Copying []lag          `json:"copying,omitempty"`
	// A follower raises Check to ask for a scan. The first holder repeats it once Seen has that scan, and sets Whole if the scan was.
	Check uint64 `json:"check,omitempty"`
	Whole bool   `json:"whole,omitempty"`
	// Incomplete are the folders in which that scan has seen a change of which Seen shows nothing.
	Incomplete []home.Port `json:"incomplete,omitempty"`
	// Panels are those that the first holder has stored. They go with the changes, so that a follower can publish those.
	// To the first holder, a follower names those that it has stored in turn.
	Panels []panel `json:"panels,omitempty"`
	// OthersLackPanel is a first holder's, and says that the follower must still count its Former arbiters.
	OthersLackPanel bool `json:"others_lack_panel,omitempty"`
	// Waived says that the first holder's member had it go on without the follower's arbiters, until this meeting.
	Waived bool `json:"waived,omitempty"`

	// Accounted says that the first holder has stored what follows from the follower's last start. That says so once it has been told.
	Accounted bool `json:"accounted,omitempty"`

	// A follower's.
	// HearsFirst says that the first holder is there, and so may be counting on the signpost to stop another follower that it has not met.
	HearsFirst bool `json:"hears_first,omitempty"`
	// Vouched has, for each other follower, the changes with whose signposts it may have had that one serve since its start.
	Vouched map[home.Key]edition.Vector `json:"vouched,omitempty"`

	Named     arbiters          `json:"named,omitempty"` // as in Notes, once that is stored
	Imported  []upgrade.Numbers `json:"imported,omitempty"`
	Abreast   home.Key          `json:"abreast,omitzero"`  // as in Notes
	Trusted   edition.Vector    `json:"trusted,omitempty"` // the last Stored that came with Trust, while a signpost stops it
	Foreign   bool              `json:"foreign,omitempty"`
	Lacking   bool              `json:"lacking,omitempty"` // its copies are not as Seen has them
	Untaken   bool              `json:"untaken,omitempty"` // it could not store what was shared
	Forgotten []home.Reminder   `json:"forgotten,omitempty"`
	Reports   []Report          `json:"reports,omitempty"`
	// Vouching are a first holder's.
	Vouching []Vouching `json:"vouching,omitempty"`
}

type lag struct {
	Point edition.Vector `json:"point,omitempty"`
}

// A Place is a path in one of a first holder's folders.
type Place struct {
	Port home.Port `json:"port"`
	Name home.Path `json:"name"`
}

// A Report is what the first holder's member should know of one of a follower's copies.
type Report struct {
	Port home.Port `json:"port"`
	// Cramped says that the copy lacks changes which would fit if its bin gave way.
	Cramped bool `json:"cramped,omitempty"`
	// Erasures are yet to take effect. The first does so at ErasesAt.
	Erasures int       `json:"erasures,omitempty"`
	ErasesAt time.Time `json:"erases_at,omitzero"`
}

// A Vouching is a folder for which the first holder's edition speaks.
type Vouching struct {
	FolderID
	Folder string `json:"folder"` // the ID of its history
}
