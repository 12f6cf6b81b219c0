package browser

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/store"
)

// mostReadings is how often the files are read before a browser counts as never pausing.
const mostReadings = 100

var errChanging = errors.New("the browser is still writing")

// A stamp changes whenever its file does.
type stamp struct{ size, changed int64 }

// A snapshot has some files of a folder as they were at one moment, by their names.
type snapshot struct {
	stamps map[string]stamp
	data   map[string][]byte
}

// stampsOf leaves out only the files that are not there. One that it cannot see would otherwise be missing from every later copy.
func stampsOf(files []keptFiles, folder string) (map[string]stamp, error) {
	stamps := map[string]stamp{}
	for _, kept := range files {
		dir := path.Dir(kept.pattern)
		entries, err := os.ReadDir(filepath.Join(folder, dir))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			name := path.Join(dir, entry.Name())
			if matches, _ := path.Match(kept.pattern, name); !matches { // the patterns are ours
				continue
			}
			if info, err := os.Stat(filepath.Join(folder, name)); err == nil {
				stamps[name] = stamp{info.Size(), info.ModTime().UnixNano()}
			} else if !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
		}
	}
	return stamps, nil
}

// takeSnapshot reads again only the files that have changed meanwhile, so that a busy one needs just a short pause.
func takeSnapshot(files []keptFiles, folder string) (snapshot, error) {
	s := snapshot{data: map[string][]byte{}}
	for range mostReadings {
		now, err := stampsOf(files, folder)
		if err != nil || s.stamps != nil && maps.Equal(now, s.stamps) {
			return s, err
		}
		for name := range now {
			if was, read := s.stamps[name]; read && was == now[name] {
				continue
			}
			if s.data[name], err = os.ReadFile(filepath.Join(folder, name)); errors.Is(err, fs.ErrNotExist) {
				delete(now, name)
			} else if err != nil {
				return s, err
			}
		}
		s.stamps = now
	}
	return s, errChanging
}

func (s snapshot) write(files []keptFiles, folder string) error {
	for _, kept := range files {
		for _, name := range slices.Sorted(maps.Keys(s.stamps)) {
			if matches, _ := path.Match(kept.pattern, name); !matches {
				continue
			}
			data, file := s.data[name], filepath.Join(folder, name)
			if kept.clean != nil {
				data = kept.clean(data)
			}
			if err := errors.Join(disk.MakeDir(filepath.Dir(file)), store.WriteFile(file, data)); err != nil {
				return err
			}
		}
	}
	return nil
}

func copyKept(files []keptFiles, from, to string) error {
	s, err := takeSnapshot(files, from)
	if err != nil {
		return err
	}
	return s.write(files, to)
}
