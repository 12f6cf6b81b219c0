// Package doctor turns what a router knows about itself into plain words:
// which step is failing, and what to do about it.
package doctor

import (
	"fmt"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// A Finding is one thing that is wrong.
type Finding struct {
	Step    Step   `json:"step"`
	Severe  bool   `json:"severe"` // something does not work, as opposed to a risk
	Problem string `json:"problem"`
	Remedy  string `json:"remedy"`
}

// A Step is one of the things that must work, each of which needs those before it.
type Step string

// String is the member's word. Scripts get the value itself.
func (s Step) String() string {
	if s == Blocks {
		return "sites"
	}
	return string(s)
}

// The steps.
const (
	Files   Step = "files"
	Router  Step = "router"
	Friends Step = "friends"
	Mesh    Step = "mesh"
	Blocks  Step = "blocks"
	Keys    Step = "keys"
)

// Steps lists the steps in order.
var Steps = []Step{Files, Router, Friends, Mesh, Blocks, Keys}

// SmallMesh is the number of doors below which a block's owner is one of few enough
// to guess. In a mesh this small every router opens a door, so doors count routers.
const SmallMesh = 30

// warnings explains a running router's status, and what knocking at friends' addresses found.
// A cause hides its symptoms: with no friend up, nothing is said about routes or unsaved claims.
func warnings(status control.Status, state *home.State, knocks map[string]knock) []Finding {
	findings := routerWarnings(status)
	if len(status.Friends) == 0 {
		findings = append(findings, Finding{
			Friends, true, "You have no friends yet, so this router is alone.",
			"Give a member's invitation to \"wick join\", or make one with \"wick invite NAME\". \"wick friend add NAME CARD\" takes a card instead.",
		})
	}
	connected := status.FriendUp()
	for _, friend := range status.Friends {
		if !friend.Up && !friend.Copied {
			problem, remedy := whyDown(friend, status, addressesOf(state, friend.Name), knocks[friend.Name])
			findings = append(findings, Finding{Friends, !connected, problem, remedy})
		}
		if friend.Duplicate {
			findings = append(findings, Finding{
				Friends, false, fmt.Sprintf("Two running routers seem to use the identity of %s.", friend.Name),
				"Tell them: they probably run a copy of their directory, and should run \"wick renew\" in one.",
			})
		}
	}
	if status.TCPError != "" && slices.ContainsFunc(status.Friends, func(f control.Friend) bool { return !f.Up }) {
		findings = append(findings, Finding{
			Friends, false, fmt.Sprintf("A friend whose network blocks UDP cannot call this router: %s.", status.TCPError),
			"Stop the program that has that TCP port, or run \"wick set listen :PORT\" and give friends your new card.",
		})
	}
	if steady := friendsWho(status, func(f control.Friend) bool { return f.StaysOn }); status.StaysOn && len(status.Friends) > 0 && len(steady) < 2 {
		findings = append(findings, Finding{
			Friends, false, "This router stays on day and night, but fewer than two of its friends have done so in the last day. It can be cut off while they sleep.",
			"Make friends with members whose routers also stay on: \"wick invite NAME\".",
		})
	}
	if connected && !status.CaughtUp {
		findings = append(findings, Finding{Mesh, false, "The router is still learning the mesh from its friends.", "Wait a minute."})
	}
	findings = append(findings, invitationWarnings(status, state)...)
	findings = append(findings, routelessWarnings(status)...)
	findings = append(findings, carrierWarnings(status)...)
	connected = connected && !status.CutOff()
	if connected && status.CaughtUp && status.Doors < SmallMesh {
		findings = append(findings, Finding{
			Mesh, false, fmt.Sprintf("The mesh is too small to hide in: it has fewer than %d routers.", SmallMesh),
			"Until more members join, assume that others can tell which sites are yours.",
		})
	}
	return append(findings, blockWarnings(status, state, connected)...)
}

func friendsWho(status control.Status, are func(control.Friend) bool) (names []string) {
	for _, friend := range status.Friends {
		if are(friend) {
			names = append(names, friend.Name)
		}
	}
	return names
}

// carrierWarnings names the friends who are up, and by whom the member's visits or sites cannot go.
func carrierWarnings(status control.Status) (findings []Finding) {
	if names := friendsWho(status, func(f control.Friend) bool { return f.Drops }); len(names) > 0 {
		findings = append(findings, Finding{
			Mesh, false, fmt.Sprintf("Nothing that your router lately sent by way of %s arrived, so it uses your other friends.", list(names)),
			"Ask them to run \"wick doctor\".",
		})
	}
	if len(status.Blocks) == 0 {
		return findings
	}
	if names := friendsWho(status, func(f control.Friend) bool { return f.DeadEnd }); len(names) > 0 {
		findings = append(findings, Finding{
			Mesh, false, fmt.Sprintf("Your sites do not go by %s: the way from there to most of the mesh leads back through your router, and out by a friend who is not in first_hop_friends.", list(names)),
			"Ask them to add or mend a link to another friend, or allow more friends with \"wick set first_hop_friends NAME,NAME\".",
		})
	}
	if names := friendsWho(status, func(f control.Friend) bool { return f.Apart }); len(names) > 0 {
		findings = append(findings, Finding{
			Mesh, true, fmt.Sprintf("Readers who reach the mesh only through %s may be unable to read your sites: past its monthly cap, your router no longer joins them to the rest.", list(names)),
			"Raise the cap with \"wick set monthly_gb GB\", or ask them to add a friend in the rest of the mesh.",
		})
	}
	return findings
}

func routelessWarnings(status control.Status) []Finding {
	names := friendsWho(status, func(f control.Friend) bool { return f.Routeless })
	if len(names) == 0 {
		return nil
	}
	problem := fmt.Sprintf("No route leads through %s, so any part of the mesh that lies only that way is out of reach.", list(names))
	if status.CutOff() {
		problem = fmt.Sprintf("No route leads through %s, so you can read no site, and nobody can read yours.", list(names))
	}
	return []Finding{{Mesh, status.CutOff(), problem, "A router that has reached its monthly cap carries nothing for others. Ask them to raise monthly_gb, or add another friend."}}
}

// Tunnel sums a friend's tunnel up in a few words.
func Tunnel(friend control.Friend) string {
	switch {
	case !friend.Up:
		return "down"
	case friend.Carrier == control.TCP:
		return "up over TCP"
	}
	return "up"
}

func routerWarnings(status control.Status) (findings []Finding) {
	if status.OtherRelease {
		findings = append(findings, Finding{
			Router, true, "Another release of wick runs the router, so your changes may not take effect.",
			"Stop the router and start it again. \"wick service install\" does that for the service.",
		})
	}
	for _, problem := range status.Problems {
		findings = append(findings, Finding{Router, true, problem, "The rest of the router carries on meanwhile. If this is still shown once you have put it right, run \"wick reload\"."})
	}
	if slices.ContainsFunc(status.Friends, func(f control.Friend) bool { return f.Copied }) {
		findings = append(findings, Finding{
			Router, true, "A copy of this router's directory seems to be running elsewhere.",
			"Stop one. To keep both, run \"wick renew\" in one and give friends its new card. If you made no copy, run \"wick renew\" and \"wick rekey --all\".",
		})
	}
	if status.Volume.Capped {
		findings = append(findings, Finding{
			Router, false, "This month's traffic cap is reached, so the router carries nobody else's traffic.",
			"Wait for next month, or raise it with \"wick set monthly_gb GB\".",
		})
	}
	return findings
}

func whyDown(friend control.Friend, status control.Status, addresses []string, knock knock) (problem, remedy string) {
	name, port := friend.Name, status.Listen[strings.LastIndexByte(status.Listen, ':')+1:]
	switch {
	case friend.Problem == control.OtherNetwork:
		return fmt.Sprintf("%s is on another network than %q.", name, status.Network),
			"Compare \"wick set network\" on both routers, then change one and restart it."
	case friend.Problem == control.OtherVersion && friend.PeerVersion < tunnel.Version:
		return fmt.Sprintf("%s has not upgraded wick, and the two releases cannot talk to each other.", name),
			"Ask them to upgrade. The tunnel then comes back by itself, with the same cards."
	case friend.Problem == control.OtherVersion:
		return fmt.Sprintf("%s runs a newer wick, with another protocol version (%d).", name, friend.PeerVersion),
			"Upgrade wick here, and restart the router. If they offer their release, \"wick release fetch\" gets it from them."
	case friend.Problem == control.Flapping:
		return fmt.Sprintf("The link to %s failed so often that it is resting.", name),
			"It comes back by itself. If this repeats, one of you has an unsteady connection."
	case friend.Problem == control.OneWay:
		return fmt.Sprintf("You hear %s, who does not hear you.", name),
			fmt.Sprintf("A firewall drops what you send: allow UDP out from port %s here, and in at theirs.", port)
	case friend.LookupError != "":
		return fmt.Sprintf("The host name of %s does not resolve: %s.", name, friend.LookupError),
			fmt.Sprintf("Check your connection, or add their card again with \"wick friend add %s CARD --at HOST:PORT\".", naming.Quote(name))
	case friend.Heard && knock == refused:
		return fmt.Sprintf("%s has stopped answering, and their port is now closed.", name),
			"Their machine is on, but wick is not running there, or has moved. The tunnel comes back once it runs."
	case friend.Heard:
		return fmt.Sprintf("%s has stopped answering.", name),
			"Their router or one of your connections is down. The tunnel comes back by itself."
	case friend.InCommon:
		return fmt.Sprintf("%s has added you, and you have a friend in common, but your routers have not reached each other.", name),
			fmt.Sprintf("If wick is running there, your gateways or firewalls are in the way. One of you must turn on UPnP or NAT-PMP, or let UDP or TCP in (here, port %s).", port) + aboutGateway(status)
	case friend.Problem == control.NoAddress:
		return fmt.Sprintf("The card of %s has no address, so they must reach you, and have not.", name),
			fmt.Sprintf("Ask whether they have added your card and run wick. Let UDP port %s through your firewall and gateway.", port)
	}
	problem, remedy = whyNeverHeard(name, strings.Join(addresses, " or "), port, knock)
	remedy += aboutGateway(status)
	if !slices.ContainsFunc(addresses, Public) {
		remedy += " The address on their card works only inside their own network. Any friend in common passes on a better one, once you have both added each other and run wick." +
			" Otherwise get a new card, after they have turned on UPnP or NAT-PMP in their gateway."
	}
	return problem, remedy
}

func aboutGateway(status control.Status) string {
	if status.Gateway == "" {
		return ""
	}
	return " Here, " + status.Gateway + "."
}

func whyNeverHeard(name, at, port string, knock knock) (problem, remedy string) {
	const letIn = "one of you must let UDP or TCP in (here, port %s) through firewall and gateway."
	switch knock {
	case refused:
		return fmt.Sprintf("The port of %s at %s is closed.", name, at),
			fmt.Sprintf("Ask whether wick is running there, on that port. If so, "+letIn, port)
	case unreachable:
		return fmt.Sprintf("The network has no way to %s at %s.", name, at),
			"Check your connection, and ask whether their machine is on and their card is current. A firewall may also say this."
	case swallowed:
		return fmt.Sprintf("%s does not answer at %s, and nothing refuses you there.", name, at),
			fmt.Sprintf("Ask whether they have added your card: a router is silent to strangers. If they have, their machine is off, or "+letIn, port)
	}
	return fmt.Sprintf("%s does not answer at %s.", name, at),
		fmt.Sprintf("Ask whether they have added your card and run wick. If so, "+letIn+" \"wick doctor\" tests their port.", port)
}

func addressesOf(state *home.State, name string) []string {
	if f := state.Friend(name); f != nil {
		return f.Addresses
	}
	return nil
}

// list keeps a finding short for the owner of hundreds of blocks.
func list(names []string) string {
	const most = 3
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}
