package history

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/disk"
)

// A large version that was renamed is sealed hollow, since its text lies under the new name. In place of the content it has a need.
// It gets that text when an order takes the version that it needs, so every need leads to a version that has the text or can get it.

// A need names that version by its ID, which shows nothing of the text. It has the head that says that the sealed file has its content.
type need struct {
	id   uint64
	head string
}

const needLayout = "needs %x %s\n"

// afterLabel opens a sealed file, and hands on all that follows its first line.
func afterLabel(path string, use func(io.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	rest := bufio.NewReaderSize(file, longestHead)
	if _, err := rest.ReadSlice('\n'); err != nil {
		return err
	}
	return use(rest)
}

// hollows are what the large sealed versions have in place of their texts, or as those.
// A version is sealed again if a crash has left it in the ledger, so one ID can have several files, of which some have nothing.
type hollows struct {
	needs  map[string]need     // by the sealed file's name
	needed map[uint64][]uint64 // what the files of each version need
	texts  map[uint64]string   // where a file of each version lies that has its text
}

// hollowsOf passes over what release 0.7.0 has sealed.
func hollowsOf(sealed []label) (hollows, error) {
	h := hollows{map[string]need{}, map[uint64][]uint64{}, map[uint64]string{}}
	for _, l := range sealed {
		if !l.known || l.Size <= largestTwin {
			continue
		}
		var start []byte
		if err := afterLabel(l.path, func(rest io.Reader) (err error) {
			start, err = io.ReadAll(io.LimitReader(rest, longestHead))
			return err
		}); err != nil {
			return h, fmt.Errorf("the sealed version %s cannot be read: %w", l.name, cmp.Or(errors.Unwrap(err), err))
		}
		var n need
		if _, other := fmt.Sscanf(string(start), needLayout, &n.id, &n.head); other == nil {
			h.needs[l.name], h.needed[l.id] = n, append(h.needed[l.id], n.id)
		} else if len(start) > 0 {
			h.texts[l.id] = l.path
		}
	}
	return h, nil
}

// find follows the needs from a version to its text, which lies at a place in the copy or in a sealed file. Both are "" if it is lost.
func (h hollows) find(inv inventory, id uint64) (place, sealed string) {
	ids := []uint64{id}
	for i := 0; i < len(ids) && place == "" && sealed == ""; i++ {
		place, sealed = inv.placeOfText(ids[i]), h.texts[ids[i]]
		for _, next := range h.needed[ids[i]] {
			if !slices.Contains(ids, next) {
				ids = append(ids, next)
			}
		}
	}
	return place, sealed
}

// fillHollows gives their texts to the sealed versions that stay, and that need one which goes.
func (b *bin) fillHollows(inv inventory, takes Set) error {
	h, err := hollowsOf(inv.sealed)
	if err != nil {
		return err
	}
	for _, l := range inv.sealed {
		if n, needs := h.needs[l.name]; needs && takes.Has(n.id) && !takes.Has(l.id) {
			place, sealed := h.find(inv, n.id)
			if err := b.fill(l, n.head, place, sealed); err != nil {
				return fmt.Errorf("it cannot keep the text of the sealed version %s apart: %w", l.name, cmp.Or(errors.Unwrap(err), err))
			}
		}
	}
	return nil
}

// fill seals a hollow version anew, with the text that find has found. It does nothing if there is none.
func (b *bin) fill(hollow label, head, place, sealed string) error {
	if place == "" && sealed == "" {
		return nil
	}
	root, err := os.OpenRoot(b.folder)
	if err != nil {
		return err
	}
	defer root.Close()
	content := func(w io.Writer) error {
		if place != "" {
			return b.encryptFile(w, root, place)
		}
		return afterLabel(sealed, func(text io.Reader) error { _, err := io.Copy(w, text); return err })
	}
	_, text, err := readHead(hollow.path)
	name, outside := filepath.Rel(b.folder, hollow.path)
	if err = cmp.Or(err, outside); err == nil {
		err = writeSealed(root, filepath.ToSlash(name), head, text, content)
	}
	return cmp.Or(err, disk.SyncDir(filepath.Dir(hollow.path)))
}

// placeOfText returns where the text of a version lies unsealed, under whichever name, or "".
func (inv inventory) placeOfText(id uint64) string {
	var sum filelist.Sum
	for v := range inv.plain {
		if v.End != mirror.Unseen && idOf(v) == id {
			sum = v.Sum
		}
	}
	for v := range inv.plain {
		if sum != (filelist.Sum{}) && v.Sum == sum && inv.copy.HasFile(v) {
			return v.Place
		}
	}
	return ""
}

func (b *bin) encryptFile(w io.Writer, root *os.Root, place string) error {
	owner, known := b.keeper.Owner()
	if !known {
		return errors.New("the site's claim is not known just now")
	}
	to, err := recipientOf(owner)
	if err != nil {
		return err
	}
	file, err := disk.OpenIn(root, place, os.O_RDONLY|syscall.O_NONBLOCK)
	if err != nil {
		return err
	}
	defer file.Close()
	return encrypt(w, file, to)
}
