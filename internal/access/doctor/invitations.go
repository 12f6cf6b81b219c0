package doctor

import (
	"fmt"
	"slices"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

func invitationWarnings(status control.Status, state *home.State) []Finding {
	up := friendsWho(status, func(f control.Friend) bool { return f.Up })
	confirmed := func(name string) bool { return state.Friend(name) == nil || !state.Friend(name).Unconfirmed }
	unconfirmed := friendsWho(status, func(f control.Friend) bool { return !confirmed(f.Name) })
	hindered := status.Routes < status.Claims || slices.ContainsFunc(status.Blocks, func(b control.Block) bool { return !b.Superseded && !b.Serves() })
	const confirm = "Compare the check words that \"wick friend list\" shows, then run \"wick friend confirm NAME\"."
	switch {
	case len(up) == 1 && state.Doubts() && state.Friend(up[0]) != nil && state.Friend(up[0]).Doubted:
		return []Finding{{
			Friends, true, fmt.Sprintf("You can neither read nor serve a site until a second friend is up, since this directory is a copy, and you may have removed %s since it was made.", up[0]),
			fmt.Sprintf("If you have not, run \"wick friend confirm %s\". If you have, run \"wick friend remove %[1]s\".", naming.Quote(up[0])),
		}}
	case slices.ContainsFunc(state.Invitations, func(i home.Invitation) bool { return i.Applicant != home.Key{} }):
		return []Finding{{
			Friends, false, "An invitation from before the router started needs your word, as no friend could say that it is unused. Somebody waits to join.", confirm,
		}}
	case len(up) > 0 && !slices.ContainsFunc(up, confirmed):
		return []Finding{{
			Friends, true, fmt.Sprintf("You can neither read nor serve a site, since you have not confirmed %s, and no other friend is up.", list(up)), confirm,
		}}
	case len(up) > 0 && len(unconfirmed) > 0 && status.CaughtUp && hindered:
		return []Finding{{
			Friends, false, fmt.Sprintf("You have not confirmed %s. In a very small mesh that keeps you from reading or serving sites.", list(unconfirmed)), confirm,
		}}
	case len(up) == 0 && len(state.Friends) > 0 && slices.ContainsFunc(state.Invitations, func(i home.Invitation) bool { return !i.Received }):
		return []Finding{{
			Friends, false, "An invitation from before the router started works only once a friend has been up, to say that it is unused.",
			"If somebody is waiting to join, invite them again.",
		}}
	}
	return nil
}
