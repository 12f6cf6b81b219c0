package record

import (
	"io"
	"regexp"
	"strings"
	"time"
)

// Parcel is a file that a member sends to an inbox.
type Parcel struct {
	ID   string // "Parcel" and 16 letters or digits
	Size int
}

// Content is text that begins with the parcel's ID.
func (p Parcel) Content() io.Reader {
	return io.MultiReader(strings.NewReader(p.ID+"\n"), letters{Order{ID: p.ID, Size: p.Size}.Payload()})
}

// ParcelID finds a parcel's ID in its name or content.
var ParcelID = regexp.MustCompile(`Parcel[A-Z2-7]{16}`)

// Outcome is what a sender was told.
type Outcome string

// A sender who was told neither of these knows nothing.
const (
	Delivered Outcome = "delivered"
	Queued    Outcome = "queued" // it waits in the outbox
)

// Sending is one try by `wick send` or the form, or a line of `wick outbox` at the end of the run.
type Sending struct {
	Parcel
	Begin, End    Time
	Sender, Inbox int
	Via           string  // "send", "form" or "outbox"
	Outcome       Outcome `json:",omitempty"`
	Error         string  `json:",omitempty"`
}

// Place says where a file was found.
type Place string

// The last two are listed at the end of the run.
const (
	Appeared Place = "appeared" // in an inbox's folder
	Received Place = "received" // there, or among the files that its member has moved out
	Relayed  Place = "relayed"  // on an inbox's second router
)

// Find is a file on the disk of an inbox's router.
type Find struct {
	At     Time
	Router int
	Place  Place
	File   string
	Parcel string `json:",omitempty"` // the ID that can be read in it
	Body
}

// Invitation is a command that made or withdrew a router's one invitation.
type Invitation struct {
	Begin, End Time
	Router     int
	Lasts      time.Duration `json:",omitempty"`
	Withdrawn  bool          `json:",omitempty"`
}

// Joining is a try of a router's invitation by one or more new routers at once.
type Joining struct {
	Begin, End     Time
	Router         int
	Guests, Joined int
	Heard          int // the bytes that the router sent them
}

// Restoration is a command that got a site's files back from its followers, and the files that its folder then had.
type Restoration struct {
	Copy
	// At is the time that `wick history restore` was given. It is 0 for `wick mirror` into the published folder.
	At   Time   `json:",omitempty"`
	Said string `json:",omitempty"`
}
