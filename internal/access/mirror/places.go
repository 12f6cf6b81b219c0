package mirror

import (
	"errors"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

// A place is the copy's top, named "", or a disk that is mounted in it, named with a final slash. No file can be renamed
// from one to another, so each has its own unfinished files, bin and ChangedFolder. PlacesFile lists those but the top.

// placeOf returns the place in which a folder lies, or would lie.
func (p *pass) placeOf(folder string) string {
	if folder == "." {
		return ""
	}
	place, known := p.places[folder]
	if !known {
		place = p.placeOf(path.Dir(folder))
		if p.enter(folder) == nil && p.isMountPoint(folder) {
			place = folder + "/"
		}
		p.places[folder] = place
	}
	return place
}

// isMountPoint also knows a btrfs subvolume, which is not mounted but has a device of its own.
func (p *pass) isMountPoint(folder string) bool {
	directory, err := disk.OpenIn(p.root, folder, os.O_RDONLY|syscall.O_NONBLOCK)
	if err != nil {
		return false
	}
	defer directory.Close()
	footing, _ := disk.FootingOf(directory) // if it cannot be told, a rename fails and says why
	return footing.Mount || runtime.GOOS == "linux" && !disk.Same(filepath.Join(p.Folder, folder), filepath.Join(p.Folder, path.Dir(folder)))
}

// usePlace is placeOf, and readies the place for the copy's own files.
func (p *pass) usePlace(folder string) (string, error) {
	place := p.placeOf(folder)
	if place == "" || p.used[place] {
		return place, nil
	}
	err := p.root.MkdirAll(place+partsFolder, 0o777)
	if err == nil && !slices.Contains(p.allPlaces(), place) {
		err = appendTo(p.root, PlacesFile, filelist.Escape(place)+"\n")
		p.unsynced[PlacesFile] = true
	}
	p.used[place] = err == nil
	return place, err
}

func syncFile(root *os.Root, name string) error {
	file, err := disk.OpenIn(root, name, os.O_WRONLY)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// appendTo adds lines to a file.
func appendTo(root *os.Root, name, lines string) error {
	file, err := disk.OpenIn(root, name, os.O_RDWR|os.O_CREATE|os.O_APPEND)
	if err != nil {
		return err
	}
	last := []byte{'\n'}
	if info, err := file.Stat(); err == nil && info.Size() > 0 {
		_, _ = file.ReadAt(last, info.Size()-1) // at worst one line is lost
	}
	if last[0] != '\n' { // a line was cut short
		lines = "\n" + lines
	}
	_, err = file.WriteString(lines)
	return errors.Join(err, file.Close())
}

// allPlaces returns the places that the copy has ever used.
func (c *Copy) allPlaces() []string {
	places := []string{""}
	text, _ := os.ReadFile(filepath.Join(c.Folder, PlacesFile)) // most copies have none
	for line := range strings.Lines(string(text)) {
		if e, err := filelist.ParseEntry("- 0 " + strings.TrimSuffix(line, "\n")); err == nil && e.IsFolder() {
			places = append(places, e.Name)
		}
	}
	return places
}
