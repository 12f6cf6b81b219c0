// Package holders keeps the routers that serve one block in step.
//
// Followers visit the other holders as a reader would, so none learns where another is. They ask
// for the block's links, and mirror its folder. The first holder takes nothing from them, so no
// follower can change its files. It numbers its files, so that no follower or mirror goes back to older ones.
// docs/protocol/holders.md has the messages.
package holders

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// Router is what a Site needs of the router that it runs in.
type Router interface {
	State() *home.State
	Update(func(*home.State) error) error
	// Claim returns the best claim that the mesh has on a block.
	Claim(context.Context, claim.Address) (claim.Claim, error)
	// Version returns that of the mesh's claim on an address, or zero.
	Version(claim.Address) uint64
	// Announce holds a throwaway block until the mesh has its claim.
	Announce(context.Context, *home.Block) error
	// Visit connects to Port within HandshakeWait, and sends a question. Heralds give each pick to another holder, until all have had one.
	Visit(ctx context.Context, link claim.Link, pick byte, question []byte) (net.Conn, error)
	// Files returns the folder that is published on a port, or nil.
	Files(claim.Address, home.Port) Files
	// Sites returns those of a block, the one for its links first.
	Sites(claim.Address) []*Site
	// AwaitTold waits a while for the mesh to save the notices of the router's grants.
	AwaitTold(context.Context)
}

// Files is a published folder.
type Files interface {
	Check() error
	Lacks() bool
	Tag() (string, error)
	ServeHolder(http.ResponseWriter, *http.Request)
}

// Config says what a Site is.
type Config struct {
	Router
	Network claim.Network
	Block   claim.Address
	// Folder is the one that it numbers or copies, if any.
	Folder home.Folder
	// Source is the path of a first holder's folder.
	Source string
	// More is set for each folder but the main one, whose Site also keeps the links in step.
	More bool
	// Following is nil on a first holder, and only that has a Seal.
	Following *home.Following
	Seal      home.Key
	// Keep stores what the Site is to start from next time, or soon fails. It then tries again by itself.
	Keep func(Stored) error
}

// A Site is one folder of a block, as one of its holders sees it.
type Site struct {
	Config
	copy   *mirror.Mirror // only a follower has one
	news   chan struct{}  // the other holder should hear at once how far we are
	called chan struct{}  // holders that were out of reach may be back

	floor, waiver floorRecord
	tags          tags
	reading       singleflight.Group // of a copy for a status, so that a stalled disk holds one thread

	startedWith string // the tag that a first holder has found stored

	keeping  sync.Mutex // guards these, and the way to the disk
	kept     Stored
	contacts map[uint64]contact // of a first holder's followers
	lent     uint64             // the highest number that one of those, or this follower since its start, has passed to another
	unsaved  bool               // the disk may lack some of that
	mark     uint64             // ends each number that a first holder takes
	spare    bool               // that is a spareMark
	found    string             // the tag of a first holder's first complete list
	numbered string             // the tag that a first holder last took a number for
	inTouch  bool               // a first holder has read the floor since its start
	hashing  bool               // no list since its start has had all its hashes, or has shown a change
	leaping  uint64             // the number that a first holder is about to count past
	overcome uint64             // the floor that had shut out the follower which last returned

	mu       sync.Mutex // guards the rest
	reports  map[home.Key]report
	progress progress
	// These are for Leads, which must not wait for the disk.
	began  time.Time // when a first holder first ran
	shown  Stored
	health health
}

// report is what a follower last said of itself.
type report struct {
	position
	at       time.Time
	unlisted bool // it came without its invitation
}

// New returns a site that starts from what an earlier one has kept.
func New(config Config, stored Stored) *Site {
	if config.Following == nil && stored.Runs[0] == 0 { // release 0.3.1 has counted so far
		stored.Settled = cmp.Or(stored.Copied, stored.Heard)
	}
	stored.takeUp(&config)
	s := &Site{Config: config, kept: stored, contacts: map[uint64]contact{}, reports: map[home.Key]report{}, news: make(chan struct{}, 1), called: make(chan struct{}, 1)}
	s.floor.label, s.waiver.label = "wick floor 1", "wick waiver 1"
	if f := config.Following; f != nil {
		s.copy = &mirror.Mirror{Folder: f.Place(config.Folder), Site: config.Block.Host(), Dial: s.dialFiles, Guard: s.preparePlace, Lags: s.lags, Wary: s.wary, Delete: true}
	} else {
		s.kept.Seal, s.startedWith, s.numbered, s.hashing, s.mark = config.Seal, stored.Tag, stored.Tag, true, newMark()
		s.kept.resumeDoubt()
		s.shown = s.kept
	}
	return s
}

// takeUp forgets the files of a folder that is no longer published. A first holder goes on counting if it is the same path again.
// Whatever it publishes, followers keep later files until its member confirms.
func (e *Stored) takeUp(c *Config) {
	first, source := c.Following == nil, home.Key(sha256.Sum256([]byte(c.Source)))
	if first && c.Folder.Files == (home.Port{}) {
		return
	}
	if !c.Folder.KnownBy(e.Ending) && (!first || e.Source != source) {
		if e.Moved = first; !first {
			e.Former = max(e.Former, e.Copied)
		}
		e.Copied, e.Tag, e.Outline = 0, "", ""
	}
	if e.Ending = c.Folder.Identity(); first {
		e.Source = source
	}
}

// Copy returns a follower's mirror.
func (s *Site) Copy() *mirror.Mirror { return s.copy }

// Rejoined says that a part of the mesh has come within reach again. Other holders may be there.
func (s *Site) Rejoined() { raise(s.called) }

func (s *Site) hasFiles() bool { return s.Folder.Files != home.Port{} }

func (s *Site) files() Files { return s.Files(s.Block, s.Folder.Files) }

func (s *Site) owner() home.Owner {
	return home.Owner{Network: s.Network, State: s.State(), Claimed: func(at claim.Address) bool { return s.Version(at) != 0 }}
}

// share returns what a block's main Site tells the other holders.
func (s *Site) share(owner home.Owner, b *home.Block) home.Shared {
	shared := owner.Share(b)
	if s.Following == nil {
		shared.Offer = WithMain(shared.Offer, s.Folder.Files)
	}
	return shared
}

// WithMain returns an offer in which the folder on a port is the main one. If there is no such folder, none is.
func WithMain(offer home.Offer, main home.Port) home.Offer {
	folders := offer.Folders()
	offer.Folder, offer.More = home.Folder{}, nil
	for _, folder := range folders {
		if folder.Files == main {
			offer.Folder = folder
		} else {
			offer.More = append(offer.More, folder)
		}
	}
	return offer
}

// present returns a first holder's edition. It numbers its links above the last, and above
// what the asker has, which outlasts a disk that was put back.
func (s *Site) present(ctx context.Context, shared *home.Shared, theirs *position) edition {
	tag := s.tag(ctx)
	s.hearFloor(ctx)
	text, _ := json.Marshal(shared) // it has no value that could fail
	digest := home.Key(sha256.Sum256(text))
	e := s.keep(func(e *Stored) {
		if theirs.Seal == s.Seal && !theirs.Foreign {
			s.hear(e, theirs.latest(), theirs.Tag)
		} else if !e.owns(theirs.Copied) && e.Later == 0 { // it may be another router's count
			s.settle(e, theirs.Copied)
		}
		if digest != e.Digest || min(theirs.Heard, lastNumber) > e.Heard {
			s.count(e, theirs.Heard)
			e.Digest = digest
		}
	})
	if tag == "" {
		e.Tag = ""
	}
	return e.edition
}
