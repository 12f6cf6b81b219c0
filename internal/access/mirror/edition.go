package mirror

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

// A copy keeps the list that it last followed, and that list's edition. Holders whose files are older refuse it.

// ErrOlder is the error for a holder whose files are older than the copy's.
var ErrOlder = errors.New("the holder that answers has older files than this copy")

// ErrUnordered is the error for a holder that would replace or remove files, and cannot show that its own are newer.
var ErrUnordered = errors.New("the router that answers is not the one that this copy has followed, and its files may be older")

var errCatchingUp = errors.New("the holder that answers is catching up")

// isBehind reports whether another holder may do, or this one later.
func isBehind(err error) bool { return errors.Is(err, ErrOlder) || errors.Is(err, errCatchingUp) }

// Edition returns the latest from which the copy has any file, or "".
func (m *Mirror) Edition() string {
	if edition := m.edition.Load(); edition != nil {
		return *edition
	}
	edition := m.readKept(nil)
	if edition != "" || m.Check() == nil { // or else its disk may yet be mounted
		m.edition.CompareAndSwap(nil, &edition)
	}
	return edition
}

// readKept returns the stored edition, and fills in its list unless that is nil. A damaged file has none.
func (m *Mirror) readKept(list *listing) (edition string) {
	file, err := os.Open(filepath.Join(m.Folder, m.own(listFile)))
	if err != nil {
		return ""
	}
	defer file.Close()
	lines := bufio.NewReader(file)
	heading, _ := lines.ReadString('\n')
	edition, _ = lines.ReadString('\n')
	if edition = strings.TrimSpace(edition); heading != m.heading() || !filelist.IsEdition(edition) {
		return ""
	}
	if list != nil {
		if list.all, err = filelist.Read(lines); err != nil {
			return ""
		}
	}
	return edition
}

// kept returns the list that the copy last followed, or nil.
func (m *Mirror) kept() *listing {
	list := &listing{}
	if list.edition = m.readKept(list); list.edition == "" || list.narrow(m.Within) != nil {
		return nil
	}
	return list
}

// onlyAdds returns nil if a list has each file that the copy has of its kept one, and so cannot set it back.
func (m *Mirror) onlyAdds(list *listing) (err error) {
	for _, e := range cmp.Or(m.kept(), &listing{}).entries {
		switch had, now := m.versions(e.Name)[0], list.find(e.Name); {
		case had.Name == "" || e.IsFolder() || now == had.Entry:
		case now.Name != "" && now.Pending() && now.Size == had.Size:
			err = errCatchingUp
		default:
			return ErrUnordered
		}
	}
	return err
}

// adopt makes the pass's list the kept one. That must be on the disk before any file is changed by it.
func (p *pass) adopt() error {
	if p.list.edition == "" && p.Older && p.Edition() != "" { // the member has chosen a holder that numbers nothing
		err := disk.Remove(filepath.Join(p.Folder, ownFolder), filepath.Base(p.own(listFile)))
		if err == nil {
			p.edition.Store(new(""))
		}
		return err
	}
	if p.list.edition == "" || p.list.edition == p.Edition() {
		return nil
	}
	err := replace(p.root, p.own(listFile), bytes.NewBuffer(filelist.Append([]byte(p.heading()+p.list.edition+"\n"), p.list.all)))
	if err == nil {
		err = disk.SyncDir(filepath.Join(p.Folder, ownFolder))
	}
	if err == nil {
		p.edition.Store(&p.list.edition)
	}
	return err
}

// Intact reports whether each file that has come from the site is as it came, or has been dropped by the site.
func (m *Mirror) Intact() bool {
	root, err := os.OpenRoot(m.Folder)
	if err != nil {
		return false
	}
	defer root.Close()
	m.versions("") // which reads the record
	p, list := &pass{Mirror: m, root: root}, m.kept()
	if list != nil && slices.ContainsFunc(list.entries, func(e filelist.Entry) bool {
		if e.IsFolder() || m.Came(e.Name) {
			return false
		}
		_, err := p.stampAt(e.Name)
		return err == nil // the record has lost it
	}) {
		return false
	}
	return m.Recorded() && !slices.ContainsFunc(m.record.all(), func(c copied) bool {
		if c.IsFolder() || list != nil && list.find(c.Name).Name == "" {
			return false
		}
		stamp, err := p.stampAt(c.Name)
		return err != nil || checksum(stamp) != c.stamp
	})
}
