package act

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// An Inbox is one of the member's own.
type Inbox struct{ Site, Folder, Host string }

// Inboxes returns those for which the router receives.
func Inboxes(s *home.State) (inboxes []Inbox) {
	for i := range s.Blocks {
		b := &s.Blocks[i]
		if service, ok := b.Inbox(); ok && b.Standing == home.Held {
			inboxes = append(inboxes, Inbox{b.Name, string(service.Inbox.Folder), b.Host()})
		}
	}
	return inboxes
}

// Files returns what lies in the inbox, newest first. It opens none.
func (i Inbox) Files() (files []fs.FileInfo, _ error) {
	entries, err := os.ReadDir(i.Folder)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && disk.IsFile(info) && !strings.HasPrefix(info.Name(), ".") {
			files = append(files, info)
		}
	}
	slices.SortStableFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	return files, err
}

// openInbox gives a block the keys that an inbox needs, unless that would take a site's place.
func openInbox(owner home.Owner, b *home.Block, inbox home.Service) error {
	if err := cmp.Or(owner.State.CheckFirst(b), b.CheckCollects()); err != nil {
		return err
	}
	if slices.ContainsFunc(b.AllServices(), func(s home.Service) bool { return s.SamePort(inbox) && !s.IsInbox() }) {
		return fmt.Errorf("%s is a site, and an inbox would take its place: choose another name, or first run \"wick unpublish %s\"", b.Name, naming.Quote(b.Name))
	}
	if b.InboxKeys != (home.InboxKeys{}) {
		return nil
	}
	key, err := owner.Key(b.Name)
	if err == nil {
		b.InboxKeys = key.InboxKeys()
	}
	return err
}
