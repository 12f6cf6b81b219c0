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
	directory, err := disk.OpenIn(p.root, path.Dir(name), os.O_RDONLY|syscall.O_NONBLOCK)
	if err != nil {
		return disk.Stamp{}, err
	}
	defer directory.Close()
	return disk.StampIn(directory, path.Base(name))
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
	_, exact := p.root.Lstat(strings.ToUpper(p.own(recordFile)))
	seen, refused := map[string]bool{}, map[string]error{}
	return func(name string) (err error) {
		name = strings.TrimSuffix(name, "/")
		if err = refused[path.Dir(name)]; !filepath.IsLocal(name) || runtime.GOOS == "windows" && strings.ContainsAny(name, `\:`) {
			err = errBadName
		} else if err == nil && exact == nil {
			folded := spelling.Fold(name)
			if seen[folded] {
				err = errSameName
			}
			seen[folded] = true
		}
		if err != nil {
			refused[name] = err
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

// unlisted returns what came from the site and is no longer listed, each folder after its content.
func (p *pass) unlisted() []copied {
	held := slices.DeleteFunc(p.record.all(), func(c copied) bool { return p.list.find(c.Name).Name != "" })
	slices.SortFunc(held, func(a, b copied) int { return strings.Compare(b.Name, a.Name) })
	return held
}

// respell follows a change of name that this disk takes for none. The old name would else be dropped, and the file with it.
func (p *pass) respell() error {
	held := p.unlisted()
	if len(held) == 0 {
		return nil
	}
	twins := map[string]string{}
	for _, e := range slices.Backward(p.list.entries) { // nameCheck takes the first
		twins[spelling.Fold(e.Name)] = e.Name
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
			if err := p.record.doubt(e); err != nil {
				return err
			}
		}
		p.record.forget(c.Name)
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
	if err := p.root.MkdirAll(ChangedFolder, 0o777); err != nil {
		return err
	}
	between := ChangedFolder + "/renaming-" + rand.Text() + "/" + path.Base(to)
	if err := p.root.Mkdir(path.Dir(between), 0o777); err != nil {
		return err
	}
	defer p.root.Remove(path.Dir(between)) //nolint:errcheck // only an empty one goes
	if err := p.root.Rename(from, between); err != nil {
		return err
	}
	err := p.root.Rename(between, to)
	// The system may still remember the folder under its new name. Making that name has it ask the disk.
	if errors.Is(err, fs.ErrExist) && p.root.Mkdir(to, 0o777) == nil {
		err = cmp.Or(p.root.Remove(to), p.root.Rename(between, to))
	}
	if err != nil && p.root.Rename(between, from) != nil {
		p.result.SetAside = append(p.result.SetAside, between)
	}
	return err
}

// move gives the files that the site has renamed their new names, which takes neither room nor a fetch. It returns what is still wanted.
func (p *pass) move(ctx context.Context, folders []filelist.Entry, wanted []*content) []*content {
	leaving := map[filelist.Entry][]string{}
	for _, c := range p.unlisted() {
		if !c.IsFolder() {
			leaving[contentKey(c.Entry)] = append(leaving[contentKey(c.Entry)], c.Name)
		}
	}
	if len(leaving) == 0 {
		return wanted
	}
	for _, e := range folders {
		if _, err := p.stampAt(path.Clean(e.Name)); errors.Is(err, fs.ErrNotExist) {
			_ = p.makeFolder(e) // it is tried again once the way is clear
		}
	}
	return slices.DeleteFunc(wanted, func(c *content) bool {
		key := contentKey(c.Entry)
		c.names = slices.DeleteFunc(c.names, func(e filelist.Entry) bool {
			if there, _ := p.stampAt(e.Name); len(leaving[key]) == 0 || there.Type.IsDir() || p.enter(path.Dir(e.Name)) != nil {
				return false
			}
			from := leaving[key][0]
			leaving[key] = leaving[key][1:]
			verified, _ := p.expendable(ctx, from)
			if now, err := p.stampAt(from); err != nil || now != verified || p.install(ctx, from, e) != nil {
				return false
			}
			p.touched[path.Dir(from)] = true
			p.record.forget(from)
			p.backlog.paid(e.Name)
			return true
		})
		if len(c.names) > 0 {
			c.Entry = c.names[0]
		}
		return len(c.names) == 0
	})
}

// mayBeRenamed returns a judge of whether a dropped file may be one that the site lists under a new name, but has yet to hash.
// Such a file stays until the hash is known.
func (p *pass) mayBeRenamed() func(filelist.Entry) bool {
	sizes := map[int64]bool{}
	for _, e := range p.list.entries {
		if e.Pending() && p.record.get(e.Name).Size != e.Size {
			sizes[e.Size] = true
		}
	}
	return func(e filelist.Entry) bool {
		if e.IsFolder() || !sizes[e.Size] || p.list.find(e.Name+"/").Name != "" {
			return false
		}
		for folder := path.Dir(e.Name); folder != "."; folder = path.Dir(folder) {
			if p.list.find(folder).Name != "" { // a file is to have that name
				return false
			}
		}
		return true
	}
}
