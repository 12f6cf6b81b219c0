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
	"lanternwick.org/wick/internal/member/home"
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

func stampsOf(files []keptFiles, folder string) map[string]stamp {
	stamps := map[string]stamp{}
	for _, kept := range files {
		names, _ := fs.Glob(os.DirFS(folder), kept.pattern) // the patterns are ours
		for _, name := range names {
			if info, err := os.Stat(filepath.Join(folder, name)); err == nil {
				stamps[name] = stamp{info.Size(), info.ModTime().UnixNano()}
			}
		}
	}
	return stamps
}

// takeSnapshot reads again only the files that have changed meanwhile, so that a busy one needs just a short pause.
func takeSnapshot(files []keptFiles, folder string) (snapshot, error) {
	s := snapshot{data: map[string][]byte{}}
	for range mostReadings {
		now := stampsOf(files, folder)
		if s.stamps != nil && maps.Equal(now, s.stamps) {
			return s, nil
		}
		for name := range now {
			if was, read := s.stamps[name]; read && was == now[name] {
				continue
			}
			var err error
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
			if err := errors.Join(disk.MakeDir(filepath.Dir(file)), home.WriteFile(file, data)); err != nil {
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
