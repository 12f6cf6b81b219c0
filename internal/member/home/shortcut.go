package home

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/naming"
	"lanternwick.org/wick/internal/member/sealed"
)

// A shortcut is a nickname, a subscription or a forward. Each is a grant, so that an old disk can tell one that was added from one that was removed.

func (n Nickname) grantID() string { return grantID("nickname", n.Name, n.Host) }

func (f Subscription) grantID() string { return grantID("subscription", f.Host) }

func (f Forward) grantID() string { return grantID("forward", f.Listen, f.Host, f.Port, f.UDP) }

// LocalEnd names a forward as its member types it.
func (f Forward) LocalEnd() string {
	if f.UDP {
		return f.Listen + "/udp"
	}
	return f.Listen
}

func remove[T comparable](list []T, doomed T) []T {
	return slices.DeleteFunc(list, func(item T) bool { return item == doomed })
}

// shortcutGrants need no guards, as a router that only reads has none. One that lets nobody in outlasts a doubt.
func (s *State) shortcutGrants() (grants []Grant) {
	keep := func(*State) {}
	for _, n := range s.Nicknames {
		grants = append(grants, Grant{id: n.grantID(), friend: true, what: "the nickname " + n.Name, pause: keep,
			end: func(s *State) { s.Nicknames = remove(s.Nicknames, n) }})
	}
	for _, f := range s.Subscriptions {
		grants = append(grants, Grant{id: f.grantID(), friend: true, what: fmt.Sprintf("following %q", s.Label(f.Host, "")), pause: keep,
			end: func(s *State) { s.Subscriptions = remove(s.Subscriptions, f) }})
	}
	for _, f := range s.Forwards {
		g := Grant{id: f.grantID(), friend: true, what: "the forward from " + f.LocalEnd(), end: func(s *State) { s.Forwards = remove(s.Forwards, f) }}
		if at, err := netip.ParseAddrPort(f.Listen); err == nil && at.Addr().IsLoopback() {
			g.pause = keep
		}
		grants = append(grants, g)
	}
	return grants
}

// openHost returns a host name, which may have a port, unless it has a secret. Whoever has an old disk can read the sealed copy.
func openHost(host string) string {
	name, _, _ := strings.Cut(host, ":")
	if link, err := claim.ParseLink(name); err != nil || !link.Bare() {
		return ""
	}
	return host
}

func (s *State) shortcutItems(ending func(id string) claim.Address) (items []sealed.Item) {
	for _, n := range s.Nicknames {
		items = append(items, sealed.Item{Kind: sealed.Nickname, Ending: ending(n.grantID()), Name: n.Name, Data: openHost(n.Host)})
	}
	for _, f := range s.Subscriptions {
		item := sealed.Item{Kind: sealed.Subscription, Ending: ending(f.grantID()), Name: f.Name, Data: openHost(f.Host)}
		if item.Data == "" {
			item.Name = s.Label(f.Host, "")
		}
		items = append(items, item)
	}
	for _, f := range s.Forwards {
		at := ending(f.grantID())
		f.Host = openHost(f.Host)
		text, _ := json.Marshal(f) // state.json has it
		items = append(items, sealed.Item{Kind: sealed.Forward, Ending: at, Data: string(text)})
	}
	return items
}

const noSecretLinks = "has not returned, since friends keep no secret link"

func (s *State) takeNickname(item sealed.Item) {
	name, err := CleanNickname(item.Name)
	switch here := find(s.Nicknames, func(n *Nickname) bool { return n.Name == name }); {
	case err != nil || here != nil && openHost(here.Host) == item.Data:
	case openHost(item.Data) == "":
		s.remark(Remark{Text: fmt.Sprintf("The nickname %s %s. Get that again, and run \"wick nickname add %[1]s\".", name, noSecretLinks)})
	case here != nil:
		s.remark(Remark{Text: fmt.Sprintf("The nickname %s stood for %s, but keeps the link that this disk has.", name, item.Data)})
	default:
		s.Nicknames = append(s.Nicknames, Nickname{name, item.Data})
		s.addTwin(Nickname{name, item.Data}.grantID(), Twin{Notice: item.EndingKey})
	}
}

func (s *State) takeSubscription(item sealed.Item) {
	if openHost(item.Data) == "" {
		s.remark(Remark{Text: fmt.Sprintf("%q, which you followed, %s. Get that again, and give it to \"wick follow\".", item.Name, noSecretLinks)})
	} else if s.Subscription(item.Data) == nil {
		s.addTwin(Subscription{Host: item.Data}.grantID(), Twin{Notice: item.EndingKey})
		if err := s.Subscribe(Subscription{Host: item.Data, Name: item.Name}); err != nil {
			s.remark(Remark{Text: fmt.Sprintf("%s is not on your home page again, since %v.", item.Data, err)})
		}
	}
}

// takeForward opens no port without the member's word.
func (s *State) takeForward(item sealed.Item) {
	var f Forward
	if json.Unmarshal([]byte(item.Data), &f) == nil && !slices.Contains(s.Forwards, f) {
		s.remark(Remark{Text: fmt.Sprintf("A later forward waits for your word: wick forward add %s %s:%d", naming.Quote(f.LocalEnd()), cmp.Or(f.Host, "LINK"), f.Port)})
	}
}
