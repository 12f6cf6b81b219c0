package sealing

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/sealed"
)

const (
	// A slot has a count and a page. isShort is added to the count of a short one.
	slotSize = 8 + sealed.PageSize
	isShort  = 1 << 63
	// A removed friend's pages stay for formerFor, since a friend who has renewed is removed and added again.
	formerFor  = 30 * 24 * time.Hour
	mostFormer = tunnel.MaxPeers
)

// A depot is the folder with the pages that this router keeps for its friends. Each friend has one file, named by
// its label and its key. That loses the key when the friend is removed, so it no longer says whose it was.
//
// A page is written in place of the oldest. A torn one opens for nobody, and has had no receipt.
type depot struct {
	path    string
	present func() error // that the folder around it is the router's
}

// A file is one friend's, from its Ask on.
type file struct {
	name   string
	pages  uint64 // how many it has had
	slots  []int  // the oldest first
	listed bool   // its name is known to outlast a power cut
}

func suffix(friend sealed.Peer) string { return "." + hex.EncodeToString(friend[:8]) }

func (d depot) names() (names []string) {
	entries, _ := os.ReadDir(d.path) // a router that has kept nothing has no folder
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

// answer returns a friend's file, and the answer to its Ask.
func (d depot) answer(friend sealed.Peer, ask sealed.Ask) (*file, [][]byte) {
	label, names := hex.EncodeToString(ask.Label[:]), d.names()
	f := &file{name: label + suffix(friend)}
	at := slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, suffix(friend)) })
	if at < 0 {
		at = slices.Index(names, label)
	}
	if at >= 0 && names[at] != f.name && os.Rename(filepath.Join(d.path, names[at]), filepath.Join(d.path, f.name)) != nil {
		f.name = names[at] // a friend never has two
	}
	var former []sealed.Page
	kept := d.read(f)
	at = slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, hex.EncodeToString(ask.Former[:])) })
	if at >= 0 && ask.Former != (sealed.Label{}) {
		former = d.read(&file{name: names[at]})
	}
	return f, ask.Answer(kept, former)
}

// read returns a file's pages, the oldest first, and learns their slots.
func (d depot) read(f *file) (pages []sealed.Page) {
	opened, err := os.Open(filepath.Join(d.path, f.name))
	if err != nil {
		return nil
	}
	defer opened.Close()
	data, _ := io.ReadAll(io.LimitReader(opened, sealed.Pages*slotSize)) // what cannot be read is lost
	head := func(slot int) uint64 { return binary.BigEndian.Uint64(data[slot*slotSize:]) }
	for slot := range len(data) / slotSize {
		f.slots = append(f.slots, slot)
	}
	slices.SortFunc(f.slots, func(a, b int) int { return cmp.Compare(head(a)&^isShort, head(b)&^isShort) })
	for _, slot := range f.slots {
		size := sealed.PageSize
		if head(slot)&isShort != 0 {
			size = sealed.ShortSize
		}
		if f.pages = head(slot) &^ isShort; f.pages > 0 {
			pages = append(pages, data[slot*slotSize+8:][:size])
		}
	}
	return pages
}

// keep stores some pages durably, each in the place of a file's oldest.
func (d depot) keep(f *file, pages ...sealed.Page) error {
	if _, err := os.Stat(d.path); errors.Is(err, fs.ErrNotExist) {
		if err := d.present(); err != nil {
			return err
		}
		_ = disk.MakeDir(d.path) // or else the file cannot be opened
	}
	opened, err := os.OpenFile(filepath.Join(d.path, f.name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer opened.Close() // after the sync, it has nothing to report
	for _, page := range pages {
		if err := f.write(opened, page); err != nil {
			return err
		}
	}
	if err = opened.Sync(); err == nil && !f.listed {
		err = disk.SyncDir(d.path)
		f.listed = err == nil
	}
	return err
}

func (f *file) write(to io.WriterAt, page sealed.Page) error {
	slot, younger := len(f.slots), f.slots
	if slot == sealed.Pages {
		slot, younger = f.slots[0], f.slots[1:]
	}
	head, content := (f.pages+1)&^isShort, make([]byte, slotSize)
	if len(page) == sealed.ShortSize {
		head |= isShort
	}
	binary.BigEndian.PutUint64(content, head)
	copy(content[8:], page)
	_, err := to.WriteAt(content, int64(slot)*slotSize)
	if err == nil {
		f.pages, f.slots = f.pages+1, slices.Concat(younger, []int{slot})
	}
	return err
}

// sweep unnames the files of those who are no longer friends, and erases those that are due. The next one repeats what fails.
func (d depot) sweep(friends []sealed.Peer, now time.Time) {
	var former []fs.FileInfo
	for _, name := range d.names() {
		if slices.ContainsFunc(friends, func(friend sealed.Peer) bool { return strings.HasSuffix(name, suffix(friend)) }) {
			continue
		}
		label, _, named := strings.Cut(name, ".")
		path := filepath.Join(d.path, label)
		if label == "" {
			continue
		} else if named {
			_, _ = os.Rename(filepath.Join(d.path, name), path), os.Chtimes(path, now, now)
		}
		if info, err := os.Stat(path); err == nil {
			former = append(former, info)
		}
	}
	slices.SortFunc(former, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for i, info := range former {
		if i >= mostFormer || now.Sub(info.ModTime()) > formerFor {
			_ = os.Remove(filepath.Join(d.path, info.Name()))
		}
	}
}
