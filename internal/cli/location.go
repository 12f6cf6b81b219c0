package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/member/home"
)

// A published folder may lie on a share that hangs. No command waits for one without end, least of all under the writers' lock.
const (
	// wakeTime lets a sleeping disk wake.
	wakeTime = 10 * time.Second
	// awakeTime is for a path that matters only if it is on the disk of another, which has just answered.
	awakeTime = 2 * time.Second
)

var errDiskSilent = errors.New("its disk or share does not answer")

// A location is what the disks say of a path.
type location struct {
	path, resolved string // both are absolute, and the second has no links as far as the path exists
	info           fs.FileInfo
	err            error         // why there is no info
	named          bool          // something has that name, if only a link that leads nowhere
	around         []fs.FileInfo // of it and of each folder above it
}

// A lookup is under way. Whoever asks for its path meanwhile shares its deadline.
type lookup struct {
	done     chan struct{}
	deadline time.Time
	found    location
}

var lookups sync.Map // by path

func locate(path string) location { return locateWithin(path, wakeTime) }

func locateWithin(path string, patience time.Duration) location {
	if path == "" {
		return location{err: fs.ErrNotExist}
	}
	path, _ = filepath.Abs(path) // an empty one is not found
	shared, joined := lookups.LoadOrStore(path, &lookup{done: make(chan struct{}), deadline: time.Now().Add(patience)})
	l, _ := shared.(*lookup)
	if !joined {
		go func() {
			l.found = lookUp(path)
			lookups.Delete(path)
			close(l.done)
		}()
	}
	select {
	case <-l.done:
		return l.found
	case <-time.After(time.Until(l.deadline)):
		return location{path: path, resolved: path, err: &fs.PathError{Op: "stat", Path: path, Err: errDiskSilent}, named: true}
	}
}

func lookUp(path string) location {
	l := location{path: path, resolved: resolveLinks(path, maxLinks)}
	l.info, l.err = os.Stat(path)
	_, err := os.Lstat(path)
	l.named = err == nil
	for path = l.resolved; ; path = filepath.Dir(path) {
		if info, err := os.Stat(path); err == nil {
			l.around = append(l.around, info)
		}
		if path == filepath.Dir(path) {
			return l
		}
	}
}

// maxLinks ends a circle of links.
const maxLinks = 8

// resolveLinks also follows so many links whose targets are missing.
func resolveLinks(path string, links int) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	} else if filepath.Dir(path) == path {
		return path
	}
	parent := resolveLinks(filepath.Dir(path), links)
	path = filepath.Join(parent, filepath.Base(path))
	target, err := os.Readlink(path)
	if err != nil || links == 0 {
		return path
	} else if !filepath.IsAbs(target) {
		target = filepath.Join(parent, target)
	}
	return resolveLinks(filepath.Clean(target), links-1)
}

func (l location) silent() bool { return errors.Is(l.err, errDiskSilent) }

// placeIn returns the way to it from a folder, by their names alone.
func (l location) placeIn(folder location) (place string, inside bool) {
	place, err := filepath.Rel(folder.resolved, l.resolved)
	if (err != nil || !filepath.IsLocal(place)) && (l.silent() || folder.silent()) {
		place, err = filepath.Rel(folder.path, l.path)
	}
	return place, err == nil && filepath.IsLocal(place)
}

// within reports whether path is folder or lies inside it, whatever links lead there. Where a disk does not answer, the names decide.
func within(path, folder string) bool { return folder != "" && locate(path).isWithin(locate(folder)) }

// holdsHome reports whether a folder is the member's home directory, or holds that. All commands in one process have
// the same one, so a shared lookup would join commands that run on different clocks, as in tests.
func holdsHome(folder string) bool {
	dir, err := os.UserHomeDir()
	return err == nil && folder != "" && lookUp(filepath.Clean(dir)).isWithin(locate(folder))
}

func (l location) isWithin(outer location) bool {
	if l.silent() || outer.err != nil { // a folder that has gone counts where it would be made again
		_, inside := l.placeIn(outer)
		return inside
	}
	return slices.ContainsFunc(l.around, func(info fs.FileInfo) bool { return os.SameFile(info, outer.info) })
}

// sameFolder also knows a folder that has gone, by where it would be made again.
func sameFolder(a, b string) bool {
	return a == b || locate(a).resolved == locate(b).resolved || within(a, b) && within(b, a)
}

// soundOut is for a command that compares a path with the folders of a state. It asks all their disks at once,
// so that later questions, which may come under the lock, need not wait for one that hangs.
func soundOut(state *home.State, path string) {
	locate(path)
	var all sync.WaitGroup
	for _, b := range state.Blocks {
		for _, s := range b.AllServices() {
			all.Go(func() { locateWithin(s.Folder+string(s.Inbox.Folder), awakeTime) })
		}
	}
	for _, f := range state.Follows {
		all.Go(func() { locateWithin(string(f.Folder), awakeTime) })
	}
	all.Wait()
}

// soundOut also asks for the folders of blocks that are about to be added. It leaves a state that cannot be read for the command to find.
func (a *app) soundOut(path string, coming ...home.Block) {
	if state, err := a.state(); err == nil {
		soundOut(&home.State{Blocks: slices.Concat(state.Blocks, coming), Follows: state.Follows}, path)
	}
}
