package folder

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
)

// findings are what the walks of one scan have found. Names are an edition's, and places have slashes.
type findings struct {
	found    map[string]*finding
	heldBack map[string]bool
	unread   map[string]error  // by name, without a final slash
	links    map[string]string // where each leads, by name without a final slash
	mounts   map[string]Place
	// unchanged has the files that found lacks.
	unchanged *unchanged
	scope     scope
}

// A finding is a published file or directory.
type finding struct {
	place string
	facts // of a directory, only its type
}

func (f *finding) content() edition.Content {
	if f.Stamp.Type == fs.ModeDir {
		return aDirectory
	}
	return contentOf(f.Stamp.Size, f.Sum)
}

func newFindings() *findings {
	return &findings{map[string]*finding{}, map[string]bool{}, map[string]error{}, map[string]string{}, map[string]Place{}, nil, nil}
}

// walk adds what is there now.
func (f *findings) walk(t *tree) error {
	if len(f.scope) == 0 {
		return nil
	}
	t.loads, t.veiled = nil, nil
	fronted := map[string]string{} // the place of each directory that has a front page, until one is found that can be shown
	var failed error
	err := walk{
		Handler: t.host, tree: t, throughLinks: true, unchanged: f.unchanged, opened: t.host.hints.watch,
		only: func(directory, name string) bool {
			return f.scope["."] || f.scope.reaches(directory+name) || IsFrontPage(name)
		},
		enter: func(name string, directory *item, names []string) {
			if hasFrontPage(directory, names) && !f.heldBack[name] {
				fronted[name] = slashed(directory.place)
			}
			own, err := disk.FootingOf(directory.File)
			if err == nil && own.Mount {
				f.mounts[slashed(directory.place)], err = t.placeAt(directory)
			}
			failed = cmp.Or(failed, err)
		},
		visit: func(e entry) {
			if directory, name := path.Split(e.name); f.add(t, e) && IsFrontPage(name) {
				delete(fronted, directory)
			}
		},
	}.run()
	for directory, place := range fronted {
		name := directory + filelist.WithheldFront
		for f.found[name+"/"] != nil {
			name += "-"
		}
		f.found[name] = &finding{path.Join(place, filelist.WithheldFront), facts{Sum: sha256.Sum256(nil)}}
	}
	return cmp.Or(err, failed)
}

// add reports whether the entry is published.
func (f *findings) add(t *tree, e entry) bool {
	bare := strings.TrimSuffix(e.name, "/")
	if !edition.ValidName(e.name) {
		return false
	}
	if e.err == nil && e.isDir() && t.isVeiled(e.place) {
		e.err = ErrHeldBack
	}
	if e.linked && e.err == nil {
		f.links[bare] = slashed(e.place)
	} else if e.linked && !t.shunned.cover(bare) {
		f.links[bare] = cmp.Or(slashed(t.leadsTo(bare)), bare)
	}
	switch _, lost := errors.AsType[*LossError](e.err); {
	case e.err == nil:
		f.found[e.name] = &finding{slashed(e.place), e.facts}
	case errors.Is(e.err, ErrHeldBack):
		f.heldBack[e.name] = true
		delete(f.found, e.name)
	case lost || isFault(e.err):
		f.unread[bare] = e.err
	}
	return e.err == nil
}

// above returns the value for a name, or else for the nearest directory above it, and the rest of the name.
func above[V any](values map[string]V, name string) (_ V, rest string, found bool) {
	for end := len(strings.TrimSuffix(name, "/")); end > 0 && len(values) > 0; end = strings.LastIndexByte(name[:end], '/') {
		if value, found := values[name[:end]]; found {
			return value, name[end:], true
		}
	}
	return *new(V), name, false
}

// placeOf returns where a name's content lies, or would lie.
func (f *findings) placeOf(name string) string {
	if found := f.found[name]; found != nil {
		return found.place
	}
	target, rest, _ := above(f.links, name)
	return path.Join(target, rest)
}

func (f *findings) has(name string) bool { return f.unchanged.has(name) || f.found[name] != nil }

// missing returns the names that a holder knows of, and that no walk has found or failed to read.
func (f *findings) missing(holder *edition.Holder, folder edition.Folder) []string {
	names := map[string]bool{}
	miss := func(name string) {
		if _, _, unread := above(f.unread, name); !unread && !f.has(name) {
			names[name] = true
		}
	}
	for name, whole := range f.scope {
		top := edition.Path{Folder: folder, Name: prefixOf(name)}
		if !whole && (name == "." || f.found[top.Name] != nil) {
			top.Name += filelist.WithheldFront
		} else if !holder.Edition().At(edition.Path{Folder: folder, Name: name}).Is(edition.Content{}) {
			miss(name)
		}
		for name := range holder.Edition().Present(top) {
			miss(name)
		}
	}
	for name := range holder.Unmatched(folder) {
		if f.scope.reaches(path.Clean(name)) {
			miss(name)
		}
	}
	return sortedKeys(names)
}

func sortedKeys[V any](m map[string]V) []string { return slices.Sorted(maps.Keys(m)) }
