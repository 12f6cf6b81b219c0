package session

import "time"

// Copies of a connection's first request can meet at one holder, in any order: by hellos that race or are held up, by a
// takeover, and by the first stream itself once another holder has given that back. The first copy that the program
// reads is the only one. Later requests need no memory, since they travel only to holders that their reader has heard from.

// requests is the families of streams whose first request a program has read.
type requests struct {
	// lately has them all, for as long as a copy can be on its way.
	lately recent
	// unknown has those whose readers may not know that, and so may bring a copy at any later time. Only its size makes it forget.
	unknown recent
}

func (r *requests) has(family streamID, now time.Duration) bool {
	return r.lately.has(family, now) || r.unknown.has(family, 0)
}

// opensFamily reports whether a visitor begins with its family's first request.
func (v *visitor) opensFamily() bool { return v.id.first() || v.reopens }

// noteRequest is for a visitor that its program has read from. It follows the first read, and the stream's end.
func (v *visitor) noteRequest() {
	if !v.opensFamily() {
		return
	}
	r, family := &v.m.requests, v.id.familyKey()
	r.lately.add(family, v.m.Loop.Now())
	if v.reopens || v.pipe.err != nil && !v.pipe.established {
		r.unknown.add(family, 0)
	}
}

// repeatsRequest reports whether a visitor brings what its program has read from another, and must not get twice.
func (v *visitor) repeatsRequest() bool {
	return !v.read && !v.pipe.closed && v.opensFamily() && v.m.requests.has(v.id.familyKey(), v.m.Loop.Now()) &&
		v.m.repetition(v.link.Block, v.service) != AtAnyHolder
}
