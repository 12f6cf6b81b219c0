package check

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/audit/record"
)

// In the sample, routers 0, 1 and 2 form a line. Router 2 takes router 0's
// block, 1 and 2 restart, and 1 then makes a GET and an upload. From 110 to 146 s
// router 2 is alone, and its member asks for its block at 113 s.
const site = "site.wick"

// The sample's requests and arrivals.
const get, upload, own = 0, 1, 2

func sample(t *testing.T) *record.Record {
	t.Helper()
	r, err := record.Read("testdata/clean.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func census(r *record.Record, occasion record.Occasion, router int) *record.Census {
	return &r.Censuses[slices.IndexFunc(r.Censuses, func(c record.Census) bool { return c.Occasion == occasion && c.Router == router })]
}

func broken(t *testing.T, r *record.Record) (names []string) {
	t.Helper()
	report, err := Record(r)
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range report.Verdicts {
		if len(v.Breaches) > 0 {
			names = append(names, v.Name)
		}
	}
	if names != nil && report.Err() == nil {
		t.Error("a breach is no error")
	}
	return names
}

func TestACleanRecordPasses(t *testing.T) {
	report, err := Record(sample(t))
	if err != nil {
		t.Fatal(err)
	}
	if err := report.Err(); err != nil {
		report.Print(t.Output())
		t.Error(err)
	}
}

func TestEachCheckFailsOnAPlantedFault(t *testing.T) {
	older := sample(t).Holdings[0].Claim
	plants := []struct {
		check, fault string
		plant        func(*record.Record)
	}{
		{"holder", "a stranger gets the request", func(r *record.Record) { r.Arrivals[get].Holder = 1 }},
		{"holder", "another block answers", func(r *record.Record) { r.Requests[get].By.Serves = "other.wick" }},
		{"holder", "an unsigned answer comes from no service", func(r *record.Record) {
			r.Requests[get].By.Holder, r.Arrivals = record.Anyone, r.Arrivals[upload:]
		}},
		{"current", "the old holder gets the request", func(r *record.Record) { r.Arrivals[get].Holder = 0 }},
		{"current", "the old holder answers though it knows better", func(r *record.Record) {
			c := census(r, record.Routine, 0)
			r.Arrivals[get].Holder, c.Begin, c.End = 0, 30*time.Second, 30*time.Second
			r.Censuses = slices.DeleteFunc(r.Censuses, func(c record.Census) bool { return c.Router == 1 && c.Occasion != record.Final })
		}},
		{"informed", "a reader that knew nothing returns beside a friend who knows", func(r *record.Record) { returnStale(r) }},
		{"rekey", "it signs the same version with a higher hash", func(r *record.Record) { r.Holdings[1].Claim.Version = 1 }},
		{"takeover", "the reader hangs after the other holder's answer", func(r *record.Record) { loseHolder(r, true, 13, "reset") }},
		{"takeover", "the reader waits for a holder that returns after the reset was due", func(r *record.Record) { regainHolder(r, 13, 14, "") }},
		{"takeover", "the reader hangs after its holder's return", func(r *record.Record) { regainHolder(r, 11, 22, "") }},
		{"takeover", "the reset comes late after its holder's return", func(r *record.Record) { regainHolder(r, 11, 13, "reset") }},
		{"takeover", "no other holder is asked", func(r *record.Record) {
			loseHolder(r, true, 31, "reset")
			r.Arrivals = r.Arrivals[:len(r.Arrivals)-1]
		}},
		{"takeover", "the same bytes are not finished", func(r *record.Record) { loseHolder(r, false, 5, "reset") }},
		{"takeover", "the same bytes are taken for others", func(r *record.Record) { loseHolder(r, false, 11, "reset") }},
		{"intact", "two holders' bytes are joined", func(r *record.Record) {
			q := loseHolder(r, true, 5, "")
			rest := q.PayloadAt(1)
			record.Consume(io.LimitReader(rest, 50_000))
			q.Body = record.Consume(io.MultiReader(io.LimitReader(q.PayloadAt(2), 50_000), rest))
		}},
		{"survives", "other bytes reset a reader whose holder was never lost", func(r *record.Record) {
			loseHolder(r, true, 12, "reset")
			r.Faults = slices.DeleteFunc(r.Faults, func(f record.Fault) bool { return f.Kind == record.Pause })
		}},
		{"survives", "other bytes reset a reader that has hardly waited", func(r *record.Record) { loseHolder(r, true, 3, "reset") }},
		{"survives", "only the holder that was not answering is lost", func(r *record.Record) { loseHolder(r, true, 12, "reset").By.Holder = 1 }},
		{"invited", "a stranger reaches the service", func(r *record.Record) { r.Arrivals[get].Link = record.WrongPass }},
		{"invited", "the secret alone reads a page", func(r *record.Record) { r.Requests[get].Link = record.SecretAlone }},
		{"invited", "the secret alone brings an upload", func(r *record.Record) { r.Arrivals[upload].Link = record.SecretAlone }},
		{"invited", "a stranger is refused at once", func(r *record.Record) { r.Requests[get].Link, r.Requests[get].By = record.Bare, nil }},
		{"invited", "a stranger with friends is called offline", func(r *record.Record) {
			r.Requests[get].Link, r.Requests[get].By, r.Requests[get].Error = record.Bare, nil, offline
		}},
		{"revoked", "the link still opens the site", func(r *record.Record) { revoke(r, 35) }},
		{"revoked", "the link opens a second holder 16 s later", func(r *record.Record) {
			q := loseHolder(r, false, 5, "")
			revoke(r, 33)
			q.Begin, r.Arrivals[get].Holder, r.Requests[upload].Link = 49*time.Second, 1, record.Main
			r.Arrivals = r.Arrivals[:len(r.Arrivals)-1]
		}},
		{"revoked", "an old disk brings the link back", revokeBeforeAnOldDisk},
		{"revoked", "it does so after a friend has had time to hear", func(r *record.Record) { revokeBeforeAnOldDisk(r); r.Revocations[0].Unsaved = true }},
		{"revoked", "a revocation that no friend has stored does not hold here", func(r *record.Record) { revoke(r, 35); r.Revocations[0].Unsaved = true }},
		{"revoked", "a download goes on", func(r *record.Record) { revoke(r, 42); r.Requests[get].End += 30 * time.Second }},
		{"revoked", "an upload goes on", func(r *record.Record) { revoke(r, 42); r.Receipts[0].End = 45 * time.Second }},
		{"upgraded", "a friend is gone", func(r *record.Record) {
			r.Stocks = []record.Stock{{Items: map[string]string{"friend r1": "up"}}, {}}
		}},
		{"upgraded", "a page never worked", func(r *record.Record) {
			r.Stocks = slices.Repeat([]record.Stock{{Items: map[string]string{"page": ""}}}, 2)
		}},
		{"discreet", "a log has a secret link", func(r *record.Record) { r.Traces[0].Log += "host=" + strings.Repeat("k", 63) + ".wick" }},
		{"on-disk", "the friend has only the old claim", func(r *record.Record) { census(r, record.Booted, 1).Claims[site] = older }},
		{"on-disk", "the owner has lost the block", func(r *record.Record) { census(r, record.Booted, 2).Own = nil }},
		{"kept", "a router ends without the claim", func(r *record.Record) { census(r, record.Final, 1).Claims = nil }},
		{"agreed", "a claim takes over 30 s", func(r *record.Record) { census(r, record.Routine, 0).Claims[site] = older }},
		{"agreed", "a tie goes to the higher hash", func(r *record.Record) { r.Holdings[0].Claim.Version = 2 }},
		{"standing", "the loser does not know", func(r *record.Record) { census(r, record.Final, 0).Own[site] = record.OwnBlock{} }},
		{"standing", "the winner is unreachable", func(r *record.Record) { census(r, record.Final, 2).Own[site] = record.OwnBlock{Saved: true} }},
		{"caught-up", "it says so too early", func(r *record.Record) { census(r, record.CaughtUp, 1).Claims[site] = older }},
		{"answered", "no answer", func(r *record.Record) { r.Requests[get].By = nil }},
		{"answered", "a late answer", func(r *record.Record) { r.Requests[get].Answered += 29 * time.Second }},
		{"answered", "no answer after being alone", func(r *record.Record) { r.Requests[own].By = nil }},
		{"alone", "it answers its own member", func(r *record.Record) { r.Arrivals[own].At = 114 * time.Second }},
		{"dark", "a site answers in an island", func(r *record.Record) { addMainland(r, 13) }},
		{"survives", "a reset", func(r *record.Record) { r.Requests[get].Error = "reset" }},
		{"survives", "an unsigned answer is reset", func(r *record.Record) { r.Requests[get].By.Holder, r.Requests[get].Error = record.Anyone, "reset" }},
		{"intact", "other bytes in an answer", func(r *record.Record) { r.Requests[get].Digest = r.Receipts[0].Digest }},
		{"intact", "a byte too many in an upload", func(r *record.Record) { r.Receipts[0].Bytes++ }},
		{"whole", "half a document ends cleanly", func(r *record.Record) {
			r.Requests[get].Body = record.Consume(io.LimitReader(r.Requests[get].Payload(), 500))
		}},
		{"once", "an upload arrives twice", func(r *record.Record) { r.Arrivals = append(r.Arrivals, r.Arrivals[upload]) }},
		{"once", "one holder gets a GET twice", func(r *record.Record) { r.Arrivals = append(r.Arrivals, r.Arrivals[get]) }},
		{"once", "an acknowledged upload is missing", func(r *record.Record) { r.Receipts = nil }},
		{"early", "an accepted upload is cut off", func(r *record.Record) {
			r.Requests[upload].Early = record.Accepts
			r.Receipts[0].Body = record.Consume(io.LimitReader(r.Requests[upload].Payload(), 5))
			r.Receipts[0].Error = "reset"
		}},
		{"answered", "a refusal is lost", func(r *record.Record) {
			r.Requests[upload].Early, r.Requests[upload].By, r.Receipts = record.Refuses, nil, nil
		}},
		{"revoked", "a killed command has not counted after 2 s", func(r *record.Record) { revoke(r, 35); r.Revocations[0].Killed = true }},
		{"discreet", "a log has a host name", func(r *record.Record) { r.Traces[0].Log += "host=KQ26Y3M2TOFSQTYY55HKAJMI" }},
		{"discreet", "a log has a mesh address", func(r *record.Record) { r.Traces[0].Log += "to=[fd77:5435::1]:80" }},
		{"discreet", "a log has a block's name", func(r *record.Record) { r.Traces[0].Log += "block=b0" }},
		{"discreet", "a log has a stranger's name", func(r *record.Record) { r.Traces[0].Log += "name=r2" }},
		{"discreet", "others can read a file", func(r *record.Record) { r.Traces[0].Modes["state.json"] = 0o640 }},
		{"runs", "a crash", func(r *record.Record) { r.Faults = append(r.Faults, record.Fault{At: time.Hour, Kind: record.Crash}) }},
	}
	planted := map[string]bool{}
	for _, p := range plants {
		r := sample(t)
		p.plant(r)
		if got := broken(t, r); !slices.Contains(got, p.check) {
			t.Errorf("%s: %s passes; broken are %v", p.fault, p.check, got)
		}
		planted[p.check] = true
	}
	for _, c := range folderCases {
		planted[c.check] = true
	}
	for _, c := range featureCases {
		planted[c.check] = true
	}
	for _, c := range checks {
		if !planted[c.name] {
			t.Errorf("no fault is planted for %s", c.name)
		}
	}
}

func TestOnlyAFaultThatPartsReaderAndHolderExcusesAFailure(t *testing.T) {
	for _, c := range []struct {
		fault   record.Fault
		excuses bool
	}{
		{record.Fault{Kind: record.Kill, Router: 2}, true},
		{record.Fault{Kind: record.Cut, Router: 2, Friend: 1}, true},
		{record.Fault{Kind: record.Kill, Router: 0}, false},
		{record.Fault{Kind: record.FullDisk, Router: 2}, false},
		{record.Fault{Kind: record.WrongClock, Router: 1}, false},
	} {
		r := sample(t)
		r.Requests[0].By, c.fault.At = nil, r.Requests[0].Begin+time.Second
		r.Faults = slices.Insert(r.Faults, len(r.Faults)-2, c.fault) // before the cut and the mend
		if got := broken(t, r); slices.Contains(got, "answered") == c.excuses {
			t.Errorf("after %+v, broken are %v", c.fault, got)
		}
	}
}

func TestOnlyTheTimeAloneIsExcusedAndNothingIsAnsweredInIt(t *testing.T) {
	const none = 0
	for _, c := range []struct {
		name                    string
		cut, mend, arrival, end float64 // seconds after the request began
		broken                  []string
	}{
		{"30 s after the mend", -3, 33, 62.9, 62.9, nil},
		{"any later", -3, 33, 63.1, 63.1, []string{"answered"}},
		{"30 s before the cut and after the mend together", 10, 46, 65.9, 65.9, nil},
		{"any later than that", 10, 46, 66.1, 66.1, []string{"answered"}},
		{"late before the cut", 31, 67, 68, 68, []string{"answered"}},
		{"late after an earlier cut", -3, -1, 30.1, 30.1, []string{"answered"}},
		{"refused before it has been alone for 15 s", -3, 33, none, 11.9, []string{"answered"}},
		{"told that it has no friend after that", -3, 33, none, 12.1, nil},
		{"given up while alone", -3, 50, none, 45, nil},
		{"given up after the mend", -3, 33, none, 45, []string{"answered"}},
		{"given up alone, but late before", 31, 67, none, 45, []string{"answered"}},
		{"before the tunnels time out", -1, 33, 0.9, 0.9, nil},
		{"after they have", -1, 33, 1.1, 1.1, []string{"alone"}},
		{"just before the mend", -3, 33, 32.7, 32.7, []string{"alone"}},
	} {
		r := sample(t)
		q, faults := &r.Requests[own], r.Faults[len(r.Faults)-2:]
		at := func(seconds float64) record.Time { return q.Begin + time.Duration(seconds*float64(time.Second)) }
		faults[0].At, faults[1].At, r.Arrivals[own].At, q.Answered, q.End = at(c.cut), at(c.mend), at(c.arrival), at(c.arrival), at(c.end)
		if c.arrival == none {
			q.By, q.Error, r.Arrivals = nil, offline, r.Arrivals[:own]
		}
		if got := broken(t, r); !slices.Equal(got, c.broken) {
			t.Errorf("%s: broken are %v, not %v", c.name, got, c.broken)
		}
	}
}

func TestAStoppingFriendIsGoneWithItsLastWord(t *testing.T) {
	const s = time.Second
	lastWord := func(at time.Duration, to int) record.Fault {
		return record.Fault{At: at, Kind: record.LastWord, Router: 1, Friend: to}
	}
	cut := func(at time.Duration) record.Fault {
		return record.Fault{At: at, Kind: record.Cut, Router: 2, Friend: 1}
	}
	// Router 2's only friend is told to stop at 110 s, and router 2 answers its member at 120 s.
	for name, c := range map[string]struct {
		faults []record.Fault
		breach bool
	}{
		"it says nothing more":             {nil, true},
		"it still speaks":                  {[]record.Fault{lastWord(125*s, 2)}, false},
		"it spoke 1.9 s before":            {[]record.Fault{lastWord(118*s+s/10, 2)}, false},
		"it spoke 2.1 s before":            {[]record.Fault{lastWord(118*s-s/10, 2)}, true},
		"it speaks only to another":        {[]record.Fault{lastWord(125*s, 0)}, true},
		"it has been deaf for 1.9 s":       {[]record.Fault{lastWord(125*s, 2), cut(118*s + s/10)}, false},
		"it has been deaf for 2.1 s":       {[]record.Fault{lastWord(125*s, 2), cut(118*s - s/10)}, true},
		"it lingers only at its next stop": {[]record.Fault{{At: 130 * s, Kind: record.Up, Router: 1}, {At: 131 * s, Kind: record.Stop, Router: 1}, lastWord(135*s, 2)}, true},
	} {
		r := sample(t)
		r.Faults = r.Faults[:len(r.Faults)-2] // without the cut and the mend
		addFaults(r, append(c.faults, record.Fault{At: 110 * s, Kind: record.Stop, Router: 1}, record.Fault{At: 146 * s, Kind: record.Up, Router: 1})...)
		r.Arrivals[own].At = 120 * s
		if got := broken(t, r); slices.Contains(got, "alone") != c.breach {
			t.Errorf("%s: broken are %v", name, got)
		}
	}
}

const offline = "the site cannot be reached just now: your router is offline, with no friend up"

func TestAnOfflineReaderIsExcusedOnlyIfItWasToldSo(t *testing.T) {
	const timeout, reset = "the proxy says 504 Gateway Timeout: wick: ", "read: connection reset by peer"
	for _, c := range []struct {
		via     string
		kind    record.Kind
		alone   int // for so many seconds when it asked
		error   string
		excused bool
	}{
		{"http", record.Get, 20, timeout + offline, true},
		{"connect", record.Get, 20, timeout + offline, true},
		{"control", record.Datagrams, 20, offline, true},
		{"socks", record.Get, 20, "unknown error host unreachable", true},
		{"socks", record.Get, 0, reset, true},
		{"connect", record.Upload, 0, "unexpected EOF", true},

		{"http", record.Get, 20, timeout + "the site cannot be reached just now", false},
		{"http", record.Get, 20, "the proxy says 502 Bad Gateway: wick: nothing is published on that port", false},
		{"http", record.Get, 0, reset, false},
		{"control", record.Datagrams, 20, "nobody on this network has claimed that link's site", false},
		{"socks", record.Get, 20, "unknown error connection refused", false},
		{"socks", record.Get, 20, reset, false},
		{"connect", record.Get, 0, "unexpected EOF", false},
	} {
		r := sample(t)
		q, faults := &r.Requests[own], r.Faults[len(r.Faults)-2:]
		faults[0].At, q.End = q.Begin-time.Duration(c.alone)*time.Second, q.Begin+18*time.Second
		q.Via, q.Kind, q.By, q.Error, r.Arrivals = c.via, c.kind, nil, c.error, r.Arrivals[:own]
		if got := broken(t, r); slices.Contains(got, "answered") == c.excused {
			t.Errorf("%+v: broken are %v", c, got)
		}
		q.Link = record.WrongPass
		if got := broken(t, r); slices.Contains(got, "invited") == c.excused {
			t.Errorf("%+v, by a stranger: broken are %v", c, got)
		}
	}
}

func TestARouterWithOneFriendLeftIsNotExcused(t *testing.T) {
	r := sample(t)
	r.Settings[0].Links = append(r.Settings[0].Links, [2]int{0, 2})
	if got := broken(t, r); !slices.Equal(got, []string{"answered"}) {
		t.Errorf("broken are %v", got)
	}
}

func TestAHolderThatComesWithTheMendExcusesNothing(t *testing.T) {
	r := sample(t)
	second := r.Holdings[1]
	second.Router, second.Saved = 1, false
	r.Holdings, r.Requests[own].By = append(r.Holdings, second), nil
	if got := broken(t, r); !slices.Contains(got, "answered") {
		t.Errorf("broken are %v", got)
	}
}

func TestACheckThatARunAimsAtMustHaveCases(t *testing.T) {
	for aim, fails := range map[string]bool{"alone": true, "holder": false} {
		r := sample(t)
		r.Settings[0].Aims, r.Requests = []string{aim}, r.Requests[:own]
		if report, err := Record(r); err != nil || (report.Err() != nil) != fails {
			t.Errorf("a run for %s is judged wrongly: %v", aim, err)
		}
	}
}

func TestTheReportSaysHowCloseALossOfPowerCame(t *testing.T) {
	r := sample(t)
	saved := r.Holdings[1].End
	r.Faults = slices.Insert(r.Faults, 3,
		record.Fault{At: saved + 7*time.Millisecond, Kind: record.PowerLoss, Router: 1, Unsynced: 9 * time.Second},
		record.Fault{At: saved + 12*time.Millisecond, Kind: record.PowerLoss, Router: 2, Unsynced: 4 * time.Second})
	var out strings.Builder
	newHistory(r).printOutages(&out)
	if rows := strings.Split(out.String(), "\n"); strings.Join(strings.Fields(rows[1]), " ") != "11.0 s 2 1 12ms 4s" {
		t.Error(out.String())
	}
}

func TestAnIncompleteRecordFails(t *testing.T) {
	r := sample(t)
	r.Requests = nil
	if report, err := Record(r); err != nil || report.Err() == nil {
		t.Errorf("a run with no requests passes, or cannot be judged: %v", err)
	}
	r.Settings[0].Machines = 2
	if _, err := Record(r); err == nil {
		t.Error("one machine's record passes for two")
	}
}
