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
	const s = time.Second
	// starved has a router lose so much of each second, while a page is answered after a wait, or fails then.
	starved := func(router func(*record.Request) int, lost, wait time.Duration, failure string) func(*record.Record) {
		return func(r *record.Record) {
			q := &r.Requests[get]
			starve(r, router(q), lost)
			if q.Answered, q.End, q.Error = q.Begin+wait, q.Begin+wait, failure; failure != "" {
				q.By, q.Answered = nil, 0
			}
		}
	}
	slowUpload := func(thin bool, arrives, ends time.Duration) func(*record.Record) {
		return func(r *record.Record) {
			q := &r.Requests[upload]
			r.Settings[0].Thin, q.By, q.End = thin, nil, q.Begin+ends
			r.Arrivals[slices.IndexFunc(r.Arrivals, func(a record.Arrival) bool { return a.ID == q.ID })].At = q.Begin + arrives
		}
	}
	reader, holder := func(q *record.Request) int { return q.Reader }, func(q *record.Request) int { return q.By.Holder }
	bystander := func(q *record.Request) int { return 0 + 1 + 2 - q.Reader - q.By.Holder }
	for _, c := range []struct {
		what, bug string
		plant     func(*record.Record)
	}{
		{"a late upload on thin links", uploadsCrawl, slowUpload(true, s, 40*s)},
		{"a late upload on wide links", "", slowUpload(false, s, 40*s)},
		{"an upload that breaks early on thin links", "", slowUpload(true, s, 10*s)},
		{"an upload that does not even begin in time on thin links", "", slowUpload(true, 35*s, 40*s)},
		{"a late page on thin links", "", func(r *record.Record) { r.Settings[0].Thin, r.Requests[get].By = true, nil }},
		{"a page that is late by what its reader lost", starvedRouters, starved(reader, s/5, 35*s, "")},
		{"a page that is late by what its holder lost", starvedRouters, starved(holder, s/5, 35*s, "")},
		{"a page that is later than that", "", starved(reader, s/5, 40*s, "")},
		{"a late page beside a starved bystander", "", starved(bystander, s, 35*s, "")},
		{"a hang at a reader that lost too little", "", starved(reader, 3*s/10, 45*s, "504 Gateway Timeout")},
		{"a starved reader's refusal", starvedRouters, starved(reader, s/2, 2*s, "host unreachable")},
		{"a refusal beside a starved holder", "", starved(holder, s, 2*s, "host unreachable")},
		{"a starved reader's reset", "", starved(reader, s, 2*s, "connection reset")},
		{"a starved reader's late reset", "", starved(reader, s, 35*s, "connection reset")},
		{"a starved reader's reset in mid-answer", "", func(r *record.Record) { starve(r, r.Requests[get].Reader, s); r.Requests[get].Error = "reset" }},
		{"a starved reader's wrong bytes", "", func(r *record.Record) {
			starve(r, r.Requests[get].Reader, s)
			r.Requests[get].Digest = r.Receipts[0].Digest
		}},
		{"a reset beside another answer, whose own holder was cut off and is back", otherHolderResets, func(r *record.Record) {
			loseHolder(r, true, 12, "reset")
			addFaults(r, record.Fault{At: 52 * s, Kind: record.Resume, Router: 2})
		}},
		{"a reset beside another answer, whose own holder is only silent", "", func(r *record.Record) {
			loseHolder(r, true, 10, "reset")
			r.Faults = slices.DeleteFunc(r.Faults, func(f record.Fault) bool { return f.Kind == record.Pause })
		}},
		{"a reset beside another answer, with no wait", "", func(r *record.Record) { loseHolder(r, true, 3, "reset") }},
		{"a revoked link opens a site on thin links", "", func(r *record.Record) { revoke(r, 35); r.Settings[0].Thin = true }},
		{"a reset beside the same answer", "", func(r *record.Record) { loseHolder(r, false, 3, "reset") }},
		{"a restore of an old version under a wrong clock", "", func(r *record.Record) {
			addFeatures(r)
			r.Restorations[0].Files["a.md"] = content(r, 0)
			addFaults(r, record.Fault{At: 20 * s, Router: r.Restorations[0].Reader, Kind: record.WrongClock, Detail: "-40s"})
		}},
		{"a restore of an old version", "", func(r *record.Record) { addFeatures(r); r.Restorations[0].Files["a.md"] = content(r, 0) }},
		{"a reset at the only holder", "", func(r *record.Record) { r.Requests[get].Error = "reset" }},
	} {
		for _, state := range []string{"open", "fixed"} {
			r := sample(t)
			c.plant(r)
			expectOnly(t, c.what, r, state, c.bug, c.bug != "" && state == "open")
		}
	}
}

func TestAVersionThatWasReplacedLongAgoIsNeverExpected(t *testing.T) {
	const s = time.Second
	returns := func(r *record.Record) { pause(r, 2, 45*s, 72*s) }
	isAlone := func(r *record.Record) { pause(r, 0, 75*s, 100*s) }
	copiesOn := func(r *record.Record) {
		r.Edits = append(r.Edits, record.Edit{Begin: 55 * s, End: 55 * s, Host: "folder.wick", File: "b.md", Number: 7, Size: 10})
		r.Glimpses = append(r.Glimpses, record.Glimpse{From: 60 * s, Until: 60 * s, Router: 2, Host: "folder.wick", File: "b.md", Number: 7})
	}
	starves := func(r *record.Record) { starve(r, 2, s) }
	for _, c := range []struct {
		what  string
		plant []func(*record.Record)
	}{
		{"it has just returned", plants(returns)},
		{"it is slow, and alone", plants(copiesOn, isAlone)},
		{"it is starved", plants(starves)},
		{"it has no reason", nil},
		{"it returned long ago", plants(func(r *record.Record) { pause(r, 2, 45*s, 55*s) })},
		{"it is alone, and its first holder had stopped giving it anything", plants(isAlone)},
		{"it is slow, beside its first holder", plants(copiesOn)},
		{"its search met a fault, but the edit is half a minute old", plants(returns, func(r *record.Record) { cutElsewhere(r, 73*s) })},
	} {
		r := sample(t)
		g, _ := addFolder(r)
		g.Body, r.Copies = content(r, 0), nil
		glimpse(r, 85*s, 80500*time.Millisecond)
		for _, plant := range c.plant {
			plant(r)
		}
		for _, state := range []string{"open", "fixed"} {
			expectOnly(t, c.what, r, state, "", false)
		}
	}
}

func TestAReturningFollowerIsExpectedOnlyToRefuseAndOnlyAfterItsSearchMetAFault(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		what              string
		back, fault, read time.Duration
		expected          bool
	}{
		{"a router is lost while it searches", 55 * s, 57 * s, 60 * s, true},
		{"none is", 55 * s, 44 * s, 60 * s, false},
		{"it has not searched", 55 * s, 56 * s, 57 * s, false},
		{"it has had time to find the first holder since", 53 * s, 55 * s, 69 * s, false},
	} {
		for _, refused := range []bool{false, true} {
			r := sample(t)
			g, _ := addFolder(r)
			g.Body, r.Copies = content(r, 0), nil
			moveTo(g, int(c.read/s))
			glimpse(r, 85*s, c.read+s/2)
			pause(r, 2, 45*s, c.back)
			cutElsewhere(r, c.fault)
			if refused {
				g.Answered, g.Body = 0, record.Body{Error: "503 Service Unavailable"}
			}
			for _, state := range []string{"open", "fixed"} {
				expectOnly(t, c.what, r, state, followerAlone, c.expected && refused && state == "open")
			}
		}
	}
}

func TestARefusalIsExpectedOnlyOfAnEditThatLeftWithItsFirstHolder(t *testing.T) {
	const s = time.Second
	for what, c := range map[string]struct {
		lost, copied time.Duration
		read         int
		expected     bool
	}{
		"no follower has a firm edit":     {60 * s, 200 * s, 62, true},
		"the edit is not yet firm":        {52 * s, 200 * s, 62, false},
		"the edit is over 15 s old":       {67 * s, 200 * s, 69, false},
		"the follower has had its time":   {73 * s, 200 * s, 75, false},
		"the follower has it":             {60 * s, 51 * s, 62, false},
		"the edit came after the loss":    {45 * s, 200 * s, 62, false},
		"the first holder is still there": {70 * s, 200 * s, 62, false},
		"the first holder has returned":   {60 * s, 200 * s, 82, false},
	} {
		r := sample(t)
		g, _ := addFolder(r)
		moveTo(g, c.read)
		g.Answered, g.Body, r.Copies = 0, record.Body{Error: "503 Service Unavailable"}, nil
		glimpse(r, c.copied)
		pause(r, 0, c.lost, 80*s)
		for _, state := range []string{"open", "fixed"} {
			expectOnly(t, what, r, state, refusedAtLoss, c.expected && state == "open")
		}
	}
}

func TestAnEmptyCopyHasOnlyADeletionFromBeforeTheLoss(t *testing.T) {
	const s = time.Second
	for deleted, expected := range map[time.Duration]bool{55 * s: false, 61 * s: true} {
		r := sample(t)
		g, _ := addFolder(r)
		moveTo(g, 62)
		g.Answered, g.Body, r.Copies = 0, record.Body{Error: "503 Service Unavailable"}, nil
		r.Edits[2].Begin, r.Edits[2].End, r.Edits[2].Named, r.Edits[2].Gone = deleted, deleted, false, true
		glimpse(r, 200*s)
		pause(r, 0, 60*s, 80*s)
		expectOnly(t, "a deletion at "+deleted.String(), r, "open", refusedAtLoss, expected)
	}
}

func TestARefusalAsAFirstHolderReturnsIsNotExpected(t *testing.T) {
	const s = time.Second
	r := sample(t)
	g, _ := addFolder(r)
	moveTo(g, 62)
	g.Answered, g.Body, r.Copies = 0, record.Body{Error: "503 Service Unavailable"}, nil
	glimpse(r, 85*s)
	pause(r, 0, 45*s, 55*s)
	expectOnly(t, "it has just returned", r, "open", followerAlone, false)
}

func TestARefusalIsNotExpectedOfAFollowerThatHasStoppedCopying(t *testing.T) {
	const s = time.Second
	r := sample(t)
	g, _ := addFolder(r)
	moveTo(g, 86)
	g.Answered, g.Body, r.Copies = 0, record.Body{Error: "503 Service Unavailable"}, nil
	glimpse(r, 200*s)
	pause(r, 2, 76*s, 80*s)
	cutElsewhere(r, 81*s)
	expectOnly(t, "the edit was 26 s old when a holder left", r, "open", followerAlone, false)
}

func TestARekeyIsExpectedToBlameARightClockOnlyOnTheWordOfThreeSlowOnes(t *testing.T) {
	const s, aDayAhead = time.Second, "this machine's clock is 24h0m1s ahead of other routers'"
	slow := []string{"-24h", "-24h", "-24h"}
	for _, c := range []struct {
		name     string
		clocks   []string
		said     string
		faults   []record.Fault
		expected bool
	}{
		{"three are a day slow", slow, aDayAhead, nil, true},
		{"one of them has left since", slow, aDayAhead, []record.Fault{{At: 55 * s, Kind: record.Kill, Router: 3}}, true},
		{"two are", []string{"-24h", "-24h", "0s"}, aDayAhead, nil, false},
		{"three are fast", []string{"24h", "24h", "24h"}, aDayAhead, nil, false},
		{"three slow ones disagree", []string{"-24h", "-24h", "-1h"}, aDayAhead, nil, false},
		{"it names another lead", slow, "this machine's clock is 1h0m0s ahead of other routers'", nil, false},
		{"it calls the clock slow", slow, "this machine's clock is 24h0m0s behind other routers'", nil, false},
		{"they are too little slow to fail a rekey", []string{"-20s", "-20s", "-20s"}, "clock is 20s ahead of", nil, false},
		{"one was out of reach", slow, aDayAhead, []record.Fault{{At: 49 * s, Kind: record.Cut, Router: 3}}, false},
		{"the router has restarted since one left", slow, aDayAhead, []record.Fault{
			{At: 55 * s, Kind: record.Kill, Router: 3}, {At: 56 * s, Kind: record.Kill}, {At: 57 * s, Kind: record.Up},
		}, false},
	} {
		r := sample(t)
		for _, off := range c.clocks {
			router, final := r.Settings[0].Routers, *census(r, record.Final, 1)
			final.Router = router
			r.Settings[0].Routers++
			r.Settings[0].Links, r.Censuses = append(r.Settings[0].Links, [2]int{0, router}), append(r.Censuses, final)
			addFaults(r, record.Fault{At: 50 * s, Kind: record.WrongClock, Router: router, Detail: off}, record.Fault{At: 51 * s, Kind: record.Up, Router: router})
		}
		addFaults(r, append(c.faults, record.Fault{At: time.Minute, Kind: record.BlamedClock, Detail: c.said})...)
		for _, state := range []string{"open", "fixed"} {
			expectOnly(t, c.name, r, state, slowWitnesses, c.expected && state == "open")
		}
	}
}

// starve has a router lose so much of every second.
func starve(r *record.Record, router int, lost time.Duration) {
	for at := time.Second; at < 200*time.Second; at += time.Second {
		r.Usages = append(r.Usages, record.Usage{At: at, Waited: lost, Lost: map[int]time.Duration{router: lost}})
	}
}

// cutElsewhere records a fault that parts no routers.
func cutElsewhere(r *record.Record, at time.Duration) {
	addFaults(r, record.Fault{At: at, Kind: record.Cut, Friend: 2})
}

func plants(all ...func(*record.Record)) []func(*record.Record) { return all }

var expectable = []string{restartedLacking, refusedAtLoss, uploadsCrawl, starvedRouters, otherHolderResets, followerAlone, slowWitnesses}

// expectOnly wants a record to have a breach, which passes under a bug's name or not at all, while all bugs are in one state.
func expectOnly(t *testing.T, what string, r *record.Record, state, bug string, expected bool) {
	t.Helper()
	journal := t.TempDir()
	for _, bug := range expectable {
		if err := os.WriteFile(filepath.Join(journal, bug+".md"), []byte("# "+bug+"\n\nState: "+state+". Rank 2."), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	report, err := Record(r)
	if err != nil || report.Err() == nil {
		t.Fatalf("%s is no breach: %v", what, err)
	}
	if err := report.Expect(journal); err != nil {
		t.Fatal(err)
	}
	var printed strings.Builder
	report.Print(&printed)
	if (report.Err() == nil) != expected || strings.Contains(printed.String(), "known bug "+bug) != expected {
		t.Errorf("%s, with the bugs %s: %v\n%s", what, state, report.Err(), &printed)
	}
}

func TestTheBugsThatCanBeExpectedAreInTheJournal(t *testing.T) {
	for _, bug := range expectable {
		if _, err := os.Stat("../../journal/bugs/" + bug + ".md"); err != nil {
			t.Error(err)
		}
	}
}

func TestARestartedFollowerIsExpectedOnlyToRefuseWhatItWasCopying(t *testing.T) {
	const s = time.Second
	for what, c := range map[string]struct {
		copied            time.Duration
		old, deletedLater bool
		bug               string
	}{
		"an earlier release was copying":     {99 * s, true, false, restartedLacking},
		"and the file is deleted afterwards": {99 * s, true, true, restartedLacking},
		"the present release was copying":    {99 * s, false, false, ""},
		"it had copied the edit":             {50*s + s/2, true, false, ""},
		"which is deleted afterwards":        {50*s + s/2, true, true, ""},
	} {
		r := sample(t)
		g, _ := addFolder(r)
		g.Answered, g.Body, r.Copies = 0, record.Body{Error: "503"}, nil
		if c.deletedLater {
			r.Edits[2].Begin, r.Edits[2].End, r.Edits[2].Gone = 60*s, 60*s, true
		}
		glimpse(r, c.copied)
		addFaults(r, record.Fault{At: 51 * s, Kind: record.Stop, Router: 2, OldRelease: c.old}, record.Fault{At: 51*s + s/2, Kind: record.Up, Router: 2})
		pause(r, 0, 51*s, 100*s)
		expectOnly(t, what, r, "open", c.bug, c.bug != "")
	}
}

func TestARestartedFollowerIsNeverExpectedToAnswerWrongly(t *testing.T) {
	const s = time.Second
	r := sample(t)
	g, _ := addFolder(r)
	g.Digest, r.Copies = "of no version", nil
	glimpse(r, 99*s)
	addFaults(r, record.Fault{At: 51 * s, Kind: record.Stop, Router: 2, OldRelease: true}, record.Fault{At: 51*s + s/2, Kind: record.Up, Router: 2})
	pause(r, 0, 51*s, 100*s)
	expectOnly(t, "a wrong answer", r, "open", restartedLacking, false)
}
