// Package upgrade reads what releases up to 0.4.0 have stored about a site's files, and makes the first edition of it.
// No file of a folder, a copy or a bin moves. docs/stored-formats.md has the rules.
package upgrade

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
)

// A Site is what an earlier release has left of one block.
type Site struct {
	edition.Holder
	Numbers []Numbers
	// Whole are the folders of which the edition has a whole list.
	Whole []home.Folder

	Seal    home.Key // the first holder's
	Heard   uint64   // the number of the links that it last shared or took
	Digest  home.Key // of those
	PutBack bool     // its directory was known to be a copy

	// A first holder's.
	Main    home.Port   // the folder whose copies lie at the top of followers' folders
	Further []home.Port // those whose copies lie elsewhere

	// A follower's.
	Disk home.Path // where the disk was mounted that its copy lies on
}

func siteOf(main stored) *Site {
	return &Site{Seal: main.Seal, Heard: main.Heard, Digest: main.Digest, PutBack: main.PutBack, Disk: main.Disk}
}

func newRun() (run edition.Run) {
	_, _ = rand.Read(run[:]) // documented never to fail
	return run
}

func folderAt(p home.Port) edition.Folder { return edition.FolderAt(p.Port, p.Host) }

// First imports a block that the router holds, with the folders that it offers. It returns nil if nothing is stored about it.
func First(dir string, b *home.Block, offered []home.Folder) (*Site, error) {
	all, err := readEditions[stored](dir)
	if err != nil {
		return nil, err
	}
	main, found := all[b.Address.Host()]
	site, run, listed := siteOf(main), newRun(), map[home.Port]bool{}
	for _, s := range b.AllServices() {
		had, err := readStock(dir, b, s)
		if err != nil {
			return nil, err
		} else if had != nil {
			site.Import(run, had.imports(folderAt(s.At())))
			folder.RememberPlaces(&site.Holder, folderAt(s.At()), s.Folder, had.places())
			found, listed[s.At()] = true, had.Last != nil
		}
	}
	site.Main = mainOf(b, offered, all)
	for _, f := range offered {
		s := main
		if f.Files != site.Main {
			s, site.Further = all[furtherName(b.Address, f.Files)], append(site.Further, f.Files)
		}
		n := s.numbers(f.Files, s.past)
		n.Whole = listed[f.Files] && f.KnownBy(s.Ending) && !s.Moved
		site.Numbers = append(site.Numbers, n)
		if listed[f.Files] {
			site.Whole = append(site.Whole, f)
		}
		if s.belowFloor() {
			site.SetBack()
		}
		found = found || s.Heard != 0
	}
	if !found {
		return nil, nil
	}
	return site, nil
}

// mainOf returns the folder that was numbered under the block's own name, or else the lowest that never had a name of its own.
func mainOf(b *home.Block, offered []home.Folder, all map[string]stored) home.Port {
	main := all[b.Address.Host()].Ending
	at := slices.IndexFunc(offered, func(f home.Folder) bool { return main != home.Link{} && f.KnownBy(main) })
	if at < 0 {
		at = slices.IndexFunc(offered, func(f home.Folder) bool { return all[furtherName(b.Address, f.Files)].Heard == 0 })
	}
	if at < 0 {
		return home.Port{}
	}
	return offered[at].Files
}

// Follower imports a block that the router follows. It reads the copies' bins, and returns nil if nothing is stored about the block.
// It fails while a copy is out of reach, since that may have later files than the first holder.
func Follower(ctx context.Context, dir string, f *home.Following) (*Site, error) {
	all, err := readEditions[stored](dir)
	main, found := all[f.Link.Block.Host()]
	if err != nil || !found {
		return nil, err
	}
	site := siteOf(main)
	for _, offered := range f.Offer.Folders() {
		s := main
		if offered.Files != f.Offer.Files {
			s = all[furtherName(f.Link.Block, offered.Files)]
		}
		c := &mirror.Copy{Folder: f.Place(offered), Site: f.Link.Block.Host()}
		if c.Check() != nil && s.Copied != 0 {
			return nil, fmt.Errorf("%q has lost its copy since before the upgrade: mount its disk, or delete %q to copy the site anew", c.Folder, filepath.Join(dir, editionsFile))
		}
		held, err := c.Held()
		if err != nil {
			return nil, err
		}
		token, list, binned, err := c.Inheritance(ctx)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		n := s.numbers(offered.Files, s.Origin)
		taken, known := unseal(s.Seal, token)
		n.Oldest, n.Latest, n.Run = s.Copied, max(s.Copied, taken.latest), newRun()
		n.Runs = append(n.Runs, n.Latest)
		site.Import(n.Run, copyImports(folderAt(offered.Files), held, list, binned))
		if !s.Foreign && offered.KnownBy(s.Ending) && (known || token == "") {
			site.Numbers = append(site.Numbers, n)
		}
		if s.Copied != 0 && len(held) > 0 && offered.KnownBy(s.Ending) {
			site.Whole = append(site.Whole, offered)
		}
	}
	return site, nil
}

// copyImports returns what a follower's last list has, with the versions in its copy and its bin as earlier ones.
// A file that it holds although the list has no hash for it, or lacks it, was served to nobody, and so is in doubt.
// Release 0.3.0 kept no list.
func copyImports(f edition.Folder, held, list, binned []filelist.Entry) []edition.Import {
	all := map[string]edition.Import{}
	put := func(e filelist.Entry, c edition.Content, doubt bool) {
		i := all[e.Name]
		if i.Content.Kind == edition.File && i.Content != c {
			i.Earlier = slices.Insert(i.Earlier[:min(len(i.Earlier), edition.MaxEarlier)], 0, i.Content)
		}
		all[e.Name] = edition.Import{Path: edition.Path{Folder: f, Name: e.Name}, Content: c, Earlier: i.Earlier, Doubt: doubt}
	}
	for _, e := range binned {
		put(e, contentOf(e.Name, e.Size, e.Sum), false)
		put(e, edition.Content{}, false)
	}
	for _, e := range held {
		put(e, contentOf(e.Name, e.Size, e.Sum), list != nil)
	}
	for _, e := range list {
		if !e.Pending() || !all[e.Name].Doubt {
			put(e, contentOf(e.Name, e.Size, e.Sum), false)
		}
	}
	var imports []edition.Import
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if edition.ValidName(name) {
			imports = append(imports, all[name])
		}
	}
	return imports
}
