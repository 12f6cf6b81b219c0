package doctor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

func inTrouble(s control.Service) bool { return s.Trouble != "" }

// Healthy reports whether readers get all that a block publishes.
func Healthy(b control.Block) bool {
	return b.Saved && b.Reachable && !b.Superseded && !slices.ContainsFunc(b.Services, inTrouble)
}

// Condition sums a block up in a few words.
func Condition(b control.Block, running bool) string {
	switch {
	case b.Superseded:
		return "superseded"
	case !running:
		return "router stopped"
	case !b.Saved && b.Dark:
		return "not yet saved, " + dark
	case !b.Saved:
		return "not yet saved"
	case b.Dark:
		return "saved, unreachable, " + dark
	case !b.Serves():
		return "saved, unreachable"
	case !Healthy(b):
		return "saved, partly unreachable"
	}
	return "saved, reachable"
}

const dark = "dark while most of the mesh is out of reach"

func blockWarnings(status control.Status, state *home.State, connected bool) (findings []Finding) {
	var superseded, retired, untold, hidden, unsaved, excess, unreachable, exposed, paused, split []string
	for _, b := range status.Blocks {
		if b.Untold > 0 {
			untold = append(untold, b.Name)
		}
		switch {
		case b.Superseded && slices.ContainsFunc(state.Follows, func(f home.Following) bool { return f.Name == b.Name }):
			retired = append(retired, b.Name)
		case b.Superseded:
			superseded = append(superseded, b.Name)
		case connected && b.Dark:
			hidden = append(hidden, b.Name)
		case connected && !b.Saved:
			unsaved = append(unsaved, b.Name)
		case connected && b.GuardFull:
			excess = append(excess, b.Name)
		case connected && !b.Serves() && !slices.ContainsFunc(b.Services, inTrouble):
			unreachable = append(unreachable, b.Name)
		}
	}
	for i := range state.Blocks {
		b := &state.Blocks[i]
		if b.Standing == home.Held && b.Legs == 0 {
			exposed = append(exposed, b.Name)
		}
		if b.SplitsDeliveries() {
			split = append(split, b.Name)
		} else if b.Standing == home.Held && b.HasPaused() {
			paused = append(paused, b.Name)
		}
	}
	about := func(names []string, severe bool, problem, remedy string) {
		if len(names) > 0 {
			findings = append(findings, Finding{Blocks, severe, fmt.Sprintf(problem, list(names)), strings.ReplaceAll(remedy, "NAME", naming.Quote(names[0]))})
		}
	}
	about(superseded, true, "A newer claim has replaced this router's on %s, which it no longer serves.",
		"If you moved the site, run \"wick site forget NAME\". To take it back, run \"wick rekey NAME\".")
	about(retired, true, "The owner of %s has retired this router, or has signed a newer claim that this router has yet to be given.",
		"Unless the first router is only off, ask for a new invitation, or run \"wick site forget NAME\".")
	about(hidden, true, "Most of the mesh is out of reach, so the router neither serves nor announces %s, as you chose with --stay-dark.",
		"Wait for the rest of the mesh, or add a friend in it. If the routers that are left may learn that the owner is among them, run \"wick claim NAME --stay-dark=false\".")
	about(unsaved, false, "No friend has yet saved the claim on %s.", "Keep the router running; \"wick claim NAME\" waits for it.")
	about(untold, false, "The mesh has yet to hear of a revoked link to %s, so another router that serves it would accept the link.", "Keep the router running, with a friend up.")
	if status.Untold > 0 {
		findings = append(findings, Finding{Blocks, false, "No friend has yet stored all that you have taken back, so an older copy of this directory would undo it.", "Keep the router running, with a friend up."})
	}
	about(excess, true, "Readers cannot reach %s, since the router that guards your sites has no room for so many.",
		"Unpublish sites that you no longer need, or move some to another router.")
	about(unreachable, true, "Readers cannot reach %s just now.",
		"The router is looking for a new way through the mesh, which should take under 30 seconds. If it lasts, add more friends, and check first_hop_friends.")
	for _, b := range status.Blocks {
		if b.Crowded {
			findings = append(findings, crowding(cmp.Or(state.Block(b.Name), &home.Block{Name: b.Name}), b))
		}
	}
	about(split, true, "The inbox %s came from a backup, so the router that made it, or a second router, may take deliveries that never come here.",
		"Run \"wick rekey NAME\". Any second router then sends on what it has.")
	about(paused, false, "Ports, readers' links or invitations of %s are paused, as they may have been taken back elsewhere.",
		"Check them with \"wick site list\", \"wick link list\" and \"wick second-router list\", then run \"wick site resume NAME\".")
	var friends []string
	for _, f := range state.Friends {
		if f.Paused {
			friends = append(friends, f.Name)
		}
	}
	about(friends, false, "There is no tunnel to %s, whom you may have removed on another disk.", "Run \"wick friend resume NAME\" or \"wick friend remove NAME\".")
	about(exposed, false, "Any member can see that you own %s, which is set to 0 legs.", "\"wick claim NAME --legs 2\" hides it from now on, but others may remember.")
	return slices.Concat(findings, serviceWarnings(status.Blocks), tellingWarnings(status.Blocks), holderWarnings(status))
}

// serviceWarnings tells of each ailing folder or program once, however many ports lead to it.
func serviceWarnings(blocks []control.Block) (findings []Finding) {
	const anyProgram = ""
	told := map[string]bool{} // by source
	for _, b := range blocks {
		for _, s := range b.Services {
			if inTrouble(s) && !b.Superseded && !told[s.Source] {
				told[s.Source] = true
				cause, remedy := whyTurnedAway(s)
				if s.Trouble == control.OutOfDate && slices.ContainsFunc(b.Holders, control.Holder.IsUp) {
					cause = "the site has had later files than " + s.Source + ", so this router leaves its readers to a second router"
					remedy = fmt.Sprintf("Bring those files back with \"wick mirror - %[2]s\", pasting %[1]s, or from the second router's copy if this is one file or readers may not list it. "+
						"Only if no router has them, run \"wick confirm %[2]s\" to go on without them.", linkTo(s), naming.Quote(s.Source))
				}
				problem := fmt.Sprintf("Port %d of %s leads nowhere: %s.", s.Port, b.Name, cause)
				if s.Inbox {
					problem = fmt.Sprintf("Nothing can be delivered to %s through this router: %s.", b.Name, cause)
				}
				findings = append(findings, Finding{
					Blocks, true, problem,
					fmt.Sprintf("%s To stop publishing it, run \"wick unserve %s\".", remedy, unserveArguments(b.Name, s)),
				})
			}
			if s.NamelessVisitors && !told[anyProgram] {
				told[anyProgram] = true
				findings = append(findings, Finding{
					Blocks, false, "If a program of yours looks up its visitors' names, that tells your provider of each visit.", "Run \"sudo wick visitors\" once.",
				})
			}
			if s.ResetsWeb {
				findings = append(findings, Finding{
					Blocks, false, fmt.Sprintf("Port %d of %s has reset a web request, since %s did not answer the router in HTTP.", s.Port, b.Name, s.Source),
					"Run your \"wick serve\" again with --http if it is a web server, and otherwise with --raw.",
				})
			}
			if s.ResetsOthers {
				findings = append(findings, Finding{
					Blocks, false, fmt.Sprintf("Port %d of %s takes only HTTP, TLS and ssh, since %s cannot show that an upload was cut off.", s.Port, b.Name, s.Source),
					"Have the program listen on 127.0.0.1. If its protocol marks its own ends, run your \"wick serve\" again with --insist=ends.",
				})
			}
		}
	}
	return findings
}

func whyTurnedAway(s control.Service) (cause, remedy string) {
	const sandbox = " The packaged service sees only ~/Public of your home, unless you add a BindReadOnlyPaths line to it."
	const restart = " If you have replaced it, and the router runs as that service or in a container, restart the router."
	if s.Inbox && s.OutOfReach() {
		return "the router cannot receive files in " + s.Source,
			fmt.Sprintf("Mount its disk, or run \"wick inbox %s\" again. The packaged service needs a BindPaths line for it.", naming.Quote(s.Source))
	}
	switch s.Trouble {
	case control.Full:
		if !s.Inbox {
			return s.Source + " has no room for more deliveries", "Free some of its disk, or ask the inbox's owner to raise --room."
		}
		return "the inbox " + s.Source + " is full, or its disk is", "Move files out of it, or give it more with \"wick inbox FOLDER --room SIZE\"."
	case control.Missing:
		return "the router does not find " + s.Source, "Put it back, or mount its disk." + sandbox + restart
	case control.Unreadable:
		return "the router cannot read " + s.Source, "Let the router's user read it, and check its disk." + sandbox
	case control.OutOfDate:
		return "the site may have had later files than " + s.Source + ", so readers wait for those",
			fmt.Sprintf("Bring back a router that has them, or run \"wick confirm %s\" to serve the folder as it is.", naming.Quote(s.Source))
	case control.GivesAway:
		return s.Detail, "Run your \"wick serve\" or \"wick publish\" again, which says what is needed."
	case control.PrivatePage:
		return fmt.Sprintf("the program at %s would show visitors %s, which is meant for its own machine", s.Source, s.Detail),
			"Switch that page off in the program, or run your \"wick serve\" again with --insist=pages."
	}
	return "nothing is listening at " + s.Source, "Start that program."
}

// linkTo shows how a block's link is made to lead to a service.
func linkTo(s control.Service) string {
	text := "LINK"
	if s.Address != 1 {
		text = fmt.Sprintf("%d.%s", s.Address, text)
	}
	if s.Port != 80 {
		text += fmt.Sprintf(":%d", s.Port)
	}
	return text
}

func unserveArguments(block string, s control.Service) string {
	text := fmt.Sprintf("%s %d", naming.Quote(block), s.Port)
	if s.Address != 1 {
		text += fmt.Sprintf(" --at %d", s.Address)
	}
	if s.UDP {
		text += " --udp"
	}
	return text
}
