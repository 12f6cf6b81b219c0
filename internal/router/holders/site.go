// Package holders keeps the routers that serve one block in step.
//
// Followers visit the other holders as a reader would, so none learns where another is. They ask
// for the block's links, and mirror its folder. The first holder takes nothing from them, so no
// follower can change its files. docs/protocol/holders.md has the messages.
package holders

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"net"
	"net/http"
	"sync"
	"time"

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
	// Visit connects to Port, and sends a question. Heralds give each pick to another holder, until all have had one.
	Visit(ctx context.Context, link claim.Link, pick byte, question []byte) (net.Conn, error)
	// Files returns the folder that is published on a port, or nil.
	Files(claim.Address, home.Port) Files
	// Keep stores what a Site is to start from next time, and reports a failure itself.
	Keep(claim.Address, Stored)
}

// Files is a published folder.
type Files interface {
	Check() error
	Tag() (string, error)
	ServeHolder(http.ResponseWriter, *http.Request)
}

// Stored is the last edition that a holder counted or took.
type Stored edition

// A Site is one block that has several holders, as one of them sees it.
type Site struct {
	router  Router
	network claim.Network
	block   claim.Address
	// Only a follower has these.
	following *home.Following
	copy      *mirror.Mirror
	news      chan struct{} // the other holder should hear at once how far we are
	called    chan struct{} // the first holder is back

	tags tags

	keeping sync.Mutex // guards kept, and its way to the disk
	kept    edition

	mu       sync.Mutex // guards the rest
	reports  map[home.Pass]report
	progress progress
}

// report is what a follower last said of itself.
type report struct {
	edition
	at time.Time
}

// New returns the site of a follower, or with a nil following of a first holder.
func New(router Router, network claim.Network, block claim.Address, following *home.Following, stored Stored) *Site {
	s := &Site{router: router, network: network, block: block, following: following, kept: edition(stored), reports: map[home.Pass]report{}}
	if following != nil {
		s.news, s.called = make(chan struct{}, 1), make(chan struct{}, 1)
		s.copy = &mirror.Mirror{Folder: string(following.Folder), Site: block.Host(), Dial: s.dialFiles, Delete: true}
	}
	return s
}

// Copy returns a follower's mirror.
func (s *Site) Copy() *mirror.Mirror { return s.copy }

// keep changes the stored edition, and returns it.
func (s *Site) keep(change func(*edition)) edition {
	s.keeping.Lock()
	defer s.keeping.Unlock()
	before := s.kept
	if change(&s.kept); s.kept != before {
		s.router.Keep(s.block, Stored(s.kept))
	}
	return s.kept
}

func (s *Site) stored() edition { return s.keep(func(*edition) {}) }

// present returns the edition that this holder can pass on. A first holder numbers it
// above the last, and above heard, which outlasts a disk that was put back.
func (s *Site) present(ctx context.Context, shared *home.Shared, heard uint64) edition {
	tag := s.tag(ctx, shared.Offer)
	if s.following != nil {
		e := s.stored()
		if tag != e.Tag {
			e.Tag = "" // the copy is incomplete, or has been changed
		}
		return e
	}
	text, _ := json.Marshal(shared) // it has no value that could fail
	digest := home.Key(sha256.Sum256(text))
	e := s.keep(func(e *edition) {
		const last = 1 << 62 // so that no follower can make the count wrap
		if heard = min(heard, last); digest != e.Digest || tag != "" && tag != e.Tag || heard > e.Heard {
			number := max(e.Heard, heard) | 1 + 1
			*e = edition{number, digest, number, tag}
		}
	})
	e.Tag = tag
	return e
}
