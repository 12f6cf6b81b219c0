// Package holders keeps the routers that serve one block in step.
//
// Holders visit each other as a reader would, so none learns where another is. Two that meet merge their
// editions, and then ask each other for bytes by their hash. Package edition makes the decisions, and this
// one adds the mesh, the clock and the keys. docs/protocol/holders.md has the messages.
package holders

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"lanternwick.org/wick/internal/access/history"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
)

// longestLag is how far behind the first holder a follower's answers may be.
const longestLag = 15 * time.Second

// Router is what a Site needs of the router that it runs in.
type Router interface {
	State() *home.State
	Update(func(*home.State) error) error
	// InTouch waits until the router has caught up with the mesh. Its result ends as soon as the router may miss news.
	InTouch(context.Context) (context.Context, error)
	// HeardFriends reports whether the friends that are up have had their say on whether the disk was put back.
	HeardFriends() bool
	// HeardAllFriends reports whether every friend has had that since the router's start.
	HeardAllFriends() bool
	// WaitMarked waits until one of some friends has a sealed page that would show any snapshot from before the call for what it is.
	// If the router has none of them any more, any friend does.
	WaitMarked(_ context.Context, friends []home.Key) error
	// Claim returns the best claim that the mesh has on a block, or a zero one.
	Claim(context.Context, claim.Address) (claim.Claim, error)
	// Version returns that of the mesh's claim on an address, or zero.
	Version(claim.Address) uint64
	// Saved reports whether a friend has stored that claim. Until then it may end with this router.
	Saved(claim.Address) bool
	// Announce holds a throwaway block until its claim is Saved.
	Announce(context.Context, *home.Block) error
	// Arbiters, ReachesMost and ReachesMostOfAny are as those of census.Census.
	Arbiters(present []claim.Address) []claim.Address
	ReachesMost(arbiters []claim.Address) bool
	ReachesMostOfAny() bool
	// Visit connects to Port within HandshakeWait, and sends a greeting. Heralds give each pick to another holder, until all have had one.
	Visit(ctx context.Context, link claim.Link, pick byte, greeting []byte) (net.Conn, error)
	// Files returns a first holder's folders, or those of a follower's copies that it publishes.
	Files(claim.Address) map[home.Port]Files
	// AwaitTold waits a while for the mesh to save the notices of the router's grants.
	AwaitTold(context.Context)
}

// Config says what a Site is.
type Config struct {
	Router
	Store   Store
	Network claim.Network
	Block   claim.Address
	// Following is nil on a first holder. Its Offer is not used.
	Following *home.Following
	// Seal and Secret are a first holder's. It gives the Seal to its followers, and derives the signpost's key from the Secret.
	Seal, Secret home.Key
	// Spool gives the first holder the deliveries that a follower has taken. It may be nil.
	Spool http.Handler
	// ClockBehind returns how much this machine's clock is behind other routers'. It may be nil.
	ClockBehind func() (_ time.Duration, unvouched bool)
}

// A Site is one block, as one of its holders sees it.
type Site struct {
	Config
	running context.Context
	loaded  chan struct{} // closed once there is a view

	changing   sync.Mutex // is held while a view is made
	now, saved atomic.Pointer[view]
	shown      atomic.Pointer[edition.Vector] // a first holder's Published
	period     atomic.Pointer[period]
	copies     atomic.Pointer[map[home.Port]*replica]
	keeper     *history.Keeper    // a follower's
	reading    singleflight.Group // of the copies for a status, so that a stalled disk holds one thread

	sharing sync.Mutex // guards links, and comes before changing
	links   sharing
	taking  chan struct{} // has a token while a follower stores links

	news     bell          // for whoever waits for a change
	called   chan struct{} // holders that were out of reach may be back
	reposted chan struct{} // the mesh has another signpost
	rescans  atomic.Uint64 // how often a first holder's edition has changed apart from its folders
	checks   atomic.Uint64 // how often a follower's member has asked whether it is in step
	waited   atomic.Bool   // a first holder has given its followers time to tell of later files
	refusing atomic.Bool   // see LeavesDeliveries
}

// New returns a site that lasts until ctx ends, and does nothing before Run.
func New(ctx context.Context, config Config) *Site {
	s := &Site{
		Config: config, running: ctx, loaded: make(chan struct{}), taking: make(chan struct{}, 1),
		called: make(chan struct{}, 1), reposted: make(chan struct{}, 1),
	}
	s.copies.Store(&map[home.Port]*replica{})
	if !s.first() {
		s.keeper = s.newKeeper()
	}
	return s
}

// Run returns when the site has ended, and has stored what it knows.
func (s *Site) Run() {
	if !s.load() {
		return
	}
	var work sync.WaitGroup
	defer s.save()
	defer work.Wait()
	work.Go(s.keepSaved)
	work.Go(s.keepFolders)
	if !s.first() {
		work.Go(func() { s.keeper.Run(s.running) })
	}
	for s.running.Err() == nil {
		inTouch, err := s.InTouch(s.running)
		if err != nil {
			return
		}
		s.runPeriod(inTouch)
	}
}

// A period is a time for which the router is in touch with the mesh. All that a holder knows of the others ends with it.
type period struct {
	context.Context
	inTouch context.Context // ends at once, and not only soon
	name    uint64
	began   time.Time
	aged    chan struct{} // further changes are late

	mu         sync.Mutex
	meetings   []*meeting
	picks      map[home.Key]byte // that last led to each holder
	searched   bool              // a follower has looked for the others, or one has vouched for it
	heardFirst time.Time
	heardKnown time.Time // the first holder, or a follower for which that will post
	refusal    error
	silent     []home.Key     // a first holder's followers that are away, and have given no notice
	firm, late edition.Vector // a first holder's changes that are firmAfter and lateAfter old
}

func (s *Site) runPeriod(inTouch context.Context) {
	ctx, end := context.WithCancel(s.running)
	defer context.AfterFunc(inTouch, end)()
	defer s.Notify()
	s.change(func(v *view) {
		if s.first() {
			v.Begin(newRun())
		}
		v.LoseTouch()
		v.showNoEarlier()
		v.watching, v.vouches, v.tally = false, false, tally{outvoted: !s.first()}
	})
	s.seeNow(ctx)
	p := &period{Context: ctx, inTouch: inTouch, name: rand.Uint64(), began: time.Now(), aged: make(chan struct{}, 1), picks: map[home.Key]byte{}}
	s.period.Store(p)
	s.Notify()
	var work sync.WaitGroup
	defer work.Wait()
	work.Go(func() { s.watchSignpost(p) })
	work.Go(func() { s.keepPublished(p) })
	work.Go(func() { s.keepCounted(p) })
	if s.first() {
		work.Go(func() { s.keepConfirmed(p) })
		work.Go(func() { s.hearFriends(p) })
		work.Go(func() { s.keepMarked(p) })
		work.Go(func() {
			s.awaitFolderOrFollowers(p)
			work.Go(func() { s.keepDated(p) })
			s.keepTold(p)
		})
		s.keepCalling(p)
	} else {
		s.keepLooking(p)
	}
}

// present returns the period that lasts now, or nil.
func (s *Site) present() *period {
	if p := s.period.Load(); p != nil && p.Err() == nil && p.inTouch.Err() == nil {
		return p
	}
	return nil
}

// Notify says that the router's state, or what it publishes, may have changed.
func (s *Site) Notify() { s.news.ring() }

// Rejoined says that a part of the mesh has come within reach again. Other holders may be there.
func (s *Site) Rejoined() { raise(s.called) }

func (s *Site) first() bool { return s.Following == nil }

// HasOtherHolders reports whether this is a follower or has any, present or not.
func (s *Site) HasOtherHolders() bool { return !s.first() || len(s.followers(s.view())) > 0 }

func (s *Site) block() *home.Block { return s.State().BlockAt(s.Block) }

// Serves reports whether the holder takes visitors to a folder, who otherwise go on to the next. It waits for nothing, and
// does not call the Router: version is as Router.Version.
func (s *Site) Serves(b *home.Block, port home.Port, version func(claim.Address) uint64) bool {
	v := s.now.Load()
	if v == nil {
		return false
	} else if at := v.Leader.Signpost; at != (home.Link{}) && version(at.Block) != v.signpost.Version() {
		raise(s.reposted)
		return false
	} else if s.first() {
		return s.hasWaited(b) && v.leads() && !v.asksFriends && len(v.unknown(joined(b))) == 0
	}
	c := (*s.copies.Load())[port]
	return c != nil && v.hasScanned(c.id) && s.standsIn(v) && !s.mayBeAhead(c)
}

// hasWaited reports whether a first holder's followers have had time to show that its disk is an old one.
func (s *Site) hasWaited(b *home.Block) bool {
	if s.waited.Load() {
		return true
	}
	p := s.present()
	waited := len(joined(b)) == 0 || p != nil && (time.Since(p.began) > startWait || len(p.missing(joined(b))) == 0)
	s.waited.Store(waited)
	return waited
}

// leads reports whether a first holder has anything to serve. One that is behind has only what it has stamped since.
func (v *view) leads() bool {
	return v.Serving() || v.AnswersSome() && (!v.Unscanned || !v.Unconfirmed())
}

// standsIn reports whether a follower may serve.
func (s *Site) standsIn(v *view) bool {
	p := s.present()
	return p != nil && v.serves() && p.hasSearched()
}

func folderAt(port home.Port) edition.Folder { return edition.FolderAt(port.Port, port.Host) }

// A bell wakes all who wait for it. Its zero value is ready for use.
type bell struct {
	mu   sync.Mutex
	next chan struct{}
}

// rung returns a channel that the next ring closes.
func (b *bell) rung() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == nil {
		b.next = make(chan struct{})
	}
	return b.next
}

func (b *bell) ring() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next != nil {
		close(b.next)
		b.next = nil
	}
}

// await reports whether something has come to hold before ctx ended or the limit passed.
func (s *Site) await(ctx context.Context, limit time.Duration, holds func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for news := s.news.rung(); !holds(); news = s.news.rung() {
		select {
		case <-news:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// onNews calls do at once and after each change, until ctx ends.
func (s *Site) onNews(ctx context.Context, do func()) {
	for ctx.Err() == nil {
		news := s.news.rung()
		do()
		select {
		case <-news:
		case <-ctx.Done():
		}
	}
}

func raise(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// about returns one to two times least, so that a holder's visits have no beat to recognise.
func about(least time.Duration) time.Duration { return least + rand.N(least) }

// pause waits for about least, and reports whether a signal cut that short.
func pause(ctx context.Context, least time.Duration, signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-ctx.Done():
	case <-time.After(about(least)):
	}
	return false
}
