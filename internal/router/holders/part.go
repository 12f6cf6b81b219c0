package holders

import (
	"context"
	"errors"
	"slices"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
	"lanternwick.org/wick/internal/router/upgrade"
)

// A Part is one folder of a Site, for the handler that serves it. It implements folder.Site.
type Part struct {
	*Site
	id        replica.FolderID
	published context.Context
}

// Part returns that of a folder, which changes the edition only while it is published.
func (s *Site) Part(published context.Context, id replica.FolderID) *Part {
	return &Part{s, id, published}
}

// Holder returns the edition, with what this router alone knows. It must not be changed.
func (p *Part) Holder() *edition.Holder {
	if p.first() && !slices.Contains(p.last().Published, p.id) {
		p.Change(func(*edition.Holder) {})
	}
	return p.Site.Holder()
}

// Followed reports whether a first holder has followers, present or not.
func (p *Part) Followed() bool { return len(p.last().Followers()) > 0 }

// Change has a folder that the member has published anew believed. Files that only other holders have of the
// last one on its port are put in doubt, since that may have been withdrawn.
func (p *Part) Change(change func(*edition.Holder)) {
	p.change(func(v *view) {
		if p.published.Err() != nil {
			return
		}
		if !slices.Contains(v.Published, p.id) {
			if v.HasReplaced(p.id) {
				folder.Forget(&v.Holder, replica.FolderAt(p.id.Port))
				_ = v.Join(edition.Difference{}) // an empty one cannot fail
			}
			v.Published = withFolder(v.Published, p.id)
		}
		change(&v.Holder)
	})
}

func awaitsList(v *view, port home.Port) bool {
	return v.Restored && !slices.ContainsFunc(v.Mirrors.Found, func(f replica.Found) bool { return f.Port == port })
}

// noteFound follows each whole scan.
func (s *Site) noteFound(port home.Port) {
	if v := s.view(); awaitsList(v, port) {
		list := replica.Found{Port: port, List: folder.ListSum(v.Edition(), replica.FolderAt(port))}
		s.change(func(v *view) { v.Mirrors.Found = append(slices.Clip(v.Mirrors.Found), list) })
	}
}

// Token names an edition to a mirror that has last had the token after, and the list with a hash. Either may be empty.
func (p *Part) Token(e edition.Edition, after, list string) (string, error) {
	v := p.view()
	if v.Leader.Seal == (home.Key{}) {
		return "", errors.New("the second router has yet to meet its first router")
	}
	token := p.lasting(e).Token(v.Leader.Seal)
	had, known := edition.OpenToken(v.Leader.Seal, after)
	old, ahead := upgrade.JudgeToken(v.Mirrors.Numbers, p.id.Port, after)
	switch {
	case after != "" && !known && !old:
		return token, folder.ErrUnordered
	case !ahead && e.Vector().With(v.Mirrors.GivenUp...).Covers(had...):
	case list != "" && (slices.Contains(v.Mirrors.Found, replica.Found{Port: p.id.Port, List: list}) || list == folder.ListSum(e, replica.FolderAt(p.id.Port))):
	case p.first() && !v.Ahead.Covers(had...):
		p.change(func(v *view) { v.Ahead = v.Ahead.With(had...) })
		fallthrough
	default:
		return "", folder.ErrOlder
	}
	return token, nil
}

// lasting returns the edition by which a mirror is to know e. If a restart would lose e's stamps, and no follower can bring
// them back, that is the stored one. The mirror would otherwise be ahead for good, although the folder has only gone forward.
func (s *Site) lasting(e edition.Edition) edition.Edition {
	if !s.first() || s.await(s.running, replica.DiskWait, func() bool { return s.last().Saved.Edition().Covers(e.Latest()...) }) || len(s.last().Followers()) > 0 {
		return e
	}
	return s.last().Saved.Edition()
}

// MirrorIsAhead reports whether a mirror has had changes that a first holder lacks. It waits for nothing.
func (s *Site) MirrorIsAhead() bool {
	v := s.now.Load()
	return v != nil && !v.Edition().Covers(v.Ahead...)
}

// LacksChanges reports whether a first holder knows of changes that it lacks, or may lack. It cannot tell to which folders they were.
func (s *Site) LacksChanges() bool {
	return s.Loaded() && s.first() && s.view().AsFirst().LacksChanges()
}
