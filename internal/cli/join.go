package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/access/history"
	"lanternwick.org/wick/internal/member/card"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

const (
	// joinPatience outlasts the 30 s within which the mesh repairs a failure.
	joinPatience = 45 * time.Second
	// A site that never stops changing may never be seen in step. It is enough that it has been served this long.
	joinSettling = 10 * time.Second
	joinInterval = 200 * time.Millisecond
)

func holderJoinCommand(a *app) *cobra.Command {
	var name string
	var limit time.Duration
	cmd := &cobra.Command{
		Use:   "join INVITATION FOLDER",
		Short: "Serve another router's site from a copy in FOLDER",
		Long: "Serve the site that INVITATION is for, from a copy in FOLDER which the router keeps in\n" +
			"step. It returns once the copy is whole and served, and prints the site's link. Only the\n" +
			"site's files are served. One that you change there is set aside, and \"wick status\" names it.\n" +
			"To stop, run \"wick site forget NAME\". With - as INVITATION, it reads standard input.",
		Example: "wick second-router join wickinvite1... ~/essays-copy",
		Args:    arguments(2, unlimited),
	}
	cmd.Flags().StringVar(&name, "as", "", "the site's `NAME` on this router; by default the folder's")
	cmd.Flags().DurationVar(&limit, "wait", joinPatience, "give up after this `TIME` with no progress")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		last := len(args) - 1
		invitation, err := readLine(a, strings.Join(args[:last], " "), "the invitation", card.ParseInvitation) // one that mail has folded comes in pieces
		if err != nil {
			return err
		}
		_, config, err := a.settings()
		if err != nil {
			return err
		}
		if invitation.Network != config.Network {
			return fmt.Errorf("the invitation is for the network %q, and this router is on %q", invitation.Network, config.Network)
		}
		folder, err := filepath.Abs(args[last])
		if err != nil {
			return err
		}
		if name, err = naming.Clean("site", cmp.Or(name, naming.After(folder))); err != nil {
			return err
		}
		a.soundOut(folder)
		isNew := errors.Is(locate(folder).err, fs.ErrNotExist)
		var before *home.State
		if err := a.changeBlocks(cmd.Context(), func(owner home.Owner) (err error) {
			before = &home.State{Follows: slices.Clone(owner.State.Follows)}
			if err := checkSpools(owner.State, invitation.Link.Block, folder); err != nil {
				return err
			} else if err := checkErasures(owner.State.Following(invitation.Link.Block), invitation.Link, folder); err != nil {
				return err
			} else if name, err = owner.Join(invitation.Link, name, folder); err != nil {
				return err
			}
			if err := a.prepareCopy(owner.State, name, folder); err != nil {
				return err
			}
			return noteLeft(before.Following(invitation.Link.Block), folder)
		}); err != nil {
			return err
		}
		b, err := a.awaitServing(cmd.Context(), name, limit)
		if errors.Is(err, errTurnedDown) {
			if isNew {
				defer func() { _, _ = os.Remove(filepath.Join(folder, history.LeftFile)), os.Remove(folder) }() // which takes no folder that has anything
			}
			return errors.Join(err, a.change(cmd.Context(), func(s *home.State) error {
				s.Unfollow(invitation.Link.Block)
				if f := before.Following(invitation.Link.Block); f != nil {
					f.Pending = true
					s.Follows = append(s.Follows, *f)
				}
				return nil
			}))
		} else if err != nil {
			return laterError{fmt.Errorf("%s is not served here yet: %w.\nA running router keeps trying, and \"wick status\" tells how that goes. To stop it, run \"wick site forget %s\"", name, err, naming.Quote(name))}
		}
		a.sayf("This router now serves %s too, and keeps %s in step.", name, folder)
		if f := before.Following(invitation.Link.Block); f != nil && !sameFolder(string(f.Folder), folder) && locateWithin(string(f.Folder), awakeTime).err == nil {
			for _, place := range f.Places() {
				a.sayBinLeft(place)
			}
			for _, former := range history.LeftCopies(f.Link.Block.Host(), folder) {
				a.sayf("%s still has the site's files, and the owner's erasures do not reach those: delete that folder once you no longer need it.", printable(former))
			}
		}
		if state, err := a.state(); err == nil && state.Block(name) != nil {
			a.sayPaused(state.Block(name))
		}
		a.printf("%s", b.Host)
		return nil
	}
	return cmd
}

// noteLeft has a new folder name the one that a follower had before. The Following may be nil.
func noteLeft(f *home.Following, folder string) error {
	if f == nil || locateWithin(string(f.Folder), awakeTime).err != nil || sameFolder(string(f.Folder), folder) {
		return nil
	}
	return history.NoteLeft(f.Link.Block.Host(), string(f.Folder), folder)
}

// prepareCopy makes the folder, unless what another router writes there could reach keys or another site's readers.
func (a *app) prepareCopy(state *home.State, name, folder string) error {
	overlaps := func(other string) bool { return within(folder, other) || within(other, folder) }
	if there := locate(folder); there.silent() {
		return there.err
	} else if overlaps(a.path) {
		return fmt.Errorf("%s overlaps the router's directory, which has its keys: choose another folder", folder)
	}
	for _, f := range state.Follows {
		if f.Name != name && overlaps(string(f.Folder)) {
			return fmt.Errorf("%s overlaps the copy of %s: choose another folder", folder, f.Name)
		}
	}
	if b := publisherOf(state, folder, name); b != nil {
		return fmt.Errorf("%s overlaps what %s publishes: choose another folder", folder, b.Name)
	}
	if holdsHome(folder) {
		return fmt.Errorf("%s holds all your files, and the site's owner could replace any of them: name a new folder", folder)
	}
	if err := checkNoInbox(state, folder); err != nil {
		return err
	}
	return os.MkdirAll(folder, 0o700)
}

var errTurnedDown = errors.New("another router has already used this invitation: ask for a new one")

// answered reports whether a holder has answered since the member joined. A router that joins again is in step before that.
func (a *app) answered(name string) bool {
	state, err := a.state()
	return err == nil && !slices.ContainsFunc(state.Follows, func(f home.Following) bool { return f.Name == name && f.Pending })
}

// awaitServing waits for as long as the copy keeps growing.
func (a *app) awaitServing(ctx context.Context, name string, limit time.Duration) (control.Block, error) {
	var last control.Following
	began := time.Now()
	for moved, said, unserved := began, began, began; ; time.Sleep(joinInterval) {
		status, err := a.status(ctx)
		if errors.Is(err, control.ErrNotRunning) && time.Since(began) < startGrace {
			continue
		} else if err != nil {
			return control.Block{}, err
		}
		i := slices.IndexFunc(status.Follows, func(f control.Following) bool { return f.Name == name })
		if i < 0 {
			return control.Block{}, errors.New("the router does not follow it")
		}
		f, j := status.Follows[i], slices.IndexFunc(status.Blocks, func(b control.Block) bool { return b.Name == name })
		if f.BytesLeft != last.BytesLeft && f.BytesLeft > 0 || f.Lacking != last.Lacking || f.Pending > 0 || f.Preparing {
			moved = time.Now()
		}
		if !f.Serving || !f.Copied || f.Step == control.Away || j < 0 || !status.Blocks[j].Serves() {
			unserved = time.Now()
		}
		switch last = f; {
		case f.Step == control.TurnedDown:
			return control.Block{}, errTurnedDown
		case f.InStep && j >= 0 && status.Blocks[j].Serves() && a.answered(name), time.Since(unserved) > joinSettling:
			for _, path := range f.SetAside {
				a.sayf("A file that differed from the site's now lies at %s.", printable(filepath.Join(f.Folder, path)))
			}
			if f.Problem != "" {
				a.sayf("Note: %s.", f.Problem)
			}
			return status.Blocks[j], nil
		case time.Since(moved) < limit:
		case !friendUp(status):
			return control.Block{}, errNoFriendUp
		case j < 0:
			return control.Block{}, errors.New("the site does not answer: its router is off, or the invitation was withdrawn")
		default:
			return control.Block{}, errors.New("it is " + doctor.DescribeFollowing(f))
		}
		if time.Since(said) > 5*time.Second {
			said = time.Now()
			a.sayf("%s is %s...", name, doctor.DescribeFollowing(f))
		}
	}
}
