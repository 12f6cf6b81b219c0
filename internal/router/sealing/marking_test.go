package sealing

import (
	"testing"

	"lanternwick.org/wick/internal/member/home"
)

func TestAMarkCountsOnlyAtAFriendWhomASnapshotWouldAsk(t *testing.T) {
	old, later := home.Friend{ID: 0, Key: home.Key{1}}, home.Friend{ID: 1, Key: home.Key{2}}
	m, wanted := &marking{}, []home.Key{old.Key}
	m.kept[old.ID], m.kept[later.ID] = 1, 2
	if both := []home.Friend{old, later}; !m.has(1, both, wanted) || m.has(2, both, wanted) {
		t.Error("it goes by the later friend")
	}
	if !m.has(2, []home.Friend{later}, wanted) {
		t.Error("it waits for a friend who has been removed")
	}
}
