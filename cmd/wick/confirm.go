package main

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/member/home"
)

func confirmCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "confirm FOLDER",
		Short: "Go on with a published folder as it is, though files seem lost",
		Long: "Say that a published folder is as you want it. When it seems to have lost its disk, or to have\n" +
			"come back from an old one, followers and mirrors keep their files, and \"wick status\" says so.\n" +
			"After this they take the folder as it is now. A block's name or link stands for all its folders.",
		Example: "wick confirm ~/essays",
		Args:    arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			state, err := a.state()
			if err != nil {
				return err
			}
			folders, err := foldersMeant(state, args[0])
			if err != nil {
				return err
			}
			for _, folder := range folders {
				switch wasHeld, err := a.router().Confirm(cmd.Context(), folder); {
				case err != nil:
					return fmt.Errorf("%s is not confirmed: %w", folder, err)
				case wasHeld:
					a.sayf("Followers and mirrors now take %s as it is.", folder)
				default:
					a.sayf("The router knows of nothing that %s has lost, so nothing has changed.", folder)
				}
			}
			return nil
		},
	}
}

// foldersMeant returns the paths under which a folder is published, or else all of a block's.
func foldersMeant(state *home.State, typed string) ([]string, error) {
	path, err := filepath.Abs(typed)
	if err != nil {
		return nil, err
	}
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
		return nil, fmt.Errorf("%s is not published as a folder or file: \"wick block list\" shows what is", home.Redact(typed))
	}
	slices.Sort(byPath)
	return slices.Compact(byPath), nil
}
