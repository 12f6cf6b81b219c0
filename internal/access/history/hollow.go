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

// needOf returns the zero need for a version that has its content, or was sealed by release 0.7.0.
func needOf(l label) (n need, _ error) {
	if !l.known || l.Size <= largestTwin {
		return n, nil
	}
	err := afterLabel(l.path, func(rest io.Reader) error {
		line, err := io.ReadAll(io.LimitReader(rest, longestHead))
		if _, other := fmt.Sscanf(string(line), needLayout, &n.id, &n.head); other != nil {
			n = need{}
		}
		return err
	})
	return n, err
}

// fillHollows gives their texts to the sealed versions that stay, and that need one which goes.
func (b *bin) fillHollows(inv inventory, takes Set) error {
	needs := map[uint64]need{}
	for _, l := range inv.sealed {
		n, err := needOf(l)
		if err != nil {
			return fmt.Errorf("the sealed version %s cannot be read: %w", l.name, cmp.Or(errors.Unwrap(err), err))
		} else if n.id != 0 {
			needs[l.id] = n
		}
	}
	for _, l := range inv.sealed {
		if n := needs[l.id]; n.id != 0 && takes.Has(n.id) && !takes.Has(l.id) {
			giver := n.id
			for range needs { // which bounds a chain of renames
				giver = cmp.Or(needs[giver].id, giver)
			}
			if err := b.fill(inv, l, n.head, giver); err != nil {
				return fmt.Errorf("it cannot keep the text of the sealed version %s apart: %w", l.name, cmp.Or(errors.Unwrap(err), err))
			}
		}
	}
	return nil
}

// fill seals a hollow version anew, with another's text. It does nothing if the copy has lost that already.
func (b *bin) fill(inv inventory, hollow label, head string, giver uint64) error {
	root, err := os.OpenRoot(b.folder)
	if err != nil {
		return err
	}
	defer root.Close()
	var content func(io.Writer) error
	if place := inv.placeOfText(giver); place != "" {
		content = func(w io.Writer) error { return b.encryptFile(w, root, place) }
	} else if at := slices.IndexFunc(inv.sealed, func(l label) bool { return l.id == giver }); at >= 0 {
		content = func(w io.Writer) error {
			return afterLabel(inv.sealed[at].path, func(sealed io.Reader) error { _, err := io.Copy(w, sealed); return err })
		}
	} else {
		return nil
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
