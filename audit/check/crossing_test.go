package check

import (
	"testing"
	"time"

	"lanternwick.org/wick/audit/record"
)

// In a line of five, router 0 is the first holder and router 4 its follower. The line is cut between 2 and 3 at 20 s,
// and router 2 comes over to the follower's side at 35 s.
func TestARouterThatCrossesASplitExcusesNoFollower(t *testing.T) {
	const s, host = time.Second, "folder.wick"
	h := newHistory(&record.Record{
		Settings:   []record.Setting{{Routers: 5, Links: [][2]int{{0, 1}, {1, 2}, {2, 3}, {3, 4}}}},
		Holdings:   []record.Holding{{Host: host}},
		Followings: []record.Following{{Router: 4, Host: host}},
		Edits:      []record.Edit{{Host: host, File: "a.md"}, {Begin: 19 * s, End: 19 * s, Host: host, File: "a.md", Number: 1}},
		Glimpses:   []record.Glimpse{{From: s, Until: s, Router: 4, Host: host, File: "a.md"}},
		Faults: []record.Fault{
			{Kind: record.Up}, {Kind: record.Up, Router: 1}, {Kind: record.Up, Router: 2}, {Kind: record.Up, Router: 3}, {Kind: record.Up, Router: 4},
			{At: 20 * s, Kind: record.Cut, Router: 2, Friend: 3}, {At: 20*s + 1, Kind: record.Stop, Router: 4, OldRelease: true}, {At: 21 * s, Kind: record.Up, Router: 4},
			{At: 35 * s, Kind: record.Cut, Router: 1, Friend: 2}, {At: 35*s + 1, Kind: record.Mend, Router: 2, Friend: 3},
		},
	})
	if !h.someHolderStays(host, 3, 50*s, 60*s) {
		t.Error("a reading after the crossing is not owed")
	}
	for failure, bug := range map[string]string{"503 Service Unavailable": restartedLacking, "502 Bad Gateway": ""} {
		g := record.Reading{Begin: 23 * s, End: 60 * s, Reader: 3, Host: host, File: "a.md", Body: record.Body{Error: failure}}
		if got := h.refusedBy(g); got != bug {
			t.Errorf("%s looks like %q, and not %q", failure, got, bug)
		}
	}
}
