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
	"lanternwick.org/wick/internal/member/sealed"
)

const (
	slotSize = 8 + sealed.PageSize
	// A removed friend's pages stay for formerFor, since a friend who has renewed is removed and added again.
	formerFor  = 30 * 24 * time.Hour
	mostFormer = tunnel.MaxPeers
)

// A depot is the folder with the pages that this router keeps for its friends. Each friend has one file, named by
// its label and its key. That loses the key when the friend is removed, so it no longer says whose it was.
//
// A page is written in place and not synced: nobody waits for it, a torn one opens for nobody, and the friend sends it again.
type depot struct {
	path    string
	present func() error // that the folder around it is the router's
}

// A file is one friend's, from its Ask on.
type file struct {
	name  string
	pages uint64 // how many it has had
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
	var kept, former []sealed.Page
	kept, f.pages = d.read(f.name)
	at = slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, hex.EncodeToString(ask.Former[:])) })
	if at >= 0 && ask.Former != (sealed.Label{}) {
		former, _ = d.read(names[at])
	}
	return f, ask.Answer(kept, former)
}

// read returns a file's pages, the oldest first, and the highest count among them.
func (d depot) read(name string) (pages []sealed.Page, count uint64) {
	opened, err := os.Open(filepath.Join(d.path, name))
	if err != nil {
		return nil, 0
	}
	defer opened.Close()
	data, _ := io.ReadAll(io.LimitReader(opened, sealed.Pages*slotSize)) // what cannot be read is lost
	number := binary.BigEndian.Uint64
	slots := slices.Collect(slices.Chunk(data[:len(data)-len(data)%slotSize], slotSize))
	slices.SortFunc(slots, func(a, b []byte) int { return cmp.Compare(number(a), number(b)) })
	for _, slot := range slots {
		count = number(slot)
		if count > 0 {
			pages = append(pages, sealed.Page(slot[8:]))
		}
	}
	return pages, count
}

// keep puts a page in the place of a file's oldest.
func (d depot) keep(f *file, page *sealed.Page) error {
	if _, err := os.Stat(d.path); errors.Is(err, fs.ErrNotExist) {
		if err := d.present(); err != nil {
			return err
		}
		_ = os.Mkdir(d.path, 0o700) // or else the file cannot be opened
	}
	opened, err := os.OpenFile(filepath.Join(d.path, f.name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = opened.WriteAt(append(binary.BigEndian.AppendUint64(nil, f.pages+1), page[:]...), int64(f.pages%sealed.Pages)*slotSize)
	if err == nil {
		f.pages++
	}
	return errors.Join(err, opened.Close())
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
