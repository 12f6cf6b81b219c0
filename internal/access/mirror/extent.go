package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"

	"lanternwick.org/wick/internal/disk"
)

// A day's file in the ledger only grows, unless it is rewritten on purpose. A note beside it has a size that the file has had
// durably, so a shorter one has been cut, as by a damaged disk or half a backup. All that is here runs with ledger.writing held.

// An extent is that note. One that is missing or stale only lets a cut pass.
type extent struct {
	size int64
	cuts int // that have been noticed
}

// extentLayout has a fixed length, so that a note is overwritten in place and needs no further room.
const extentLayout = "%020d %010d\n"

func extentFile(day string) string { return historyFolder + "/size-" + path.Base(day) }

// extentOf returns the note for a day's file, and whether that has been cut since. The result then counts that cut.
func extentOf(root *os.Root, day string) (e extent, cut bool) {
	text, _ := root.ReadFile(extentFile(day)) // see extent
	if _, err := fmt.Sscanf(string(text), extentLayout, &e.size, &e.cuts); err != nil {
		return extent{}, false
	}
	info, err := root.Stat(day)
	if errors.Is(err, fs.ErrNotExist) && e.size > 0 {
		return extent{0, e.cuts + 1}, true
	} else if err == nil && info.Size() < e.size {
		return extent{info.Size(), e.cuts + 1}, true
	}
	return e, false
}

func (e extent) note(root *os.Root, day string) error {
	file, err := disk.OpenIn(root, extentFile(day), os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, extentLayout, e.size, e.cuts)
	return errors.Join(err, file.Close())
}

func (e extent) noteDurably(root *os.Root, day string) error {
	return cmp.Or(e.note(root, day), syncFile(root, extentFile(day)))
}

// addToDay adds lines to a day's file. It first notes a cut, which they would hide.
func addToDay(root *os.Root, day, lines string) error {
	if e, cut := extentOf(root, day); cut {
		if err := e.noteDurably(root, day); err != nil {
			return err
		}
	}
	return appendTo(root, day, lines)
}

// syncDay makes a day's file durable, and then notes its size.
func syncDay(root *os.Root, day string) error {
	if err := syncFile(root, day); err != nil {
		return err
	}
	if info, err := root.Stat(day); err == nil {
		e, _ := extentOf(root, day)
		e.size = info.Size()
		_ = e.note(root, day) // see extent
	}
	return nil
}

// shrinkDay has a day's file rewritten without that counting as a cut.
func shrinkDay(root *os.Root, day string, rewrite func() error) error {
	if e, _ := extentOf(root, day); e != (extent{}) && (extent{0, e.cuts}).noteDurably(root, day) != nil {
		if err := root.Remove(extentFile(day)); err != nil { // which a full disk allows
			return err
		}
	}
	if err := rewrite(); err != nil {
		return err
	}
	return syncDay(root, day)
}
