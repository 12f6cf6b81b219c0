package mirror

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
)

// A member's own folder may have symbolic links, which a copy never has. Writing to it must take down no file that a link gave a name.

func (c *Copy) isLink(name string) bool {
	info, err := os.Lstat(filepath.Join(c.Folder, name))
	return err == nil && info.Mode().Type() == fs.ModeSymlink
}

// isLinked reports whether a symbolic link has a name, or lies on the way to it.
func (c *Copy) isLinked(name string) bool {
	for name = path.Clean(name); name != "."; name = path.Dir(name) {
		if c.isLink(name) {
			return true
		}
	}
	return false
}

// leadsTo reports whether an entry's name leads to its content, by whatever links.
func (c *Copy) leadsTo(ctx context.Context, e filelist.Entry) bool {
	file, err := os.OpenFile(filepath.Join(c.Folder, e.Name), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || e.IsFolder() {
		return err == nil && info.IsDir()
	}
	same, _ := pour(ctx, io.Discard, file, e) // what cannot be read is replaced
	return same
}

// realFolder returns the directory that a name leads to, named from the top without links, if that is one which the site can have.
func (c *Copy) realFolder(name string) (_ string, ok bool) {
	top, _ := filepath.EvalSymlinks(c.Folder) // then the next fails too
	target, err := filepath.EvalSymlinks(filepath.Join(top, name))
	if info, failed := os.Stat(target); err != nil || failed != nil || !info.IsDir() {
		return "", false
	}
	inner, _ := filepath.Rel(top, target)
	inner = filepath.ToSlash(inner)
	return inner, inner == "." || edition.ValidName(inner)
}

// linkedFolders returns the links to directories that a goal would replace with real ones, each with its target.
func (c *Copy) linkedFolders(g chosen) map[string]string {
	links := map[string]string{}
	for name, w := range g {
		if name = path.Clean(name); w.IsFolder() && c.isLink(name) && !c.isLinked(path.Dir(name)) {
			if target, ok := c.realFolder(name); ok {
				links[name] = target
			}
		}
	}
	return links
}

// relink gives a directory that has replaced a link a link to each further name that this led to, but for the deleted ones.
func (c *Copy) relink(name, target string, deleted []string) error {
	if info, err := os.Lstat(filepath.Join(c.Folder, name)); err != nil || !info.IsDir() {
		return nil //nolint:nilerr // the link has stayed, or a file has its name
	}
	entries, err := os.ReadDir(filepath.Join(c.Folder, target))
	for _, entry := range entries {
		inner, leads := path.Join(name, entry.Name()), path.Join(target, entry.Name())
		if entry.Name()[0] == '.' || leads == name || slices.Contains(deleted, inner) || slices.Contains(deleted, inner+"/") {
			continue
		}
		way, _ := filepath.Rel(filepath.Join(c.Folder, name), filepath.Join(c.Folder, leads)) // both lie in the folder
		failed := os.Symlink(way, filepath.Join(c.Folder, inner))
		if errors.Is(failed, fs.ErrExist) {
			failed = nil
			if deeper, ok := c.realFolder(leads); ok {
				failed = c.relink(inner, deeper, deleted)
			}
		}
		err = errors.Join(err, failed)
	}
	return err
}
