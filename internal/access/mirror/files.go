package mirror

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/gofrs/flock"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

// ErrBusy is the error for a copy that another mirror is writing.
var ErrBusy = errors.New("another mirror is writing to that folder just now")

// open takes the copy for this pass. From here on every path goes through the root, which no name or link can leave.
func (p *pass) open() (release func() error, err error) {
	if p.Guard != nil {
		if err := p.Guard(); err != nil {
			return nil, err
		}
	}
	// A copy that has been made and is gone may be on a disk that is not mounted, so its parents are not made again.
	if !p.record.loaded.Load() {
		err = os.MkdirAll(p.Folder, 0o777)
	} else if err = os.Mkdir(p.Folder, 0o777); errors.Is(err, fs.ErrExist) {
		err = nil
	}
	if err != nil {
		return nil, err
	}
	p.root, err = os.OpenRoot(p.Folder)
	if err != nil {
		return nil, err
	}
	if p.Guard != nil {
		if err := p.Guard(); err != nil { // the disk may have gone meanwhile
			return nil, errors.Join(err, p.root.Close())
		}
	}
	lock := flock.New(filepath.Join(p.Folder, lockFile))
	if err = cmp.Or(p.root.MkdirAll(partsFolder, 0o777), p.root.MkdirAll(historyFolder, 0o777)); err == nil {
		var locked bool
		locked, err = lock.TryLock()
		if err == nil && !locked {
			err = ErrBusy
		}
	}
	if err == nil {
		err = p.openOwnFiles()
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close(), p.root.Close())
	}
	return func() error { return errors.Join(p.closeRecord(p.root), lock.Close(), p.root.Close()) }, nil
}

func (p *pass) openOwnFiles() error {
	if p.overflow != nil {
		p.clearMargin()
	}
	lost := p.lasting && !p.HasRecord() && p.has(OrdersFile)
	anew, err := p.openRecord(p.root)
	if anew {
		p.lock()
		p.whole, p.owners = true, nil
		p.mu.Unlock()
	}
	if err == nil {
		err = p.recordAnnounced()
	}
	if lost { // nothing says since when the files that are there have stood
		p.history.add(Version{Entry: filelist.Entry{Name: AnyFile}, Until: p.dated(Moment{}), End: Unseen})
	}
	return err
}

// A folderSet has the folders of a copy in which names have changed.
type folderSet map[string]bool

// addParents adds the folders that lead to a place among the mirror's own.
func (s folderSet) addParents(place string) folderSet {
	for folder := path.Dir(place); folder != "."; folder = path.Dir(folder) {
		s[folder] = true
	}
	return s
}

// sync makes their names durable, and empties the set. A folder that has gone needs nothing.
func (s folderSet) sync(top string) (err error) {
	for folder := range s {
		if failed := disk.SyncDir(filepath.Join(top, folder)); !disk.Absent(failed) {
			err = errors.Join(err, failed)
		}
	}
	clear(s)
	return err
}

// syncNames makes durable the names that have changed.
func (p *pass) syncNames() error { return p.touched.sync(p.Folder) }

// adopted must succeed before a name changes.
func (p *pass) adopted() (err error) {
	if p.before != nil {
		if err = p.before(p.root); err == nil {
			p.before = nil
		}
	}
	return err
}

// pour copies a file's content to w, and reports whether it is an entry's.
func pour(ctx context.Context, w io.Writer, file *os.File, e filelist.Entry) (bool, error) {
	stamp, err := disk.StampOf(file)
	if err != nil || !stamp.Type.IsRegular() || stamp.Size != e.Size {
		return false, err
	}
	sum, content := sha256.New(), io.NewSectionReader(file, 0, e.Size+1)
	for err == nil {
		if _, err = io.CopyN(io.MultiWriter(sum, w), content, min(e.Size+1, partSize)); err == nil {
			err = context.Cause(ctx)
		}
	}
	if !errors.Is(err, io.EOF) {
		return false, err
	}
	return filelist.Sum(sum.Sum(nil)) == e.Sum, nil
}

func (p *pass) pour(ctx context.Context, w io.Writer, name string, e filelist.Entry) (bool, error) {
	file, err := disk.OpenIn(p.root, name, os.O_RDONLY|syscall.O_NONBLOCK)
	if err != nil {
		return false, err
	}
	defer file.Close()
	return pour(ctx, w, file, e)
}

func (p *pass) holds(ctx context.Context, name string, e filelist.Entry) (bool, error) {
	return p.pour(ctx, io.Discard, name, e)
}

// duplicate writes a new file with another's content, and reports whether that is an entry's.
func (p *pass) duplicate(ctx context.Context, from, to string, e filelist.Entry) (bool, error) {
	file, err := disk.OpenIn(p.root, to, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return false, err
	}
	same, err := p.pour(ctx, file, from, e)
	return same, errors.Join(err, file.Sync(), file.Close())
}

// recorded returns the stamp of what has a name, if that is just what once came from the site. It reads the
// file whatever the record says, since a mistake here would lose a member's work.
func (p *pass) recorded(ctx context.Context, name string) (disk.Stamp, error) {
	was := p.record.get(name)
	if was.Name == "" {
		return disk.Stamp{}, nil
	}
	stamp, err := p.stampAt(name)
	if err != nil || !stamp.Type.IsRegular() {
		return disk.Stamp{}, nil //nolint:nilerr // it is not, and vacate tells why
	}
	if same, _ := p.holds(ctx, name, was.Entry); !same {
		return disk.Stamp{}, context.Cause(ctx)
	}
	return stamp, nil
}

// vacate takes a name from whatever has it, and gives it to the successor unless that is "". The site's file goes to the bin, at the place
// that vacate returns. Anything else is the member's, and goes to ChangedFolder. If known is the file's stamp, it need not be read.
func (p *pass) vacate(ctx context.Context, name string, known disk.Stamp, successor string) (binned string, _ error) {
	p.closeFolders()
	if err := cmp.Or(p.enter(path.Dir(name)), p.adopted()); err != nil {
		return "", err
	}
	stamp, err := p.stampAt(name)
	if _, mends := p.found[name]; err == nil && mends && stamp.Type.IsRegular() {
		known, err = stamp, p.mayReplace(ctx, name, stamp, successor)
		if err == nil { // which may have taken long
			stamp, err = p.stampAt(name)
		}
	} else if err == nil && stamp != known {
		known, err = p.recorded(ctx, name)
		if err == nil {
			stamp, err = p.stampAt(name)
		}
	}
	p.touched[path.Dir(name)] = true
	switch {
	case err == nil && stamp == known:
		return p.retire(name, successor)
	case err == nil:
		err = p.setAside(name)
	case errors.Is(err, fs.ErrNotExist):
		err = nil
	}
	if err == nil && successor != "" {
		err = p.root.Rename(successor, name)
	}
	return "", err
}

// setAside moves what the member has changed to ChangedFolder.
func (p *pass) setAside(name string) error {
	p.entered.Delete(name)
	place, err := p.usePlace(path.Dir(name))
	if err = cmp.Or(err, p.root.MkdirAll(place+ChangedFolder, 0o777)); err != nil {
		return err
	}
	// Each clash has a numbered folder, so that a name is kept as it is and nothing is overwritten there either.
	if _, err := p.root.Lstat(p.aside[place] + "/" + name); !errors.Is(err, fs.ErrNotExist) { // as for a folder from which a file has gone ahead
		delete(p.aside, place)
	}
	for number := 1; p.aside[place] == ""; number++ {
		folder := fmt.Sprintf("%s%s/%d", place, ChangedFolder, number)
		if err := p.root.Mkdir(folder, 0o777); err == nil {
			p.aside[place] = folder
		} else if !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	to := p.aside[place] + "/" + name
	if err = p.makeParents(to); err == nil {
		err = p.root.Rename(name, to)
	}
	if err == nil && !p.lasting {
		p.result.SetAside = append(p.result.SetAside, to)
	}
	return err
}

// install gives a verified file its name. known is as for vacate.
func (p *pass) install(ctx context.Context, from string, w want, known disk.Stamp) error {
	was, end := p.record.get(w.Name), Replaced
	if w.setBack {
		end = SetBack
	}
	if w.since = p.dated(w.since); was.Entry == w.Entry && p.lasting { // a repair begins no version
		w.since = was.since
	}
	return p.record.put(w.Entry, w.since, func() (disk.Stamp, error) {
		stamp, isNew := p.stampOfKnown, was.Name == "" && p.takesFreeName(from, w.Name)
		var binned string
		var err error
		if isNew {
			stamp = p.into.stamp
		} else {
			binned, err = p.vacate(ctx, w.Name, known, from)
		}
		if err != nil {
			return disk.Stamp{}, err
		} else if binned != "" {
			p.result.Replaced++
		}
		if was.Entry != w.Entry && p.found == nil {
			p.ended(was, Version{Until: w.since, End: end, Place: binned})
		}
		p.result.Fetched++
		p.meter.files.Add(1)
		p.meter.gained.Add(1)
		return stamp(w.Name)
	})
}

// takesFreeName is the short way for a name that nothing has, with one call to the system in place of twenty.
func (p *pass) takesFreeName(from, name string) bool {
	if p.enter(path.Dir(name)) != nil || p.adopted() != nil {
		return false
	}
	old, err := p.outOf.folderOf(from)
	folder, failed := p.into.folderOf(name)
	p.touched[path.Dir(name)] = true
	return err == nil && failed == nil && disk.RenameIfFree(old, path.Base(from), folder, path.Base(name)) == nil
}

// closeFolders comes before any folder may lose its name.
func (p *pass) closeFolders() {
	p.outOf.close()
	p.into.close()
}

func (p *pass) makeFolder(ctx context.Context, w want) error {
	name := strings.TrimSuffix(w.Name, "/")
	stamp, err := p.stampAt(name)
	exists := err == nil && stamp.Type.IsDir()
	if exists && p.record.get(w.Name).Name != "" {
		return nil
	}
	return p.record.put(w.Entry, cmp.Or(p.record.get(w.Name).since, p.dated(w.since)), func() (disk.Stamp, error) {
		if exists {
			return stamp, nil
		} else if err := p.clearForFolder(ctx, name); err != nil {
			return stamp, err
		}
		if err = p.root.Mkdir(name, 0o777); err == nil {
			p.entered.Store(name, true)
		}
		return stamp, err
	})
}

// clearForFolder takes a name from whatever has it. Without Delete, a file that the site has dropped must not go to the bin, which may give way.
func (p *pass) clearForFolder(ctx context.Context, name string) error {
	if !p.Delete {
		if err := cmp.Or(p.adopted(), p.record.forget(name)); err != nil {
			return err
		}
	}
	_, err := p.vacate(ctx, name, disk.Stamp{}, "")
	return err
}

// remove takes away a file or folder that the site has dropped, which was one among so many files.
// A folder with the member's files in it stays.
func (p *pass) remove(ctx context.Context, w want) (err error) {
	name, binned := strings.TrimSuffix(w.Name, "/"), ""
	p.touched[path.Dir(name)] = true
	if w.IsFolder() {
		p.closeFolders()
		_ = p.root.Remove(name) // only an empty one goes
		p.entered.Delete(name)
	} else if binned, err = p.vacate(ctx, name, disk.Stamp{}, ""); err != nil {
		return err
	} else if binned != "" {
		p.result.Removed++
	}
	if p.found == nil {
		p.ended(p.record.get(w.Name), Version{Until: w.since, End: Deleted, Place: binned})
	}
	return nil
}
