package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"filippo.io/age"
	"github.com/gofrs/flock"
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
	cmd.Flags().BoolVar(&s.force, "force", false, "replace FILE even if something in it is then lost")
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
		return readUnseen(int(s.in.Fd()))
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
func readUnseen(terminal int) (string, error) {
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
		typed, err = term.ReadPassword(terminal)
		read <- err
	}()
	select {
	case err := <-read:
		return string(typed), err
	case <-stopped.Done():
		return "", errors.Join(errors.New("you stopped it"), term.Restore(terminal, before))
	}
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

// writeBackup replaces an older backup only if nothing is lost with it, and returns once the disk has given the new one back.
func (s *secret) writeBackup(path string, contents *backup.Backup) error {
	if err := s.checkUnpublished(path); err != nil {
		return err
	}
	unlock, err := takeTurnAt(path)
	if err != nil {
		return err
	}
	defer unlock()
	info, err := os.Stat(path)
	write := store.WriteFile
	if _, absent := os.Lstat(path); absent != nil {
		write = store.CreateFile // another machine may be making it too
	}
	if key, missing := os.Stat(s.keyFile); err == nil && missing == nil && os.SameFile(info, key) {
		return fmt.Errorf("%s cannot be both the backup and its key file", path)
	}
	if err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a file: name one, such as sites.age", path)
	}
	if err == nil && info.Size() > 0 && !s.force {
		if old, err := s.openBackup(path); err != nil {
			return fmt.Errorf("%s exists, and is not a backup that opens the same way: choose another name, or add --force", path)
		} else if err := checkReplaces(contents, old); err != nil {
			return fmt.Errorf("%s %w", path, err)
		}
	}
	sealed, err := contents.Seal(s.recipients...)
	if err != nil {
		return err
	}
	if err := write(path, sealed); err != nil {
		return err
	}
	if stored, err := disk.ReadBack(path); err != nil || !bytes.Equal(stored, sealed) {
		return fmt.Errorf("the disk does not give back what was written to %s: use another disk", path)
	}
	return nil
}

// checkReplaces names all that --force would give up, in words that follow the old backup's path.
func checkReplaces(contents, old *backup.Backup) error {
	lost, ended := contents.Lacks(old)
	all := strings.Join(slices.Concat(lost, ended), ", ")
	switch {
	case !contents.Replaces(old):
		return fmt.Errorf("holds keys that this router does not, which would be lost%s: choose another name, or add --force", either(all != "", ", and so would "+all, ""))
	case len(lost) > 0:
		return fmt.Errorf("holds %s, which the new backup lacks, so that would be lost: restore it first, choose another name, or add --force", all)
	case len(ended) > 0:
		return fmt.Errorf("holds %s. New links have ended that, and this router does not list whoever had it. "+
			"If they are to read on, first run \"wick link add\". If not, add --force this once", all)
	}
	return nil
}

// backupTurn is how long a command waits for another that writes the same backup.
const backupTurn = time.Minute

// takeTurnAt has the commands of all routers take turns at a backup, or one could replace what it has not checked.
// The lock is a file of ours, since a member's script may have locked the backup or its folder.
func takeTurnAt(path string) (done func(), _ error) {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	ctx, cancel := context.WithTimeout(context.Background(), backupTurn)
	defer cancel()
	for {
		lock := flock.New(filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".wick-lock"))
		_, err := lock.TryLockContext(ctx, 20*time.Millisecond)
		if errors.Is(err, context.DeadlineExceeded) {
			return nil, fmt.Errorf("another command is still writing %s: try again when it has ended", path)
		}
		held, _ := lock.Stat()
		// Not every disk has locks, and a backup must be possible there too. Whoever had the lock before has removed its file.
		if there, _ := os.Stat(lock.Path()); err != nil || os.SameFile(held, there) {
			return func() { _, _ = os.Remove(lock.Path()), lock.Close() }, nil
		}
		_ = lock.Close()
	}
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
