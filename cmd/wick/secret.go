package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"filippo.io/age"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"lanternwick.org/wick/internal/backup"
	"lanternwick.org/wick/internal/home"
	"lanternwick.org/wick/internal/phrase"
)

// maxWorkFactor keeps a crafted file from costing more than 1 GiB of memory. age writes 18.
const maxWorkFactor = 20

// A secret opens and seals backups: a passphrase, or a file of age keys.
type secret struct {
	*app
	keyFile    string
	identities []age.Identity
	recipients []age.Recipient
}

func (s *secret) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&s.keyFile, "key-file", "", "use the age key in `FILE` instead of a passphrase")
}

// forReading asks for the secret, once.
func (s *secret) forReading() ([]age.Identity, error) {
	err := s.obtain(false)
	return s.identities, err
}

// obtain gets the secret. For writing, it has a passphrase confirmed and makes a missing key file.
func (s *secret) obtain(writing bool) error {
	switch {
	case s.identities != nil:
		return nil
	case s.keyFile != "":
		return s.readKeyFile(writing)
	}
	passphrase, err := s.passphrase(writing)
	if err != nil {
		return err
	}
	identity, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return err
	}
	identity.SetMaxWorkFactor(maxWorkFactor)
	recipient, err := age.NewScryptRecipient(passphrase)
	s.identities, s.recipients = []age.Identity{identity}, []age.Recipient{recipient}
	return err
}

func (s *secret) passphrase(confirm bool) (string, error) {
	if passphrase := os.Getenv("WICK_PASSPHRASE"); passphrase != "" {
		return passphrase, nil
	}
	if !s.interactive() {
		return "", errors.New("a backup needs a passphrase: run this in a terminal, set $WICK_PASSPHRASE, or use --key-file")
	}
	ask := func(prompt string) (string, error) {
		fmt.Fprint(s.progress, prompt)
		defer s.sayf("")
		typed, err := term.ReadPassword(int(s.in.Fd()))
		return string(typed), err
	}
	passphrase, err := ask("Passphrase of the backup: ")
	if err == nil && passphrase == "" {
		err = errors.New("the passphrase cannot be empty: try again")
	}
	if err != nil || !confirm {
		return passphrase, err
	}
	if again, err := ask("Once more: "); err != nil {
		return "", err
	} else if again != passphrase {
		return "", errors.New("the passphrases differ, so nothing was written: try again")
	}
	return passphrase, nil
}

func (s *secret) readKeyFile(create bool) error {
	text, err := os.ReadFile(s.keyFile)
	if create && errors.Is(err, fs.ErrNotExist) {
		text, err = s.createKeyFile()
	}
	if err == nil {
		text, err = home.PlainText(text)
	}
	if err != nil {
		return err
	}
	if s.identities, err = age.ParseIdentities(bytes.NewReader(text)); err != nil {
		return fmt.Errorf("%s is not an age key file: %w", s.keyFile, err)
	}
	for _, identity := range s.identities {
		switch key := identity.(type) {
		case *age.X25519Identity:
			s.recipients = append(s.recipients, key.Recipient())
		case *age.HybridIdentity:
			s.recipients = append(s.recipients, key.Recipient())
		}
	}
	return nil
}

// createKeyFile returns the key that ends up in the file, even if another command got there first.
func (s *secret) createKeyFile() ([]byte, error) {
	key, err := age.GenerateHybridIdentity()
	if err != nil {
		return nil, err
	}
	err = home.CreateFile(s.keyFile, fmt.Appendf(nil, "# public key: %s\n%s\n", key.Recipient(), key))
	if err == nil {
		s.sayf("Made the key file %s. Keep it apart from the backup, which it opens.", s.keyFile)
	} else if !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return os.ReadFile(s.keyFile)
}

func (s *secret) openBackup(path string) (*backup.Backup, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	opened, err := backup.Open(file, s.forReading)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return opened, nil
}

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
