package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/home"
	"lanternwick.org/wick/internal/phrase"
)

// A lender hands a command block keys that are kept off the router.
type lender struct {
	*app
	file   string
	paper  bool
	secret secret
}

func (l *lender) addFlags(cmd *cobra.Command) {
	l.secret.app = l.app
	cmd.Flags().StringVar(&l.file, "keys", "", "sign with the keys in a backup `FILE`, without storing them")
	cmd.Flags().BoolVar(&l.paper, "phrase", false, "sign with your recovery phrase, without storing it")
	l.secret.addFlags(cmd)
	cmd.MarkFlagsMutuallyExclusive("keys", "phrase")
}

// lend returns nil if the member named no keys.
func (l *lender) lend() (*home.Keyring, error) {
	switch {
	case l.paper:
		seed, err := l.readPhrase()
		return &home.Keyring{Seeds: []phrase.Seed{seed}}, err
	case l.file != "":
		opened, err := l.secret.openBackup(l.file)
		if err != nil {
			return nil, err
		}
		return opened.Keyring(), nil
	}
	return nil, nil
}

// readPhrase never takes the phrase as an argument, which would leave it in the shell's history.
func (a *app) readPhrase() (phrase.Seed, error) {
	text, err := a.readPasted(fmt.Sprintf("Type the %d words of your recovery phrase:", phrase.Words), phrase.MaxText,
		func(text string) bool { return len(phrase.Split(text)) >= phrase.Words })
	if err != nil {
		return phrase.Seed{}, err
	}
	return phrase.Parse(text)
}
