package daemon

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/holders"
)

var (
	holdersService = session.Service{Kind: session.TCP, Port: holders.Port}
	errUninvited   = errors.New("the visitor is no holder")
)

// A site is a block that has, or is to have, several holders.
type site struct {
	*holders.Site
	following *home.Following // as it was when the site began; nil on a first holder
	stop      func()
}

// sameFollowing leaves out what changes while a site runs.
func sameFollowing(a, b *home.Following) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.Link == b.Link && a.Pass == b.Pass && a.Key == b.Key && a.Folder == b.Folder
}

// applySites runs under the lock.
func (d *Daemon) applySites(state *home.State) {
	wanted := map[claim.Address]*home.Following{}
	for address, b := range d.blocks {
		if len(b.Holders) > 0 {
			wanted[address] = nil
		}
	}
	for i := range state.Follows {
		f := &state.Follows[i]
		if b := state.BlockAt(f.Link.Block); b == nil || b.Standing != home.GivenUp {
			wanted[f.Link.Block] = f
		}
	}
	sites := map[claim.Address]*site{}
	for address, f := range wanted {
		if sites[address] = d.sites[address]; sites[address] == nil || !sameFollowing(sites[address].following, f) {
			ctx, stop := context.WithCancel(d.running)
			s := &site{holders.New(siteRouter{d}, d.mesh().Network, address, f, d.editions.of(address)), f, stop}
			sites[address] = s
			d.workers.Go(func() { d.runSite(ctx, s) })
		}
	}
	for address, old := range d.sites {
		if sites[address] != old {
			old.stop()
		}
	}
	d.sites = sites
}

// runSite starts afresh each time that the router has been away from the mesh.
func (d *Daemon) runSite(ctx context.Context, s *site) {
	for ctx.Err() == nil && d.await(ctx, d.node.CaughtUp) == nil {
		inTouch, lapse := context.WithCancel(ctx)
		var following sync.WaitGroup
		following.Go(func() { s.Run(inTouch) })
		_ = d.await(ctx, func() bool {
			if !d.node.CaughtUp() {
				lapse()
				s.Lapse() // under the lock, so that no visitor comes between
			}
			return inTouch.Err() != nil
		})
		lapse()
		following.Wait()
	}
}

// copyFor returns the mirror that feeds a service, or nil if that is the member's own. It runs under the lock.
func (d *Daemon) copyFor(block claim.Address, wanted home.Service) folder.Copy {
	if f, s := d.state.Following(block), d.sites[block]; f != nil && s != nil {
		if copied, offered := f.Copy(); offered && wanted.Folder == copied.Folder {
			return s.Copy()
		}
	}
	return nil
}

// offered returns the ports that a followed block's first holder publishes. It runs under the lock.
func (d *Daemon) offered(block claim.Address) []home.Port {
	if f := d.state.Following(block); f != nil {
		return f.Offer.Ports
	}
	return nil
}

// leavesToOthers reports whether a follower sends new visitors on, who then keep trying. It never says that
// a port is closed, since the first holder may have opened it, or be about to return. It runs under the lock.
func (d *Daemon) leavesToOthers(block claim.Address, service session.Service) bool {
	s := d.sites[block]
	if s == nil || s.following == nil || d.blocks[block] == nil || service == holdersService {
		return false
	}
	p := d.servedAt(port{block, service})
	if own := d.services[p]; own != nil && own.files.Copy != nil {
		return !s.Ready()
	}
	return d.handlerAt(p) == nil
}

// holdersHandler answers at the holders' port. Every block has one, or a visitor
// could tell which have followers. It runs under the lock.
func (d *Daemon) holdersHandler(block claim.Address) func(visit) {
	s, invited := d.sites[block], d.blocks[block].HolderWith
	return func(v visit) {
		if s == nil || invited(v.who.Link) == nil {
			v.end(errUninvited, (*session.Stream).Refuse) // which leads to the next holder
		} else {
			s.Answer(d.running, v, v.who.Link)
		}
	}
}

// describeSites runs away from the lock, since it looks at folders.
func (d *Daemon) describeSites(ctx context.Context, status *control.Status) {
	d.mu.Lock()
	state, sites := d.state, d.sites // replaced, never changed
	d.mu.Unlock()
	for i := range status.Blocks {
		if b := state.Block(status.Blocks[i].Name); b != nil && sites[b.Address] != nil {
			status.Blocks[i].Holders = sites[b.Address].Followers(ctx)
		}
	}
	for _, f := range state.Follows {
		if s := sites[f.Link.Block]; s != nil {
			following := s.Following()
			following.Name = f.Name
			status.Follows = append(status.Follows, *following)
		}
	}
}

// siteRouter is the daemon as a holders.Router.
type siteRouter struct{ d *Daemon }

func (r siteRouter) State() *home.State {
	r.d.mu.Lock()
	defer r.d.mu.Unlock()
	return r.d.state
}

func (r siteRouter) Update(change func(*home.State) error) error { return r.d.update(change) }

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
	c, err := r.d.prepareLink(ctx, link, holdersService)
	if err != nil {
		return nil, err
	}
	r.d.With(func(time.Duration, *node.Node) {
		if c.failure == nil {
			question = question[c.start(question):]
			c.stream.Prefer(pick)
		}
	})
	if _, err := c.Write(question); err != nil { // what the hello has not taken along
		c.Abort()
		return nil, err
	}
	return c, nil
}

func (r siteRouter) Files(block claim.Address, at home.Port) holders.Files {
	r.d.mu.Lock()
	defer r.d.mu.Unlock()
	var files *folder.Handler
	if s := r.d.services[port{block, session.Service{Kind: session.TCP, Host: at.Host, Port: at.Port}}]; s != nil && s.Folder != "" {
		files = s.files
	}
	// A folder that a follower's member has put in the copy's place is no business of the other holders.
	if files == nil || files.Copy == nil && r.d.state.Following(block) != nil {
		return nil
	}
	return files
}

func (r siteRouter) Keep(block claim.Address, edition holders.Stored) {
	_ = r.d.problems.note("editions", r.d.editions.keep(block, edition, r.State()))
}
