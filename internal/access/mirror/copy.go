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
	if errors.Is(p.Check(), fs.ErrNotExist) { // its kept list has gone too
		p.edition.Store(nil)
	}
	// A copy that has been made and is gone may be on a disk that is not mounted, so its parents are not made again.
	if p.record.all() == nil {
		err = os.MkdirAll(p.Folder, 0o777)
	} else if err = os.Mkdir(p.Folder, 0o777); errors.Is(err, fs.ErrExist) {
		err = nil
	}
	if err != nil {
		return nil, err
	}
	if p.root, err = os.OpenRoot(p.Folder); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(p.Folder, lockFile))
	if err = cmp.Or(p.root.MkdirAll(partsFolder, 0o777), p.root.MkdirAll(wholeFolder, 0o777)); err == nil {
		var locked bool
		if locked, err = lock.TryLock(); err == nil && !locked {
			err = ErrBusy
		}
	}
	if err == nil && p.Mends != nil {
		err = p.beginMending()
	}
	if err == nil {
		if expire(p.root); p.overflow != nil {
			p.clearMargin()
		}
		err = p.openRecord(p.root)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close(), p.root.Close())
	}
	return func() (err error) {
		for directory := range p.touched {
			if failed := disk.SyncDir(filepath.Join(p.Folder, directory)); !errors.Is(failed, fs.ErrNotExist) && !errors.Is(failed, syscall.ENOTDIR) {
				err = errors.Join(err, failed)
			}
		}
		return errors.Join(err, p.closeRecord(p.root), lock.Close(), p.root.Close())
	}, nil
}

// pour copies a file's content to w, and reports whether it is an entry's.
func (p *pass) pour(ctx context.Context, w io.Writer, name string, e filelist.Entry) (bool, error) {
	file, err := disk.OpenIn(p.root, name, os.O_RDONLY|syscall.O_NONBLOCK)
	if err != nil {
		return false, err
	}
	defer file.Close()
	if stamp, err := disk.StampOf(file); err != nil || !stamp.Type.IsRegular() || stamp.Size != e.Size {
		return false, err
	}
	sum := sha256.New()
	for err == nil {
		if _, err = io.CopyN(io.MultiWriter(sum, w), file, min(e.Size+1, partSize)); err == nil {
			err = context.Cause(ctx)
		}
	}
	if !errors.Is(err, io.EOF) {
		return false, err
	}
	return filelist.Sum(sum.Sum(nil)) == e.Sum, nil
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

// expendable returns the stamp of what has a name, if that is just what once came from the site. It reads the
// file whatever the record says, since a mistake here would lose a member's work.
func (p *pass) expendable(ctx context.Context, name string) (disk.Stamp, error) {
	was := p.record.get(name)
	stamp, err := p.stampAt(name)
	if err != nil || was.Name == "" || !stamp.Type.IsRegular() {
		return disk.Stamp{}, nil //nolint:nilerr // it is not expendable, and vacate tells why
	}
	if same, _ := p.holds(ctx, name, was.Entry); !same {
		return disk.Stamp{}, context.Cause(ctx)
	}
	return stamp, nil
}

// vacate takes a name from whatever has it, and gives it to the successor unless that is "". What still has the
// expendable stamp goes to the bin, which vacate reports. Anything else is the member's, and goes to ChangedFolder.
func (p *pass) vacate(name string, expendable disk.Stamp, successor string) (binned bool, _ error) {
	if err := p.enter(path.Dir(name)); err != nil {
		return false, err
	}
	stamp, err := p.stampAt(name)
	p.touched[path.Dir(name)] = true
	switch {
	case err == nil && stamp == expendable:
		err = p.retire(name, successor)
		return err == nil, err
	case err == nil:
		err = p.setAside(name)
	case errors.Is(err, fs.ErrNotExist):
		err = nil
	}
	if err == nil && successor != "" {
		err = p.root.Rename(successor, name)
	}
	return false, err
}

// setAside moves what the member has changed to ChangedFolder.
func (p *pass) setAside(name string) error {
	p.entered.Delete(name)
	to, err := p.moveAside(name, name)
	if err == nil {
		p.result.SetAside = append(p.result.SetAside, to)
	}
	return err
}

// moveAside gives a file a name in ChangedFolder, and returns its path.
func (p *pass) moveAside(from, name string) (string, error) {
	// Each clash has a numbered folder, so that a name is kept as it is and nothing is overwritten there either.
	if err := p.root.MkdirAll(ChangedFolder, 0o777); err != nil {
		return "", err
	}
	if _, err := p.root.Lstat(p.aside + "/" + name); !errors.Is(err, fs.ErrNotExist) { // as for a folder from which a file has gone ahead
		p.aside = ""
	}
	for number := 1; p.aside == ""; number++ {
		folder := fmt.Sprintf("%s/%d", ChangedFolder, number)
		if err := p.root.Mkdir(folder, 0o777); err == nil {
			p.aside = folder
		} else if !errors.Is(err, fs.ErrExist) {
			return "", err
		}
	}
	to := p.aside + "/" + name
	err := p.makeParents(to)
	if err == nil {
		err = p.root.Rename(from, to)
	}
	return to, err
}

// install gives a verified file its name.
func (p *pass) install(ctx context.Context, from string, e filelist.Entry) error {
	old, err := p.expendable(ctx, e.Name)
	if err = cmp.Or(err, p.adopted()); err != nil {
		return err
	}
	if p.isEdited(e.Name, old) {
		return p.spareEdit(from, e.Name)
	}
	return p.record.put(e, func() (disk.Stamp, error) {
		if binned, err := p.vacate(e.Name, old, from); err != nil {
			return disk.Stamp{}, err
		} else if binned {
			p.result.Replaced++
		}
		p.result.Fetched++
		p.meter.files.Add(1)
		return p.stampOfKnown(e.Name)
	})
}

func (p *pass) makeFolder(e filelist.Entry) error {
	name := strings.TrimSuffix(e.Name, "/")
	stamp, err := p.stampAt(name)
	exists := err == nil && stamp.Type.IsDir()
	if exists && p.record.get(e.Name).Name != "" {
		return nil
	}
	return p.record.put(e, func() (disk.Stamp, error) {
		if exists {
			return stamp, nil
		} else if _, err := p.vacate(name, disk.Stamp{}, ""); err != nil {
			return stamp, err
		}
		if err = p.root.Mkdir(name, 0o777); err == nil {
			p.entered.Store(name, true)
		}
		return stamp, err
	})
}

// remove takes away a file or folder that the site has dropped. A folder with the member's files in it stays.
func (p *pass) remove(ctx context.Context, e filelist.Entry) error {
	name := strings.TrimSuffix(e.Name, "/")
	p.touched[path.Dir(name)] = true
	if e.IsFolder() {
		if stamp, err := p.stampAt(name); err == nil && stamp.Type.IsDir() {
			_ = p.root.Remove(name) // only an empty one goes
			p.entered.Delete(name)
		}
		return nil
	}
	old, err := p.expendable(ctx, name)
	if err = cmp.Or(err, p.adopted()); err != nil {
		return err
	}
	binned, err := p.vacate(name, old, "")
	if binned {
		p.result.Removed++
	}
	return err
}
