package browser

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/store"
)

const (
	// saveEvery bounds the bookmarks that a power cut can take.
	saveEvery = 10 * time.Second
	// lingering is how long a browser's last processes may go on writing after the first has ended.
	lingering = 5 * time.Second

	sharedMemory = "/dev/shm"
	livePrefix   = "wick-browser-"
	codeEnding   = ".code"
)

// keptFiles are files of a profile that outlast the browser.
type keptFiles struct {
	pattern string              // with wildcards only in its last part
	clean   func([]byte) []byte // if not nil
}

// namesSite matches a setting that is about one site.
var namesSite = regexp.MustCompile(`://|\.wick|\[fd`)

// A profile is a browser's folder. Browsers note what was read in dozens of files, and in more with each release.
// So they run in a folder in memory, and only the kept files are copied to the disk.
type profile struct {
	kind
	stored string // on the disk
	live   string
	saved  map[string]stamp // of the live files that were last stored

	// Several "wick browse" may share the live folder. Each holds users, shared, and the last to leave removes the folder.
	turn, users *flock.Flock
}

func openProfile(profiles string, k kind) (*profile, error) {
	stored, err := filepath.Abs(filepath.Join(profiles, k.name))
	if err == nil {
		err = disk.MakeDir(profiles)
	}
	if err != nil {
		return nil, err
	}
	p := &profile{kind: k, stored: stored, turn: flock.New(stored + ".turn"), users: flock.New(stored + ".users")}
	return p, p.inTurn(func() error {
		live, _ := os.ReadFile(p.pointer()) // there is none unless a browser is open, or was killed
		p.live = string(live)
		alone, err := p.alone()
		if alone {
			err = p.load()
		}
		if err != nil {
			return err
		}
		return p.users.RLock()
	})
}

// pointer is the file that names the live folder.
func (p *profile) pointer() string { return p.stored + ".open" }

func (p *profile) inTurn(do func() error) error {
	if err := p.turn.Lock(); err != nil {
		return err
	}
	return errors.Join(do(), p.turn.Unlock())
}

func (p *profile) alone() (bool, error) {
	alone, err := p.users.TryLock()
	return alone, errors.Join(err, p.users.Unlock())
}

// load makes a new live folder.
func (p *profile) load() (err error) {
	_ = p.discard() // after a restart, a folder of that name may be another user's
	if _, err := os.Stat(p.stored); errors.Is(err, fs.ErrNotExist) {
		_ = os.Rename(p.stored+".old", p.stored) // a save was cut off, or this is the first start
	}
	parent := "" // where the system has no folder in memory, that for temporary files
	if disk.Volatile(sharedMemory) {
		parent = sharedMemory
	}
	if p.live, err = os.MkdirTemp(parent, livePrefix); err != nil {
		return err
	}
	p.live = filepath.Join(p.live, p.fixedName)
	if err := os.MkdirAll(p.live, 0o700); err != nil {
		return err
	}
	if err := store.WriteFile(p.pointer(), []byte(p.live)); err != nil {
		return err
	}
	if err := copyKept(p.kept, p.stored, p.live); err != nil {
		return err
	}
	_ = copyKept(p.code, p.stored+codeEnding, p.live)   // without it the browser is only slower
	return errors.Join(p.save(), removeCache(p.stored)) // which clears out all else that is stored
}

// removeCache removes the cache that Chromium keeps apart from a profile that it has run in, if that is in the user's configuration.
func removeCache(profile string) error {
	config, noConfig := os.UserConfigDir()
	cache, noCache := os.UserCacheDir()
	if rest, inside := strings.CutPrefix(profile, config+string(filepath.Separator)); inside && noConfig == nil && noCache == nil && cache != config {
		return os.RemoveAll(filepath.Join(cache, rest))
	}
	return nil
}

// save replaces the stored files all at once, with those of one moment, since a database and its log belong together.
func (p *profile) save() error {
	if stamps, err := stampsOf(p.kept, p.live); err != nil || p.saved != nil && maps.Equal(stamps, p.saved) {
		return err
	}
	fresh, old := p.stored+".new", p.stored+".old"
	now, err := takeSnapshot(p.kept, p.live)
	if err == nil {
		_, err = os.Stat(p.live) // a live folder that was removed must not empty the stored one
	}
	if err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(fresh), os.RemoveAll(old), disk.MakeDir(fresh), disk.MakeDir(p.stored)); err != nil {
		return err
	}
	now.dropUnmarkedAliases()
	if err := now.write(p.kept, fresh); err != nil {
		return err
	}
	for _, step := range [][2]string{{p.stored, old}, {fresh, p.stored}} {
		if err := os.Rename(step[0], step[1]); err != nil {
			return err
		}
	}
	if err := disk.SyncDir(filepath.Dir(p.stored)); err != nil {
		return err
	}
	p.saved = now.stamps
	return os.RemoveAll(old)
}

// saveCode stores what the browser has compiled of itself. That is large and may be lost, so it is stored
// apart, and only at the end. A copy that is cut off lacks its last file.
func (p *profile) saveCode() {
	if os.RemoveAll(p.stored+codeEnding) == nil {
		_ = copyKept(p.code, p.live, p.stored+codeEnding)
	}
}

// keepSaving saves now and then until wait returns.
func (p *profile) keepSaving(wait func() error) error {
	ended := make(chan error)
	go func() { ended <- wait() }()
	for ticks := time.Tick(saveEvery); ; {
		select {
		case err := <-ended:
			return err
		case <-ticks:
			_ = p.inTurn(p.save) // close reports a failure that lasts
		}
	}
}

// discard removes the live folder.
func (p *profile) discard() error {
	top := strings.TrimSuffix(p.live, p.fixedName)
	if !strings.HasPrefix(filepath.Base(top), livePrefix) {
		return nil
	}
	return os.RemoveAll(filepath.Clean(top))
}

func (p *profile) close() error {
	return p.inTurn(func() error {
		if err := p.users.Unlock(); err != nil {
			return err
		}
		if alone, err := p.alone(); !alone {
			return err
		}
		err := despiteLingering(p.save)
		if err != nil {
			err = fmt.Errorf("cannot save the browser's newest bookmarks and cookies: %w", err)
		}
		p.saveCode()
		return errors.Join(err, despiteLingering(p.discard), os.Remove(p.pointer()))
	})
}

func despiteLingering(do func() error) error {
	err := do()
	for giveUp := time.Now().Add(lingering); err != nil && time.Now().Before(giveUp); err = do() {
		time.Sleep(lingering / 50)
	}
	return err
}
