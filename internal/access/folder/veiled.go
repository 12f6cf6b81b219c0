package folder

import (
	"errors"
	"io"
	"path/filepath"

	"lanternwick.org/wick/internal/core/edition"
)

// A directory that has files, all of which are held back, is held back too: its name may be that of their author.
// An empty directory is published, since a copy of an archive must have it, unless it has the member's name.

// A load is the most that a directory has for readers, at any depth.
type load byte

const (
	nothing load = iota
	onlyHeldBack
	something // also if a disk's fault leaves that open
)

// isVeiled reports whether a directory has only files that are held back, or is empty and has the member's name or lies in a veiled one.
func (t *tree) isVeiled(place string) bool {
	if place == "." {
		return false
	}
	veiled, known := t.veiled[place]
	if !known {
		above := &directoryFiles{tree: t, place: filepath.Dir(place)}
		load := t.loadOf(above, filepath.Base(place))
		veiled = load == onlyHeldBack || load == nothing && (t.host.namesMember(place) || t.isVeiled(above.place))
		if t.veiled == nil {
			t.veiled = map[string]bool{}
		}
		t.veiled[place] = veiled
	}
	return veiled
}

// loadOf stops at the first published file, and looks into each directory once.
func (t *tree) loadOf(above *directoryFiles, name string) load {
	most, known := t.loads[filepath.Join(above.place, name)]
	if known {
		return most
	}
	directory, files, err := above.enter(name)
	defer files.close()
	if err != nil {
		return something
	}
	most, inner := t.loadOfFiles(files, directory)
	directory.Close()
	for i := 0; i < len(inner) && most != something; i++ {
		most = max(most, t.loadOf(files, inner[i]))
	}
	if t.loads == nil {
		t.loads = map[string]load{}
	}
	t.loads[files.place] = most
	return most
}

// loadOfFiles also returns the names of the directories that it has passed.
func (t *tree) loadOfFiles(files *directoryFiles, directory *item) (most load, inner []string) {
	for most != something {
		names, err := directory.Readdirnames(1)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return something, nil
		}
		err = t.host.entries(files, directory, names, func(e entry) {
			_, lost := errors.AsType[*LossError](e.err)
			switch {
			case e.err == nil && e.isDir() && !e.linked:
				inner = append(inner, e.name)
			case e.err == nil, lost, isFault(e.err):
				most = something
			case errors.Is(e.err, ErrHeldBack):
				most = onlyHeldBack
			}
		})
		if err != nil {
			return something, nil
		}
	}
	return most, inner
}

// unveilsOrVeils reports whether a scan of some names has passed through a directory that readers are now to get, or no longer.
// That also concerns its empty directories and the links to it, which no hint names.
func (s *sight) unveilsOrVeils(folder edition.Folder) bool {
	for name, hinted := range s.scope {
		directory := edition.Path{Folder: folder, Name: name + "/"}
		had := s.holder.Edition().HasDirectory(directory)
		veils, unveils := had && s.heldBack[directory.Name], !had && s.found[directory.Name] != nil
		if !s.scope["."] && !hinted && (veils || unveils) {
			return true
		}
	}
	return false
}
