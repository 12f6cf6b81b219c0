package mirror

import (
	"errors"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"lanternwick.org/wick/internal/core/edition"
)

// No list makes a copy destroy bytes at once, since the list may come from an old or an unmounted disk. What the site
// has dropped or replaced goes to BinFolder/DAY/TIME/NAME. See journal/bin.md.
const (
	batchLayout = time.DateOnly + "/150405.000"
	// erasedFile was last written when the bin last gave way to the site's present files.
	erasedFile = BinFolder + "/erased-early"
	erasedFor  = 30 * 24 * time.Hour
	// mostCounted bounds the work of describing a bin.
	mostCounted = 5000
)

// A Bin says what a copy keeps of the files that the site has dropped or replaced.
type Bin struct {
	Folder string
	Files  int
	Bytes  int64
	Sealed int       // further files, which count in Bytes
	More   bool      // it has more than were counted
	Erased time.Time // when files last gave way because the disk needed the room, if that was within erasedFor
}

// Bin may be called at any time.
func (c *Copy) Bin() Bin {
	bin := Bin{Folder: filepath.Join(c.Folder, BinFolder)}
	for _, place := range c.allPlaces() {
		for b := range c.binned(place) {
			bin.More = bin.Files == mostCounted
			if bin.More {
				break
			}
			bin.Files, bin.Bytes = bin.Files+1, bin.Bytes+b.info.Size()
		}
		for size := range c.sealedIn(place) {
			if bin.Sealed == mostCounted {
				bin.More = true
				break
			}
			bin.Sealed, bin.Bytes = bin.Sealed+1, bin.Bytes+size
		}
	}
	if info, err := os.Stat(filepath.Join(c.Folder, erasedFile)); err == nil && time.Since(info.ModTime()) < erasedFor {
		bin.Erased = info.ModTime()
	}
	return bin
}

// A binnedFile is a file in a bin.
type binnedFile struct {
	path, name string // from the copy's top, and as the site named it
	at         time.Time
	info       fs.FileInfo
}

// binned goes through a place's bin, oldest first. It passes over what cannot be read, and what the member has put beside the days.
func (c *Copy) binned(place string) iter.Seq[binnedFile] {
	return func(yield func(binnedFile) bool) {
		_ = filepath.WalkDir(filepath.Join(c.Folder, place, BinFolder), func(path string, entry fs.DirEntry, err error) error {
			path, _ = filepath.Rel(c.Folder, path)
			if err == nil {
				if b, ok := binnedAt(place, filepath.ToSlash(path), entry); ok && !yield(b) {
					return fs.SkipAll
				}
			}
			return nil
		})
	}
}

func binnedAt(place, path string, entry fs.DirEntry) (binnedFile, bool) {
	inner := strings.TrimPrefix(path, place+BinFolder+"/")
	steps := strings.SplitN(inner, "/", 3)
	at, undated := time.Parse(batchLayout, inner[:min(len(inner), len(batchLayout))])
	if entry.IsDir() || len(steps) < 3 || undated != nil {
		return binnedFile{}, false
	}
	info, err := entry.Info()
	return binnedFile{path, steps[2], at, info}, err == nil
}

// isBatch reports whether a path, with a final slash, is that of a folder which holds the files of one time in a bin.
func isBatch(path string) bool {
	place, batch, found := strings.Cut(path, BinFolder+"/")
	return found && (place == "" || edition.ValidName(place)) && strings.Count(batch, "/") == 2 && edition.ValidName(batch)
}

// placeInBin makes the folders for a name in the bin, and returns a path at which there is nothing yet.
func (p *pass) placeInBin(name string) (string, error) {
	place, err := p.usePlace(path.Dir(name))
	if err != nil {
		return "", err
	}
	if batch := p.batch[place]; batch != "" {
		to := batch + "/" + name
		if _, err := p.root.Lstat(to); errors.Is(err, fs.ErrNotExist) && p.makeParents(to) == nil {
			return to, nil
		}
	}
	p.batchTime = time.Now()
	for at := p.batchTime.UTC(); ; at = at.Add(time.Millisecond) {
		batch := place + BinFolder + "/" + at.Format(batchLayout)
		if err := p.makeParents(batch); err != nil {
			return "", err
		} else if err := p.root.Mkdir(batch, 0o777); err == nil {
			p.batch[place] = batch
			return batch + "/" + name, p.makeParents(batch + "/" + name)
		} else if !errors.Is(err, fs.ErrExist) {
			return "", err
		}
	}
}

// makeParents makes the folders that lead to a place among the mirror's own.
func (p *pass) makeParents(place string) error {
	p.touched.addParents(place)
	return p.root.MkdirAll(path.Dir(place), 0o777)
}

// retire puts a file of the site into the bin, and gives its name to the successor unless that is "". It returns where the file lies.
func (p *pass) retire(name, successor string) (string, error) {
	to, err := p.placeInBin(name)
	if err != nil {
		return "", err
	}
	// With a second name in the bin, there is no moment at which visitors find nothing. Not every disk has those.
	linked := successor != "" && p.root.Link(name, to) == nil
	if !linked {
		err = p.root.Rename(name, to)
	}
	if err != nil || successor == "" {
		return to, err
	}
	if err = p.root.Rename(successor, name); err != nil && linked {
		_ = p.root.Remove(to) // or else it stays there
	} else if err != nil {
		_ = p.root.Rename(to, name) // or else it is in the bin
	}
	return to, err
}

// eraseBinned removes a file from a bin, and the folders that this leaves empty.
func eraseBinned(root *os.Root, name string) error {
	err := root.Remove(name)
	for folder := path.Dir(name); err == nil && !strings.HasSuffix(folder, BinFolder) && root.Remove(folder) == nil; {
		folder = path.Dir(folder)
	}
	return err
}

// BinnedAt is by the machine's own clock. It is zero for a version that is not kept.
func (v Version) BinnedAt() time.Time {
	_, batch, _ := strings.Cut(v.Place, BinFolder+"/")
	binned, _ := time.Parse(batchLayout, batch[:min(len(batch), len(batchLayout))])
	return binned
}

// sealedIn goes through the sizes of a place's sealed versions.
func (c *Copy) sealedIn(place string) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		_ = filepath.WalkDir(filepath.Join(c.Folder, place, SealedFolder), func(_ string, entry fs.DirEntry, err error) error { // most copies have none
			if err == nil && !entry.IsDir() {
				if info, err := entry.Info(); err == nil && !yield(info.Size()) {
					return fs.SkipAll
				}
			}
			return nil
		})
	}
}
