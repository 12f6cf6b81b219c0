package check

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/audit/record"
)

// The bugs whose breaches the record can tell from others, by their names in journal/bugs.
const (
	otherHolderResets = "other-holder-resets-an-answer"
	uploadsCrawl      = "uploads-crawl-on-overloaded-links"
	starvedRouters    = "starved-routers-refuse-and-reset"
)

// followerOfEarlierRelease is always expected, since no fix reaches a router that has not been upgraded.
const followerOfEarlierRelease = "of a follower that runs the earlier release"

// checksOfTime fail when answers are late or missing. None of them fails for a wrong answer.
var checksOfTime = strings.Fields("answered survives patient takeover served mirror")

// Expect marks the breaches of those bugs that a folder like journal/bugs lists as open.
// They are still printed, under the bug's name, but no longer fail the run.
func (r *Report) Expect(journal string) error {
	if _, err := os.Stat(journal); err != nil {
		return err
	}
	isOpen := func(bug string) bool {
		entry, _ := os.ReadFile(filepath.Join(journal, bug+".md")) // a bug with no entry is not open
		return strings.Contains(string(entry), "\nState: open.")
	}
	for _, v := range r.Verdicts {
		for i, b := range v.Breaches {
			if b.like == followerOfEarlierRelease || b.like != "" && isOpen(b.like) {
				v.Breaches[i].Bug = b.like
			} else if slices.Contains(checksOfTime, v.Name) && r.history.starved(b.at) && isOpen(starvedRouters) {
				v.Breaches[i].Bug = starvedRouters
			}
		}
	}
	return nil
}

// starved reports whether the routers spent over a quarter of the seconds, or of the minute, around a time waiting for a processor.
func (h *history) starved(at record.Time) bool {
	return slices.ContainsFunc([]time.Duration{3 * time.Second, repairLimit}, func(around time.Duration) bool {
		var waited, all time.Duration
		for _, u := range h.Usages {
			if (u.At - at).Abs() <= around {
				waited, all = waited+u.Waited, all+time.Second*time.Duration(h.Routers)/time.Duration(h.Machines)
			}
		}
		return waited > all/4
	})
}

// lateBy names the bug that a late request looks like, if any.
func (h *history) lateBy(q *record.Request) string {
	if q.Kind == record.Upload && h.Thin {
		return uploadsCrawl
	}
	return ""
}

// staleBy names the cause of an old version, if a follower that has not been upgraded had it and gave it.
func (h *history) staleBy(got version, g record.Reading, mirrored bool) string {
	first := h.holdings[g.Host][0].Router
	if h.Mixed && slices.ContainsFunc(h.mayHaveAnswered(g), func(holder int) bool {
		upgraded := slices.ContainsFunc(h.faults[holder], func(f record.Fault) bool {
			return (f.Kind == record.Stop || f.Kind == record.Kill) && f.At < g.Begin
		})
		return holder != first && !upgraded && h.couldHaveGiven(holder, got, g, mirrored)
	}) {
		return followerOfEarlierRelease
	}
	return ""
}

// resetBy names the bug that a broken connection looks like, if any. It had long been silent, and
// another holder has answered it differently, or it is a UDP conversation at a site that has one.
func (h *history) resetBy(q *record.Request) string {
	followed := slices.ContainsFunc(h.Followings, func(f record.Following) bool { return f.Host == q.Host })
	differed := repeatable(q.Order) && (q.Personal || !q.Unsigned) && len(h.reached[q.ID]) > 1
	converses := q.Kind == record.Datagrams && (followed || len(h.holders(q.Host, q.End)) > 1)
	if q.End-max(q.Answered, q.Heard) >= compareLimit && (differed || converses) {
		return otherHolderResets
	}
	return ""
}
