package holders

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// tagWait is how long an answer waits for a folder to be looked through.
	tagWait = time.Second
	// A tag is good for tagRest times as long as it took, so a large folder costs a bounded share of a core.
	tagRest = 20
)

type tags struct {
	walks singleflight.Group
	last  atomic.Pointer[walked]
}

type walked struct {
	files        Files
	tag          string
	began, ended time.Time
	afterSlow    bool // the walk before it took tagWait or more
}

func (w *walked) took() time.Duration { return w.ended.Sub(w.began) }

// large reports whether the folder is too large to wait for. One slow walk may only have met a disk that was asleep.
func (w *walked) large() bool { return w.afterSlow && w.took() >= tagWait }

// tag returns that of the files which are published here, or "" if there is no list of them just now.
func (s *Site) tag(ctx context.Context) string {
	return s.tagUnless(ctx, func(last *walked) bool {
		rested := time.Since(last.ended)
		return rested > tagRest*last.took() || last.tag == "" && rested > askEvery // it may have waited for a disk that hangs
	})
}

// freshTag is like tag, but misses no change that was made before the call, unless the folder is too large to wait for.
func (s *Site) freshTag(ctx context.Context) string {
	asked := time.Now()
	stale := func(last *walked) bool { return last.began.Before(asked) && !last.large() }
	if s.tagUnless(ctx, stale) == "" {
		return ""
	}
	return s.tagUnless(ctx, stale) // the first may have joined a walk that was under way
}

func (s *Site) tagUnless(ctx context.Context, stale func(*walked) bool) string {
	files := s.files()
	if files == nil {
		return ""
	}
	if last := s.tags.last.Load(); last == nil || last.files != files || stale(last) {
		select {
		case <-s.tags.walks.DoChan("", func() (any, error) {
			began := time.Now()
			tag, err := files.Tag()
			s.tags.last.Store(&walked{files, tag, began, time.Now(), last != nil && last.took() >= tagWait})
			if err != nil && s.Following == nil {
				_ = files.Check() // which notes that the folder is away, even if nobody visits
			}
			return tag, err
		}):
		case <-time.After(tagWait):
			return ""
		case <-ctx.Done():
		}
	}
	if last := s.tags.last.Load(); last != nil && last.files == files {
		return last.tag
	}
	return ""
}
