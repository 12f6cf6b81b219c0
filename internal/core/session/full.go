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
func (s *Stream) foundFull(a *attachment) {
	d, w, now := s.dialer, s.dialer.window, s.m.Loop.Now()
	s.drop(a)
	d.misled, d.away, d.pick = d.misled+1, true, a.pick+1
	pause := min(max(now-d.dialled, freshFor), longestWait)
	d.notBefore = now + pause/2 + time.Duration(s.m.rand.Int64N(int64(pause)))
	if d.flying {
		d.landAt = d.notBefore
	}
	if now >= w.fullUntil {
		w.fullSince = now
	}
	w.size, w.fullUntil = max(min(w.size, w.flying)/2, fewestInTurn), now+2*longestWait

	// Those that may not hear again in time are told why. One that was answered before continues work that has begun.
	for _, other := range append(slices.Clone(w.waiting), s) {
		if o := other.dialer; !other.established && !o.sentAway && o.search == nil && now+longestPause >= max(o.dialled, w.fullSince)+promised {
			other.finish(ErrOverloaded)
		}
	}
}

// waitedInVain takes a holder's word that it has found no room in time. A stream from DialAnother continues work that has begun, so it asks again.
func (s *Stream) waitedInVain() {
	if s.dialer != nil && s.dialer.search == nil && s.received == 0 {
		s.finish(ErrOverloaded)
	} else {
		s.turnedAway(false)
	}
}
