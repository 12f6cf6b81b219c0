package holders

import (
	"context"
	"encoding/binary"

	"lanternwick.org/wick/internal/core/edition"
)

// A copy is ahead if it has had changes that the follower's edition lacks: the router's directory may be older than the copy,
// or new. A holder that has those changes ends that. If none will, the copy's files may be the last of their kind.

// adopt stamps the paths in which a copy is ahead, under a run of the follower's own. The first holder then judges them like
// those of any follower that joins. Until then they prevail over the edition, or else are its rivals.
func (s *Site) adopt(ctx context.Context, c *replica, prevail bool) error {
	ahead, names := c.Status().Ahead, c.AheadNames()
	if len(names) == 0 {
		return nil
	}
	_, _, binned, err := c.Inheritance(ctx)
	if err != nil {
		return err
	}
	earlier := map[string][]edition.Content{}
	for i := range binned {
		e := binned[len(binned)-1-i]
		earlier[e.Name] = append(earlier[e.Name], edition.Content{Sum: e.Sum, Size: e.Size, Kind: edition.File})
	}
	all := make([]edition.Import, len(names))
	for i, name := range names {
		all[i] = edition.Import{Path: edition.Path{Folder: folderAt(c.id.Port), Name: name}, Earlier: earlier[name]}
		if e, has := c.Has(name); has {
			all[i].Content = edition.Content{Sum: e.Sum, Size: e.Size, Kind: edition.File}
		}
	}
	s.change(func(v *view) {
		var own edition.Holder
		if prevail {
			_ = own.Merge(v.Edition().Since(nil)) // a whole edition leaves no gap
			for i := range all {
				all[i].Earlier = append(all[i].Earlier, historyOf(v.Edition().At(all[i].Path))...)
			}
		}
		own.Import(newRun(), all)
		_ = v.Merge(own.Edition().Since(nil))
		v.Foreign, v.Adopted = true, v.Adopted.With(ahead...)
	})
	return nil
}

// historyOf returns all that a path has been, as far as short hashes tell.
func historyOf(entries edition.Entries) (history []edition.Content) {
	for _, e := range entries {
		history = append(history, e.Content)
		for _, short := range e.Earlier {
			c := edition.Content{Kind: edition.File}
			binary.BigEndian.PutUint64(c.Sum[:], uint64(short))
			history = append(history, c)
		}
	}
	return history
}

// mayBeAhead reports whether a follower must not serve a copy by its edition. With the first holder's, it may.
func (s *Site) mayBeAhead(c *replica) bool {
	r := c.reached.Load()
	return (!r.Read && r.Err == nil || len(r.Ahead) > 0) && !s.hasFirstsEdition(s.now.Load())
}

func (s *Site) meetsFirst() bool {
	p := s.present()
	return p != nil && p.first() != nil
}

// hasFirstsEdition reports whether a follower is meeting the first holder, and a view has all that this has told of.
func (s *Site) hasFirstsEdition(v *view) bool {
	p := s.present()
	return p != nil && p.find(func(m *meeting) bool { return m.withFirst && m.merged.Load() && v.Edition().Covers(m.heard().Seen...) }) != nil
}

func (s *Site) isAhead(c *replica) bool { return c.reached.Load().Read && s.mayBeAhead(c) }
