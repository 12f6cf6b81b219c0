package home

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/member/naming"
)

// An Invitation makes one friend. The inviter keeps it until a key comes with it, and the newcomer until the tunnel is up.
// Each step is one change of the state, so either may be killed at any moment: journal/invitations.md.
type Invitation struct {
	Name    string        `json:"name"` // of the friend
	ID      tunnel.PeerID `json:"id"`
	Secret  Key           `json:"secret"`
	Expires time.Time     `json:"expires"`
	// Received says that this router is the newcomer.
	Received bool `json:"received,omitempty"`
	// Unseen says that a friendless router has not run since the invitation was made, and that the directory is known not to have been put back.
	Unseen bool `json:"unseen,omitempty"`
	// Applicant is the first key that has come while the router could not tell whether a later disk has seen the invitation used.
	Applicant Key `json:"applicant,omitzero"`
}

// Invitation returns the one for or from a name, or nil.
func (s *State) Invitation(name string) *Invitation {
	return find(s.Invitations, func(i *Invitation) bool { return i.Name == name })
}

// DropInvitations removes some invitations.
func (s *State) DropInvitations(doomed func(Invitation) bool) {
	s.Invitations = slices.DeleteFunc(s.Invitations, doomed)
}

func (i Invitation) given() bool { return !i.Received }

func (i Invitation) grantID() string { return grantID("friend's invitation", i.Secret[:]) }

// Invite makes an invitation. It ends an earlier one for that name.
func (s *State) Invite(name string, expires time.Time) (Invitation, error) {
	if s.Friend(name) != nil {
		return Invitation{}, fmt.Errorf("you have a friend %q already: choose another name, or first run: wick friend remove %s", name, naming.Quote(name))
	}
	return s.addInvitation(Invitation{Name: name, Secret: RandomKey(), Expires: expires})
}

// Accept makes a friend of an inviter, and returns their name, which is the wanted one if that is free.
func (s *State) Accept(wanted string, key Key, addresses []string, secret Key, expires time.Time) (string, error) {
	name := s.unusedFriendName(wanted)
	if known := s.friendWith(key); known != nil {
		name = known.Name
	}
	if err := s.AddFriend(name, key, addresses); err != nil {
		return "", err
	}
	_, err := s.addInvitation(Invitation{Name: name, Secret: secret, Expires: expires, Received: true})
	return name, err
}

func (s *State) unusedFriendName(wanted string) string {
	return naming.Unused(wanted, func(name string) bool { return s.Friend(name) != nil || s.Invitation(name) != nil })
}

func (s *State) addInvitation(i Invitation) (_ Invitation, err error) {
	s.DropInvitations(func(old Invitation) bool { return old.Name == i.Name })
	if i.ID, err = s.freeID(); err != nil {
		return i, err
	}
	i.Expires = i.Expires.UTC().Truncate(time.Second)
	s.Invitations = append(s.Invitations, i)
	return i, nil
}

func (s *State) standingInvitation(secret Key, now time.Time) *Invitation {
	return find(s.Invitations, func(i *Invitation) bool { return i.Secret == secret && i.given() && now.Before(i.Expires) })
}

// Offered records that the running router offers an invitation. A key that is not zero waits for the member's word, unless another does.
func (s *State) Offered(secret, key Key, now time.Time) {
	if found := s.standingInvitation(secret, now); found != nil {
		found.Unseen, found.Applicant = false, cmp.Or(found.Applicant, key)
	}
}

// Admit redeems the invitation for a name, if it has an Applicant.
func (s *State) Admit(name string, now time.Time) {
	if i := s.Invitation(name); i != nil && i.Applicant != (Key{}) {
		s.Redeem(i.Secret, i.Applicant, now)
	}
}

// Redeem puts a friend in the place of an invitation, if that still stands.
func (s *State) Redeem(secret, key Key, now time.Time) {
	found := s.standingInvitation(secret, now)
	if found == nil {
		return
	}
	if s.friendWith(key) == nil {
		s.Friends = append(s.Friends, Friend{Name: found.Name, ID: found.ID, Key: key, Unconfirmed: true})
	}
	s.DropInvitations(func(i Invitation) bool { return i.Secret == secret })
}

// RemoveFriend also ends the invitation for or from that name.
func (s *State) RemoveFriend(name string) {
	s.Friends = slices.DeleteFunc(s.Friends, func(f Friend) bool { return f.Name == name })
	s.DropInvitations(func(i Invitation) bool { return i.Name == name })
}

// peerIDs returns those of the friends and the invitations.
func (s *State) peerIDs() (ids []tunnel.PeerID) {
	for _, f := range s.Friends {
		ids = append(ids, f.ID)
	}
	for _, i := range s.Invitations {
		ids = append(ids, i.ID)
	}
	return ids
}

func (s *State) freeID() (tunnel.PeerID, error) {
	taken := s.peerIDs()
	for id := range tunnel.PeerID(tunnel.MaxPeers) {
		if !slices.Contains(taken, id) {
			return id, nil
		}
	}
	return 0, fmt.Errorf("a router has at most %d friends and invitations: remove one first", tunnel.MaxPeers)
}

// invitationGrants have the mesh tell an old disk that an invitation was used or withdrawn.
func (s *State) invitationGrants() (grants []Grant) {
	for _, i := range s.Invitations {
		if i.given() {
			grants = append(grants, Grant{id: i.grantID(), friend: true, unshown: true, end: func(s *State) {
				s.DropInvitations(func(other Invitation) bool { return other.Secret == i.Secret })
			}})
		}
	}
	return grants
}
