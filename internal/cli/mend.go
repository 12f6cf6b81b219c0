package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/access/mirror"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
)

// mendedBy returns the service by which a block publishes a folder, if it does. It fails if that is only on other ports.
func mendedBy(b *home.Block, port home.Port, path string) (_ *home.Service, err error) {
	for _, s := range b.Services {
		if s.Folder == "" || !sameFolder(s.Folder, path) {
			continue
		} else if s.At() == port {
			return &s, nil
		}
		err = fmt.Errorf("%s is published at another port or address of %s, and would get the wrong files: give the link as %sLINK:%d", path, b.Name, claim.HostLabel(s.Host), s.Port)
	}
	return nil, err
}

// A mending is where a published folder is not as its site is.
type mending struct {
	files, deleted, unknown []filelist.Entry
	had                     map[string][]uint64
}

func (m mending) outdated(e filelist.Entry) bool {
	short, _ := edition.Content{Kind: edition.File, Size: e.Size, Sum: e.Sum}.Short()
	return slices.Contains(m.had[filelist.Escape(e.Name)], uint64(short))
}

func (m mending) size() int { return len(m.files) + len(m.deleted) + len(m.unknown) }

func entryName(e filelist.Entry) string { return e.Name }

func (a *app) askMending(ctx context.Context, service home.Service, within string) (mending, error) {
	asked, err := a.router().Mending(ctx, service.Folder)
	within = strings.Trim(within, "/")
	read := func(lines []string) (entries []filelist.Entry) {
		for _, line := range lines {
			if e, err := filelist.ParseEntry(line); err == nil && (within == "" || strings.HasPrefix(e.Name+"/", within+"/")) {
				entries = append(entries, e)
			}
		}
		return entries
	}
	return mending{read(asked.Files), read(asked.Deleted), read(asked.Unknown), asked.Had}, err
}

// mend is "wick mirror" into the folder that publishes the site. It fetches from the followers what that folder has lost.
func (a *app) mend(ctx context.Context, b *home.Block, service home.Service, m *mirror.Mirror, typed string) error {
	k, unreachable := a.findKeepers(ctx, service.Folder) // first, since it waits for them to bring what they know
	if unreachable == nil {
		unreachable = k.checkReach(len(k.Present))
	}
	within := m.Within
	todo, err := a.askMending(ctx, service, within)
	if err != nil {
		return err
	} else if len(todo.files) > 0 && unreachable != nil {
		return unreachable
	}
	var result mirror.Result
	if len(todo.files) > 0 || m.Delete && len(todo.deleted) > 0 {
		m.Folder = service.Top()
		wanted := mirror.Mending{Files: todo.files, Deleted: collect(todo.deleted, entryName), Outdated: todo.outdated}
		if m.Older {
			wanted.Outdated = nil
		}
		hide := a.showProgress(m.Progress)
		result, err = m.Mend(ctx, collect(k.Present, func(name string) mirror.Source { return a.keeperAt(service.Folder, name) }), wanted)
		hide()
		a.tellOfCopy(&m.Copy, result)
		if ctx.Err() != nil || err != nil {
			return a.mirrorFailure(ctx, err, result)
		}
		todo, err = a.askMending(ctx, service, within)
		if err != nil {
			return err
		}
		_, _ = a.router().Keepers(ctx, b.Address.Host()) // waits until they too serve what is mended
	}
	for _, left := range []struct {
		entries []filelist.Entry
		heading string
	}{
		{todo.deleted, "The site has deleted these, and does not serve them. --delete moves them to the bin, and \"wick confirm\" publishes them again:"},
		{todo.unknown, "No version of these is known to be the latest, so they are not served. \"wick history\" lists their versions, and \"wick confirm\" publishes the folder's:"},
		{todo.files, "These are still not served from the folder. \"wick status\" says why:"},
	} {
		if len(left.entries) > 0 {
			a.sayf("%s", left.heading)
		}
		for _, name := range slices.Sorted(slices.Values(collect(left.entries, entryName))) {
			a.sayf("  %s", printable(name))
		}
	}
	if unreachable != nil && len(k.Absent) > 0 { // an old disk cannot tell what it lacks
		return unreachable
	}
	a.tellOfAbsent(&k)
	a.printf("%s is %s. Fetched %s (%s).", printable(typed), either(todo.size() == 0, "up to date", "complete, but for the names above"), plural(result.Fetched, "file"), folder.Size(result.Received))
	return nil
}
