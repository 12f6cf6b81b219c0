package home

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"lanternwick.org/wick/internal/disk"
)

// The reserve is a few spare files of random bytes, so that a member can take access away on a full disk. A command
// writes over a spare and renames it, which needs no new room. Room that it freed first could go to whatever has
// filled the disk. Each change frees about as much as it used, and the other spares are for when that is lost.
const (
	spares = 4
	// spareSlack is what a spare has beyond a quarter more than the largest file.
	spareSlack = 8 << 10
)

func (d *Dir) spare(i int) string { return d.Path(fmt.Sprintf("reserve.%d", i+1)) }

// writeJSON is writeFile for a value.
func (d *Dir) writeJSON(name string, value any) error {
	data, err := json.MarshalIndent(value, "", "\t")
	if err != nil {
		return err
	}
	return d.writeFile(name, append(data, '\n'))
}

// writeFile is WriteFile for one of the member's files, which falls back on the reserve. It needs the writers' lock.
func (d *Dir) writeFile(name string, data []byte) error {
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

// writeInSpare uses up the largest spare, whether or not it succeeds.
func (d *Dir) writeInSpare(name string, data []byte) error {
	var largest os.FileInfo
	for i := range spares {
		if info, err := os.Lstat(d.spare(i)); err == nil && ownSpare(info) && (largest == nil || info.Size() >= largest.Size()) {
			largest = info
		}
	}
	if largest == nil {
		return errors.New("the reserve is used up")
	}
	path, err := behindLink(d.Path(name))
	if err != nil {
		return err
	}
	// Under this name the next writer wipes it, should we be killed.
	temporary := filepath.Join(filepath.Dir(path), strings.TrimSuffix(temporaryPattern(path), "*"))
	if err := os.Rename(d.Path(largest.Name()), temporary); err != nil {
		return errors.Join(err, os.Remove(d.Path(largest.Name())))
	}
	file, err := os.OpenFile(temporary, os.O_WRONLY, 0)
	if err != nil {
		return errors.Join(err, os.Remove(temporary))
	}
	_ = file.Chmod(0o600) // a copy may have widened it; a memory stick has no modes
	return writeThrough(file, path, data, os.Rename)
}

// ownSpare reports whether what is written to a spare stays in this directory.
func ownSpare(info os.FileInfo) bool { return info.Mode().IsRegular() && !shared(info) }

// Reserve sets room aside for commands, if it is lacking.
func (d *Dir) Reserve() error {
	if short, _ := d.shortSpares(); len(short) == 0 {
		return nil
	}
	unlock, err := d.lock()
	if err != nil {
		return err
	}
	defer unlock()
	return d.fillReserve()
}

// shortSpares returns the spares that could not take the member's largest file after a change, and the size to give them.
func (d *Dir) shortSpares() (short []string, size int64) {
	if _, err := os.Stat(d.Path(stateFile)); err != nil {
		return nil, 0 // there is nothing to take back
	}
	for _, name := range []string{configFile, stateFile, keysFile, allowedFile} {
		if info, err := os.Stat(d.Path(name)); err == nil {
			size = max(size, info.Size()*5/4+spareSlack)
		}
	}
	for i := range spares {
		if info, err := os.Lstat(d.spare(i)); err != nil || !ownSpare(info) || info.Size() < size {
			short = append(short, d.spare(i))
		}
	}
	return short, size * 5 / 4 // so that they seldom grow
}

// fillReserve needs the writers' lock. It keeps whatever room it gets.
func (d *Dir) fillReserve() error {
	short, size := d.shortSpares()
	for _, path := range short {
		if err := extendSpare(path, size); err != nil {
			return err
		}
	}
	return nil
}

func extendSpare(path string, size int64) error {
	flags := os.O_WRONLY | os.O_APPEND
	if info, err := os.Lstat(path); err == nil && ownSpare(info) {
		size -= info.Size()
	} else {
		_ = os.Remove(path) // if it stays, opening fails
		flags |= os.O_CREATE | os.O_EXCL
	}
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, rand.Reader, size) // zeros take no room on a disk that compresses
	return errors.Join(err, file.Close())
}
