package check

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/audit/record"
)

func TestOnlyABreachThatLooksLikeAnOpenBugIsExpected(t *testing.T) {
	starve := func(r *record.Record) {
		r.Usages = []record.Usage{{At: 50 * time.Second, Ran: time.Second, Waited: 2 * time.Second}}
	}
	for _, c := range []struct {
		what, bug string
		plant     func(*record.Record)
	}{
		{"a late upload on thin links", uploadsCrawl, func(r *record.Record) { r.Settings[0].Thin, r.Requests[upload].By = true, nil }},
		{"a late upload on wide links", "", func(r *record.Record) { r.Requests[upload].By = nil }},
		{"a late page on thin links", "", func(r *record.Record) { r.Settings[0].Thin, r.Requests[get].By = true, nil }},
		{"a late page at starved routers", starvedRouters, func(r *record.Record) { starve(r); r.Requests[get].By = nil }},
		{"wrong bytes at starved routers", "", func(r *record.Record) { starve(r); r.Requests[get].Digest = r.Receipts[0].Digest }},
		{"a reset beside another answer, whose own holder is only silent", otherHolderResets, func(r *record.Record) {
			loseHolder(r, true, 10, "reset")
			r.Faults = slices.DeleteFunc(r.Faults, func(f record.Fault) bool { return f.Kind == record.Pause })
		}},
		{"a reset beside another answer, with no wait", "", func(r *record.Record) { loseHolder(r, true, 3, "reset") }},
		{"a revoked link opens a site on thin links", "", func(r *record.Record) { revoke(r, 35); r.Settings[0].Thin = true }},
		{"a reset beside the same answer", "", func(r *record.Record) { loseHolder(r, false, 3, "reset") }},
		{"a reset at the only holder", "", func(r *record.Record) { r.Requests[get].Error = "reset" }},
	} {
		for _, state := range []string{"open", "fixed"} {
			journal := t.TempDir()
			for _, bug := range []string{uploadsCrawl, starvedRouters, otherHolderResets} {
				if err := os.WriteFile(filepath.Join(journal, bug+".md"), []byte("# "+bug+"\n\nState: "+state+". Rank 2."), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			r := sample(t)
			c.plant(r)
			report, err := Record(r)
			if err != nil || report.Err() == nil {
				t.Fatalf("%s is no breach: %v", c.what, err)
			}
			if err := report.Expect(journal); err != nil {
				t.Fatal(err)
			}
			var printed strings.Builder
			report.Print(&printed)
			expected := c.bug != "" && state == "open"
			if (report.Err() == nil) != expected || strings.Contains(printed.String(), "known bug "+c.bug) != expected {
				t.Errorf("%s, with the bugs %s: %v\n%s", c.what, state, report.Err(), &printed)
			}
		}
	}
}

func TestAnOldVersionIsExpectedOnlyFromAFollowerThatHasNotBeenUpgraded(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		what                      string
		mixed, upgraded, expected bool
		opened                    time.Duration
	}{
		{"it runs the earlier release", true, false, true, 80500 * time.Millisecond},
		{"it did not open its file", true, false, false, 70 * s},
		{"it has been upgraded", true, true, false, 80500 * time.Millisecond},
		{"all run this release", false, false, false, 80500 * time.Millisecond},
	} {
		r := sample(t)
		g, _ := addFolder(r)
		g.Body, r.Copies, r.Settings[0].Mixed = content(r, 0), nil, c.mixed
		glimpse(r, 85*s, c.opened)
		if !c.upgraded { // which the sample's restart of that router would do
			r.Faults = slices.DeleteFunc(r.Faults, func(f record.Fault) bool { return f.Router == 2 && f.At >= 30*s && f.At <= 32*s })
		}
		report, err := Record(r)
		if err != nil || report.Err() == nil {
			t.Fatalf("%s: there is no breach: %v", c.what, err)
		}
		if err := report.Expect(t.TempDir()); err != nil || (report.Err() == nil) != c.expected {
			t.Errorf("%s: %v, %v", c.what, err, report.Err())
		}
	}
}

func TestTheBugsThatCanBeExpectedAreInTheJournal(t *testing.T) {
	for _, bug := range []string{uploadsCrawl, starvedRouters, otherHolderResets} {
		if _, err := os.Stat("../../journal/bugs/" + bug + ".md"); err != nil {
			t.Error(err)
		}
	}
}
