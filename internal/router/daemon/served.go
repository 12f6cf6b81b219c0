package daemon

import "lanternwick.org/wick/internal/member/home"

// recordServed notes the claims from backups that the router serves; see home.State.Untried. It reports whether the disk is up to date.
func (d *Daemon) recordServed() bool {
	var served []*home.Block
	d.engine.Lock()
	for address, b := range d.blocks {
		if d.state.Untried(b) && d.state.Following(address) == nil && d.node.CaughtUp() && d.node.Directory().Holds(address, &b.Claim) {
			served = append(served, b)
		}
	}
	d.engine.Unlock()
	return len(served) == 0 || d.takeUp(d.dir.Update(func(s *home.State) error {
		for _, b := range served {
			s.NoteServed(b)
		}
		return nil
	})) == nil
}
