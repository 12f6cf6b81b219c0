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

func (f Forward) grantID() string {
	if f.SSH { // so that an old disk hears when that is taken back
		return grantID("forward for ssh", f.Listen, f.Host, f.Port)
	}
	return grantID("forward", f.Listen, f.Host, f.Port, f.UDP)
}

// ConfirmShortcut is ConfirmFriend for one of those.
func (s *State) ConfirmShortcut(shortcut interface{ grantID() string }, mesh Mesh) {
	s.confirm(shortcut.grantID(), mesh)
}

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
		grants = append(grants, Grant{id: n.grantID(), friend: true, host: n.Host, what: "the nickname " + n.Name, pause: keep,
			end: func(s *State) { s.Nicknames = remove(s.Nicknames, n) }})
	}
	for _, f := range s.Subscriptions {
		grants = append(grants, Grant{id: f.grantID(), friend: true, host: f.Host, what: fmt.Sprintf("following %q", s.Label(f.Host, "")), pause: keep,
			end: func(s *State) { s.Subscriptions = remove(s.Subscriptions, f) }})
	}
	for _, f := range s.Forwards {
		g := Grant{id: f.grantID(), friend: true, host: f.Host, what: "the forward from " + f.LocalEnd(), end: func(s *State) { s.Forwards = remove(s.Forwards, f) }}
		if at, err := netip.ParseAddrPort(f.Listen); err == nil && at.Addr().IsLoopback() {
			g.pause = keep
		}
		grants = append(grants, g)
	}
	return grants
}

// veil starts the hash that stands for a secret link in the sealed copy, which whoever has an old disk can read.
const veil = "#"

// secretIn returns the secret link in a host name, which may have subdomains and a port, and what stands for that link.
func secretIn(host string) (secret, veiled string) {
	name, _, _ := strings.Cut(host, ":")
	switch link, err := claim.ParseLink(name); {
	case err != nil || !strings.Contains(host, link.HostAs(host)):
		secret = host
	case link.Bare():
		return "", ""
	default:
		secret = link.HostAs(host)
	}
	return secret, veil + grantID("veiled link", secret)
}

func veiledHost(host string) string {
	secret, veiled := secretIn(host)
	return strings.Replace(host, secret, veiled, 1)
}

// unveiled undoes veiledHost if this disk has the link, or had it until a notice came. Otherwise it returns "".
func (s *State) unveiled(host string) string {
	try := func(known string) {
		secret, veiled := secretIn(known)
		host = strings.Replace(host, veiled, secret, 1)
	}
	for _, g := range s.shortcutGrants() {
		try(g.host)
	}
	for _, loss := range s.Losses {
		try(loss.Host)
	}
	if strings.Contains(host, veil) {
		return ""
	}
	return host
}

func (s *State) shortcutItems(ending func(id string) claim.Address) (items []sealed.Item) {
	for _, n := range s.Nicknames {
		items = append(items, sealed.Item{Kind: sealed.Nickname, Ending: ending(n.grantID()), Name: n.Name + s.boxOf(n.Host), Data: veiledHost(n.Host)})
	}
	for _, f := range s.Subscriptions {
		items = append(items, sealed.Item{Kind: sealed.Subscription, Ending: ending(f.grantID()), Name: s.Label(f.Host, "") + s.boxOf(f.Host), Data: veiledHost(f.Host) + " " + f.Name})
	}
	for _, f := range s.Forwards {
		at, box := ending(f.grantID()), s.boxOf(f.Host)
		f.Host = veiledHost(f.Host)
		text, _ := json.Marshal(f) // state.json has it
		items = append(items, sealed.Item{Kind: sealed.Forward, Ending: at, Name: box, Data: string(text)})
	}
	return items
}

func isShortcut(item sealed.Item) bool {
	return item.Kind == sealed.Nickname || item.Kind == sealed.Subscription || item.Kind == sealed.Forward
}

func (s *State) takeShortcut(item sealed.Item, waited bool) fate {
	var b boxes
	item.Name, b = splitBoxes(item)
	switch host, _, _ := strings.Cut(item.Data, " "); {
	case b.closed != "" && s.unveiled(host) == "":
		if !waited {
			s.remark(Remark{Text: b.remedy()})
		}
		return waits
	case item.Kind == sealed.Nickname:
		s.takeNickname(item)
	case item.Kind == sealed.Subscription:
		s.takeSubscription(item)
	default:
		s.takeForward(item)
	}
	return taken
}

const noSecretLinks = "has not returned, since no confirmed friend could keep its secret link"

func (s *State) takeNickname(item sealed.Item) {
	name, err := CleanNickname(item.Name)
	item.Data = s.unveiled(item.Data)
	switch here := find(s.Nicknames, func(n *Nickname) bool { return n.Name == name }); {
	case err != nil || here != nil && here.Host == item.Data:
	case item.Data == "":
		s.remark(Remark{Text: fmt.Sprintf("The nickname %s %s. Get that again, and run \"wick nickname add %[1]s\".", name, noSecretLinks)})
	case here != nil:
		s.remark(Remark{Text: fmt.Sprintf("The nickname %s stood for %s, but keeps the link that this disk has.", name, item.Data)})
	default:
		s.Nicknames = append(s.Nicknames, Nickname{name, item.Data})
		s.addTwin(Nickname{name, item.Data}.grantID(), Twin{Notice: item.EndingKey})
	}
}

func (s *State) takeSubscription(item sealed.Item) {
	host, name, _ := strings.Cut(item.Data, " ")
	if item.Data = s.unveiled(host); item.Data == "" {
		s.remark(Remark{Text: fmt.Sprintf("%q, which you followed, %s. Get that again, and give it to \"wick follow\".", item.Name, noSecretLinks)})
	} else if s.Subscription(item.Data) == nil {
		s.addTwin(Subscription{Host: item.Data}.grantID(), Twin{Notice: item.EndingKey})
		if err := s.Subscribe(Subscription{Host: item.Data, Name: name}); err != nil {
			s.remark(Remark{Text: fmt.Sprintf("%s is not on your home page again, since %v.", item.Data, err)})
		}
	}
}

// takeForward opens no port without the member's word.
func (s *State) takeForward(item sealed.Item) {
	var f Forward
	if json.Unmarshal([]byte(item.Data), &f) != nil {
		return
	}
	if f.Host = s.unveiled(f.Host); !slices.Contains(s.Forwards, f) {
		const waits = "A later forward waits for your word: run \"wick forward add %s\", and paste %s:%d"
		typed := naming.Quote(f.LocalEnd())
		if f.SSH {
			typed += " --ssh"
		}
		s.remark(Remark{Text: fmt.Sprintf(waits, typed, cmp.Or(f.Host, "LINK"), f.Port)})
	}
}
