package daemon

import (
	"cmp"
	"net/netip"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/member/home"
)

// expiryGap bounds how late the end of an invitation is noticed, since timers stand still while a laptop sleeps.
const expiryGap = time.Minute

// An invitation is one that the tunnels know of.
type invitation struct {
	home.Invitation
	// old says that it was on the disk when the router started. A later disk may have seen it used.
	old bool
	// key is the first that came with it. One that came while it was in doubt is only an applicant.
	key, applicant home.Key
	// lapsed says that it has expired by the best clock that the router has. The tunnels then lack it, but it is kept until the machine's and other routers' agree.
	lapsed bool
}

// dropInvitations frees the places of those that have gone from a state. It runs under the lock.
func (d *Daemon) dropInvitations(now time.Duration, state *home.State) {
	for name, i := range d.invitations {
		if next := state.Invitation(name); next == nil || next.ID != i.ID || next.Secret != i.Secret {
			d.withhold(now, i)
			delete(d.invitations, name)
		}
	}
}

// addInvitations runs under the lock, after the friends are in place.
func (d *Daemon) addInvitations(now time.Duration, state *home.State) {
	atStart := d.invitations == nil
	if atStart {
		d.invitations = map[string]*invitation{}
	}
	for _, stored := range state.Invitations {
		if known := d.invitations[stored.Name]; known != nil {
			known.Invitation = stored
			continue
		}
		i := &invitation{Invitation: stored, old: atStart && (!stored.Unseen || len(state.Friends) > 0)}
		d.invitations[i.Name] = i
		d.offer(now, i)
	}
}

// offer gives the tunnels an invitation. It runs under the lock.
func (d *Daemon) offer(now time.Duration, i *invitation) {
	secret := tunnel.Invitation(i.Secret)
	d.reach.SetFriend(i.ID, secret.StreamSecret())
	if !i.Received {
		d.node.Tunnels().Invite(now, i.ID, secret, func(key tunnel.PublicKey) { d.introduced(i, home.Key(key)) })
	} else if f := d.friends[i.Name]; f != nil {
		d.dialAt(now, f, f.dialled)
	}
}

// withhold undoes offer.
func (d *Daemon) withhold(now time.Duration, i *invitation) {
	d.node.Tunnels().RemovePeer(now, i.ID)
	d.reach.RemoveFriend(i.ID)
}

// checkExpiry offers an invitation only before its end, and reports whether it has expired for good.
// The date is the machine's, as other routers have corrected it. It runs under the lock.
func (d *Daemon) checkExpiry(now time.Duration, i *invitation, date time.Time) bool {
	was := i.lapsed
	if i.lapsed = !date.Before(i.Expires); i.lapsed && !was {
		d.withhold(now, i)
		i.key, i.applicant = home.Key{}, home.Key{}
	} else if was && !i.lapsed {
		d.offer(now, i)
	}
	_, vouched := d.checkClock()
	return i.lapsed && vouched && !time.Now().Before(i.Expires)
}

// dialAt gives the tunnels a friend's addresses. It runs under the lock.
func (d *Daemon) dialAt(now time.Duration, f *friend, addresses []netip.AddrPort) {
	f.dialled = addresses
	d.node.SetFriend(now, f.ID, tunnel.PublicKey(f.Key), addresses)
	if i := d.invitations[f.Name]; i != nil && i.Received && !i.lapsed {
		d.node.Tunnels().Introduce(now, i.ID, tunnel.Invitation(i.Secret), addresses)
	}
}

// introduced is called by the tunnels, under the lock. A key that is passed over comes again.
func (d *Daemon) introduced(i *invitation, key home.Key) {
	if cmp.Or(i.Applicant, i.applicant, key) != key { // the member may have seen the applicant's check words
		return
	}
	first := &i.key
	if i.old && !d.settled.Load() {
		first = &i.applicant
	}
	if *first == (home.Key{}) {
		*first = key
		d.changed.raise()
	}
}

// settleInvitations stores what has become of each, and returns when to look again.
func (d *Daemon) settleInvitations() time.Duration {
	now, wait := time.Now(), never
	var ended, offered []invitation
	d.engine.With(func(turn time.Duration, _ *node.Node) {
		behind, _ := d.checkClock()
		now = now.Add(time.Duration(behind) * time.Second)
		for _, i := range d.invitations {
			if f := d.friends[i.Name]; d.checkExpiry(turn, i, now) || i.key != (home.Key{}) || f != nil && f.up {
				ended = append(ended, *i)
			} else if i.lapsed {
				wait = min(wait, expiryGap)
				continue
			} else {
				wait = min(wait, i.Expires.Sub(now), expiryGap)
			}
			if i.Unseen || i.applicant != (home.Key{}) && i.Applicant == (home.Key{}) {
				offered = append(offered, *i)
			}
		}
	})
	var err error
	if len(ended)+len(offered) > 0 {
		err = d.takeUp(d.dir.Update(func(s *home.State) error {
			for _, i := range offered {
				s.Offered(i.Secret, i.applicant, now)
			}
			for _, i := range ended {
				if i.key != (home.Key{}) {
					s.Redeem(i.Secret, i.key, now)
				}
				s.DropInvitations(func(stored home.Invitation) bool { return stored.Secret == i.Secret })
			}
			return nil
		}))
	}
	return min(wait, retryAfter(d.problems.note("invitations", err) == nil))
}

// applyUnconfirmed runs under the lock.
func (d *Daemon) applyUnconfirmed(state *home.State) {
	var ids []tunnel.PeerID
	for _, f := range state.Friends {
		if f.Unconfirmed {
			ids = append(ids, f.ID)
		}
	}
	for _, f := range d.leaving() {
		ids = append(ids, f.ID)
	}
	d.node.SetUnconfirmed(ids)
}
