package mirror

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/spelling"
	"lanternwick.org/wick/internal/disk"
)

// A name in the copy means only what real folders list under it. Through a link or a short name it would lead to the member's files.

// stampAt returns the stamp of whatever has a name. Nothing has one that lies behind a link.
func (p *pass) stampAt(name string) (disk.Stamp, error) {
	if err := p.enter(path.Dir(name)); err != nil {
		return disk.Stamp{}, err
	}
	stamp, err := p.stampOfKnown(name)
	if err == nil {
		_, err = p.spellings.Listed(p.root, path.Dir(name), path.Base(name))
	}
	return stamp, err
}

// stampOfKnown is stampAt for a name that the pass has just given.
func (p *pass) stampOfKnown(name string) (disk.Stamp, error) {
	s := opener{root: p.root}
	defer s.close()
	return s.stamp(name)
}

// An opener keeps a folder open for as long as the names lie in it.
type opener struct {
	root   *os.Root
	folder string
	open   *os.File
	err    error
}

func (s *opener) folderOf(name string) (*os.File, error) {
	if folder := path.Dir(name); folder != s.folder {
		s.close()
		s.folder = folder
		s.open, s.err = disk.OpenIn(s.root, folder, os.O_RDONLY|syscall.O_NONBLOCK)
	}
	return s.open, s.err
}

func (s *opener) stamp(name string) (disk.Stamp, error) {
	folder, err := s.folderOf(name)
	if err != nil {
		return disk.Stamp{}, err
	}
	return disk.StampIn(folder, path.Base(name))
}

// finds reports whether a file or folder is still as it was recorded.
func (s *opener) finds(was copied) bool {
	stamp, err := s.stamp(path.Clean(was.Name))
	return err == nil && stamp.Type.IsDir() == was.IsFolder() && (was.IsFolder() || checksum(stamp) == was.stamp)
}

func (s *opener) close() {
	s.open.Close()
	*s = opener{root: s.root}
}

// enter returns nil if a name is that of a real folder.
func (p *pass) enter(folder string) error {
	if _, known := p.entered.Load(folder); known || folder == "." {
		return nil
	}
	stamp, err := p.stampAt(folder)
	if err == nil && !stamp.Type.IsDir() {
		return fs.ErrNotExist
	} else if err == nil {
		p.entered.Store(folder, true)
	}
	return err
}

// nameCheck returns a judge of whether each name in turn can be given to a file here.
func (p *pass) nameCheck() func(string) error {
	_, exact := p.root.Lstat(strings.ToUpper(p.record.name))
	if exact == nil && p.owners == nil {
		p.owners = map[string]string{}
		for _, name := range p.record.names() {
			p.owners[spelling.Fold(path.Clean(name))] = name
		}
	}
	refused := map[string]error{}
	return func(name string) (err error) {
		bare := strings.TrimSuffix(name, "/")
		if err = refused[path.Dir(bare)]; !filepath.IsLocal(bare) || runtime.GOOS == "windows" && strings.ContainsAny(bare, `\:`) {
			err = errBadName
		} else if err == nil && exact == nil {
			folded := spelling.Fold(bare)
			if owner := p.owners[folded]; owner != "" && owner != name && !p.aimed.at(owner).gone {
				err = errSameName
			} else {
				p.owners[folded] = name
			}
		}
		if err != nil {
			refused[bare] = err
		}
		return err
	}
}

// listedPath returns a name as the disk's folders list it, or "".
func (p *pass) listedPath(name string) string {
	if _, err := p.stampAt(name); err != nil {
		return ""
	}
	listed := "."
	for step := range strings.SplitSeq(name, "/") {
		step, err := p.spellings.Listed(p.root, listed, step)
		if err != nil {
			return ""
		}
		listed = path.Join(listed, step)
	}
	return listed
}

// respell follows a change of name that this disk takes for none. The old name would else be dropped, and the file with it.
func (p *pass) respell(live, gone []want) error {
	var held []copied
	for _, w := range gone {
		if was := p.record.get(w.Name); was.Name != "" {
			held = append(held, was)
		}
	}
	if len(held) == 0 {
		return nil
	}
	twins := map[string]string{}
	for _, w := range slices.Backward(live) { // nameCheck takes the first
		twins[spelling.Fold(w.Name)] = w.Name
	}
	held = slices.DeleteFunc(held, func(c copied) bool {
		twin := twins[spelling.Fold(c.Name)]
		return twin == "" || p.listedPath(path.Clean(c.Name)) == "" || p.listedPath(path.Clean(c.Name)) != p.listedPath(path.Clean(twin))
	})
	for _, c := range held {
		e := c.Entry
		e.Name = twins[spelling.Fold(c.Name)]
		to := path.Clean(e.Name)
		if from := path.Join(path.Dir(to), path.Base(c.Name)); from != to {
			if err := p.adopted(); err != nil {
				return err
			}
			if err := p.rename(from, to); err != nil {
				return fmt.Errorf("cannot rename %q: %w", c.Name, cmp.Or(errors.Unwrap(err), err))
			}
		}
		if p.record.get(e.Name).Name == "" {
			if err := p.record.doubt(e, p.dated(p.aimed.at(e.Name).since)); err != nil {
				return err
			}
		}
		p.ended(c, Version{Until: p.aimed.at(c.Name).since, End: Deleted})
		if err := p.record.forget(c.Name); err != nil {
			return err
		}
	}
	if len(held) > 0 {
		p.spellings = spelling.Index{}
	}
	return nil
}

// rename gives a file or folder another spelling of its name. Some systems refuse that in one step, or do nothing.
// So it goes by way of ChangedFolder, where it is safe and the member is told of it if the second step never comes.
func (p *pass) rename(from, to string) error {
	p.touched[path.Dir(to)] = true
	place, err := p.usePlace(path.Dir(to))
	if err = cmp.Or(err, p.root.MkdirAll(place+ChangedFolder, 0o777)); err != nil {
		return err
	}
	between := place + ChangedFolder + "/renaming-" + rand.Text() + "/" + path.Base(to)
	if err := p.root.Mkdir(path.Dir(between), 0o777); err != nil {
		return err
	}
	defer p.root.Remove(path.Dir(between)) //nolint:errcheck // only an empty one goes
	if err := p.root.Rename(from, between); err != nil {
		return err
	}
	err = p.root.Rename(between, to)
	// The system may still remember the folder under its new name. Making that name has it ask the disk.
	if errors.Is(err, fs.ErrExist) && p.root.Mkdir(to, 0o777) == nil {
		err = cmp.Or(p.root.Remove(to), p.root.Rename(between, to))
	}
	if err != nil && p.root.Rename(between, from) != nil {
		p.result.SetAside = append(p.result.SetAside, between)
	}
	return err
}

// move gives files that lie ready their names, which takes neither room nor a fetch. It returns those that are still wanted.
// They are the files that the site has renamed, also if the old name has gone to the bin meanwhile, and those that have come whole.
func (p *pass) move(ctx context.Context, folders, files, gone []want, round map[string]*lack) []want {
	leaving := map[filelist.Entry][]want{}
	for _, w := range gone {
		if was := p.record.get(w.Name); p.Delete && p.found == nil && was.Name != "" && !was.IsFolder() {
			leaving[contentKey(was.Entry)] = append(leaving[contentKey(was.Entry)], w)
		}
	}
	for _, w := range folders {
		if _, err := p.stampAt(path.Clean(w.Name)); errors.Is(err, fs.ErrNotExist) {
			_ = p.makeFolder(ctx, w) // it is tried again once the way is clear
		}
	}
	announce := sync.OnceFunc(func() { p.announce(files) }) // before any has left the list
	return slices.DeleteFunc(files, func(w want) bool {
		key, binned := contentKey(w.Entry), p.history.find(w.Sum)
		var old want
		from := p.arrived[key]
		if len(leaving[key]) > 0 {
			old, leaving[key] = leaving[key][0], leaving[key][1:]
			from = old.Name
		} else if from == "" && p.Delete && binned.End == Deleted && binned.Name != w.Name {
			from = binned.Place
		}
		if from == "" {
			return false
		} else if announce(); !p.moveTo(ctx, from, w) {
			return false
		}
		if old.Name != "" {
			p.ended(p.record.get(from), Version{Until: old.since, End: Deleted})
			p.outcome(from, round[from], p.record.forget(from))
		}
		p.outcome(w.Name, round[w.Name], nil)
		return true
	})
}

// moveTo reports whether a file has the wanted content, and has taken its name.
func (p *pass) moveTo(ctx context.Context, from string, w want) bool {
	before, err := p.stampAt(from)
	if there, _ := p.stampAt(w.Name); err != nil || there.Type.IsDir() || p.enter(path.Dir(w.Name)) != nil || p.placeOf(path.Dir(from)) != p.placeOf(path.Dir(w.Name)) {
		return false
	}
	same, _ := p.holds(ctx, from, w.Entry)
	if now, _ := p.stampAt(from); !same || now != before || p.install(ctx, from, w, disk.Stamp{}) != nil {
		return false
	}
	p.touched[path.Dir(from)] = true
	p.meter.allFiles.Add(1)
	return true
}
