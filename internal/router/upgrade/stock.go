package upgrade

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
)

const stockFolder = "folder-stock"

// A stock is what release 0.4.0 knew of a published folder. Its fields are named as in that release's gob.
type stock struct {
	Files    []string // the places of all its files, in order
	Footings map[string]struct {
		Footing disk.Footing
		On      string
		Newest  int64
	}
	Away map[string]bool
	Last *lastList // nil if nobody has asked for one
}

type lastList struct {
	Entries []struct {
		Entry struct {
			Name string
			Size int64
			Sum  stockSum
		}
		Place   string // empty unless a link leads elsewhere
		Doubted bool
		Further bool // it has appeared in a place that was being restored, so Files lacks it
	}
	Fronted map[string]string // the folders whose names a front page hides
}

type stockSum [sha256.Size]byte

func stockName(b *home.Block, s home.Service) string {
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, b.Address.Host(), " ", s.Port, s.Host, " ", s.Folder)))
}

// readStock returns nil for one that is missing or damaged, as that release did.
func readStock(dir string, b *home.Block, s home.Service) (*stock, error) {
	data, err := os.ReadFile(filepath.Join(dir, stockFolder, stockName(b, s)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var had stock
	if gob.NewDecoder(bytes.NewReader(data)).Decode(&had) != nil || !slices.IsSorted(had.Files) {
		return nil, err
	}
	return &had, nil
}

func (s *stock) places() map[string]folder.Place {
	places := map[string]folder.Place{}
	for name, f := range s.Footings {
		places[name] = folder.Place{Footing: f.Footing, On: f.On, Newest: f.Newest, Away: s.Away[name]}
	}
	return places
}

// imports returns the last list, less the files that were seen to go afterwards. Lost places are in it as they last were.
func (s *stock) imports(f edition.Folder) (all []edition.Import) {
	if s.Last == nil {
		return nil
	}
	fronted := maps.Clone(s.Last.Fronted)
	for _, e := range s.Last.Entries {
		i := edition.Import{Path: edition.Path{Folder: f, Name: e.Entry.Name}, Content: contentOf(e.Entry.Name, e.Entry.Size, e.Entry.Sum), Doubt: e.Doubted}
		if _, there := slices.BinarySearch(s.Files, cmp.Or(e.Place, e.Entry.Name)); !there && !e.Further && i.Content.IsFile() {
			i = edition.Import{Path: i.Path, Earlier: []edition.Content{i.Content}}
		} else if directory, name := path.Split(i.Path.Name); folder.IsFrontPage(name) {
			delete(fronted, directory)
		}
		all = append(all, i)
	}
	for directory := range fronted {
		name := directory + filelist.WithheldFront
		all = append(all, edition.Import{Path: edition.Path{Folder: f, Name: name}, Content: contentOf(name, 0, sha256.Sum256(nil))})
	}
	return slices.DeleteFunc(all, func(i edition.Import) bool { return !edition.ValidName(i.Path.Name) })
}

func tidyStocks(dir string, state *home.State, imported func(claim.Address) bool) error {
	files, _ := os.ReadDir(filepath.Join(dir, stockFolder)) // there may be none
	if len(files) == 0 {
		return removeAny(dir, stockFolder)
	}
	wanted := map[string]bool{}
	for i := range state.Blocks {
		b := &state.Blocks[i]
		for _, s := range b.AllServices() {
			wanted[stockName(b, s)] = s.Folder != "" && !imported(b.Address)
		}
	}
	var unwanted []string
	for _, file := range files {
		if !wanted[file.Name()] {
			unwanted = append(unwanted, file.Name())
		}
	}
	if err := removeAny(filepath.Join(dir, stockFolder), unwanted...); err != nil || len(unwanted) < len(files) {
		return err
	}
	return removeAny(dir, stockFolder)
}

func contentOf(name string, size int64, sum edition.Sum) edition.Content {
	switch {
	case strings.HasSuffix(name, "/"):
		return edition.Content{Kind: edition.Directory}
	case sum == edition.Sum{}:
		return edition.Content{Kind: edition.Unhashed, Size: size}
	}
	return edition.Content{Kind: edition.File, Size: size, Sum: sum}
}
