package holders

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
)

// Earlier returns what a follower's copy has at a name, if that may be shown in place of the edition's file.
func (p *Part) Earlier(name string) (edition.Content, bool) {
	return p.view().AsFollower().Earlier(pathAt(p.id.Port, name))
}

func pathAt(port home.Port, name string) edition.Path {
	return edition.Path{Folder: replica.FolderAt(port), Name: name}
}

// EarlierElsewhere implements folder.Site.
func (p *Part) EarlierElsewhere(ctx context.Context, name string) (filelist.Entry, bool) {
	if had, found := p.view().earlierHad(ctx, p.id.Port, name); found {
		return had, true
	}
	return p.earlierShown(ctx, name)
}

// showsEarlier answers another follower's earlierShown, with what a reader would get here: from the copy, or else by a relay.
func (s *Site) showsEarlier(ctx context.Context, port home.Port, name string) (_ edition.Content, shown bool) {
	v := s.view()
	if v.AsFollower().Standing() != replica.Serving {
		return edition.Content{}, false
	} else if own, shown := v.AsFollower().Earlier(pathAt(port, name)); shown {
		return own, true
	} else if now, _ := v.Answer(pathAt(port, name)); s.hasBytes(port, name, now.Sum) { // a reader gets those
		return edition.Content{}, false
	}
	had, found := v.earlierHad(ctx, port, name)
	return edition.Content{Kind: edition.File, Size: had.Size, Sum: had.Sum}, found
}

// hasBytes reports whether a follower's copy has a content, under whichever name.
func (s *Site) hasBytes(port home.Port, name string, sum filelist.Sum) bool {
	c := s.Copy(port)
	if c == nil {
		return false
	}
	file, err := c.Open(name, sum)
	if err == nil {
		file.Close()
	}
	return err == nil
}

// earlierShown returns what another follower would show the reader just now. One that has only just returned cannot tell that itself.
func (p *Part) earlierShown(ctx context.Context, name string) (_ filelist.Entry, found bool) {
	if p.first() {
		return filelist.Entry{}, false
	}
	ctx, cancel := context.WithTimeout(ctx, relayWait)
	defer cancel()
	v := p.view()
	others := slices.DeleteFunc(v.otherFollowers(), func(m *replica.Meeting) bool { return !v.Fresh(m) })
	answers := make(chan *edition.Content, len(others))
	for _, m := range others {
		go func() { answers <- lineOf(m).put(ctx, ask{Port: p.id.Port, Earlier: home.Path(name)}, 0).Earlier }()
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
func (v *view) earlierHad(ctx context.Context, port home.Port, name string) (latest filelist.Entry, found bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*askEvery)
	defer cancel()
	var asks sync.WaitGroup
	var mu sync.Mutex
	var until edition.Vector
	for _, m := range v.otherFollowers() {
		for old, stood := range v.AsFollower().Replaced(pathAt(port, name)) {
			if old.Size == 0 {
				continue
			}
			asks.Go(func() {
				file := filelist.Entry{Name: name, Size: old.Size, Sum: old.Sum}
				has := lineOf(m).ask(ctx, port, filelist.ContentURL(file, 0, 1), 1).Status == http.StatusOK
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
