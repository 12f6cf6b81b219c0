package holders

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
)

// A follower shows the state of a file from before a change while the new bytes are on their way, until the change is firm. It cannot time that
// itself, since a stalled meeting looks just like a failed first holder. So the first holder says which changes are firm, and counts a follower
// as having missed a change until that says the same. See journal/firm-changes.md.

const (
	// firmAfter is when a change becomes firm, unless a follower has its bytes before.
	firmAfter = 9 * time.Second
	// lateAfter is when a signpost is due for a follower that has not said so. That leaves time to post it within longestLag.
	lateAfter = longestLag - 2*time.Second
)

// A version is one content of one file. The zero sum stands for no file.
type version struct {
	path edition.Path
	sum  edition.Sum
	size int64
}

// awaitFolderOrFollowers lets a first holder that returns without any of its folders count as away for a little longer.
// It has nothing to give in place of what followers show, so to end that before they have come would only take files down.
func (s *Site) awaitFolderOrFollowers(p *period) {
	for p.Err() == nil && time.Since(p.began) < longestRelay && len(p.missing(s.followers(s.view()))) > 0 {
		all := slices.Collect(maps.Values(s.Files(s.Block)))
		if len(all) == 0 || slices.ContainsFunc(all, func(f Files) bool { return !isAway(f) }) {
			return
		}
		pause(p, signpostEvery, nil)
	}
}

// keepDated has a first holder's changes become firm, and then late. Those from before its absence are late once followers have had time to come.
func (s *Site) keepDated(p *period) {
	var dated edition.Vector
	age := lateAfter - startWait
	s.onNews(p, func() {
		if changes := s.view().vector(); !dated.Covers(changes...) {
			time.AfterFunc(firmAfter-age, func() {
				p.note(func() { p.firm = p.firm.With(changes...) })
				s.Notify()
			})
			time.AfterFunc(lateAfter-age, func() {
				p.note(func() { p.late = p.late.With(changes...) })
				raise(p.aged)
				s.Notify()
			})
			dated = changes
		}
		age = 0
	})
}

func (p *period) dates() (firm, late edition.Vector) {
	p.note(func() { firm, late = p.firm, p.late })
	return firm, late
}

// firmHere returns the changes from before which a follower shows nothing.
func (v *view) firmHere() edition.Vector {
	if len(v.replaced) == 0 {
		return v.vector()
	}
	return v.copied.With(v.firm...)
}

// showNoEarlier makes all changes firm that a follower knows of.
func (v *view) showNoEarlier() { v.replaced, v.firm = nil, v.firm.With(v.vector()...) }

// noteReplaced follows a merge. A follower goes on showing only what it has shown up to then.
func (v *view) noteReplaced(before *view, firm edition.Vector) {
	stood := before.vector()
	v.firm, v.copied = v.firm.With(firm...), before.firmHere()
	if !before.watching || !before.Serving() || before.Behind() {
		v.replaced = nil
		return
	}
	v.replaced = map[version]edition.Vector{}
	defer maps.DeleteFunc(v.replaced, func(old version, _ edition.Vector) bool { // a deletion shows at once
		return old.sum != edition.Sum{} && v.Edition().At(old.path).Is(edition.Content{})
	})
	for old, stood := range before.replaced {
		if stood.Covers(v.firm...) || slices.ContainsFunc(v.away, func(p place) bool { return folderAt(p.Port) == old.path.Folder && p.Name.Covers(old.path.Name) }) {
			v.replaced[old] = stood
		}
	}
	if !stood.Covers(v.firm...) { // a path's entry does not tell whether that change was to it too
		return
	}
	for path := range v.Edition().ChangedSince(stood) {
		scanned := slices.ContainsFunc(v.Scanned, func(id FolderID) bool { return folderAt(id.Port) == path.Folder })
		if was, sure := before.Edition().At(path).Sure(); sure && scanned && (was.Kind == edition.File || was.Kind == edition.Absent) {
			v.replaced[version{path, was.Sum, was.Size}] = stood
		}
	}
}

// noteCopied follows a copy's progress.
func (s *Site) noteCopied() {
	if v := s.view(); len(v.replaced) == 0 || s.lacking(v) {
		return
	}
	s.change(func(v *view) {
		if !s.lacking(v) {
			v.replaced = nil
		}
	})
}

// copying returns the changes from before which a follower may still show a file, in an order that stays the same.
func (v *view) copying() (changes []edition.Stamp) {
	for old := range v.replaced {
		for _, e := range v.Edition().At(old.path) {
			changes = append(changes, e.Stamp)
		}
	}
	slices.SortFunc(changes, edition.CompareStamps)
	return slices.Compact(changes)
}

func isAmong(e edition.Entry, sorted []edition.Stamp) bool {
	_, found := slices.BinarySearchFunc(sorted, e.Stamp, edition.CompareStamps)
	return found
}

// copiedOf returns those of another follower's copying whose bytes this one has.
func (s *Site) copiedOf(v *view, changes []edition.Stamp) (copied []edition.Stamp) {
	copies := map[edition.Folder]*replica{}
	for port, c := range *s.copies.Load() {
		copies[folderAt(port)] = c
	}
	for _, change := range changes {
		if path, found := v.Edition().PathOf(change); found && copies[path.Folder] != nil {
			if has, found := copies[path.Folder].Has(path.Name); found && has.Sum == v.Edition().At(path).Kept().Sum {
				copied = append(copied, change)
			}
		}
	}
	return copied
}

// giveUpEarlier has a follower relay some changes from another that has copied them, so that both may show them.
func (v *view) giveUpEarlier(copied []edition.Stamp) {
	if len(copied) == 0 {
		return
	}
	v.replaced = maps.Clone(v.replaced)
	maps.DeleteFunc(v.replaced, func(old version, _ edition.Vector) bool {
		return slices.ContainsFunc(v.Edition().At(old.path), func(e edition.Entry) bool { return isAmong(e, copied) })
	})
}

// showsEarlier reports whether a follower is sure that no other holder takes it to be stopped, by the signpost or by a notice.
func (s *Site) showsEarlier(v *view) bool {
	return !v.Behind() && !v.ServesUnacknowledged() && (v.Abreast == idOf(&v.signpost) || !s.isGiven(v, outranLabel))
}

// changing counts the files that have just been replaced by others.
func (v *view) changing() int {
	paths := map[edition.Path]bool{}
	for old := range v.replaced {
		if old.sum != (edition.Sum{}) {
			paths[old.path] = true
		}
	}
	return len(paths)
}

// Earlier returns what a follower's copy has at a name, if that may be shown in place of the edition's file.
func (p *Part) Earlier(name string) (edition.Content, bool) { return p.earlierAt(p.id.Port, name) }

func (s *Site) earlierAt(port home.Port, name string) (earlier edition.Content, shown bool) {
	c, v, path := s.Copy(port), s.view(), edition.Path{Folder: folderAt(port), Name: name}
	if c == nil {
		return earlier, false
	}
	if has, found := c.Has(name); found {
		earlier = edition.Content{Sum: has.Sum, Size: has.Size, Kind: edition.File}
	}
	now, sure := v.Answer(path)
	_, replaced := v.replaced[version{path, earlier.Sum, earlier.Size}]
	return earlier, replaced && sure && now.IsFile() && now != earlier && s.showsEarlier(v)
}

// EarlierElsewhere implements folder.Site.
func (p *Part) EarlierElsewhere(ctx context.Context, name string) (filelist.Entry, bool) {
	if had, found := p.earlierHad(ctx, name); found {
		return had, true
	}
	return p.earlierShown(ctx, name)
}

// earlierShown returns what another follower would show the reader just now. One that has only just returned cannot tell that itself.
func (p *Part) earlierShown(ctx context.Context, name string) (_ filelist.Entry, found bool) {
	now := p.present()
	if now == nil || p.first() {
		return filelist.Entry{}, false
	}
	ctx, cancel := context.WithTimeout(ctx, relayWait)
	defer cancel()
	others := slices.DeleteFunc(now.heard(), func(m *meeting) bool { return m.withFirst || !m.fresh() })
	answers := make(chan *edition.Content, len(others))
	for _, m := range others {
		go func() { answers <- m.put(ctx, ask{Port: p.id.Port, Earlier: home.Path(name)}, 0).Earlier }()
	}
	for range others {
		switch shown := <-answers; {
		case shown == nil:
		case shown.Kind == edition.Absent:
			return filelist.Entry{}, true
		case shown.Kind == edition.File && shown.Size >= 0 && shown.Size <= filelist.MaxSize:
			return filelist.Entry{Name: name, Size: shown.Size, Sum: shown.Sum}, true
		}
	}
	return filelist.Entry{}, false
}

// earlierHad returns the latest version of a file that this follower may still show, and that another has.
func (p *Part) earlierHad(ctx context.Context, name string) (latest filelist.Entry, found bool) {
	now, v, path := p.present(), p.view(), edition.Path{Folder: folderAt(p.id.Port), Name: name}
	if content, sure := v.Answer(path); now == nil || !sure || !content.IsFile() || !p.showsEarlier(v) {
		return latest, false
	}
	ctx, cancel := context.WithTimeout(ctx, 2*askEvery)
	defer cancel()
	var asks sync.WaitGroup
	var mu sync.Mutex
	var until edition.Vector
	for _, m := range slices.DeleteFunc(now.heard(), func(m *meeting) bool { return m.withFirst }) {
		for old, stood := range v.replaced {
			if old.path != path || old.size == 0 {
				continue
			}
			asks.Go(func() {
				file := filelist.Entry{Name: name, Size: old.size, Sum: old.sum}
				has := m.ask(ctx, p.id.Port, filelist.ContentURL(file, 0, 1), 1).Status == http.StatusOK
				mu.Lock()
				defer mu.Unlock()
				if has && stood.Covers(until...) {
					latest, found, until = file, true, stood
				}
			})
		}
	}
	asks.Wait()
	return latest, found
}
