package cli

import (
	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/phrase"
)

// A lender hands a command block keys that are kept off the router.
type lender struct {
	*app
	file   string
	paper  bool
	secret *secret
}

func newLender(a *app, cmd *cobra.Command) *lender {
	l := &lender{app: a}
	cmd.Flags().StringVar(&l.file, "keys", "", "sign with the keys in a backup `FILE`, without storing them")
	cmd.Flags().BoolVar(&l.paper, "phrase", false, "sign with your recovery phrase, without storing it")
	l.secret = readingSecret(a, cmd)
	cmd.MarkFlagsMutuallyExclusive("keys", "phrase")
	return l
}

// lend returns nil if the member named no keys.
func (l *lender) lend() (*home.Keyring, error) {
	switch {
	case l.paper:
		seed, err := l.readPhrase(nil)
		return &home.Keyring{Seeds: []phrase.Seed{seed}, Typed: true}, err
	case l.file != "":
		opened, err := l.secret.openBackup(l.file)
		if err != nil {
			return nil, err
		}
		return opened.Keyring(), nil
	}
	return nil, nil
}
