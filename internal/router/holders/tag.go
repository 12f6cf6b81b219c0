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
	files Files
	tag   string
	until time.Time
}

// tag returns that of the files which are published here, or "" if there is no list of them just now.
func (s *Site) tag(ctx context.Context) string {
	files := s.files()
	if files == nil {
		return ""
	}
	if last := s.tags.last.Load(); last == nil || last.files != files || time.Now().After(last.until) {
		select {
		case <-s.tags.walks.DoChan("", func() (any, error) {
			began := time.Now()
			tag, err := files.Tag()
			s.tags.last.Store(&walked{files, tag, time.Now().Add(tagRest * time.Since(began))})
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
