package check

import (
	"testing"
	"time"

	"lanternwick.org/wick/audit/record"
)

// In a line of five, router 0 is the first holder and router 4 its follower. The line is cut between 2 and 3 at 20 s.
func TestAFollowerBeyondASplitIsExcusedOnlyOnceNewsCanHaveCrossed(t *testing.T) {
	const s, host = time.Second, "folder.wick"
	comesOver := func(at time.Duration) []record.Fault {
		return []record.Fault{{At: at, Kind: record.Cut, Router: 1, Friend: 2}, {At: at + 1, Kind: record.Mend, Router: 2, Friend: 3}}
	}
	stopsSlowly := func(lastWordTo int) []record.Fault {
		return append([]record.Fault{
			{At: 21 * s, Kind: record.Stop, Router: 2}, {At: 34 * s, Kind: record.LastWord, Router: 2, Friend: lastWordTo},
		}, append(comesOver(35*s), record.Fault{At: 36 * s, Kind: record.Up, Router: 2})...)
	}
	for what, c := range map[string]struct {
		faults  []record.Fault
		edited  time.Duration
		excused bool
	}{
		"nobody comes over":                        {nil, 22 * s, false},
		"a router comes over":                      {comesOver(35 * s), 22 * s, true},
		"it left before the mesh was told":         {comesOver(24 * s), 22 * s, false},
		"it left before the edit":                  {comesOver(35 * s), 40 * s, false},
		"it has yet to come":                       {comesOver(55 * s), 22 * s, false},
		"it talked to the first's side as it quit": {stopsSlowly(1), 22 * s, true},
		"it talked only into the cut":              {stopsSlowly(3), 22 * s, false},
	} {
		h := newHistory(&record.Record{
			Settings: []record.Setting{{Routers: 5, Links: [][2]int{{0, 1}, {1, 2}, {2, 3}, {3, 4}}}},
			Holdings: []record.Holding{{Host: host}},
			Edits:    []record.Edit{{Host: host, File: "a.md"}, {Begin: c.edited, End: c.edited, Host: host, File: "a.md", Number: 1}},
			Faults: append([]record.Fault{
				{Kind: record.Up}, {Kind: record.Up, Router: 1}, {Kind: record.Up, Router: 2}, {Kind: record.Up, Router: 3}, {Kind: record.Up, Router: 4},
				{At: 20 * s, Kind: record.Cut, Router: 2, Friend: 3},
			}, c.faults...),
		})
		if got := h.missedAnEdit(4, host, "", 50*s); got != c.excused {
			t.Errorf("%s: excused is %v", what, got)
		}
	}
}

// In the same line, the follower restarts just after the cut, and router 3 asks it for a file.
func TestA502PassesForARefusalOnlyIfTheFollowerLackedTheFileAndThenHadToStop(t *testing.T) {
	const s, host = time.Second, "folder.wick"
	for what, c := range map[string]struct {
		file      string
		comesOver time.Duration
		bug       string
	}{
		"both":                     {"a.md", 35 * s, restartedLacking},
		"it had the file":          {"b.md", 35 * s, ""},
		"the news came too late":   {"a.md", 55 * s, ""},
		"the news has yet to come": {"a.md", 99 * s, ""},
	} {
		h := newHistory(&record.Record{
			Settings:   []record.Setting{{Routers: 5, Links: [][2]int{{0, 1}, {1, 2}, {2, 3}, {3, 4}}}},
			Holdings:   []record.Holding{{Host: host}},
			Followings: []record.Following{{Router: 4, Host: host}},
			Edits:      []record.Edit{{Host: host, File: "a.md"}, {Host: host, File: "b.md"}, {Begin: 19 * s, End: 19 * s, Host: host, File: "a.md", Number: 1}},
			Glimpses:   []record.Glimpse{{From: s, Until: s, Router: 4, Host: host, File: "a.md"}, {From: s, Until: s, Router: 4, Host: host, File: "b.md"}},
			Faults: []record.Fault{
				{Kind: record.Up}, {Kind: record.Up, Router: 1}, {Kind: record.Up, Router: 2}, {Kind: record.Up, Router: 3}, {Kind: record.Up, Router: 4},
				{At: 20 * s, Kind: record.Cut, Router: 2, Friend: 3}, {At: 20*s + 1, Kind: record.Stop, Router: 4, OldRelease: true}, {At: 21 * s, Kind: record.Up, Router: 4},
				{At: c.comesOver, Kind: record.Cut, Router: 1, Friend: 2}, {At: c.comesOver + 1, Kind: record.Mend, Router: 2, Friend: 3},
			},
		})
		g := record.Reading{Begin: 23 * s, End: 60 * s, Reader: 3, Host: host, File: c.file, Body: record.Body{Error: "502 Bad Gateway"}}
		if got := h.refusedBy(g); got != c.bug {
			t.Errorf("%s: it looks like %q", what, got)
		}
	}
}

// In the same line, the follower restarts just after the cut, and is back at 21 s.
func TestAReadingDuringAFollowersSearchIsOwedUnlessTheNewsCrossesBeforeThatServes(t *testing.T) {
	const s, host = time.Second, "folder.wick"
	for what, c := range map[string]struct {
		edited, comesOver, opens time.Duration
		owed                     bool
	}{
		"the news comes first":            {22 * s, 28 * s, 29 * s, false},
		"it never serves":                 {22 * s, 28 * s, 99 * s, false},
		"it has served before":            {22 * s, 30 * s, 27 * s, true},
		"it has had its time to serve":    {22 * s, 36 * s, 99 * s, true},
		"no edit was missed":              {40 * s, 28 * s, 99 * s, true},
		"the router left before the news": {22 * s, 24 * s, 99 * s, true},
	} {
		h := newHistory(&record.Record{
			Settings:   []record.Setting{{Routers: 5, Links: [][2]int{{0, 1}, {1, 2}, {2, 3}, {3, 4}}}},
			Holdings:   []record.Holding{{Host: host}},
			Followings: []record.Following{{Router: 4, Host: host}},
			Edits:      []record.Edit{{Host: host, File: "a.md"}, {Begin: c.edited, End: c.edited, Host: host, File: "a.md", Number: 1}},
			Glimpses:   []record.Glimpse{{From: c.opens, Until: c.opens, Router: 4, Host: host, File: "a.md", Opened: true}},
			Faults: []record.Fault{
				{Kind: record.Up}, {Kind: record.Up, Router: 1}, {Kind: record.Up, Router: 2}, {Kind: record.Up, Router: 3}, {Kind: record.Up, Router: 4},
				{At: 20 * s, Kind: record.Cut, Router: 2, Friend: 3}, {At: 20*s + 1, Kind: record.Stop, Router: 4}, {At: 21 * s, Kind: record.Up, Router: 4},
				{At: c.comesOver, Kind: record.Cut, Router: 1, Friend: 2}, {At: c.comesOver + 1, Kind: record.Mend, Router: 2, Friend: 3},
			},
		})
		if c.comesOver > 27*s && !h.someHolderStays(host, 3, 23*s, 24*s) {
			t.Errorf("%s: a reading that ends before the news crosses is not owed", what)
		}
		if got := h.someHolderStays(host, 3, 23*s, 60*s); got != c.owed {
			t.Errorf("%s: owed is %v", what, got)
		}
	}
}
