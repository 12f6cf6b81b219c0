package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"filippo.io/age"
	"github.com/spf13/cobra"
	"golang.org/x/term"
	"golang.org/x/text/unicode/norm"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/backup"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/store"
)

// maxWorkFactor keeps a crafted file from costing more than 1 GiB of memory. age writes 18.
const maxWorkFactor = 20

// A secret opens and seals backups: a passphrase, or a file of age keys.
type secret struct {
	*app
	keyFile    string
	force      bool
	identities []age.Identity
	recipients []age.Recipient
}

// readingSecret gives cmd the flag for opening a backup.
func readingSecret(a *app, cmd *cobra.Command) *secret {
	s := &secret{app: a}
	cmd.Flags().StringVar(&s.keyFile, "key-file", "", "use the age key in `FILE` instead of a passphrase")
	return s
}

// writingSecret gives cmd the flags for writing one.
func writingSecret(a *app, cmd *cobra.Command) *secret {
	s := readingSecret(a, cmd)
	cmd.Flags().BoolVar(&s.force, "force", false, "replace FILE, and lose whatever it holds")
	return s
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
	// Keyboards differ in how they spell an accent.
	for _, spelling := range slices.Compact([]string{norm.NFC.String(passphrase), passphrase, norm.NFD.String(passphrase)}) {
		identity, err := age.NewScryptIdentity(spelling)
		if err != nil {
			return err
		}
		identity.SetMaxWorkFactor(maxWorkFactor)
		s.identities = append(s.identities, identity)
	}
	recipient, err := age.NewScryptRecipient(passphrase)
	s.recipients = []age.Recipient{recipient}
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
		return readUnseen(int(s.in.Fd()), s.typed)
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

// readUnseen reads a line that the terminal does not show. However that ends, it shows what is typed afterwards.
// After an earlier prompt, the terminal's next line can only come from lines.
func readUnseen(terminal int, lines <-chan string) (string, error) {
	before, err := term.GetState(terminal)
	if err != nil {
		return "", err
	}
	stopped, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var typed []byte
	read := make(chan error, 1)
	go func() {
		var err error
		if lines == nil {
			typed, err = term.ReadPassword(terminal)
		} else {
			typed, err = nextUnseen(terminal, lines)
		}
		read <- err
	}()
	select {
	case err := <-read:
		return string(typed), err
	case <-stopped.Done():
		return "", errors.Join(errStopped, term.Restore(terminal, before))
	}
}

// nextUnseen has the terminal pass on each key as it is, so it applies the keys that erase or stop afterwards.
func nextUnseen(terminal int, lines <-chan string) ([]byte, error) {
	before, err := term.MakeRaw(terminal)
	if err != nil {
		return nil, err
	}
	keys := bufio.NewReadWriter(bufio.NewReader(strings.NewReader(<-lines+"\r")), bufio.NewWriter(io.Discard))
	line, err := term.NewTerminal(keys, "").ReadPassword("")
	if errors.Is(err, io.EOF) {
		err = errStopped
	}
	return []byte(line), errors.Join(err, term.Restore(terminal, before))
}

func (s *secret) readKeyFile(create bool) error {
	if create {
		if err := s.checkUnpublished(s.keyFile); err != nil {
			return err
		}
	}
	text, err := disk.ReadBack(s.keyFile)
	if create && errors.Is(err, fs.ErrNotExist) {
		text, err = s.createKeyFile()
	}
	if err == nil {
		text, err = config.PlainText(text)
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
	err = store.CreateFile(s.keyFile, fmt.Appendf(nil, "# public key: %s\n%s\n", key.Recipient(), key))
	if err == nil {
		s.sayf("Made the key file %s. Keep it apart from the backup, which it opens.", s.keyFile)
	} else if !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return disk.ReadBack(s.keyFile)
}

// forWriting uses the given age public keys, or else asks for the secret.
func (s *secret) forWriting(recipients []string) (err error) {
	if len(recipients) == 0 {
		return s.obtain(true)
	}
	s.identities = []age.Identity{} // a public key opens nothing
	//nolint:staticcheck // most members' age keys are still X25519
	if s.recipients, err = age.ParseRecipients(strings.NewReader(strings.Join(recipients, "\n"))); err != nil {
		return fmt.Errorf("--recipient takes an age public key, age1...: %w", err)
	}
	return nil
}

// checkUnpublished keeps a file of keys out of the folders that readers can fetch from.
func (s *secret) checkUnpublished(path string) error {
	state, err := s.state()
	if err != nil {
		return err
	}
	soundOut(state, filepath.Dir(path))
	for _, b := range state.Blocks {
		for _, service := range b.AllServices() {
			if service.Folder != "" && (within(filepath.Dir(path), service.Folder) || within(path, service.Folder)) {
				return fmt.Errorf("%s would be published with the folder %s: choose another place", path, service.Folder)
			}
		}
	}
	return nil
}

// placeBackup returns the file that a backup will go to. In a folder that is a new one, named by the time.
// A file that exists is never written without --force: no router can tell that what it lacks was given up on purpose.
func (s *secret) placeBackup(path string) (string, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, time.Now().Format("sites-2006-01-02-150405.000")+".age")
	}
	if _, err := os.Lstat(path); err == nil && !s.force {
		return "", backupExists(path)
	}
	return path, s.checkUnpublished(path)
}

func backupExists(path string) error {
	return fmt.Errorf("%s exists, and may hold what this router has lost: choose another name, or name a folder to get a new file each time", path)
}

// writeBackup returns once the disk has given the backup back. The path is one that placeBackup returned.
func (s *secret) writeBackup(path string, contents *backup.Backup) error {
	write := store.CreateFile
	info, _ := os.Stat(path)
	if key, err := os.Stat(s.keyFile); err == nil && os.SameFile(info, key) {
		return fmt.Errorf("%s cannot be both the backup and its key file", path)
	}
	if info != nil && s.force {
		if !disk.IsFile(info) {
			return fmt.Errorf("%s is not a file: name one, such as sites.age", path)
		}
		write = store.WriteFile
	}
	sealed, err := contents.Seal(s.recipients...)
	if err != nil {
		return err
	}
	if err := write(path, sealed); errors.Is(err, fs.ErrExist) {
		return backupExists(path)
	} else if err != nil {
		return err
	}
	if stored, err := disk.ReadBack(path); err != nil || !bytes.Equal(stored, sealed) {
		return fmt.Errorf("the disk does not give back what was written to %s: use another disk", path)
	}
	return nil
}

func (s *secret) openBackup(path string) (*backup.Backup, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil && info.IsDir() {
		return nil, fmt.Errorf("%s is a folder: name one of the backups in it", path)
	}
	opened, err := backup.Open(file, s.forReading)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return opened, nil
}
