// Package spelling finds the name under which a directory lists a file. On many disks a file answers to other names too:
// in another letter case, with its accents written the other way, with a dot at the end, or as GIT~1 for .git.
// A rule about names holds only if it is applied to the listed one.
package spelling

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/text/unicode/norm"

	"lanternwick.org/wick/internal/disk"
)

// ErrAlias is the error for a name that leads to a file whose listed name differs in more than case and accents.
var ErrAlias = errors.New("this disk takes its name for that of another file")

const (
	// mostNames bounds an Index's memory, but one directory always fits.
	mostNames = 200_000
	// trustStamp is how long a directory's stamp vouches for its names. Some disks keep no times for directories.
	trustStamp = 2 * time.Second
	// A directory that changes while it is read may leave a name out, so it is read up to this often.
	mostReadings = 3
)

// Fold returns what is the same in all names that differ only in case and in how their accents are written.
func Fold(name string) string { return strings.ToLower(norm.NFC.String(name)) }

// An Index remembers the names in the directories under one root. Its zero value is empty, and it is safe for a crowd.
type Index struct {
	mu          sync.Mutex
	directories map[string]*directory
	names       int
}

type directory struct {
	sync.Mutex
	began   time.Time  // to be read
	stamp   disk.Stamp // zero if it was changing
	names   []string   // sorted
	folded  map[string][]string
	counted int // under the Index's lock
}

// Listed returns the name under which a directory lists what answers to a name there, or ErrAlias.
func (x *Index) Listed(root *os.Root, place, name string) (string, error) {
	asked, d := time.Now(), x.lock(place)
	defer d.Unlock()
	// A short name passes from one file to the next, so only any other that was once listed is taken to be so still.
	if d.has(name) && !strings.Contains(name, "~") {
		return name, nil
	}
	for reading := range mostReadings {
		if err := x.refresh(root, place, d, asked, reading == 0); err != nil {
			return "", err
		} else if d.has(name) {
			return name, nil
		} else if like := d.like(name); len(like) > 0 {
			return like[0], nil
		} else if d.began.After(asked) && d.stamp != (disk.Stamp{}) {
			break
		} else if reading > 0 {
			asked = time.Now()
		}
	}
	if _, err := root.Lstat(place + "/" + name); err != nil {
		return "", err // it has gone meanwhile
	}
	return "", ErrAlias
}

// Respelled returns the listed name that is the same but for how its accents are written, or fs.ErrNotExist.
func (x *Index) Respelled(root *os.Root, place, name string) (string, error) {
	asked, d := time.Now(), x.lock(place)
	defer d.Unlock()
	if err := x.refresh(root, place, d, asked, true); err != nil {
		return "", err
	}
	for _, listed := range d.like(name) {
		if norm.NFC.String(listed) == norm.NFC.String(name) {
			return listed, nil
		}
	}
	return "", fs.ErrNotExist
}

func (x *Index) lock(place string) *directory {
	x.mu.Lock()
	if x.directories == nil || x.names > mostNames && x.directories[place] == nil {
		x.directories, x.names = map[string]*directory{}, 0
	}
	d := x.directories[place]
	if d == nil {
		d = &directory{}
		x.directories[place], x.names = d, x.names+8 // a directory itself weighs as that many
	}
	x.mu.Unlock()
	d.Lock()
	return d
}

// refresh reads a directory, unless another did so since the question was asked or, byStamp, it shows no change.
func (x *Index) refresh(root *os.Root, place string, d *directory, asked time.Time, byStamp bool) error {
	if d.began.After(asked) {
		return nil
	}
	began := time.Now()
	file, err := disk.OpenIn(root, place+"/.", os.O_RDONLY|syscall.O_NONBLOCK) // which opens nothing but a directory
	if err != nil {
		return err
	}
	defer file.Close()
	stamp, err := disk.StampOf(file)
	if err != nil || byStamp && stamp == d.stamp && began.Sub(d.began) < trustStamp {
		return err
	}
	settled := stamp.Unsettled() == 0
	names, err := file.Readdirnames(-1)
	if err != nil {
		return err
	}
	if after, _ := disk.StampOf(file); after != stamp || !settled {
		stamp = disk.Stamp{}
	}
	slices.Sort(names)
	d.began, d.stamp, d.names, d.folded = began, stamp, names, nil
	x.mu.Lock()
	defer x.mu.Unlock()
	x.names, d.counted = x.names+len(names)-d.counted, len(names)
	return nil
}

func (d *directory) has(name string) bool {
	_, found := slices.BinarySearch(d.names, name)
	return found
}

// like returns the names that fold as one does.
func (d *directory) like(name string) []string {
	if d.folded == nil {
		d.folded = map[string][]string{}
		for _, listed := range d.names {
			if folded := Fold(listed); folded != listed {
				d.folded[folded] = append(d.folded[folded], listed)
			}
		}
	}
	name = Fold(name)
	if d.has(name) {
		return append([]string{name}, d.folded[name]...)
	}
	return d.folded[name]
}
