package home

import (
	"cmp"
	"fmt"

	"lanternwick.org/wick/internal/core/claim"
)

// MaxSubscriptions bounds the sites that one look at the home page asks.
const MaxSubscriptions = 200

// A Subscription has the home page show a site.
type Subscription struct {
	Host string `json:"host"`           // a full host name, with a port unless that is 80
	Name string `json:"name,omitempty"` // the member's own, in place of the site's title
}

// Subscribe adds a subscription, or gives a name to the one with that host.
func (s *State) Subscribe(wanted Subscription) error {
	if known := s.Subscription(wanted.Host); known != nil {
		known.Name = cmp.Or(wanted.Name, known.Name)
		return nil
	}
	if len(s.Subscriptions) >= MaxSubscriptions {
		return fmt.Errorf("you can follow at most %d sites: first drop one with \"wick unfollow\"", MaxSubscriptions)
	}
	s.Subscriptions = append(s.Subscriptions, wanted)
	return nil
}

// Subscription returns the one with a host, or nil.
func (s *State) Subscription(host string) *Subscription {
	return find(s.Subscriptions, func(known *Subscription) bool { return claim.SameHost(known.Host, host) })
}

// Label returns what to call a followed site. The member's own names come before the title that it gives itself.
func (s *State) Label(host, title string) string {
	if nickname := find(s.Nicknames, func(n *Nickname) bool { return claim.SameHost(n.Host, host) }); nickname != nil {
		title = nickname.Name
	}
	if followed := s.Subscription(host); followed != nil {
		title = cmp.Or(followed.Name, title)
	}
	return cmp.Or(title, fmt.Sprintf("The site %.6s…", host))
}
