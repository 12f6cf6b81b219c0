package history

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/disk"
)

// A follower that joins again with another folder leaves its copy behind, which is then its member's and gets no order.
// The new folder names it, so that no receipt says that nothing stays.

// LeftFile lies at the top of a follower's folder. It has the path of each folder that the follower had before, with a zero byte after it.
const LeftFile = ".wick-left"

// Left is the Reason for a copy in such a folder.
const Left Reason = "left"

// LeftCopies returns the folders that a follower has left for this one, and that still have a copy of the site.
func LeftCopies(site, folder string) (left []string) {
	text, _ := os.ReadFile(filepath.Join(folder, LeftFile)) // most have none
	for path := range bytes.SplitSeq(text, []byte{0}) {
		if former := string(path); former != "" && former != folder && (&mirror.Copy{Folder: former, Site: site}).HasRecord() {
			left = append(left, former)
		}
	}
	return left
}

// NoteLeft records that a follower is leaving one folder for another, if a copy of the site stays behind.
func NoteLeft(site, former, folder string) error {
	var text []byte
	all := slices.Concat(LeftCopies(site, folder), LeftCopies(site, former))
	if (&mirror.Copy{Folder: former, Site: site}).HasRecord() {
		all = append(all, former)
	}
	for _, path := range slices.Compact(slices.Sorted(slices.Values(all))) {
		text = append(append(text, path...), 0)
	}
	if text == nil {
		return nil
	}
	file, err := os.OpenFile(filepath.Join(folder, LeftFile), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Sync(), file.Close(), disk.SyncDir(folder))
}

// noteLeft adds those copies to a receipt. Another router is not told where they lie.
func (b *binding) noteLeft(site, folder string) {
	for _, former := range LeftCopies(site, folder) {
		if !b.own {
			former = ""
		}
		b.stay(Left, former, "")
	}
}
