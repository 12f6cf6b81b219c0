package session

import (
	"slices"
	"time"
)

// longestPause is the most that a stream waits after a holder has had no room for it.
const longestPause = longestWait * 3 / 2

// foundFull takes a holder's word that it has no room. Links send hellos before answers, so readers who
// asked again as they do after silence would leave its leg no room to work off what it has.
// The stream pauses, and keeps its place in the window meanwhile, which holds back the router's others.
// See journal/bugs/crowd-and-kill-take-50s.md.
func (t *attempt) foundFull(a *attachment) {
	w, now := t.place.window, t.m.Loop.Now()
	t.misled, t.away = t.misled+1, true
	t.picks.choose(a.pick + 1)
	pause := min(max(now-t.dialled, freshFor), longestWait)
	t.notBefore = now + pause/2 + time.Duration(t.m.rand.Int64N(int64(pause)))
	if t.place.flying {
		t.place.landAt = t.notBefore
	}
	w.foundFull(now)

	// Those that may not hear again in time are told why. One that was answered before continues work that has begun.
	for _, other := range append(slices.Clone(w.waiting), t) {
		if !other.pipe.established && !other.sentAway && !other.continues && now+longestPause >= max(other.dialled, w.fullSince)+promised {
			other.pipe.finish(ErrOverloaded)
		}
	}
}
