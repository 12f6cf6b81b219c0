package mirror

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"iter"
	"maps"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

var (
	errEdited     = errors.New("it was edited just now, and stays as it is")
	errOwnVersion = errors.New("the folder has a version that the site never had, which stays; --older moves it to the bin")
)

// A chosen goal has some names, and leaves all others alone.
type chosen map[string]want

func (g chosen) at(name string) want {
	return cmp.Or(g[name], want{Entry: filelist.Entry{Name: name}, leave: true})
}

func (g chosen) names() iter.Seq[string] { return maps.Keys(g) }

// add also wants the folders on an entry's way.
func (g chosen) add(e filelist.Entry) {
	g[e.Name] = want{Entry: e}
	for folder := path.Dir(path.Clean(e.Name)); folder != "."; folder = path.Dir(folder) {
		g[folder+"/"] = want{Entry: filelist.Entry{Name: folder + "/"}}
	}
}

// A Mending is what a member's own folder is to get.
type Mending struct {
	Files   []filelist.Entry
	Deleted []string // go only if Delete is set
	// Outdated reports whether the site has left a file's content behind. Any other file is the member's work, and stays,
	// unless it is only the start of the site's. If Outdated is nil, all files may go.
	Outdated func(filelist.Entry) bool
	// Singly is for sources that give no bundles.
	Singly bool
}

// Mend gives some paths the contents that the site has for them, and leaves the rest alone. What it replaces goes to the bin.
func (c *Copy) Mend(ctx context.Context, sources []Source, m Mending) (result Result, err error) {
	c.Site, c.Within = "mending", "" // so that it has a record of its own
	// A link of the member's stays if mending what it leads to has mended it.
	direct, linked := chosen{}, []filelist.Entry(nil)
	for _, name := range m.Deleted {
		if !c.isLinked(name) {
			direct[name] = want{Entry: filelist.Entry{Name: name}, gone: true}
		}
	}
	for _, e := range m.Files {
		if c.isLinked(e.Name) {
			linked = append(linked, e)
		} else {
			direct.add(e)
		}
	}
	err = c.reach(ctx, sources, direct, &m, &result)
	stale := chosen{}
	for _, e := range linked {
		if err == nil && !c.leadsTo(ctx, e) {
			stale.add(e)
		}
	}
	if len(stale) > 0 {
		links := c.linkedFolders(stale)
		err = c.reach(ctx, sources, stale, &m, &result)
		for name, target := range links {
			err = cmp.Or(err, c.relink(name, target, m.Deleted))
		}
	}
	if _, partly := errors.AsType[FilesError](err); err == nil || partly {
		c.clearUp()
	}
	result.Files, result.Bytes, result.Dropped = 0, 0, nil
	for _, e := range m.Files {
		if !e.IsFolder() {
			result.Files, result.Bytes = result.Files+1, result.Bytes+e.Size
		}
	}
	return result, err
}

// reach makes passes until the folder is at a goal, or another could not help.
func (c *Copy) reach(ctx context.Context, sources []Source, g chosen, m *Mending, result *Result) error {
	c.begin(sources)
	c.lock()
	c.aim(g, nil)
	c.mu.Unlock()
	return c.persist(ctx, result, func(*pass) (*pass, error) {
		return &pass{mending: m, found: map[string]disk.Stamp{}}, nil
	})
}

// mayReplace fails unless a member's file is as it was found, and nothing would be lost with it. The successor may be "".
func (p *pass) mayReplace(ctx context.Context, name string, stamp disk.Stamp, successor string) error {
	if stamp != p.found[name] {
		return errEdited
	} else if p.mending.Outdated == nil {
		return nil
	}
	had, err := hashOf(p.root, name, math.MaxInt64)
	if err != nil || p.mending.Outdated(had) {
		return cmp.Or(err, ctx.Err())
	}
	if start, err := hashOf(p.root, successor, had.Size); err != nil || contentKey(start) != contentKey(had) {
		return errOwnVersion
	}
	return nil
}

// hashOf describes the start of a file.
func hashOf(root *os.Root, name string, most int64) (filelist.Entry, error) {
	file, err := disk.OpenIn(root, name, os.O_RDONLY|syscall.O_NONBLOCK)
	if err != nil {
		return filelist.Entry{}, err
	}
	defer file.Close()
	sum := sha256.New()
	size, err := io.Copy(sum, io.LimitReader(file, most))
	return filelist.Entry{Name: name, Size: size, Sum: filelist.Sum(sum.Sum(nil))}, err
}

// clearUp leaves of the copy's own files only those that the member may want. Only empty folders go.
func (c *Copy) clearUp() {
	_ = os.Remove(filepath.Join(c.Folder, c.own(recordFile)))
	_ = os.RemoveAll(filepath.Join(c.Folder, UnsealedFolder))
	for _, place := range slices.Backward(c.allPlaces()) {
		own := filepath.Join(c.Folder, place, ownFolder)
		_ = os.Remove(filepath.Join(c.Folder, place, partsFolder))
		_ = os.Remove(filepath.Join(c.Folder, place, historyFolder))
		if left, _ := os.ReadDir(own); len(left) == 1 && strings.HasSuffix(lockFile, "/"+left[0].Name()) {
			_ = os.Remove(filepath.Join(c.Folder, lockFile))
		}
		_ = os.Remove(own)
	}
}
