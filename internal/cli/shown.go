package cli

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"os"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/phrase"
	"lanternwick.org/wick/internal/member/store"
)

// shownFile recognises a phrase that was shown but never stored, so that the member's paper outlasts a kill or a power cut.
// The phrase cannot be worked out from it.
const shownFile = "phrase-shown"

func markOf(seed phrase.Seed) []byte {
	mark := claim.Derive(sha256.Sum256(seed[:]), "wick shown phrase 1")
	return mark[:]
}

func noteShown(dir *home.Dir, seed phrase.Seed) error {
	if err := dir.CheckOwner(); err != nil {
		return err
	}
	return store.WriteFile(dir.Path(shownFile), markOf(seed))
}

func forgetShown(dir *home.Dir) {
	_ = os.Remove(dir.Path(shownFile)) // there may be none, and one that stays causes only a needless warning
}

// askForShown has the member type the phrase that a run which was cut off has shown, if there was one and they have it.
func (a *app) askForShown(dir *home.Dir) (seed phrase.Seed, typed bool, err error) {
	mark, err := store.ReadOptional(dir.Path(shownFile))
	if mark == nil {
		return seed, false, err
	}
	seed, gaveUp := privately(context.Background(), a, func() (phrase.Seed, error) {
		a.sayf("An earlier run showed you a phrase and was cut off. If you have copied all its words, they are still good.\n" +
			"If not, only press Enter, and you get a new phrase.")
		return a.askForPhrase(func(typed phrase.Seed) error {
			if !bytes.Equal(markOf(typed), mark) {
				return errors.New("that is not the phrase that was shown")
			}
			return nil
		})
	})
	if errors.Is(gaveUp, errStopped) {
		return seed, false, gaveUp
	}
	return seed, gaveUp == nil, nil
}

// disownShown says so if the phrase of a run that was cut off is not among those that are about to be shown.
func (a *app) disownShown(dir *home.Dir, seeds ...phrase.Seed) error {
	mark, err := store.ReadOptional(dir.Path(shownFile))
	for _, seed := range seeds {
		if bytes.Equal(markOf(seed), mark) {
			return nil
		}
	}
	if mark != nil {
		a.sayf("These are other words than an earlier run showed before it was cut off. Unless you have claimed a site with those, they are void: destroy that copy.")
	}
	return err
}
