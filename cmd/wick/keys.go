package main

import (
	"errors"
	"path/filepath"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/member/backup"
	"lanternwick.org/wick/internal/member/home"
)

func keysCommand(a *app) *cobra.Command {
	return group(&cobra.Command{
		Use:   "keys",
		Short: "Put block keys on paper, or take them off the router",
		Long: "Whoever has a block's key owns the block. The router needs keys only to claim and rekey,\n" +
			"so you can keep them elsewhere. They all come from one seed.",
		Example: "wick keys phrase\nwick keys remove /media/stick/blocks.age",
	}, phraseCommand(a), recoverCommand(a), keysRemoveCommand(a))
}

func keysRemoveCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove FILE",
		Short: "Move every block key into a backup, off this router",
		Long: "Write a backup to FILE, read it back, then erase the seed and block keys here. The router\n" +
			"goes on serving. Whoever seizes it can pose as your blocks only until you rekey from\nanother. To claim or rekey later, add --keys FILE or --phrase.",
		Example: "wick keys remove /media/stick/blocks.age\nwick claim poems --keys /media/stick/blocks.age",
		Args:    arguments(1, 1),
	}
	key := writingSecret(a, cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		path := args[0]
		dir, config, err := a.settings()
		if err != nil {
			return err
		}
		if within(filepath.Dir(path), dir.Path("")) || within(path, dir.Path("")) {
			return errors.New("that would leave the keys in the router's directory: name a file on another disk, such as a memory stick")
		}
		if ring, err := dir.Keyring(); err == nil && ring.Removed && len(ring.Keys) == 0 {
			return errors.New("the keys are already off this router; \"wick restore FILE\" would bring them back")
		}
		if err := key.forWriting(nil); err != nil {
			return err
		}
		err = dir.RemoveKeys(func(state *home.State, ring *home.Keyring) error {
			contents, err := backup.Of(config.Network, state, ring, nil)
			if err == nil {
				err = key.writeBackup(path, contents)
			}
			if err == nil {
				_, err = key.openBackup(path)
			}
			return err
		})
		if err != nil {
			return err
		}
		a.sayf("The keys are now only in %s. Keep it away from this machine, and keep a second\ncopy: \"wick keys phrase --keys %[1]s\" prints one for paper.", path)
		return nil
	}
	return cmd
}
