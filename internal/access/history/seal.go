package history

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"filippo.io/age"
	"filippo.io/age/agessh"
	"golang.org/x/crypto/ssh"

	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/disk"
)

// A sealed version is a file DAY/RANDOM, which only the block's own key opens. Its first line has the ledger's line as an age file
// in base64, and the content follows as another. The claim has that key's public half, so no thief of a router can name another.

const (
	// SealDays is how many whole days a version stays readable in a follower's bin.
	SealDays = 30
	// sealedAtOnce is how many versions leave the bin together.
	sealedAtOnce   = 10_000
	unfinishedFile = "unfinished"
	longestHead    = 64 << 10
)

var sealedName = regexp.MustCompile(`^\d{4}-\d\d-\d\d/[A-Z2-7]{26}$`)

func (b *bin) sealedFolder(place string) string {
	return fmt.Sprintf("%s%s/%.8x", place, mirror.SealedFolder, sha256.Sum256([]byte(b.keeper.Site)))
}

// sealed returns where each sealed version lies, by its name.
func (b *bin) sealed(c *mirror.Copy) map[string]string {
	found := map[string]string{}
	for _, place := range c.Places() {
		top := filepath.Join(b.folder, b.sealedFolder(place))
		names, _ := fs.Glob(os.DirFS(top), "*/*") // the pattern is valid
		for _, name := range names {
			if sealedName.MatchString(name) {
				found[name] = filepath.Join(top, name)
			}
		}
	}
	return found
}

func (b *bin) eraseSealed(c *mirror.Copy, names []string) (err error) {
	there, erased := b.sealed(c), map[string]int{}
	for _, name := range names {
		if path := there[name]; path == "" {
			continue
		} else if failed := os.Remove(path); failed != nil {
			err = failed
			continue
		}
		_ = os.Remove(filepath.Dir(there[name])) // if it is empty
		delete(there, name)
		erased[path.Dir(name)]--
	}
	_ = b.change(func(now *book) bool { return now.countSealed(erased) }) // or else the next change stores it
	return err
}

// countSealed adds to the count of each day.
func (b *book) countSealed(more map[string]int) bool {
	if b.Sealed == nil {
		b.Sealed = map[string]int{}
	}
	for day, count := range more {
		b.Sealed[day] += count
	}
	maps.DeleteFunc(b.Sealed, func(_ string, count int) bool { return count <= 0 })
	return len(more) > 0
}

// countGone returns how many sealed versions from a day on are not among those that are there.
func (b *book) countGone(since string, there map[string]string) (gone int) {
	lacking := maps.Clone(b.Sealed)
	for name := range there {
		if lacking[path.Dir(name)] > 0 {
			lacking[path.Dir(name)]--
		}
	}
	for day, count := range lacking {
		if day >= since {
			gone += count
		}
	}
	return gone
}

// seal replaces each version that has had its days with a sealed one. It leaves those that an erasure is sure to take.
func (b *bin) seal(ctx context.Context, owner claim.PublicKey) error {
	c := b.copy()
	agreed, _ := b.keeper.now()
	before := agreed.UTC().Truncate(day).Add(-SealDays * day)
	for _, place := range c.Places() {
		_ = os.Remove(filepath.Join(b.folder, b.sealedFolder(place), unfinishedFile)) // as after a crash
	}
	if !c.HasDayBefore(before) {
		return nil
	}
	public, err := ssh.NewPublicKey(ed25519.PublicKey(owner[:]))
	if err != nil {
		return err
	}
	to, err := agessh.NewEd25519Recipient(public) //nolint:staticcheck // it is not post-quantum, but no other key is signed into every claim
	if err != nil {
		return err
	}
	root, err := os.OpenRoot(b.folder)
	if err != nil {
		return err
	}
	defer root.Close()
	for more := true; more; {
		if more, err = b.sealSome(ctx, c, root, to, before.UnixMilli()); ctx.Err() != nil {
			break
		}
	}
	return err
}

// sealSome removes a version only once its sealed one is durable. One that cannot be sealed, as on a full disk, stays as it is.
func (b *bin) sealSome(ctx context.Context, c *mirror.Copy, root *os.Root, to age.Recipient, before int64) (more bool, _ error) {
	standing := b.keeper.ask(ctx)
	b.keeper.erasing.Lock()
	defer b.keeper.erasing.Unlock()
	now, all, err := b.versions(ctx, c)
	if err != nil {
		return false, err
	}
	var coming []Erasure
	if standing.Version != 0 {
		coming = standing.inForce(now.Erasures)
	}
	done, folders, days := map[mirror.Version]string{}, map[string]bool{}, map[string]int{}
	for v := range all {
		if more = len(done) == sealedAtOnce; more || ctx.Err() != nil {
			break
		} else if v.End == mirror.Current || v.Until.Time >= before || done[v] != "" || slices.ContainsFunc(coming, func(e Erasure) bool { return e.takes(now.Spans, v) }) {
			continue
		}
		place, _, _ := strings.Cut(v.Place, mirror.BinFolder+"/")
		folder := b.sealedFolder(place) + "/" + time.UnixMilli(max(v.Until.Time, 0)).UTC().Format(time.DateOnly)
		name := rand.Text()[:26]
		if failed := sealOne(root, folder, name, v, to); failed != nil {
			err = failed
			continue
		}
		days[path.Base(folder)]++
		for done[v] = path.Base(folder) + "/" + name; folder != "."; folder = path.Dir(folder) {
			folders[folder] = true
		}
	}
	for folder := range folders {
		if failed := disk.SyncDir(filepath.Join(b.folder, folder)); failed != nil {
			return false, failed
		}
	}
	if len(done) == 0 {
		return false, err
	}
	_ = b.change(func(now *book) bool { // or else the next change stores it
		now.keepInReach(done)
		return now.countSealed(days)
	})
	failed := c.Erase(func(v mirror.Version) bool { return done[v] != "" })
	return more && failed == nil, cmp.Or(failed, err)
}

// keepInReach gives each erasure the names under which its versions have been sealed, since it could not find them again.
func (b *book) keepInReach(sealed map[mirror.Version]string) {
	for i := range b.Erasures {
		e := &b.Erasures[i]
		e.Sealed = slices.Clip(e.Sealed)
		for v, name := range sealed {
			if e.takes(b.Spans, v) {
				e.Sealed = append(e.Sealed, name)
			}
		}
	}
}

func sealOne(root *os.Root, folder, name string, v mirror.Version, to age.Recipient) error {
	var content io.Reader
	if v.Place != "" {
		file, err := disk.OpenIn(root, v.Place, os.O_RDONLY|syscall.O_NONBLOCK)
		if place, _, _ := strings.Cut(v.Place, mirror.BinFolder+"/"); errors.Is(err, fs.ErrNotExist) {
			if _, err := root.Stat(path.Dir(place + mirror.BinFolder)); err != nil { // its disk is away
				return err
			}
			v.Place = ""
		} else if err != nil {
			return err
		} else {
			defer file.Close()
			content = file
		}
	}
	var head bytes.Buffer
	if err := cmp.Or(encrypt(&head, strings.NewReader(v.String()), to), root.MkdirAll(folder, 0o777)); err != nil {
		return err
	}
	unfinished := path.Dir(folder) + "/" + unfinishedFile
	file, err := disk.OpenIn(root, unfinished, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	if _, err = fmt.Fprintln(file, base64.StdEncoding.EncodeToString(head.Bytes())); err == nil && content != nil {
		err = encrypt(file, content, to)
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		_ = root.Remove(unfinished) // it may have taken the disk's last room
		return err
	}
	return root.Rename(unfinished, folder+"/"+name)
}

func encrypt(w io.Writer, plain io.Reader, to age.Recipient) error {
	sealing, err := age.Encrypt(w, to)
	if err != nil {
		return err
	}
	_, err = io.Copy(sealing, plain)
	return cmp.Or(err, sealing.Close())
}

func readHead(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	head, err := bufio.NewReader(io.LimitReader(file, longestHead)).ReadString('\n')
	return strings.TrimSuffix(head, "\n"), err
}

// A Key opens a site's sealed versions.
type Key struct{ identity age.Identity }

// KeyOf returns that of the block with a key.
func KeyOf(blockKey [32]byte) (*Key, error) {
	identity, err := agessh.NewEd25519Identity(ed25519.NewKeyFromSeed(blockKey[:]))
	return &Key{identity}, err
}

func (k *Key) openHead(head string) (mirror.Version, error) {
	plain, err := age.Decrypt(base64.NewDecoder(base64.StdEncoding, strings.NewReader(head)), k.identity)
	if err != nil {
		return mirror.Version{}, err
	}
	line, err := io.ReadAll(plain)
	if err != nil {
		return mirror.Version{}, err
	}
	return mirror.ParseVersion(string(line))
}

// openContent takes a whole sealed version.
func (k *Key) openContent(sealed io.Reader) (io.Reader, error) {
	rest := bufio.NewReaderSize(sealed, longestHead)
	if _, err := rest.ReadSlice('\n'); err != nil {
		return nil, err
	}
	return age.Decrypt(rest, k.identity)
}
