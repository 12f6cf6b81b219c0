package holders

import (
	"context"
	"slices"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
)

// A follower's edition is not published while another follower offers an earlier one. If the first holder is away, that may last,
// since the bytes that the other lacks may be lost. The follower then gives its readers what the other would.

func pathAt(port home.Port, name string) edition.Path {
	return edition.Path{Folder: replica.FolderAt(port), Name: name}
}

// Offered implements folder.Site.
func (p *Part) Offered() *edition.Holder {
	if p.first() {
		return p.Holder()
	}
	return p.view().Offered()
}

// AwaitVersion implements folder.Site.
func (p *Part) AwaitVersion(ctx context.Context, name string, changes []edition.Stamp) (other *edition.Content, ok bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	found := make(chan *edition.Content, 1)
	go func() {
		defer cancel()
		for ctx.Err() == nil {
			if v := p.view(); !v.Fresh(v.WithFirst()) {
				if shown := v.shownElsewhere(ctx, p.id.Port, name); shown != nil {
					found <- shown
					return
				}
			}
			pause(ctx, askEvery/2, nil)
		}
	}()
	if p.AwaitPublished(ctx, changes) {
		return nil, true
	}
	select {
	case other = <-found:
	default:
	}
	return other, other != nil
}

// shownElsewhere returns what another follower would show a reader just now, or nil.
func (v *view) shownElsewhere(ctx context.Context, port home.Port, name string) *edition.Content {
	ctx, cancel := context.WithTimeout(ctx, relayWait)
	defer cancel()
	others := slices.DeleteFunc(v.otherFollowers(), func(m *replica.Meeting) bool { return !v.Fresh(m) })
	answers := make(chan *edition.Content, len(others))
	for _, m := range others {
		go func() { answers <- lineOf(m).put(ctx, ask{Port: port, Earlier: home.Path(name)}, 0).Earlier }()
	}
	for range others {
		switch shown := <-answers; {
		case shown == nil:
		case shown.Kind == edition.Absent:
			return &edition.Content{}
		case shown.Kind == edition.File && shown.Size >= 0 && shown.Size <= filelist.MaxSize:
			return shown
		}
	}
	return nil
}

// showsAt answers another follower's shownElsewhere. It names only a file that it can give.
func (s *Site) showsAt(port home.Port, name string) (_ edition.Content, shown bool) {
	v, c := s.view(), (*s.copies.Load())[port]
	if c == nil || v.AsFollower().Standing(c.state()) != replica.Serving {
		return edition.Content{}, false
	}
	content, shown := v.Shows(pathAt(port, name))
	if !shown || !content.IsFile() {
		return content, shown && !v.Offered().Edition().HasDirectory(pathAt(port, name+"/"))
	}
	file, err := c.Open(name, content.Sum)
	if err == nil {
		file.Close()
	}
	return content, err == nil
}
