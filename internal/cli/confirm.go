package cli

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

func confirmCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "confirm FOLDER",
		Short: "Go on with a published folder as it is, though files seem lost",
		Long: "Say that a published folder is as you want it. When it seems to have lost its disk, or to have\n" +
			"come back from an old one, second routers and mirrors keep their files, and \"wick status\" says so.\n" +
			"After this they take the folder as it is now, and erase nothing.\n" +
			"A site's name or link stands for all its folders.\n" +
			"On a second router whose copy is out of date, or may be, it has that copy served all the same.\n" +
			"If most of the mesh's steady routers have left, it also has that router choose others.\n" +
			"On a first router that is cut off from most steady routers, it has the latest edits shown.",
		Example: "wick confirm ~/essays",
		Args:    arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			state, err := a.state()
			if err != nil {
				return err
			}
			if served, err := a.confirmCopies(cmd.Context(), state, args[0]); served || err != nil {
				return err
			}
			folders, err := foldersMeant(state, args[0])
			if name, _ := naming.Clean("friend", args[0]); err != nil && state.Friend(name) != nil {
				return fmt.Errorf("%w. To confirm your friend, run \"wick friend confirm %s\"", err, naming.Quote(name))
			} else if err != nil {
				return err
			}
			status, _ := a.status(cmd.Context()) // without it, the confirmation fails too
			if err := checkNoOtherFolder(status, state, folders); err != nil {
				return err
			}
			for _, folder := range folders {
				switch wasHeld, err := a.router().Confirm(cmd.Context(), folder); {
				case err != nil:
					return fmt.Errorf("%s is not confirmed: %w", folder, err)
				case wasHeld:
					a.sayf("Second routers and mirrors now take %s as it is.", folder)
				default:
					a.sayf("The router knows of nothing that %s has lost.", folder)
				}
				if asksForRoom(status, state, folder) {
					a.sayf("A second router still has no room for new files of %s, and this erases nothing. \"wick status\" says what would.", folder)
				}
			}
			return nil
		},
	}
}

// asksForRoom reports whether a copy of a folder lacks files because of its bin.
func asksForRoom(status control.Status, state *home.State, folder string) bool {
	for _, live := range status.Blocks {
		b := cmp.Or(state.Block(live.Name), &home.Block{})
		for _, h := range live.Holders {
			for _, bin := range h.Bins {
				if bin.Cramped && slices.ContainsFunc(b.Services, func(s home.Service) bool { return s.Folder == folder && s.Port == bin.Port }) {
					return true
				}
			}
		}
	}
	return false
}

// checkNoOtherFolder fails if to confirm some of a block's folders would have the others served too, although they may be old.
func checkNoOtherFolder(status control.Status, state *home.State, folders []string) error {
	for _, live := range status.Blocks {
		b := state.Block(live.Name)
		if b == nil || !live.LacksChanges || !slices.ContainsFunc(b.Services, func(s home.Service) bool { return slices.Contains(folders, s.Folder) }) {
			continue
		}
		for _, s := range b.Services {
			if s.Folder != "" && !slices.Contains(folders, s.Folder) {
				return fmt.Errorf("%s has had changes that this router lacks, and they may also be to %s: look at all its folders, and run \"wick confirm %s\"", b.Name, s.Folder, naming.Quote(b.Name))
			}
		}
	}
	return nil
}

// confirmCopies has a follower serve the copies that are meant although they are out of date, and reports whether any was.
func (a *app) confirmCopies(ctx context.Context, state *home.State, typed string) (served bool, _ error) {
	path, err := filepath.Abs(typed)
	if err != nil {
		return false, err
	}
	for _, f := range state.Follows {
		b := state.BlockAt(f.Link.Block)
		for _, s := range f.Copies() {
			if b == nil || !slices.Contains(b.Services, s) || b != blockMeant(state, typed) && !sameFolder(s.Folder, path) {
				continue
			}
			wasHeld, err := a.router().Confirm(ctx, s.Folder)
			if err != nil {
				return served, fmt.Errorf("%s is not confirmed: %w", s.Folder, err)
			} else if wasHeld {
				served = true
				a.sayf("%s now takes the files of the first router, and is served as it is while no router with later ones is within reach.", s.Folder)
			}
		}
	}
	return served, nil
}

// foldersMeant returns the paths under which a folder is published, or else all of a block's.
func foldersMeant(state *home.State, typed string) ([]string, error) {
	path, err := filepath.Abs(typed)
	if err != nil {
		return nil, err
	}
	soundOut(state, path)
	var byPath, byName []string
	named := blockMeant(state, typed)
	for i := range state.Blocks {
		b := &state.Blocks[i]
		for _, s := range b.Services {
			same := s.Folder != "" && sameFolder(s.Folder, path)
			if err := state.CheckFirst(b); err != nil && (same || b == named) {
				return nil, err
			} else if same {
				byPath = append(byPath, s.Folder)
			} else if s.Folder != "" && b == named {
				byName = append(byName, s.Folder)
			}
		}
	}
	if len(byPath) == 0 {
		byPath = byName
	}
	if len(byPath) == 0 {
		return nil, fmt.Errorf("%s is not published as a folder or file: \"wick site list\" shows what is", home.Redact(typed))
	}
	slices.Sort(byPath)
	return slices.Compact(byPath), nil
}
