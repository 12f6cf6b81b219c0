package mirror

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

// mendingWait is how long a first holder may take to notice a mirror in its folder, and to leave readers to a follower.
const mendingWait = 30 * time.Second

// tellOfMending keeps the MendingFile fresh until it is stopped. If that fails, the site gives no list, and Sync says so.
// The file outlasts a mending that has begun and not finished, and so keeps the other holders from following a half-mended folder.
func (m *Mirror) tellOfMending() (stop func(begun, finished bool)) {
	file, stopped := filepath.Join(m.Folder, filelist.MendingFile), make(chan struct{})
	_, err := os.Lstat(file)
	first := disk.Absent(err)
	var touching sync.WaitGroup
	touching.Go(func() {
		for {
			_ = os.Mkdir(filepath.Dir(file), 0o777)
			if os.Chtimes(file, time.Time{}, time.Now()) != nil { // a share may have another clock
				_ = os.WriteFile(file, nil, 0o666)
			}
			select {
			case <-stopped:
				return
			case <-time.After(time.Second):
			}
		}
	})
	return func(begun, finished bool) {
		close(stopped)
		touching.Wait()
		if finished || first && !begun {
			EndMending(m.Folder)
		}
	}
}

// EndMending has a published folder no longer wait for a mending. If it still does, its status says so.
func EndMending(folder string) { _ = os.Remove(filepath.Join(folder, filelist.MendingFile)) }

// beginMending has the MendingFile on the disk before any file is, also in a folder that the pass has only just made.
func (p *pass) beginMending() error {
	file, err := disk.OpenIn(p.root, filelist.MendingFile, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), disk.SyncDir(filepath.Join(p.Folder, ownFolder)), disk.SyncDir(p.Folder))
}

// strays returns the names that the list lacks, but for hidden ones and those in a folder that it lacks.
func (p *pass) strays() (names []string) {
	_ = fs.WalkDir(p.root.FS(), ".", func(name string, entry fs.DirEntry, err error) error { // what cannot be read is not published
		if err != nil || name == "." {
			return nil //nolint:nilerr // as above
		}
		hidden, listed := entry.Name()[0] == '.', p.list.find(name).Name != "" || p.list.find(name+"/").Name != ""
		if entry.IsDir() {
			name += "/"
		}
		if !hidden && !listed {
			names = append(names, name)
		}
		if entry.IsDir() && (hidden || !listed) {
			return fs.SkipDir
		}
		return nil
	})
	return names
}

// linkOn returns the symbolic link that has a name or lies on the way to it, or "".
func (p *pass) linkOn(name string) (string, disk.Stamp) {
	for name = path.Clean(name); name != "."; name = path.Dir(name) {
		if stamp, err := p.stampAt(name); err == nil && stamp.Type == fs.ModeSymlink {
			return name, stamp
		} else if err == nil {
			break
		}
	}
	return "", disk.Stamp{}
}

// isEdited reports whether the member has written a file, or the link on the way to it, since the loss.
func (p *pass) isEdited(name string, expendable disk.Stamp) bool {
	if p.isEdit == nil {
		return false
	} else if link, stamp := p.linkOn(name); link != "" {
		return p.isEdit(stamp)
	}
	stamp, err := p.stampAt(name)
	return err == nil && stamp != expendable && stamp.Type.IsRegular() && p.isEdit(stamp)
}

// leavesLink reports whether a mending has nothing to do for an entry, since a link of the member's stands for it.
func (p *pass) leavesLink(e filelist.Entry, faithful map[string]bool) bool {
	if p.Mends == nil {
		return false
	}
	link, _ := p.linkOn(e.Name)
	if link == "" {
		return false
	} else if _, known := faithful[link]; !known {
		faithful[link] = p.isFaithful(link)
	}
	return faithful[link] || p.result.Edits[e.Name] != "" || e.IsFolder() && p.isEdited(e.Name, disk.Stamp{})
}

// isFaithful reports whether all that the site lists at a link is also listed where that leads. It is mended there.
func (p *pass) isFaithful(link string) bool {
	target, err := p.root.Readlink(link)
	if err != nil {
		return false
	}
	if filepath.IsAbs(target) {
		top := p.Folder
		if actual, err := filepath.EvalSymlinks(top); err == nil && strings.HasPrefix(target, actual+string(filepath.Separator)) {
			top = actual
		}
		target, _ = filepath.Rel(top, target) // what lies outside is not listed
	} else {
		target = filepath.Join(path.Dir(link), target)
	}
	target = filepath.ToSlash(target)
	site := &listing{entries: p.list.all}
	from, _ := slices.BinarySearchFunc(p.list.entries, link, func(e filelist.Entry, name string) int { return strings.Compare(e.Name, name) })
	for _, e := range p.list.entries[from:] {
		if rest, within := strings.CutPrefix(e.Name, link); !within {
			break
		} else if there := site.find(target + rest); (rest == "" || rest[0] == '/') &&
			(there.Name == "" || contentKey(there) != contentKey(e) && !there.Pending() && !e.Pending()) {
			return false
		}
	}
	return target != link
}

// spareEdit leaves a file in its place, and keeps the site's version too: a restore that was cut off looks just like an edit.
func (p *pass) spareEdit(theirs, name string) error {
	p.record.Lock() // under which all names change
	defer p.record.Unlock()
	to, err := p.moveAside(theirs, name)
	if err != nil {
		return err
	}
	if p.result.Edits == nil {
		p.result.Edits = map[string]string{}
	}
	p.result.Edits[name], p.touched[path.Dir(to)] = to, true
	p.meter.files.Add(1)
	return nil
}
