// Package sealing exchanges sealed copies with a router's friends. It keeps theirs, sends its own
// at a pace that depends on nothing that the member has or does, and takes in what they give back.
package sealing

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/sealed"
	"lanternwick.org/wick/internal/router/engine"
)

const (
	// A router that stops gives each friend lastPages, and waits up to lastWait for them to leave.
	lastPages = 16
	lastWait  = 250 * time.Millisecond
)

// Router is what an Exchange needs of the daemon.
type Router struct {
	Dir    *home.Dir
	Engine *engine.Engine
	// Look runs under the lock. It returns what is in effect, and whether the router has caught up and heeded the mesh.
	Look func() (_ *home.State, _ config.Config, current bool)
	// Leaving runs under the lock. It returns removed friends who may yet give back what they have, and get no more.
	Leaving func() []home.Friend
	// Claimed runs under the lock, and reports whether the directory has a block.
	Claimed func(claim.Address) bool
	// PutBack is told that a friend has a page from a later disk than this one.
	PutBack func()
	// Recalled is told the outcome of each look at what friends have given back, and what that has changed.
	Recalled func(state, settings bool, err error)
}

// An Exchange is the work with all friends.
type Exchange struct {
	router Router
	keeper keeper

	// Under the lock:
	inbox    mailbox
	examined [tunnel.MaxPeers]node.Sequence // the last in which each friend has answered
	newWaits []*wait
	bounds   bounds

	marking marking
	changed atomic.Bool // the disk has, since its mark was raised

	// The rest is Run's own.
	links     [tunnel.MaxPeers]*link
	run       uint64
	copies    sealed.Copies
	histories home.Histories
	stored    home.Histories // as the disk has them
	state     *home.State
	config    config.Config
	current   bool
	items     []sealed.Item // of the state, once they are needed
	reviewed  *home.State   // the last whose waiting items were looked at
	failed    bool          // since the last page
	turn      int
	pace      pace
	waits     []*wait
}

// A link is one sequence of a friend's tunnel.
type link struct {
	sequence node.Sequence
	friend   sealed.Peer
	asked    bool
	leaving  bool
	custody  home.Key      // see home.Friend
	thrifty  bool          // as up has last found it
	trip     time.Duration // likewise
	sentAt   time.Time     // of our last page, or else when the sequence began
}

// New returns an exchange that does nothing until Run.
func New(router Router) *Exchange {
	return &Exchange{
		router: router, keeper: keeper{router: router, custodyFor: router.Dir.CustodyFor, depot: depot{router.Dir.Path(depotFolder), router.Dir.Present}},
		run: rand.Uint64(), copies: sealed.Copies{Key: sealed.KeyOf(router.Dir.Secret())},
	}
}

// Receive is node.Config.Sealed.
func (e *Exchange) Receive(in node.Sequence, message []byte) {
	forKeeper, forUs := message, []byte(nil)
	if !sealed.ForKeeper(message) {
		forKeeper, forUs = nil, message
	}
	e.keeper.inbox.put(in, forKeeper)
	e.inbox.put(in, forUs)
}

// Changed says that the router has stored something other than its state, which a snapshot from before would lack.
func (e *Exchange) Changed() { e.changed.Store(true) }

// Heard reports whether every friend who is up has said what it keeps, so that PutBack has been called if need be. It runs under the lock.
func (e *Exchange) Heard(n *node.Node) bool {
	for id, box := range e.inbox.from {
		if box.sequence != e.examined[id] && n.Link(tunnel.PeerID(id)).Up {
			return false
		}
	}
	return true
}

// HeardAll is Heard for some friends, whether or not they are up, at any time since the start.
func (e *Exchange) HeardAll(friends []home.Friend) bool {
	return !slices.ContainsFunc(friends, func(f home.Friend) bool { return e.examined[f.ID].Key != tunnel.PublicKey(f.Key) })
}

// HeardAny is HeardAll for some one friend.
func (e *Exchange) HeardAny() bool { return e.examined != [tunnel.MaxPeers]node.Sequence{} }

// Run works until ctx ends, and then gives each friend its last pages.
func (e *Exchange) Run(ctx context.Context) {
	var keeping sync.WaitGroup
	defer keeping.Wait()
	keeping.Go(func() { e.keeper.run(ctx) })
	e.stored = e.router.Dir.Histories()
	e.histories = e.stored
	for e.pace.hurry(time.Now()); ctx.Err() == nil; {
		_ = e.router.Engine.AwaitFor(ctx, time.Until(e.pace.begin()), e.hasWork) // the clock and ctx say which it was
		e.readMail()
		if e.current && !e.failed {
			e.fetch()
			e.noteCustody()
		}
		if !time.Now().Before(e.pace.begin()) {
			e.tick()
			e.pace.advance(time.Now())
		}
		e.release()
		e.releaseMarked()
	}
	e.leave()
}

func (e *Exchange) leave() {
	e.readMail()
	for range lastPages {
		for _, l := range e.links {
			if l != nil && !l.leaving && e.copies.Ready(l.friend) {
				e.router.send(l.sequence, e.pageFor(l))
			}
		}
	}
	for end, left := time.Now().Add(lastWait), true; time.Now().Before(end); time.Sleep(lastWait / 50) {
		e.router.Engine.With(func(_ time.Duration, n *node.Node) { left = n.SealedLeft() })
		if left {
			return
		}
	}
}

// hasWork runs under the lock.
func (e *Exchange) hasWork() bool {
	state, _, current := e.router.Look()
	return e.inbox.news || len(e.newWaits) > 0 || current != e.current || state != e.state && (len(state.Recalled.Waiting) > 0 || len(e.histories.Known) == 0)
}

func (e *Exchange) readMail() {
	e.router.Engine.Lock()
	inbox, before := e.inbox.take(), e.state
	e.waits, e.newWaits = append(e.waits, e.newWaits...), nil
	e.marking.read = e.marking.asked
	e.state, e.config, e.current = e.router.Look()
	e.bounds.follow(e.current)
	friends := slices.Concat(e.state.Friends, e.router.Leaving())
	e.router.Engine.Unlock()

	var links [tunnel.MaxPeers]*link
	for i, f := range friends {
		box, l := inbox[f.ID], e.links[f.ID]
		if box.sequence.Key != tunnel.PublicKey(f.Key) {
			continue
		}
		if l == nil || l.sequence != box.sequence {
			l = &link{sequence: box.sequence, friend: sealed.Peer(f.Key), sentAt: time.Now()}
		}
		links[f.ID], l.leaving = l, i >= len(e.state.Friends)
		for _, message := range box.messages {
			if key, ok := sealed.ReadCustody(message); ok {
				l.custody = key
			} else if l.asked {
				e.copies.Receive(l.friend, message)
			}
		}
	}
	e.links = links
	if e.state != before {
		e.Changed()
		e.items, e.copies.Former = nil, sealed.Key(e.state.Recalled.Former.Key)
		e.copies.KeepOnly(peersOf(friends))
		e.learnKnown(nil)
	}
}

func peersOf(friends []home.Friend) (peers []sealed.Peer) {
	for _, f := range friends {
		peers = append(peers, sealed.Peer(f.Key))
	}
	return peers
}

func (r Router) send(in node.Sequence, messages ...[]byte) {
	r.Engine.With(func(_ time.Duration, n *node.Node) { n.SendSealed(in, messages...) })
}

// fetch asks friends for the router's own copy, and takes in their answers.
func (e *Exchange) fetch() {
	for _, l := range e.links {
		if l == nil {
			continue
		}
		if !l.asked {
			l.asked = true
			e.router.send(l.sequence, e.copies.Ask(l.friend))
		} else if found, ok := e.copies.Fetched(l.friend); ok {
			if slices.ContainsFunc(found.Marks, e.histories.Marks.Lacks) {
				e.router.PutBack()
			}
			if e.recall(home.Key(l.friend), found) {
				e.adopt(found.Marks)
				e.copies.Stored(l.friend)
				if !slices.ContainsFunc(e.up(), func(other *link) bool { return other != l && e.copies.Ready(other.friend) }) {
					e.pace.hurry(time.Now())
				}
			}
			e.router.Engine.Lock()
			e.bounds.recall(found.Ceilings, e.run)
			e.examined[l.sequence.Friend] = l.sequence
			e.router.Engine.Unlock()
		}
	}
	if len(e.state.Recalled.Waiting) > 0 && e.state != e.reviewed && e.recall(home.Key{}, sealed.Copy{}) {
		e.reviewed = e.state
	}
}

// noteCustody stores the keys that the state needs to box its secret links, before any page or wait has those.
func (e *Exchange) noteCustody() {
	for _, l := range e.links {
		if l == nil || !e.state.NeedsCustody(home.Key(l.friend), l.custody) {
			continue
		}
		err := e.router.Dir.NoteCustody(home.Key(l.friend), l.custody)
		e.router.Recalled(err == nil, false, err)
		e.failed = e.failed || err != nil
		e.readMail()
	}
}

// adopt follows the recall of the pages with some marks, so that a crash or a failure in between finds them again.
func (e *Exchange) adopt(marks []sealed.Mark) {
	for _, mark := range marks {
		if e.histories.Marks.Lacks(mark) {
			e.histories.Marks = e.histories.Marks.With(mark)
			e.Changed()
		}
	}
}

// recall reports whether the disk has taken in what a friend has given back.
func (e *Exchange) recall(from home.Key, found sealed.Copy) bool {
	dir, mesh := e.router.Dir, home.Mesh{Network: claim.NetworkNamed(e.config.Network), Has: e.claimed}
	state, err := dir.Recall(from, found.Items, mesh)
	compared, compareErr := dir.Compare(found.Later(e.histories.Marks), mesh)
	histories, settings, settingsErr := dir.RecallSettings(e.histories.After(e.config), e.config, found.Items)
	if settings {
		e.histories = histories
		settingsErr = errors.Join(settingsErr, e.store())
	}
	err = errors.Join(err, compareErr, settingsErr)
	e.router.Recalled(state || compared, settings, err)
	e.router.Engine.Lock()
	_, e.config, _ = e.router.Look()
	e.router.Engine.Unlock()
	e.failed = e.failed || err != nil
	return err == nil
}

func (e *Exchange) claimed(at claim.Address) bool {
	e.router.Engine.Lock()
	defer e.router.Engine.Unlock()
	return e.router.Claimed(at)
}

// up returns the links that work now, starting with the one whose turn it is.
func (e *Exchange) up() (links []*link) {
	e.router.Engine.With(func(_ time.Duration, n *node.Node) {
		for i := range e.links {
			if l := e.links[(e.turn+i)%len(e.links)]; l != nil && !l.leaving {
				if info := n.Link(l.sequence.Friend); info.Up {
					l.thrifty, l.trip, links = info.Thrifty, info.RTT, append(links, l)
				}
			}
		}
	})
	return links
}

// tick makes a page for the next friend who can take one, and sends it when it is due.
func (e *Exchange) tick() {
	e.failed = false
	for _, l := range e.up() {
		if l.asked && e.copies.Ready(l.friend) && (!l.thrifty || e.pace.due.Sub(l.sentAt) >= thriftyGap) {
			e.turn = int(l.sequence.Friend) + 1
			if e.pace.due.Sub(l.sentAt) < leastGapAt(l.trip) {
				return // no other friend gets this turn, which would tell it of this line's load
			}
			l.sentAt = e.pace.due
			page := e.pageFor(l)
			time.Sleep(time.Until(e.pace.due))
			e.router.send(l.sequence, page)
			return
		}
	}
}

// presentItems returns all that friends should have, given the settings' histories.
func (e *Exchange) presentItems(histories home.Histories) []sealed.Item {
	if e.items == nil {
		e.items = e.state.Items(claim.NetworkNamed(e.config.Network))
	}
	return append(histories.Items(), e.items...)
}

func (e *Exchange) pageFor(l *link) []byte {
	e.histories = e.histories.After(e.config).Chosen(e.state)
	e.learnKnown(e.presentItems(e.histories))
	if e.changed.Swap(false) {
		e.histories.Marks = e.histories.Marks.Raised(e.run)
	}
	e.marking.made(e.histories.Marks.Last())
	_ = e.store() // the page then has the last mark that was stored, and the next one tries again
	e.copies.Ceiling = e.raiseCeiling(l)
	var nonce sealed.Nonce
	_, _ = cryptorand.Read(nonce[:]) // documented never to fail
	return e.copies.Next(l.friend, e.stored.Marks.Last(), e.presentItems(e.histories), nonce)
}

func (e *Exchange) store() error {
	if reflect.DeepEqual(e.histories, e.stored) {
		return nil
	}
	err := e.router.Dir.Present()
	if err == nil {
		err = e.router.Dir.StoreHistories(e.histories)
	}
	if err == nil {
		e.stored = e.histories
	}
	return err
}
