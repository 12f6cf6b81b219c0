package mirror

import (
	"cmp"
	"errors"
	"io/fs"
	"iter"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// No list makes a copy destroy bytes at once, since the list may come from an old or an unmounted disk. What the site
// has dropped or replaced goes to BinFolder/DAY/TIME/NAME, and that layout is all the record there is. See journal/bin.md.
const (
	// BinDays is how many whole days a file stays in the bin.
	BinDays = 30

	batchLayout = time.DateOnly + "/150405.000"
	// erasedFile was last written when the bin last gave way to the site's present files.
	erasedFile = BinFolder + "/erased-early"
	// mostCounted bounds the work of describing a bin.
	mostCounted = 5000
	// A day before firstYear was named by a clock that had not been set, and tells nothing of a file's age.
	firstYear = 2020
)

// A Bin says what a copy keeps of the files that the site has dropped or replaced.
type Bin struct {
	Folder string
	Files  int
	Bytes  int64
	More   bool      // it has more than were counted
	Erased time.Time // when files last went early because the disk needed the room, if that was within BinDays
}

// Bin may be called at any time.
func (m *Mirror) Bin() Bin {
	bin := Bin{Folder: filepath.Join(m.Folder, BinFolder)}
	for v := range m.binned() {
		if bin.More = bin.Files == mostCounted; bin.More {
			break
		}
		bin.Files, bin.Bytes = bin.Files+1, bin.Bytes+v.size
	}
	if info, err := os.Stat(filepath.Join(m.Folder, erasedFile)); err == nil && time.Since(info.ModTime()) < BinDays*24*time.Hour {
		bin.Erased = info.ModTime()
	}
	return bin
}

// A version is a file in the bin.
type version struct {
	path, name string // from the copy's top, and as the site named it
	at         time.Time
	size       int64
}

// binned goes through the bin, oldest first. It passes over what cannot be read, and what the member has put beside the days.
func (m *Mirror) binned() iter.Seq[version] {
	return func(yield func(version) bool) {
		_ = filepath.WalkDir(filepath.Join(m.Folder, BinFolder), func(place string, entry fs.DirEntry, err error) error {
			if place, _ = filepath.Rel(m.Folder, place); err == nil {
				if v, ok := versionAt(filepath.ToSlash(place), entry); ok && !yield(v) {
					return fs.SkipAll
				}
			}
			return nil
		})
	}
}

func versionAt(place string, entry fs.DirEntry) (version, bool) {
	inner := strings.TrimPrefix(place, BinFolder+"/")
	steps := strings.SplitN(inner, "/", 3)
	at, undated := time.Parse(batchLayout, inner[:min(len(inner), len(batchLayout))])
	if entry.IsDir() || len(steps) < 3 || undated != nil {
		return version{}, false
	}
	info, err := entry.Info()
	if err != nil {
		return version{}, false
	}
	return version{place, steps[2], at, info.Size()}, true
}

// placeInBin makes the folders for a name in the bin, and returns a place at which there is nothing yet.
func (p *pass) placeInBin(name string) (string, error) {
	if p.batch != "" {
		to := p.batch + "/" + name
		if _, err := p.root.Lstat(to); errors.Is(err, fs.ErrNotExist) && p.makeParents(to) == nil {
			return to, nil
		}
	}
	for at := time.Now().UTC(); ; at = at.Add(time.Millisecond) {
		batch := BinFolder + "/" + at.Format(batchLayout)
		if err := p.makeParents(batch); err != nil {
			return "", err
		} else if err := p.root.Mkdir(batch, 0o777); err == nil {
			p.batch = batch
			return batch + "/" + name, p.makeParents(batch + "/" + name)
		} else if !errors.Is(err, fs.ErrExist) {
			return "", err
		}
	}
}

// makeParents makes the folders that lead to a place among the mirror's own.
func (p *pass) makeParents(place string) error {
	for folder := path.Dir(place); folder != "."; folder = path.Dir(folder) {
		p.touched[folder] = true
	}
	return p.root.MkdirAll(path.Dir(place), 0o777)
}

// retire puts a file of the site into the bin, and gives its name to the successor unless that is "".
func (p *pass) retire(name, successor string) error {
	to, err := p.placeInBin(name)
	if err != nil {
		return err
	}
	// With a second name in the bin, there is no moment at which visitors find nothing. Not every disk has those.
	linked := successor != "" && p.root.Link(name, to) == nil
	if !linked {
		err = p.root.Rename(name, to)
	}
	if err != nil || successor == "" {
		return err
	}
	if err = p.root.Rename(successor, name); err != nil && linked {
		_ = p.root.Remove(to) // or else it goes in its time
	} else if err != nil {
		_ = p.root.Rename(to, name) // or else it is in the bin
	}
	return err
}

// Expire erases the days of a copy's bin whose time is up, as each pass does.
func Expire(folder string) {
	if root, err := os.OpenRoot(folder); err == nil {
		defer root.Close()
		expire(root)
	}
}

// expire leaves what fails for the next call.
func expire(root *os.Root) {
	days, _ := fs.ReadDir(root.FS(), BinFolder)
	for _, entry := range days {
		if day, err := time.Parse(time.DateOnly, entry.Name()); err == nil && day.Year() >= firstYear && time.Since(day) > (BinDays+1)*24*time.Hour {
			_ = root.RemoveAll(BinFolder + "/" + entry.Name())
		}
	}
}

// A history sums up the versions that one name has in the bin.
type history struct {
	last    time.Time
	surplus int  // versions that another followed within a day
	again   bool // it was replaced within the hour, and is about to be once more
}

// A survey of the bin takes memory for each name, and none for each version.
type survey struct {
	names  map[string]*history
	weight int64
}

func (p *pass) surveyBin() survey {
	s := survey{names: map[string]*history{}}
	for v := range p.binned() {
		h := s.names[v.name]
		if h == nil {
			h = &history{}
			s.names[v.name] = h
		} else if v.at.Sub(h.last) < 24*time.Hour {
			h.surplus++
		}
		h.last, s.weight = v.at, s.weight+weigh(v.size)
	}
	return s
}

// expect notes that a name is about to get a new version.
func (s survey) expect(name string) {
	if h := s.names[name]; h != nil && !h.again && time.Since(h.last) < time.Hour {
		h.again, h.surplus = true, h.surplus+1
	}
}

// thin erases earlier versions of the files that keep changing, the busiest first, and returns how much room is still needed.
// Each keeps a surplus of spared versions.
func (p *pass) thin(s survey, need int64, spared int) int64 {
	rank := func(h *history) int {
		if h.again {
			return h.surplus + 1<<30
		}
		return h.surplus
	}
	maps.DeleteFunc(s.names, func(_ string, h *history) bool { return h.surplus <= spared || h.surplus < 2 && !h.again })
	take := func(h *history) bool {
		if h == nil || h.surplus == spared {
			return false
		}
		h.surplus--
		return true
	}
	busy := slices.SortedFunc(maps.Values(s.names), func(a, b *history) int { return cmp.Compare(rank(b), rank(a)) })
	for _, h := range busy[:min(len(busy), mostBusy)] {
		need = p.erase(need, func(v version) bool { return s.names[v.name] == h && take(h) })
	}
	if len(busy) > mostBusy {
		need = p.erase(need, func(v version) bool { return take(s.names[v.name]) })
	}
	return need
}

// mostBusy bounds how often the bin is gone through for the sake of one name.
const mostBusy = 8

// erase takes the picked versions out of the bin, oldest first, and returns how much room is still needed.
func (p *pass) erase(need int64, pick func(version) bool) int64 {
	if need <= 0 {
		return need
	}
	before := p.result.Erased
	for v := range p.binned() {
		if !pick(v) || p.root.Remove(v.path) != nil {
			continue
		}
		for folder := path.Dir(v.path); folder != BinFolder && p.root.Remove(folder) == nil; { // only an empty one goes
			folder = path.Dir(folder)
		}
		p.result.Erased++
		if need -= weigh(v.size); need <= 0 {
			break
		}
	}
	if p.result.Erased > before {
		const note = "Some files were erased from this folder before their time, because the disk needed the room.\n"
		_ = p.root.WriteFile(erasedFile, []byte(note), 0o666) // even an empty one tells
	}
	return need
}
