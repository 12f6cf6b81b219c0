package session

import "time"

// recent is a set of streams that have ended. It keeps each for as long as its
// reader may go on asking.
type recent struct {
	young, old map[streamID]time.Duration // until when
	since      time.Duration              // when young was begun
}

func (r *recent) add(id streamID, now time.Duration) {
	r.age(now)
	if r.young == nil {
		r.young = map[streamID]time.Duration{}
	}
	r.young[id] = now + maxSilence
}

func (r *recent) has(id streamID, now time.Duration) bool {
	r.age(now)
	return now < max(r.young[id], r.old[id])
}

func (r *recent) age(now time.Duration) {
	switch {
	case now >= r.since+2*maxSilence:
		*r = recent{since: now}
	case now >= r.since+maxSilence || len(r.young) >= maxSpent:
		*r = recent{old: r.young, since: min(now, r.since+maxSilence)}
	}
}
