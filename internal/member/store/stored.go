package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"lanternwick.org/wick/internal/disk"
)

// CheckVersion refuses a file of a later release, or one with no version.
func CheckVersion(name string, version, newest int) error {
	switch {
	case version > newest:
		return fmt.Errorf("%s has format version %d and this wick reads version %d: upgrade wick", name, version, newest)
	case version < 1:
		return fmt.Errorf("%s is damaged: it names no format version", name)
	}
	return nil
}

// DecodeJSON fills value from a file whose format version is at most newest.
func DecodeJSON(name string, data []byte, value any, newest int) error {
	var header struct{ Version int }
	err := json.Unmarshal(data, &header)
	if err == nil {
		if err := CheckVersion(name, header.Version, newest); err != nil {
			return err
		}
		err = Unmarshal(data, value)
	}
	if err != nil {
		return fmt.Errorf("%s is damaged (%w): put back a copy of it, or start a new directory and use: wick restore", name, err)
	}
	return nil
}

// Unmarshal is json.Unmarshal without its guesses. That reads a null or a misspelt
// field as zero, and zero means no hiding, no friends or no keys.
func Unmarshal(data []byte, value any) error {
	for tokens := json.NewDecoder(bytes.NewReader(data)); ; {
		if token, err := tokens.Token(); err != nil {
			break // Decode says what is wrong, if anything is
		} else if token == nil {
			return fmt.Errorf("line %d has null in place of a value", 1+bytes.Count(data[:tokens.InputOffset()], []byte("\n")))
		}
	}
	return UnmarshalKnown(data, value)
}

// UnmarshalKnown is Unmarshal that lets a null pass.
func UnmarshalKnown(data []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(value)
}

// Dropped reads a field that an earlier release has stored, and that no longer means anything. With omitzero it writes none.
type Dropped struct{}

// UnmarshalJSON implements json.Unmarshaler.
func (*Dropped) UnmarshalJSON([]byte) error { return nil }

// WriteJSON is WriteFile for a value.
func WriteJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "\t")
	if err != nil {
		return err
	}
	return WriteFile(path, append(data, '\n'))
}

// ReadOptional returns nil for a file that does not exist. A file that is only
// out of reach, behind a broken link or in a folder that has gone, is an error.
func ReadOptional(path string) ([]byte, error) {
	data, err := readFile(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return data, err
	}
	if target, notLink := os.Readlink(path); notLink == nil {
		return nil, fmt.Errorf("%s is a link to %s, which is not there now: mount that disk", path, target)
	}
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		return nil, fmt.Errorf("cannot read %s, as its folder has gone: %w", path, err)
	}
	return nil, nil
}

func readFile(path string) ([]byte, error) {
	file, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	return readSettled(file)
}

// readSettled reads and closes a file. It reads the new one if a writer has replaced and wiped this one meanwhile.
func readSettled(file *os.File) ([]byte, error) {
	path := file.Name()
	data, err := io.ReadAll(file)
	read, _ := file.Stat()
	current, _ := os.Stat(path)
	replaced := read != nil && current != nil && !os.SameFile(read, current)
	file.Close()
	if replaced && bytes.IndexByte(data, 0) >= 0 {
		return readFile(path)
	}
	return data, err
}

// A marker is an empty file which says that another has been written, so that its absence is a fault.
func marker(name string) string { return name + ".expected" }

// Load reads a file, and reports whether it has ever been written.
func (d *Dir) Load(name string, value any, newest int) (found bool, _ error) {
	_, unmarked := os.Lstat(d.Path(marker(name))) // first, as it is written last
	data, err := ReadOptional(d.Path(name))
	switch {
	case err != nil:
		return false, err
	case data != nil:
		return true, DecodeJSON(d.Path(name), data, value, newest)
	case unmarked == nil:
		return false, fmt.Errorf("%s is missing: put it back, or delete %s to go on without it", d.Path(name), d.Path(marker(name)))
	}
	return false, nil
}

// Save writes a file for Load. It needs the writers' lock.
func (d *Dir) Save(name string, value any) error {
	err := d.ReplaceJSON(name, value)
	if err == nil {
		d.expect(name)
	}
	return err
}

// Used reports whether a state or keys have ever been written here.
func (d *Dir) Used() bool {
	return slices.ContainsFunc([]string{StateFile, KeysFile, marker(StateFile), marker(KeysFile)}, func(name string) bool {
		_, err := os.Lstat(d.Path(name))
		return err == nil
	})
}

// expect marks those of the files that exist.
func (d *Dir) expect(names ...string) {
	for _, name := range names {
		if _, err := os.Lstat(d.Path(name)); err == nil {
			_ = os.WriteFile(d.Path(marker(name)), nil, 0o600) // the next writer tries again
		}
	}
}
