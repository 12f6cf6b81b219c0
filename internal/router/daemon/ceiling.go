package daemon

import (
	"errors"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// followerDiskWait is how long a follower waits for its state to be written.
const followerDiskWait = 5 * time.Second

var errDiskHangs = errors.New("the disk with the router's directory does not answer")

// A ceiling is what a followed block's first holder has closed, while the follower has yet to store that.
// A follower has no notice for the bare name or for a folder's list, and hears of their end only from other holders.
type ceiling struct {
	bareName bool
	lists    []home.Port
}

// ceilingOf returns what a change closes of a followed block.
func ceilingOf(before, after *home.State, block claim.Address) (c ceiling, closes bool) {
	was, is := before.BlockAt(block), after.BlockAt(block)
	if was == nil || is == nil {
		return c, false
	}
	c.bareName = was.Links.Public && !is.Public()
	for _, s := range was.Services {
		if s.Listed && !slices.ContainsFunc(is.Services, func(other home.Service) bool { return other.SamePort(s) && other.Listed }) {
			c.lists = append(c.lists, s.At())
		}
	}
	return c, c.bareName || len(c.lists) > 0
}

// lower closes those things in a state, and opens nothing.
func (c ceiling) lower(state *home.State, block claim.Address) {
	b, f := state.BlockAt(block), state.Following(block)
	if b == nil || f == nil {
		return
	}
	b.Links.Public = b.Links.Public && !c.bareName
	unlist := func(folder *home.Folder) {
		if at := slices.Index(b.Services, f.Copy(*folder)); at >= 0 && slices.Contains(c.lists, folder.Files) {
			b.Services[at].Listed, folder.Listed = false, false
		}
	}
	unlist(&f.Offer.Folder)
	for i := range f.Offer.More {
		unlist(&f.Offer.More[i])
	}
}

// A followingRouter is the siteRouter of a block that is followed.
type followingRouter struct {
	siteRouter
	block claim.Address
}

// Update puts into effect what a change closes, before it turns to the disk.
func (r followingRouter) Update(change func(*home.State) error) error {
	r.d.enforcing.Lock()
	before := r.d.stored.state
	r.d.enforcing.Unlock()
	if before.BlockAt(r.block) == nil { // nothing is open yet
		return r.siteRouter.Update(change)
	}
	if after, err := copyOf(before); err == nil && change(after) == nil {
		r.setCeiling(ceilingOf(before, after, r.block))
	}
	err := r.store(change)
	if err == nil {
		r.setCeiling(ceiling{}, false)
	}
	return err
}

// store gives up on a disk that hangs, so that the follower goes on hearing what is closed. One write at most stays behind.
func (r followingRouter) store(change func(*home.State) error) error {
	giveUp, stored := time.After(followerDiskWait), make(chan error, 1)
	select {
	case r.d.storing <- struct{}{}:
	case <-giveUp:
		return errDiskHangs
	}
	r.d.workers.Go(func() {
		stored <- r.siteRouter.Update(change)
		<-r.d.storing
	})
	select {
	case err := <-stored:
		return err
	case <-giveUp:
		return errDiskHangs
	}
}

func (r followingRouter) setCeiling(c ceiling, closes bool) {
	r.d.enforcing.Lock()
	_, had := r.d.ceilings[r.block]
	delete(r.d.ceilings, r.block)
	if closes {
		r.d.ceilings[r.block] = c
	}
	r.d.enforcing.Unlock()
	if had || closes {
		_ = r.d.enforce(nil) // its failures are noted as problems
	}
}
