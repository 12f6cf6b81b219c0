package holders

import (
	"maps"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/member/home"
)

// A snapshot from before a follower acknowledged a signpost would count on that signpost to stop it. So the follower
// may rely on its acknowledgement only once a friend of the first holder's has a sealed page that gives such a snapshot away.

// unmarked reports whether what a follower has stored has a signpost for which it must still wait.
func (v *view) unmarked(follower home.Key, stored edition.Vector) bool {
	return !v.Edition().HasSignpostsOf(stored, v.Marked[follower])
}

func (v *view) mark(follower home.Key, stored edition.Vector) {
	marked := map[home.Key]edition.Vector{}
	maps.Copy(marked, v.Marked)
	marked[follower] = marked[follower].With(stored...)
	v.Marked = marked
}

func (s *Site) keepMarked(p *period) {
	s.onNews(p, func() {
		for follower, stored := range s.saved.Load().acks {
			if s.view().unmarked(follower, stored) && s.WaitMarked(p, s.view().Posted.Friends) == nil {
				s.change(func(v *view) { v.mark(follower, stored) })
				s.Notify()
			}
		}
	})
}

func (s *Site) friends() (keys []home.Key) {
	for _, f := range s.State().Friends {
		keys = append(keys, f.Key)
	}
	return keys
}

// abreast returns the followers that are there and keep up, for which no new signpost is meant.
func (s *Site) abreast(p *period) (followers []home.Key) {
	v := s.view()
	_, late := p.dates()
	for _, key := range s.followers(v) {
		if m := p.with(key); m != nil && m.fresh() && v.AllHave([]string{nameOf(key)}, late) && !v.unmarked(key, v.vector()) {
			followers = append(followers, key)
		}
	}
	return followers
}

// presume counts on a signpost that has just been prepared to stop none of some followers. Every disk that has it says so, and they need no mark.
func (v *view) presume(followers []home.Key) {
	for _, key := range followers {
		v.Presume(nameOf(key))
		v.mark(key, v.vector())
	}
}
