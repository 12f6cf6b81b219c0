package homepage

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"net/url"
	"path/filepath"
	"strings"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/access/inbox"
	"lanternwick.org/wick/internal/access/metadata"
	"lanternwick.org/wick/internal/access/outbox"
	"lanternwick.org/wick/internal/member/act"
	"lanternwick.org/wick/internal/member/home"
)

// mostFiles are listed of an inbox, and of what a folder holds back.
const mostFiles = 200

type site struct {
	*home.Block
	Condition string
	Healthy   bool
	HeldBack  []heldFile
	Beyond    int
}

type heldFile struct {
	Name, Path, Folder string
	Traces             metadata.Traces
}

// Sites returns those that the member publishes.
func (v *view) Sites() (sites []site) {
	for _, status := range v.Report.Blocks {
		b := v.Report.State.Block(status.Name)
		if b == nil {
			continue
		}
		s := site{Block: b, Condition: doctor.Condition(status, v.Report.Running), Healthy: doctor.Healthy(status)}
		for _, service := range b.Services {
			if service.Folder != "" && heldBackIn(status) > 0 {
				s.HeldBack = append(s.HeldBack, v.member.heldFiles(service)...)
			}
		}
		s.HeldBack, s.Beyond = firstFiles(s.HeldBack)
		sites = append(sites, s)
	}
	return sites
}

func (m Member) heldFiles(service home.Service) (files []heldFile) {
	for _, file := range m.HeldBack(service) {
		path := service.Folder
		if !service.OneFile {
			path = filepath.Join(path, file.Name)
		}
		files = append(files, heldFile{file.Name, path, service.Folder, file.Traces})
	}
	return files
}

// checkShown keeps a page that was loaded before an edit from releasing more than it shows.
func checkShown(ctx context.Context, m Member, form url.Values) error {
	for _, service := range m.Examine(ctx).State.Folders() {
		if !form.Has("shown") || !strings.HasPrefix(form.Get("path"), service.Folder) {
			continue
		}
		for _, file := range m.heldFiles(service) {
			if file.Path == form.Get("path") && file.Traces.String() != form.Get("shown") {
				return fmt.Errorf("%s has changed, and now names %s, so it is still held back", file.Name, file.Traces)
			}
		}
	}
	return nil
}

func firstFiles[T any](files []T) (_ []T, beyond int) {
	beyond = max(len(files)-mostFiles, 0)
	return files[:len(files)-beyond], beyond
}

func heldBackIn(blocks ...control.Block) (count int) {
	for _, b := range blocks {
		for _, service := range b.Services {
			count += service.HeldBack.Count
		}
	}
	return count
}

// HeldBack counts the files of all sites.
func (v *view) HeldBack() int { return heldBackIn(v.Report.Blocks...) }

type tray struct {
	act.Inbox
	Received []fs.FileInfo
	Beyond   int
	Err      error
}

// Inboxes opens none of their files.
func (v *view) Inboxes() (trays []tray) {
	for _, in := range act.Inboxes(v.Report.State) {
		files, err := in.Files()
		files, beyond := firstFiles(files)
		trays = append(trays, tray{in, files, beyond, err})
	}
	return trays
}

type sent struct {
	Entries []outbox.Entry
	Err     error
}

// Outbox returns what the member has sent lately.
func (v *view) Outbox() sent {
	entries, err := outbox.In(inbox.Machine, v.member.Dir.Path("")).List()
	return sent{entries, err}
}

type friend struct {
	home.Friend
	Tunnel     control.Friend
	CheckWords string
}

// Friends returns all, paused ones too.
func (v *view) Friends() (friends []friend) {
	for _, f := range v.Report.State.Friends {
		status := first(v.Report.Friends, func(status control.Friend) bool { return status.Name == f.Name })
		friends = append(friends, friend{f, *cmp.Or(status, &control.Friend{}), act.CheckWords(v.member.Dir, f.Key)})
	}
	return friends
}

// Unconfirmed counts the friends whose check words have yet to be compared.
func (v *view) Unconfirmed() (count int) {
	for _, f := range v.Report.State.Friends {
		if f.Unconfirmed {
			count++
		}
	}
	return count
}
