package daemon

import (
	"context"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/holders"
)

var holdersService = session.Service{Kind: session.TCP, Port: holders.Port}

// A site is a block's links and main folder, or one of its further folders.
type site struct {
	*holders.Site
	running context.Context
	stop    func()
	started bool
}

// is reports whether the site is one that a configuration would make. That leaves out what changes while it runs.
func (s *site) is(c holders.Config) bool {
	a, b := s.Following, c.Following
	return s.More == c.More && s.Folder.Files == c.Folder.Files && s.Folder.Ending == c.Folder.Ending && (a == nil) == (b == nil) &&
		(a == nil || a.Link == b.Link && a.Pass == b.Pass && a.Key == b.Key && a.Folder == b.Folder)
}

// offersOf returns what each block that is held or followed offers. It takes key operations, so it must not run under the lock.
func offersOf(owner home.Owner) map[claim.Address]home.Offer {
	offers := map[claim.Address]home.Offer{}
	for i := range owner.State.Blocks {
		if b := &owner.State.Blocks[i]; b.Standing == home.Held {
			offers[b.Address] = owner.OfferOf(b)
		}
	}
	for _, f := range owner.State.Follows {
		if b := owner.State.BlockAt(f.Link.Block); b == nil || b.Standing != home.GivenUp {
			offers[f.Link.Block] = f.Offer
		}
	}
	return offers
}

// applySites runs under the lock.
func (d *Daemon) applySites(offers map[claim.Address]home.Offer) {
	sites := map[claim.Address][]*site{}
	for block, offer := range offers {
		following := d.state.Following(block)
		if following == nil {
			offer = holders.WithMain(offer, d.editions.mainOf(block, offer.Folders()))
		}
		for i, folder := range append([]home.Folder{offer.Folder}, offer.More...) {
			s := d.siteFor(holders.Config{Block: block, Folder: folder, More: i > 0, Following: following})
			// A disk that was put back may have followers that it knows nothing of.
			if sites[block] = append(sites[block], s); following != nil || len(d.blocks[block].Holders) > 0 || s.HasUnlisted() || d.startedOnCopy && folder.Files != (home.Port{}) {
				d.startSite(s)
			}
		}
	}
	for block, olds := range d.sites {
		for _, old := range olds {
			if !slices.Contains(sites[block], old) {
				old.stop()
			}
		}
	}
	d.sites = sites
}

// startSite runs under the lock.
func (d *Daemon) startSite(s *site) {
	if !s.started {
		s.started = true
		d.workers.Go(func() { d.runSite(s) })
	}
}

// siteFor returns the site that there is, or else makes one.
func (d *Daemon) siteFor(c holders.Config) *site {
	for _, s := range d.sites[c.Block] {
		if s.is(c) {
			return s
		}
	}
	s, name := &site{}, editionName(c)
	s.running, s.stop = context.WithCancel(d.running)
	if c.Router, c.Network = d.routerFor(c), d.mesh().Network; c.Following == nil {
		for _, service := range d.blocks[c.Block].Services {
			if service.At() == c.Folder.Files {
				c.Source = service.Folder
			}
		}
		if c.Seal = d.dir.Seal(d.state, c.Block, nil); c.More {
			c.Seal = d.dir.Seal(d.state, c.Block, &c.Folder.Files)
		}
	}
	c.Keep = func(edition holders.Stored) (err error) {
		if s.running.Err() == nil || d.running.Err() != nil { // or else another site has its place
			err = d.editions.keep(name, edition, c.State())
			d.noteEditions(err)
		}
		return err
	}
	stored := d.editions.of(name)
	if c.More && c.Following == nil {
		stored = stored.Beside(d.editions.of(editionName(holders.Config{Block: c.Block})))
	}
	s.Site = holders.New(c, stored)
	return s
}

// runSite starts afresh each time that the router has been away from the mesh.
func (d *Daemon) runSite(s *site) {
	for s.running.Err() == nil && d.engine.Await(s.running, d.node.CaughtUp) == nil {
		inTouch, lapse := context.WithCancel(s.running)
		var following sync.WaitGroup
		following.Go(func() { s.Run(inTouch) })
		fewest := math.MaxInt / 2
		_ = d.engine.Await(s.running, func() bool {
			if !d.node.CaughtUp() {
				lapse()
				s.Lapse() // under the lock, so that no visitor comes between
			}
			// Of the two sides of a split, at least the smaller sees the doors within its reach double when it heals.
			doors := d.node.Table().Stats().Doors
			if fewest = min(fewest, doors); doors > fewest+fewest/4 {
				fewest = doors
				s.Rejoined()
			}
			return inTouch.Err() != nil
		})
		lapse()
		following.Wait()
	}
}

// siteOf returns the site that numbers or copies a service's folder, or nil. It runs under the lock.
func (d *Daemon) siteOf(block claim.Address, service home.Service) *holders.Site {
	f := d.state.Following(block)
	for _, s := range d.sites[block] {
		// A folder that a follower's member has put in the copy's place is no business of the other holders.
		if service.Folder != "" && s.Folder.Files == service.At() && (f == nil || slices.Contains(f.Copies(), service)) {
			return s.Site
		}
	}
	return nil
}

// leavesToOthers reports whether a holder sends new visitors on, who then keep trying. A follower never says that
// a port is closed, since the first holder may have opened it, or be about to return. It runs under the lock.
func (d *Daemon) leavesToOthers(block claim.Address, service session.Service) bool {
	if d.blocks[block] == nil || service == holdersService {
		return false
	}
	p := d.servedAt(port{block, service})
	switch own := d.services[p]; {
	case own == nil || own.site == nil:
		return d.state.Following(block) != nil && d.handlerAt(p) == nil
	case own.site.Following != nil:
		return !own.site.Ready()
	default:
		return !own.site.Leads(d.blocks[block])
	}
}

// holdersHandler answers at the holders' port. Every block has one, or a visitor
// could tell which have followers. It runs under the lock.
func (d *Daemon) holdersHandler(block claim.Address) func(visit) {
	invited := d.blocks[block].AdmitsHolder
	return func(v visit) {
		if !invited(v.who.Link) {
			v.Refuse() // which leads to the next holder
			return
		}
		d.engine.Lock()
		for _, s := range d.sites[block] {
			d.startSite(s)
		}
		d.engine.Unlock()
		holders.Answer(d.running, siteRouter{d}, v, v.who.Link)
	}
}

// describeSites runs away from the lock, since it looks at folders.
func (d *Daemon) describeSites(ctx context.Context, status *control.Status) {
	router := siteRouter{d}
	state := router.State()
	addresses := map[string]claim.Address{}
	for i := range state.Blocks {
		addresses[state.Blocks[i].Name] = state.Blocks[i].Address
	}
	for i, b := range status.Blocks {
		status.Blocks[i].Holders = holders.Followers(ctx, router.Sites(addresses[b.Name]))
	}
	status.Problems = append(status.Problems, d.folderProblems(ctx)...)
	for _, f := range state.Follows {
		if sites := router.Sites(f.Link.Block); len(sites) > 0 && sites[0].Following != nil {
			following := holders.Progress(sites)
			following.Name = f.Name
			status.Follows = append(status.Follows, following)
		}
	}
}

// siteRouter is the daemon as a holders.Router.
type siteRouter struct{ d *Daemon }

func (r siteRouter) State() *home.State {
	r.d.engine.Lock()
	defer r.d.engine.Unlock()
	return r.d.state
}

func (r siteRouter) Update(change func(*home.State) error) error {
	return r.d.takeUp(r.d.dir.Update(change))
}

func (r siteRouter) Claim(ctx context.Context, block claim.Address) (claim.Claim, error) {
	claims, err := r.d.Claims(ctx, []claim.Address{block})
	if err != nil {
		return claim.Claim{}, err
	}
	return claims[0], nil
}

func (r siteRouter) Visit(ctx context.Context, link claim.Link, pick byte, question []byte) (net.Conn, error) {
	if err := r.d.awaitClaim(ctx, link.Block); err != nil {
		return nil, err
	}
	c, err := r.d.engine.Prepare(ctx, link, holdersService)
	if err != nil {
		return nil, err
	}
	if err := c.Ask(question, pick); err != nil {
		c.Abort()
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, holders.HandshakeWait)
	defer cancel()
	if err := c.AwaitHandshake(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (r siteRouter) Files(block claim.Address, at home.Port) holders.Files {
	r.d.engine.Lock()
	defer r.d.engine.Unlock()
	if s := r.d.services[port{block, session.Service{Kind: session.TCP, Host: at.Host, Port: at.Port}}]; s != nil && s.site != nil {
		return s.files
	}
	return nil
}

func (r siteRouter) Sites(block claim.Address) (sites []*holders.Site) {
	r.d.engine.Lock()
	defer r.d.engine.Unlock()
	for _, s := range r.d.sites[block] {
		sites = append(sites, s.Site)
	}
	return sites
}

func (r siteRouter) AwaitTold(ctx context.Context) {
	_ = r.d.engine.AwaitFor(ctx, newsWait, func() bool { return r.d.untold(claim.Address{}) == 0 }) // the router goes on telling it
}

func (r siteRouter) Version(block claim.Address) uint64 {
	r.d.engine.Lock()
	defer r.d.engine.Unlock()
	return r.d.versionOf(block)
}

// versionOf runs under the lock.
func (d *Daemon) versionOf(block claim.Address) uint64 {
	name, _ := d.node.Directory().Name(block) // which is zero if there is none
	return name.Version()
}

func (r siteRouter) Announce(ctx context.Context, b *home.Block) error {
	r.d.With(func(now time.Duration, n *node.Node) { n.Hold(now, r.d.holding(b)) })
	defer r.d.With(func(now time.Duration, n *node.Node) { n.Release(now, b.Address) })
	return r.d.engine.Await(ctx, func() bool { return r.d.versionOf(b.Address) >= b.Claim.Version() })
}

// confirmCopies has the copies in a folder served as they are. It reports whether there is any, and whether one was kept back.
func (d *Daemon) confirmCopies(path string) (found, wasHeld bool) {
	d.engine.Lock()
	services := d.services // replaced, never changed
	d.engine.Unlock()
	for _, s := range services {
		if s.Folder == path && s.files.Copy != nil {
			found, wasHeld = true, s.site.Confirm() || wasHeld
		}
	}
	return found, wasHeld
}
