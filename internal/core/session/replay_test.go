package session

import (
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

func TestFriendsFloorStopsEarlyDataButNotWhatFollowsAQuestion(t *testing.T) {
	for _, link := range []claim.Link{{}, annasLink} {
		r := newRig()
		r.server.EarlyCovered = func(int64) bool { return false }
		s := r.reader.Dial(link, Service{Port: 80}, []byte("GET /"))
		asked := link == annasLink
		if r.step(10); len(r.accepted) != 1 || (r.accepted[0].EarlyStamp() != 0) != asked || s.attachments[0].toldPass != asked {
			t.Errorf("with a pass to ask for (%v), the request went the other way", asked)
		}
	}
}
