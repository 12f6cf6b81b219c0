package store

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/disk"
)

// The reserve is a few spare files of random bytes, so that a member can take access away on a full disk. A command
// writes over a spare and renames it, which needs no new room. Room that it freed first could go to whatever has
// filled the disk. A file that withdrawals change therefore frees none: it keeps the spare's length, and its
// old version becomes a spare in turn. The others use spares up, but not the last ones. On Btrfs, spares are marked to be written in place.
const (
	spares, lastSpares = 4, 2
	// spareSlack is what a spare has beyond a quarter more than the largest file.
	spareSlack = 8 << 10
)

// sparesFor returns the paths of the spares that a file can be written in. One that is a link has its own, beside its target.
func (d *Dir) sparesFor(name string) (paths []string) {
	stem := d.Path("reserve")
	if target, err := behindLink(d.Path(name)); err != nil {
		return nil
	} else if target != d.Path(name) {
		stem = target + ".reserve"
	}
	for i := range spares {
		paths = append(paths, fmt.Sprintf("%s.%d", stem, i+1))
	}
	return paths
}

// ReplaceJSON is Replace for a value.
func (d *Dir) ReplaceJSON(name string, value any) error {
	data, err := json.MarshalIndent(value, "", "\t")
	if err != nil {
		return err
	}
	return d.Replace(name, append(data, '\n'))
}

// Replace is WriteFile for one of the member's files, which falls back on the reserve. It needs the writers' lock.
func (d *Dir) Replace(name string, data []byte) error {
	err := WriteFile(d.Path(name), data)
	if !disk.Full(err) || errors.Is(err, errNotDurable) || d.router {
		return err
	}
	if err := d.writeInSpare(name, data); err == nil || errors.Is(err, errNotDurable) {
		return err
	}
	// A disk that copies on writing needs new room all the same, and now has the spare's.
	return WriteFile(d.Path(name), data)
}

// recycled reports whether a file trades places with spares. The settings are for editing, and keys are wiped where they lie.
func recycled(name string) bool { return name == StateFile || name == AllowedFile }

// writeInSpare writes a file in the largest spare. If that fails, the spare is gone.
func (d *Dir) writeInSpare(name string, data []byte) error {
	var largest os.FileInfo
	spare, left := "", 0
	for _, path := range d.sparesFor(name) {
		if info, err := os.Lstat(path); err == nil && ownSpare(info) && info.Size() > 0 {
			left++
			if largest == nil || info.Size() >= largest.Size() {
				spare, largest = path, info
			}
		}
	}
	if left == 0 || left <= lastSpares && !recycled(name) {
		return errors.New("the reserve is used up")
	}
	path, err := behindLink(d.Path(name))
	if err != nil {
		return err
	}
	// Under these names the next writer wipes them, should we be killed.
	temporary := filepath.Join(filepath.Dir(path), strings.TrimSuffix(temporaryPattern(path), "*"))
	old := temporary + "-old"
	if err := disk.Rename(spare, temporary); err != nil {
		return errors.Join(err, os.Remove(spare))
	}
	file, err := os.OpenFile(temporary, os.O_WRONLY, 0)
	if err != nil {
		return errors.Join(err, os.Remove(temporary))
	}
	_ = file.Chmod(0o600) // a copy may have widened it; a memory stick has no modes
	if !recycled(name) || os.Link(path, old) != nil {
		return writeThrough(file, path, data, disk.Rename)
	}
	padding := bytes.Repeat([]byte(" "), max(0, int(largest.Size())-len(data)))
	// Only once the new version is durable may the old one be written over.
	if err = writeThrough(file, path, slices.Concat(data, padding), disk.Rename); err != nil || makeSpare(old, spare) != nil {
		_ = os.Remove(old) // the next writer tries again
	}
	return err
}

// makeSpare turns an old version of a file into a spare that tells nothing of it.
func makeSpare(old, spare string) error {
	info, err := os.Lstat(old)
	if err != nil || !ownSpare(info) || disk.CopiesOnWriting(old) {
		return errors.New("the old version is not this directory's alone, or cannot be written over")
	}
	file, err := os.OpenFile(old, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, info.Size())) // a reader who finds zeros reads the new version
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return disk.Rename(old, spare)
}

// ownSpare reports whether what is written to a spare stays in this directory.
func ownSpare(info os.FileInfo) bool { return info.Mode().IsRegular() && !shared(info) }

// Reserve sets room aside for commands, if it is lacking.
func (d *Dir) Reserve() error {
	if short, _ := d.shortSpares(); len(short) == 0 {
		return nil
	}
	unlock, err := d.Lock()
	if err != nil {
		return err
	}
	defer unlock()
	return d.fillReserve()
}

// shortSpares returns the spares that could not take the member's largest file after a change, and the size to give them.
func (d *Dir) shortSpares() (short []string, size int64) {
	if _, err := os.Stat(d.Path(StateFile)); err != nil {
		return nil, 0 // there is nothing to take back
	}
	for _, name := range []string{ConfigFile, StateFile, KeysFile, AllowedFile} {
		size = max(size, d.unpadded(name)*5/4+spareSlack)
	}
	for _, path := range slices.Concat(d.sparesFor(StateFile), d.sparesFor(AllowedFile)) {
		if info, err := os.Lstat(path); (err != nil || !ownSpare(info) || info.Size() < size || disk.CopiesOnWriting(path)) && !slices.Contains(short, path) {
			short = append(short, path)
		}
	}
	return short, size * 5 / 4 // so that they seldom grow
}

// unpadded returns a file's size without the rest of the spare that it was written in, or 0 if it cannot be read.
func (d *Dir) unpadded(name string) int64 {
	if recycled(name) {
		data, _ := readFile(d.Path(name))
		return int64(len(bytes.TrimRight(data, " ")))
	}
	info, err := os.Stat(d.Path(name))
	if err != nil {
		return 0
	}
	return info.Size()
}

// fillReserve needs the writers' lock. It keeps whatever room it gets.
func (d *Dir) fillReserve() error {
	short, size := d.shortSpares()
	var errs []error
	for _, path := range short {
		errs = append(errs, extendSpare(path, size)) // the next may be on another disk
	}
	return errors.Join(errs...)
}

func extendSpare(path string, size int64) error {
	info, err := os.Lstat(path)
	switch {
	case err != nil || !ownSpare(info):
		return createSpare(path, size)
	case disk.CopiesOnWriting(path): // as one of release 0.7.0, which is better than none
		next := path + ".new"
		if err := createSpare(next, size); err != nil {
			return errors.Join(err, os.Remove(next))
		}
		return disk.Rename(next, path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	return fillSpare(file, size-info.Size())
}

func createSpare(path string, size int64) error {
	_ = os.Remove(path) // if it stays, opening fails
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	disk.WriteInPlace(file)
	return fillSpare(file, size)
}

func fillSpare(file *os.File, more int64) error {
	_, err := io.CopyN(file, rand.Reader, more) // zeros take no room on a disk that compresses
	return errors.Join(err, file.Close())
}
