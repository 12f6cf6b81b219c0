package session

import "testing"

func TestFriendsFloorStopsEarlyDataButNotWhatFollowsAQuestion(t *testing.T) {
	for _, hasty := range []bool{true, false} {
		r := newRig()
		r.reader.Hasty, r.server.EarlyCovered = hasty, func(int64) bool { return false }
		r.reader.Dial(annasLink, Service{Port: 80}, []byte("GET /"))
		if r.step(10); len(r.accepted) != 1 || (r.accepted[0].EarlyStamp() == 0) != hasty {
			t.Errorf("with early data in the hello (%v), the request went the other way", hasty)
		}
	}
}
