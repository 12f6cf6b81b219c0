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
	"iter"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"filippo.io/age"
	"filippo.io/age/agessh"
	"golang.org/x/crypto/ssh"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/disk"
)

// A sealed version is a file DAY/RANDOM, which only the block's own key opens. Its first line has the ledger's line as an age file
// in base64, and then its label. The content follows as another. The claim has that key's public half, so no thief of a router can name another.

const (
	// SealDays is how many whole days a version stays readable in a follower's bin.
	SealDays = 30
	// sealedAtOnce is how many versions leave the bin together.
	sealedAtOnce = 10_000
	// largestTwin bounds a renamed file that is sealed with bytes of its own. A larger one is sealed hollow, to save room.
	largestTwin = 1 << 20
	// twinBatch stands for the folder in the bin that such a file has never had.
	twinBatch      = mirror.BinFolder + "/renamed/renamed/"
	unfinishedFile = "unfinished"
	longestHead    = 64 << 10
)

var sealedName = regexp.MustCompile(`^\d{4}-\d\d-\d\d/[A-Z2-7]{26}$`)

func (b *bin) sealedFolder(place string) string {
	return fmt.Sprintf("%s%s/%.8x", place, mirror.SealedFolder, sha256.Sum256([]byte(b.keeper.Site)))
}

// sealed returns where each sealed version lies, by its name. With an error it still gives those that it has found.
func (b *bin) sealed(c *mirror.Copy) (found map[string]string, err error) {
	found = map[string]string{}
	for _, place := range c.Places() {
		top := filepath.Join(b.folder, b.sealedFolder(place))
		_ = fs.WalkDir(os.DirFS(top), ".", func(name string, _ fs.DirEntry, failed error) error { // this returns no error
			if failed != nil && !disk.Absent(failed) {
				err = fmt.Errorf("its sealed versions cannot be listed: %w", failed)
			} else if failed == nil && sealedName.MatchString(name) {
				found[name] = filepath.Join(top, name)
			}
			return nil
		})
	}
	return found, err
}

// A label is what a follower can read of a sealed version, so that an order finds it without the site's key.
// It has the version's line with a blind name, and without the hash.
type label struct {
	mirror.Version
	id    uint64
	known bool   // is false for a version that release 0.7.0 has sealed
	name  string // of the sealed file
	path  string // where that lies
}

func labelText(site string, v mirror.Version) string {
	id := idOf(v)
	v.Name, v.Sum, v.Place = blind(site, v.Name), filelist.Sum{}, ""
	return fmt.Sprintf("%x %s", id, v)
}

func (b *bin) labels(c *mirror.Copy) (all []label, _ error) {
	sealed, err := b.sealed(c)
	for name, path := range sealed {
		_, text, unread := readHead(path)
		if failure, ok := errors.AsType[*fs.PathError](unread); ok {
			err = fmt.Errorf("the sealed version %s cannot be read: %w", name, failure.Err)
		}
		number, line, _ := strings.Cut(text, " ")
		id, unnumbered := strconv.ParseUint(number, 16, 64)
		if v, damaged := mirror.ParseVersion(line); damaged == nil && unnumbered == nil {
			all = append(all, label{v, id, true, name, path})
		} else {
			all = append(all, label{id: sealedID(name), name: name, path: path})
		}
	}
	return all, err
}

func (b *bin) eraseSealed(all []label) (err error) {
	erased, days := map[string]int{}, map[string]bool{}
	for _, l := range all {
		if failed := os.Remove(l.path); failed != nil {
			err = failed
			continue
		}
		erased[path.Dir(l.name)]--
		days[filepath.Dir(l.path)] = true
	}
	for day := range days {
		err = cmp.Or(err, disk.SyncDir(day))
		_ = os.Remove(day) // if it is empty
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

// seal replaces each version that has had its days with a sealed one.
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
	to, err := recipientOf(owner)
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

func recipientOf(owner claim.PublicKey) (age.Recipient, error) {
	public, err := ssh.NewPublicKey(ed25519.PublicKey(owner[:]))
	if err != nil {
		return nil, err
	}
	return agessh.NewEd25519Recipient(public) //nolint:staticcheck // it is not post-quantum, but no other key is signed into every claim
}

// sealSome removes a version only once its sealed one is durable. One that cannot be sealed, as on a full disk, stays as it is.
func (b *bin) sealSome(ctx context.Context, c *mirror.Copy, root *os.Root, to age.Recipient, before int64) (more bool, _ error) {
	b.keeper.erasing.Lock()
	defer b.keeper.erasing.Unlock()
	known, all, err := b.versions(ctx, c)
	if err != nil {
		return false, err
	}
	twins := twinsOf(c, all, before, known.Erasures)
	done, folders, days := map[mirror.Version]string{}, map[string]bool{}, map[string]int{}
	unsealed := map[filelist.Sum]bool{} // the texts of versions that have failed, which may lie only under a later name
	for v := range all {
		if more = len(done) == sealedAtOnce; more || ctx.Err() != nil {
			break
		} else if v.End == mirror.Current || v.Until.Time >= before || done[v] != "" || unsealed[v.Sum] {
			continue
		}
		folder := b.sealedFolder(v.Disk()) + "/" + time.UnixMilli(max(v.Until.Time, 0)).UTC().Format(time.DateOnly)
		name := rand.Text()[:26]
		if failed := sealOne(root, folder+"/"+name, v, twins[v.Sum], labelText(b.keeper.Site, v), to); failed != nil {
			err, unsealed[v.Sum] = failed, v.Size > 0 && !c.HasFile(v)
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
	_ = b.change(func(now *book) bool { return now.countSealed(days) }) // or else the next change stores it
	failed := c.Erase(func(v mirror.Version) bool { return done[v] != "" })
	return more && failed == nil, cmp.Or(failed, err)
}

// twinsOf says which versions have the texts of those from before a time that have no file of their own, as after a rename.
// It prefers those that no erasure is about to take.
func twinsOf(c *mirror.Copy, all iter.Seq[mirror.Version], before int64, erasures []Erasure) map[filelist.Sum]mirror.Version {
	twins := map[filelist.Sum]mirror.Version{}
	for v := range all {
		if v.End != mirror.Current && v.Until.Time < before && v.Size > 0 && !c.HasFile(v) {
			twins[v.Sum] = mirror.Version{}
		}
	}
	isDoomed := func(v mirror.Version) bool {
		return slices.ContainsFunc(erasures, func(e Erasure) bool { return e.Takes.Has(idOf(v)) })
	}
	for v := range all {
		if found, wanted := twins[v.Sum]; wanted && (found.Place == "" || isDoomed(found)) && c.HasFile(v) {
			twins[v.Sum] = v
		}
	}
	return twins
}

// openText returns a version's own file, or else its twin, or nil if it has neither.
func openText(root *os.Root, v mirror.Version, twin string) (*os.File, error) {
	if _, err := root.Stat(path.Dir(v.Disk() + mirror.BinFolder)); err != nil { // its disk is away
		return nil, err
	}
	for _, place := range []string{v.Place, twin} {
		if place == "" {
			continue
		} else if file, err := disk.OpenIn(root, place, os.O_RDONLY|syscall.O_NONBLOCK); !errors.Is(err, fs.ErrNotExist) || place == twin {
			return file, err
		}
	}
	return nil, nil
}

func sealOne(root *os.Root, name string, v, twin mirror.Version, label string, to age.Recipient) error {
	shared := twin.Place
	if v.Size > largestTwin {
		shared = ""
	}
	content, err := openText(root, v, shared)
	if err != nil {
		return err
	}
	v.Place = cmp.Or(v.Place, twinBatch+v.Name)
	whole, err := headOf(v, to)
	if content != nil {
		defer content.Close()
	}
	if err != nil {
		return err
	} else if content != nil {
		return writeSealed(root, name, whole, label, func(w io.Writer) error { return encrypt(w, content, to) })
	}
	v.Place = ""
	hollow, err := headOf(v, to)
	if err != nil {
		return err
	}
	return writeSealed(root, name, hollow, label, func(w io.Writer) (err error) {
		if twin.Place != "" {
			_, err = fmt.Fprintf(w, needLayout, idOf(twin), whole)
		}
		return err
	})
}

func headOf(v mirror.Version, to age.Recipient) (string, error) {
	var head bytes.Buffer
	err := encrypt(&head, strings.NewReader(v.String()), to)
	return base64.StdEncoding.EncodeToString(head.Bytes()), err
}

// writeSealed gives a sealed file its name only once it is whole and durable.
func writeSealed(root *os.Root, name, head, label string, rest func(io.Writer) error) error {
	folder := path.Dir(name)
	if err := root.MkdirAll(folder, 0o777); err != nil {
		return err
	}
	unfinished := path.Dir(folder) + "/" + unfinishedFile
	file, err := disk.OpenIn(root, unfinished, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	if _, err = fmt.Fprintln(file, head, label); err == nil {
		err = rest(file)
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		_ = root.Remove(unfinished) // it may have taken the disk's last room
		return err
	}
	return root.Rename(unfinished, name)
}

func encrypt(w io.Writer, plain io.Reader, to age.Recipient) error {
	sealing, err := age.Encrypt(w, to)
	if err != nil {
		return err
	}
	_, err = io.Copy(sealing, plain)
	return cmp.Or(err, sealing.Close())
}

func readHead(path string) (head, label string, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return "", "", err
	}
	defer file.Close()
	line, err := bufio.NewReader(io.LimitReader(file, longestHead)).ReadString('\n')
	head, label, _ = strings.Cut(strings.TrimSuffix(line, "\n"), " ")
	return head, label, err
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
