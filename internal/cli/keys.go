package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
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
		Short: "Put site keys on paper, or take them off the router",
		Long: "Whoever has a site's key owns the site. The router needs keys only to claim and rekey,\n" +
			"so you can keep them elsewhere. They all come from one recovery phrase.",
		Example: "wick keys remove\nwick publish ~/essays --phrase",
	}, phraseCommand(a), recoverCommand(a), keysRemoveCommand(a))
}

func keysRemoveCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove [FILE]",
		Short: "Move every site key off this router, onto paper or into a backup",
		Long: "Show your recovery phrase and have you type it back from paper, or write a backup to FILE\n" +
			"and read it back. Then erase the keys here. The router goes on serving.\n" +
			"Whoever seizes it can pose as your sites only until readers hear of your rekey from another.\nTo claim or rekey later, add --phrase or --keys FILE.",
		Example: "wick keys remove\nwick keys remove /media/stick/sites.age",
		Args:    arguments(0, 1),
	}
	key := writingSecret(a, cmd)
	fresh := cmd.Flags().Bool("new", false, "make a phrase for your own sites, on a router that holds others'")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dir, config, owner, err := a.owner()
		if err != nil {
			return err
		}
		ring, unowned := owner.Ring, owner.Ring.Unowned(owner.Network, owner.State.Blocks)
		hadKeys := len(ring.Seeds)+len(ring.Keys) > 0
		if *fresh && len(ring.Seeds) == 0 {
			ring.Removed = false
		}
		switch {
		case ring.Removed && !hadKeys:
			return errors.New("the keys are already off this router; \"wick restore FILE\" would bring them back")
		case len(unowned) > 0 && len(unowned) == len(owner.Names()) && !*fresh:
			return fmt.Errorf("the keys of %s are not on this router, so keep the paper or backup that has them. "+
				"For a further phrase, which owns only sites that you claim here later, add --new", orElse(unowned, ""))
		case len(args) == 0:
			_, err = a.moveKeysToPaper(cmd, dir, config.Network, owner)
		default:
			if err = a.moveKeysToFile(dir, config.Network, args[0], key, *fresh); err == nil && len(unowned) > 0 {
				a.sayf("It lacks the keys of %s, which were not on this router: keep the paper or backup that has them.", orElse(unowned, ""))
			}
		}
		if err == nil && hadKeys {
			a.sayf("Any earlier copy of this directory still has them.")
		}
		if err == nil && (hadKeys || *fresh) && a.apply(cmd.Context()) == nil { // the keys are off either way
			a.awaitKept(cmd.Context())
		}
		return err
	}
	return cmd
}

var (
	errOtherPhrase = errors.New("that is not the phrase of these keys")
	errStopped     = errors.New("you stopped it")
)

// notTypedError is the error of a member who has given up typing the phrase back.
type notTypedError struct{ error }

// moveKeysToPaper erases the keys once the member has shown that they have the phrase.
// A router with no seed yet gets one, which is written here only if the member gives up typing it.
func (a *app) moveKeysToPaper(cmd *cobra.Command, dir *home.Dir, network string, owner home.Owner) (seed phrase.Seed, _ error) {
	ring := owner.Ring
	unwritten := len(ring.Seeds) == 0
	if unwritten && !a.interactive() {
		return seed, errors.New("there is no phrase yet: run this in a terminal, or name a FILE for the keys")
	}
	if unwritten && len(ring.Keys) == 0 {
		switch seed, typed, err := a.askForShown(dir); {
		case err != nil:
			return seed, err
		case typed:
			return seed, a.eraseKeys(dir, network, seed)
		}
		ring.EnsureSeed()
	}
	if len(ring.Seeds) == 0 || !onePhraseCovers(owner.Network, ring, ring.Seeds[0]) {
		return seed, errors.New("one phrase cannot bring back all of these keys: name a FILE for them")
	}
	seed, beyond := ring.Seeds[0], owner.BeyondPhrases(ring.Seeds[0])
	if err := a.disownShown(dir, seed); err != nil {
		return seed, err
	}
	if unwritten {
		beyond = append(beyond, owner.Unproven()...)
		if err := noteShown(dir, seed); err != nil {
			return seed, err
		}
	}
	_, err := privately(cmd.Context(), a, func() (phrase.Seed, error) { return a.confirmPaper(network, seed, beyond) })
	if err != nil && !errors.Is(err, errStopped) && a.interactive() {
		err = notTypedError{err}
	}
	if err == nil {
		if err = a.eraseKeys(dir, network, seed); err == nil {
			return seed, nil
		}
	}
	if errors.Is(err, home.ErrKeysMayBeGone) {
		return seed, err
	}
	if unwritten && errors.Is(err, errStopped) { // nobody may be there to be told that the phrase is stored
		return seed, fmt.Errorf("%w, and nothing was stored. Keep your copy of the words: the same command will ask for them", err)
	} else if unwritten {
		if lost := dir.UpdateKeys(func(_ *home.State, ring *home.Keyring) error {
			if !onePhraseCovers(owner.Network, ring, seed) {
				return errOtherPhrase
			}
			ring.AddSeed(seed)
			return nil
		}); errors.Is(lost, errOtherPhrase) {
			forgetShown(dir)
			return seed, errors.New("nothing was erased, since another command has added keys meanwhile.\n" +
				"Unless you have claimed a site with the words that were shown, they are void: destroy that copy, and run this again")
		} else if lost != nil { // the note that the words were shown is on the disk
			return seed, fmt.Errorf("%s, and %w. Keep your copy of the words: \"wick keys remove\" will ask for them", err.Error(), lost)
		}
	}
	return seed, fmt.Errorf("nothing was erased: %w. The phrase stays on this router, and \"wick keys remove\" shows the same words again", err)
}

// eraseKeys is for a member who has just typed the seed.
func (a *app) eraseKeys(dir *home.Dir, network string, seed phrase.Seed) error {
	err := dir.RemoveKeys(network, func(state *home.State, present *home.Keyring) error {
		if !onePhraseCovers(claim.NetworkNamed(network), present, seed) {
			return errors.New("another command has just added keys: run this one again")
		}
		if len(present.Seeds) == 0 { // so it has never been stored
			state.TrustPaper(seed)
		}
		present.Removed = present.Removed && len(present.Seeds) > 0
		present.AddSeed(seed) // which may never have been stored, and must be known again
		return nil
	})
	if err == nil {
		forgetShown(dir)
		a.sayf("The keys are now only on your paper. You need it to publish a new site, or to move a site to another router.")
	}
	return err
}

// confirmPaper has the member type a phrase, which a terminal first shows.
func (a *app) confirmPaper(network string, seed phrase.Seed, beyond []string) (phrase.Seed, error) {
	if a.interactive() {
		if err := a.showWords(network, []phrase.Seed{seed}, beyond); err != nil {
			return seed, err
		}
		a.sayf("To be sure of your copy, read from the paper and not from the screen.")
	} else {
		a.sayBeyond(beyond)
	}
	return a.askForPhrase(func(typed phrase.Seed) error {
		if typed != seed {
			return errOtherPhrase
		}
		return nil
	})
}

func onePhraseCovers(network claim.Network, ring *home.Keyring, seed phrase.Seed) bool {
	paper := home.Keyring{Seeds: []phrase.Seed{seed}}
	return !slices.ContainsFunc(ring.Seeds, func(other phrase.Seed) bool { return other != seed }) &&
		!slices.ContainsFunc(ring.Keys, func(key home.BlockKey) bool { return !paper.Covers(network, key) })
}

// moveKeysToFile erases the keys once a lasting disk has given them back.
func (a *app) moveKeysToFile(dir *home.Dir, network, path string, key *secret, fresh bool) error {
	path, err := key.placeBackup(path)
	if err != nil {
		return err
	}
	for _, needed := range []string{path, key.keyFile} {
		if err := checkSafeKeeping(dir, needed); err != nil {
			return err
		}
	}
	if err := key.forWriting(nil); err != nil {
		return err
	}
	// The file is written without the directory's lock, since its disk may hang.
	owner, err := dir.Owner(network)
	if err != nil {
		return err
	}
	stored, ring := *owner.Ring, owner.Ring
	if len(ring.Seeds) == 0 && (fresh || len(ring.Keys) == 0 && !ring.Removed) { // beside keys that came without their phrase, a new one would mislead
		ring.Removed = false
		ring.EnsureSeed()
	}
	owner.LearnReaderKeys()
	contents, err := backup.Of(network, owner.State, ring, nil)
	if err != nil {
		return err
	}
	contents.Origin = backup.OriginOf(dir)
	if err = key.writeBackup(path, contents); err == nil {
		_, err = key.openBackup(path)
	}
	if err != nil {
		return err
	}
	if err := dir.RemoveKeys(network, func(state *home.State, present *home.Keyring) error {
		if !reflect.DeepEqual(*present, stored) {
			return fmt.Errorf("nothing was erased, since another command has changed the keys after %s was written: run this one again", path)
		}
		if *present = *ring; len(stored.Seeds) < len(ring.Seeds) {
			state.Paper = home.Key{} // an earlier phrase may be lost
		}
		return nil
	}); err != nil {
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

// hasKeys reports whether the router may have a phrase or a site's key on its disk.
func (a *app) hasKeys() bool {
	_, _, owner, err := a.owner()
	return err != nil || len(owner.Ring.Seeds)+len(owner.Ring.Keys) > 0
}
