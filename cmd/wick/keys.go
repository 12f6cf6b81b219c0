package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/backup"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/phrase"
)

func keysCommand(a *app) *cobra.Command {
	return group(&cobra.Command{
		Use:   "keys",
		Short: "Put block keys on paper, or take them off the router",
		Long: "Whoever has a block's key owns the block. The router needs keys only to claim and rekey,\n" +
			"so you can keep them elsewhere. They all come from one recovery phrase.",
		Example: "wick keys remove\nwick publish ~/essays --phrase",
	}, phraseCommand(a), recoverCommand(a), keysRemoveCommand(a))
}

func keysRemoveCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove [FILE]",
		Short: "Move every block key off this router, onto paper or into a backup",
		Long: "Show your recovery phrase and have you type it back from paper, or write a backup to FILE\n" +
			"and read it back. Then erase the keys here. The router goes on serving.\n" +
			"Whoever seizes it can pose as your blocks only until you rekey from another.\nTo claim or rekey later, add --phrase or --keys FILE.",
		Example: "wick keys remove\nwick keys remove /media/stick/blocks.age",
		Args:    arguments(0, 1),
	}
	key := writingSecret(a, cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		dir, config, owner, err := a.owner()
		switch {
		case err != nil:
			return err
		case owner.Ring.Removed && len(owner.Ring.Keys) == 0:
			return errors.New("the keys are already off this router; \"wick restore FILE\" would bring them back")
		case len(args) == 0:
			return a.moveKeysToPaper(dir, config.Network, owner.Ring)
		}
		return a.moveKeysToFile(dir, config.Network, args[0], key)
	}
	return cmd
}

// moveKeysToPaper erases the keys once the member has shown that they have the phrase.
// A router with no seed yet gets one that is never written here.
func (a *app) moveKeysToPaper(dir *home.Dir, network string, ring *home.Keyring) error {
	if len(ring.Seeds) == 0 && !a.interactive() {
		return errors.New("there is no phrase yet: run this in a terminal, or name a FILE for the keys")
	}
	ring.EnsureSeed()
	if len(ring.Seeds) == 0 || !onePhraseCovers(network, ring, ring.Seeds[0]) {
		return errors.New("one phrase cannot bring back all of these keys: name a FILE for them")
	}
	if a.interactive() {
		if err := a.printPhrases(network, ring); err != nil {
			return err
		}
		a.sayf("To be sure of your copy, read from the paper and not from the screen.")
	}
	typed, err := a.readPhrase()
	if err != nil {
		return fmt.Errorf("nothing was erased: %w", err)
	}
	err = dir.RemoveKeys(func(_ *home.State, present *home.Keyring) error {
		if typed != ring.Seeds[0] || !onePhraseCovers(network, present, typed) {
			return errors.New("that is not the phrase of these keys, so nothing was erased")
		}
		return nil
	})
	if err == nil {
		a.sayf("The keys are now only on your paper. To publish a new site or to rekey, add --phrase.")
	}
	return err
}

func onePhraseCovers(network string, ring *home.Keyring, seed phrase.Seed) bool {
	paper := home.Keyring{Seeds: []phrase.Seed{seed}}
	return !slices.ContainsFunc(ring.Seeds, func(other phrase.Seed) bool { return other != seed }) &&
		!slices.ContainsFunc(ring.Keys, func(key home.BlockKey) bool { return !paper.Covers(claim.NetworkNamed(network), key) })
}

// moveKeysToFile erases the keys once a lasting disk has given them back.
func (a *app) moveKeysToFile(dir *home.Dir, network, path string, key *secret) error {
	for _, needed := range []string{path, key.keyFile} {
		if err := checkSafeKeeping(dir, needed); err != nil {
			return err
		}
	}
	if err := key.forWriting(nil); err != nil {
		return err
	}
	err := dir.RemoveKeys(func(state *home.State, ring *home.Keyring) error {
		ring.EnsureSeed()
		contents, err := backup.Of(network, state, ring, nil)
		if err != nil {
			return err
		}
		contents.Origin = backup.OriginOf(dir)
		if err = key.writeBackup(path, contents); err == nil {
			_, err = key.openBackup(path)
		}
		return err
	})
	if err != nil {
		return err
	}
	if disk.Same(path, dir.Path("")) {
		a.sayf("%s is on the router's own disk: move it to another.", path)
	}
	a.sayf("The keys are now only in %s. Keep it away from this machine, and keep a second\ncopy: \"wick keys phrase --keys %[1]s\" prints one for paper.", path)
	return nil
}

// checkSafeKeeping refuses a place that will not do for a file without which the keys are lost.
func checkSafeKeeping(dir *home.Dir, path string) error {
	if path == "" {
		return nil
	}
	const remedy = "name a file on another disk, such as a memory stick"
	if within(filepath.Dir(path), dir.Path("")) || within(path, dir.Path("")) {
		return fmt.Errorf("%s is in the router's directory, so it would be seized with it: %s", path, remedy)
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	if disk.Volatile(filepath.Dir(path)) {
		return fmt.Errorf("%s is kept in memory, so it is lost when the machine stops: %s", path, remedy)
	}
	return nil
}
