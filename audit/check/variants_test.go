package check

import (
	"cmp"
	"io"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/audit/record"
)

func addFaults(r *record.Record, faults ...record.Fault) {
	r.Faults = append(r.Faults, faults...)
	slices.SortStableFunc(r.Faults, func(a, b record.Fault) int { return cmp.Compare(a.At, b.At) })
}

// returnStale has router 1 sleep until just before its GET. Neither it nor the
// old holder, which gets the request, has been seen with the new claim.
func returnStale(r *record.Record) {
	addFaults(r, record.Fault{At: 34 * time.Second, Kind: record.Pause, Router: 1}, record.Fault{At: 39 * time.Second, Kind: record.Resume, Router: 1})
	r.Censuses = slices.DeleteFunc(r.Censuses, func(c record.Census) bool { return c.Router == 1 && c.Occasion != record.Final })
	told := *census(r, record.Booted, 2)
	told.Begin, told.End, told.Occasion = 35*time.Second, 35*time.Second, record.Routine
	r.Censuses = slices.Insert(r.Censuses, 1, told)
	r.Arrivals[get].Holder, r.Requests[get].By.Holder = 0, 0
}

// loseHolder makes router 1 a second holder, and pauses router 2 in the middle
// of the GET. Router 1 gets the request 2 s later.
func loseHolder(r *record.Record, personal bool, seconds int, failure string) *record.Request {
	const lost = 50 * time.Second
	second := r.Holdings[1]
	second.Router, second.Saved, second.Rekey = 1, false, false
	r.Holdings = append(r.Holdings, second)
	census(r, record.Final, 1).Own = census(r, record.Final, 2).Own
	addFaults(r, record.Fault{At: lost, Kind: record.Pause, Router: 2}, record.Fault{At: 100 * time.Second, Kind: record.Resume, Router: 2})
	q := &r.Requests[get]
	q.Unsigned, q.Personal, q.Size, q.By.Holder = true, personal, 200_000, record.Anyone
	q.End = lost + time.Duration(seconds)*time.Second
	q.Heard, q.Silence, q.Body = lost, record.Span{From: lost, Until: q.End}, record.Consume(q.PayloadAt(1))
	if failure != "" {
		q.Body = record.Consume(io.LimitReader(q.PayloadAt(2), 100_000))
		q.Error = failure
	}
	r.Arrivals[get].Order = q.Order
	r.Arrivals = append(r.Arrivals, record.Arrival{Order: q.Order, Service: record.Service{Holder: 1, Serves: site}, At: lost + 2*time.Second})
	return q
}

// regainHolder is loseHolder for answers that differ, where router 2 is back after some seconds and the bytes are its own.
func regainHolder(r *record.Record, back, seconds int, failure string) {
	q := loseHolder(r, true, seconds, failure)
	addFaults(r, record.Fault{At: q.Silence.From + time.Duration(back)*time.Second, Kind: record.Resume, Router: 2})
	if failure == "" {
		q.Body = record.Consume(q.PayloadAt(2))
	}
}

// revoke takes back the link that the GET and the upload use.
func revoke(r *record.Record, seconds int) {
	at := time.Duration(seconds) * time.Second
	r.Revocations = []record.Revocation{{Begin: at, End: at, Router: 2, Host: site}}
	r.Requests[get].Link, r.Requests[upload].Link, r.Receipts[0].Link = record.Revoked, record.Revoked, record.Revoked
}

func revokeBeforeAnOldDisk(r *record.Record) {
	revoke(r, 12)
	addFaults(r, record.Fault{At: 31 * time.Second, Kind: record.OldDisk, Router: 2})
	r.Faults = slices.DeleteFunc(r.Faults, func(f record.Fault) bool { return f.Kind == record.Kill && f.Router == 1 })
	r.Faults[slices.IndexFunc(r.Faults, func(f record.Fault) bool { return f.Kind == record.Kill })].At = 29 * time.Second
}

func TestWhatIsAllowedPasses(t *testing.T) {
	for name, change := range map[string]func(*record.Record){
		"an old disk after exit status 3": func(r *record.Record) {
			revokeBeforeAnOldDisk(r)
			r.Revocations[0].Unsaved, r.Revocations[0].End = true, 28*time.Second
		},
		"a reset 10 s after other bytes":     func(r *record.Record) { loseHolder(r, true, 12, "reset") },
		"its holder returns just in time":    func(r *record.Record) { regainHolder(r, 11, 13, "") },
		"the same bytes are finished":        func(r *record.Record) { loseHolder(r, false, 5, "") },
		"the other holder's version, whole":  func(r *record.Record) { loseHolder(r, true, 5, "") },
		"a revoked link's download is reset": func(r *record.Record) { revoke(r, 42); r.Requests[get].Error = "reset" },
		"a refused upload is never read":     func(r *record.Record) { r.Requests[upload].Early, r.Receipts = record.Refuses, nil },
		"an accepted upload arrives":         func(r *record.Record) { r.Requests[upload].Early = record.Accepts },
		"a slow reader leaves":               func(r *record.Record) { r.Requests[get].Error, r.Requests[get].Left = "left", true },
		"the friend who knows is cut off": func(r *record.Record) {
			returnStale(r)
			addFaults(r, record.Fault{At: 38 * time.Second, Kind: record.Cut, Router: 2, Friend: 1}, record.Fault{At: 45 * time.Second, Kind: record.Mend, Router: 2, Friend: 1})
			r.Arrivals[upload].At = 50 * time.Second
		},
	} {
		r := sample(t)
		change(r)
		if got := broken(t, r); got != nil {
			t.Errorf("%s: broken are %v", name, got)
		}
	}
}

func TestASmallAnswerMustBeWaitedForToo(t *testing.T) {
	for seconds, want := range map[int][]string{3: {"patient"}, 9: nil} {
		r := sample(t)
		q := loseHolder(r, true, seconds, "reset")
		q.Body = record.Consume(io.LimitReader(q.PayloadAt(2), 50_000))
		q.Error = "reset"
		if got := broken(t, r); !slices.Equal(got, want) {
			t.Errorf("reset after %d s: broken are %v", seconds, got)
		}
	}
}

func TestKnowingNothingExcusesAReturnFromCurrentButNotFromInformed(t *testing.T) {
	r := sample(t)
	returnStale(r)
	if got := broken(t, r); !slices.Equal(got, []string{"informed"}) {
		t.Errorf("broken are %v", got)
	}
}

func TestOnlyARealLossOfItsOwnHolderExcusesAReset(t *testing.T) {
	const ms, s = time.Millisecond, time.Second
	for _, c := range []struct {
		name        string
		lost        int // router 2 answered, and router 1 is the other holder
		from, until time.Duration
		heard       time.Duration // the answer began at 42 s, and was reset at 80 s
		excuses     bool
	}{
		{"lost until the reset", 2, 68 * s, 100 * s, 68 * s, true},
		{"back just too late", 2, 68 * s, 78 * s, 68 * s, true},
		{"back before the last wait of 10 s", 2, 60 * s, 69 * s, 60 * s, false},
		{"a blip half a minute earlier", 2, 50 * s, 50*s + 100*ms, 68 * s, false},
		{"a blip at the reset", 2, 79*s + 900*ms, 80*s + 100*ms, 68 * s, false},
		{"an earlier silence, which it outlasted", 2, 50 * s, 62 * s, 79 * s, false},
		{"lost, but hardly waited for", 2, 77 * s, 100 * s, 77 * s, false},
		{"a page, whose holder has just gone", 2, 79 * s, 100 * s, 42*s + 500*ms, true},
		{"a page, whose holder is there", 2, 50 * s, 62 * s, 42*s + 500*ms, false},
		{"a bystander is lost", 0, 68 * s, 100 * s, 68 * s, false},
	} {
		for _, signed := range []bool{false, true} {
			r := sample(t)
			q := loseHolder(r, !signed, 30, "reset")
			if q.Unsigned, q.Heard = !signed, c.heard; signed {
				q.By.Holder = 2
			}
			r.Faults = slices.DeleteFunc(r.Faults, func(f record.Fault) bool { return f.Kind == record.Pause || f.Kind == record.Resume })
			pause(r, c.lost, c.from, c.until)
			if got := broken(t, r); slices.Contains(got, "survives") == c.excuses {
				t.Errorf("%s, signed %v: broken are %v", c.name, signed, got)
			}
		}
	}
}

func TestTheBytesShowWhichHolderAnswered(t *testing.T) {
	r := sample(t)
	q := loseHolder(r, true, 12, "reset")
	q.Body = record.Consume(io.LimitReader(q.PayloadAt(1), 100_000))
	q.Error = "reset"
	if got := broken(t, r); !slices.Contains(got, "survives") {
		t.Errorf("the loss of the other holder excuses a reset: broken are %v", got)
	}
}

func TestARequestThatWaitsForAnOldDiskIsJudgedWhenItArrives(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		what            string
		revoked         int
		replaced, wrong bool
	}{
		{"no friend has had time to hear of it", 25, true, false},
		{"a friend has", 12, true, true},
		{"the disk is the same", 25, false, true},
	} {
		r := sample(t)
		revoke(r, c.revoked)
		r.Requests[get].Begin, r.Requests[upload].Link = 28*s, record.Main
		r.Faults = slices.DeleteFunc(r.Faults, func(f record.Fault) bool { return f.Kind == record.Kill && f.Router == 1 })
		r.Faults[slices.IndexFunc(r.Faults, func(f record.Fault) bool { return f.Kind == record.Kill })].At = 29 * s
		if c.replaced {
			addFaults(r, record.Fault{At: 31 * s, Kind: record.OldDisk, Router: 2})
		}
		if got := broken(t, r); slices.Contains(got, "revoked") != c.wrong {
			t.Errorf("%s: broken are %v", c.what, got)
		}
	}
}
