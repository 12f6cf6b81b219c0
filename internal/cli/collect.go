package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/access/inbox"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// A command that parts an inbox from its second routers collects what they have first, or says where that remains.

// collectLast is for the followers that a new claim is about to shut off.
func (c *claiming) collectLast(ctx context.Context, owner home.Owner, names []string) {
	state := owner.State
	for _, name := range names {
		switch b := state.Block(name); {
		case !c.ShutsOff(owner, name) || b == nil:
		case state.Following(b.Address) != nil:
			kept := string(state.Following(b.Address).Folder)
			if n := len(spooledIn(kept, (*inbox.Spool).List)); n > 0 {
				c.Notes = append(c.Notes, fmt.Sprintf("This router has kept %s for that inbox. To open what it has, run \"wick inbox %s --as %s\".",
					plural(n, "sealed file"), naming.Quote(kept), naming.Quote(name)))
			}
		case b.InboxKeys == (home.InboxKeys{}):
		case b.Copied:
			c.Notes = append(c.Notes, unknownSpools(name))
		default:
			c.collectFrom(ctx, b, c.Retiring, either(c.NewLinks || b.Public() && c.Unlists(owner, name), "", "leave both routers running for some hours, or ")+joinAgain(name))
		}
	}
}

// noteEarlierInbox is for a block that may have been an inbox on another router, as one that the phrase has brought back.
func (c *claiming) noteEarlierInbox(typed string) {
	name, _ := naming.Clean("site", typed) // the claim reports a failure of either
	_, _, owner, err := c.owner()
	if err != nil || !slices.Contains(owner.Names(), name) {
		return
	}
	if b := owner.State.Block(name); b == nil || b.InboxKeys == (home.InboxKeys{}) && len(b.Holders) == 0 {
		c.Notes = append(c.Notes, unknownSpools(name))
	}
}

func unknownSpools(block string) string {
	return "If this inbox has had a second router, deliveries may remain there. To collect them, " + joinAgain(block) + "."
}

func joinAgain(block string) string {
	return fmt.Sprintf("run \"wick second-router invite %s\", and have it join again with the same folder", naming.Quote(block))
}

// inboxMeant returns the block whose inbox "wick unpublish" would close, if there is one.
func inboxMeant(state *home.State, path, typed string) *home.Block {
	named := blockMeant(state, typed)
	if slices.ContainsFunc(state.Folders(), func(s home.Service) bool { return locate(path).named && within(path, s.Folder) }) {
		named = nil
	}
	for i := range state.Blocks {
		b := &state.Blocks[i]
		if s, ok := b.Inbox(); ok && (b == named || sameFolder(s.Source(), path)) {
			return b
		}
	}
	return nil
}

func (a *app) collectBeforeClosing(ctx context.Context, b *home.Block) {
	a.collectFrom(ctx, b, "", "open the inbox again while both routers run")
}

// collectFrom fetches what waits on one follower of a block, or on all, and names what remains there.
func (a *app) collectFrom(ctx context.Context, b *home.Block, only, remedy string) {
	for _, h := range b.Holders {
		if h.Joined() && (only == "" || only == h.Name) {
			a.sayf("Collecting deliveries from the second router %q...", h.Name)
			collecting, cancel := context.WithTimeoutCause(ctx, control.CollectWait+time.Minute, errors.New("this router takes too long"))
			result, err := a.router().CollectLast(collecting, b.Name, h.Name)
			if err = withCause(collecting, err); err != nil {
				result.Trouble = err.Error()
			}
			cancel()
			a.sayCollected(result, h.Name, remedy)
		}
	}
}

func (a *app) sayCollected(result control.Collection, follower, remedy string) {
	if result.Damaged > 0 {
		a.sayf("The second router %q has %s that cannot be opened, through damage by a sender or its disk.", follower, plural(result.Damaged, "sealed file"))
	}
	if result.Trouble == "" {
		a.sayf("Collected %s. Nothing %sremains there.", plural(result.Collected, "new file"), either(result.Damaged > 0, "else ", ""))
		return
	}
	a.sayf("Deliveries %s on the second router %q, since %s.", either(len(result.Remaining) > 0, "remain", "may remain"), follower, result.Trouble)
	for _, id := range slices.Sorted(maps.Keys(result.Remaining)) {
		a.sayf("  %s (%s)", id, folder.Size(result.Remaining[id]))
	}
	a.sayf("They stay sealed on its disk. To collect them, %s.", remedy)
}

// sayUncollected is for a follower that is about to forget a block, or to give it up.
func (a *app) sayUncollected(f *home.Following) {
	if n := uncollectedIn(string(f.Folder)); n > 0 {
		a.sayf("Keep %s: it has %s that the inbox's owner has yet to collect. They can once this router has joined again.", printable(string(f.Folder)), plural(n, "sealed file"))
	}
}

// checkNoSpoolIsOrphaned is for a block that is about to be forgotten, and may be nil.
func checkNoSpoolIsOrphaned(b *home.Block) error {
	if b == nil || b.Standing != home.Held || !slices.ContainsFunc(b.Services, home.Service.IsInbox) || !slices.ContainsFunc(b.Holders, func(h home.Holder) bool { return h.Joined() }) {
		return nil
	}
	return fmt.Errorf("a second router of %s would go on taking deliveries that nobody collects: first run \"wick unpublish %s\"", b.Name, naming.Quote(b.Name))
}

// checkSpools refuses to follow a block in a folder if deliveries would then never reach their inbox.
func checkSpools(state *home.State, block claim.Address, path string) error {
	if f := state.Following(block); f != nil && !sameFolder(string(f.Folder), path) {
		if n := uncollectedIn(string(f.Folder)); n > 0 {
			return fmt.Errorf("%s has %s that the inbox has yet to get: join with that folder, or move all of it to the new place first", printable(string(f.Folder)), plural(n, "sealed file"))
		}
	}
	if n := uncollectedIn(path); n > 0 && inbox.NewSpool(inbox.Machine, path).IsForAnother(block) {
		return fmt.Errorf("%s has %s for another inbox, which can collect them only from there: choose another folder", printable(path), plural(n, "sealed file"))
	}
	return nil
}

func uncollectedIn(path string) int { return len(spooledIn(path, (*inbox.Spool).Uncollected)) }

func spooledIn(path string, list func(*inbox.Spool) ([]inbox.Spooled, error)) []inbox.Spooled {
	if locateWithin(path, awakeTime).err != nil {
		return nil
	}
	spooled, _ := list(inbox.NewSpool(inbox.Machine, path)) // whatever it has stays
	return spooled
}
