package check

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"regexp"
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
	refusedAtLoss     = "follower-refuses-page-as-first-returns"
	restartedLacking  = "restarted-follower-refuses-an-edit"
	followerAlone     = "follower-alone-serves-old-files"
	slowWitnesses     = "slow-witnesses-fail-a-rekey"
)

// searchLimit is the 5 s for which a follower that returns looks for others, less a second by which the record may note its start late.
const searchLimit = 4 * time.Second

// firmLimit is for how long after an edit a follower that lacks it still shows the version before.
const firmLimit = 9 * time.Second

// swampedLimit is for how long a router that was starved goes on refusing connections.
const swampedLimit = 15 * time.Second

// Expect marks the breaches of those bugs that a folder like journal/bugs lists as open, or as a limit.
// They are still printed, under the bug's name, but no longer fail the run.
func (r *Report) Expect(journal string) error {
	if _, err := os.Stat(journal); err != nil {
		return err
	}
	isOpen := func(bug string) bool {
		entry, _ := os.ReadFile(filepath.Join(journal, bug+".md")) // a bug with no entry is not open
		return strings.Contains(string(entry), "\nState: open.") || strings.Contains(string(entry), "\nState: limit.")
	}
	for _, v := range r.Verdicts {
		for i, b := range v.Breaches {
			if b.like != "" && isOpen(b.like) {
				v.Breaches[i].Bug = b.like
			}
		}
	}
	return nil
}

// lost is for how long a router was measured to wait for a processor, during a stretch of time.
func (h *history) lost(router int, from, until record.Time) (total time.Duration) {
	for _, u := range h.Usages {
		if from < u.At && u.At-time.Second < until {
			total += u.Lost[router]
		}
	}
	return total
}

// A wait is a request's or a reading's, until its answer began or it failed without one.
type wait struct {
	reader          int
	holders         []int
	begin, due, end record.Time
	failure         string // if there was no answer
}

// overloadErrors are all that the ways into a router can say of its own overload.
var overloadErrors = regexp.MustCompile(`overloaded|host unreachable|Gateway Timeout`)

// starvedBy names starvation for a wait that was too long by no more than its reader or one of its holders has lost,
// and for a refusal by a reader that had been losing a quarter of its time.
func (h *history) starvedBy(w wait) string {
	late := w.end > w.due && (w.failure == "" || w.end >= w.begin+giveUpLimit) &&
		slices.ContainsFunc(append(w.holders, w.reader), func(router int) bool { return w.end-w.due <= h.lost(router, w.begin, w.end) })
	refused := w.end <= w.due && overloadErrors.MatchString(w.failure) &&
		slices.ContainsFunc([]time.Duration{3 * time.Second, swampedLimit}, func(last time.Duration) bool { return h.lost(w.reader, w.end-last, w.end) > last/4 })
	if late || refused {
		return starvedRouters
	}
	return ""
}

// unservedBy names the bug that a reading's failure looks like, if any.
func (h *history) unservedBy(g record.Reading) string {
	w := wait{g.Reader, h.mayHaveAnswered(g), g.Begin, g.Begin + repairLimit, cmp.Or(g.Answered, g.End), g.Error}
	if bug := h.refusedBy(g); bug != "" || g.Answered != 0 && g.Error != "" {
		return bug
	}
	return h.starvedBy(w)
}

// lateBy names the bug that a late request looks like, if any.
func (h *history) lateBy(q *record.Request) string {
	if h.crawled(q) {
		return uploadsCrawl
	}
	if q.By != nil {
		return h.starvedBy(wait{q.Reader, slices.Clone(h.answerers(q)), q.Begin, h.deadline(q), q.Answered, ""})
	}
	return h.starvedBy(wait{q.Reader, slices.Collect(maps.Keys(h.holders(q.Host, q.End))), q.Begin, h.deadline(q), q.End, q.Error})
}

// crawled reports whether an upload over thin links had reached its service in time, and was still under way when it was due.
func (h *history) crawled(q *record.Request) bool {
	due := h.deadline(q)
	return q.Kind == record.Upload && h.Thin && q.End > due && slices.ContainsFunc(h.Arrivals, func(a record.Arrival) bool { return a.ID == q.ID && a.At <= due })
}

// refusedBy names the bug that a refused file looks like, if any.
func (h *history) refusedBy(g record.Reading) string {
	if !strings.HasPrefix(g.Error, "503") {
		return ""
	}
	first := h.holdings[g.Host][0].Router
	versions := h.versions[[2]string{g.Host, g.File}]
	for _, holder := range h.mayHaveAnswered(g) {
		lacks := func(stood record.Time) bool {
			return h.lacks(copiedFile{holder, g.Host, g.File}, versions, stood, g.Begin)
		}
		// That does not explain the lack of an edit that the follower has had its time to copy.
		overdue := slices.ContainsFunc(versions, func(v version) bool {
			return h.joinedFor(followLimit+copyLimit, holder, first, h.offeredAt(first, v.End)) < g.Begin && lacks(v.End+1)
		})
		switch {
		case holder == first || overdue:
		case h.leftUncopied(g, versions):
			return refusedAtLoss
		case h.stoppedWhileCopying(holder, g, versions):
			return restartedLacking
		case h.searchedInVain(holder, g) && lacks(g.Begin):
			return followerAlone
		}
	}
	return ""
}

// stoppedWhileCopying reports whether a follower of an earlier release was stopped soon after an edit that it still lacks,
// and has not had its time with the first holder since. Such a release stores nothing that shows whether a reader has had the edit.
func (h *history) stoppedWhileCopying(follower int, g record.Reading, versions []version) bool {
	first := h.holdings[g.Host][0].Router
	return slices.Equal(h.mayHaveAnswered(g), []int{follower}) && slices.ContainsFunc(h.faults[follower], func(f record.Fault) bool {
		stopped := f.OldRelease && (f.Kind == record.Stop || f.Kind == record.Kill) && f.At < g.End
		told := madeBefore(versions, f.At+slack)
		return stopped && g.Begin < h.joinedFor(followLimit, follower, first, f.At) && slices.ContainsFunc(told, func(v version) bool {
			return f.At < v.End+followLimit && h.lacks(copiedFile{follower, g.Host, g.File}, told, v.End+1, g.Begin)
		})
	})
}

// madeBefore leaves out the versions that a follower cannot have heard of. A copy without the file would pass for one with a later deletion.
func madeBefore(versions []version, at record.Time) []version {
	return slices.DeleteFunc(slices.Clone(versions), func(v version) bool { return v.Begin > at })
}

// leftUncopied reports whether a reading met an absence of the first holder that began soon after an edit,
// and every follower lacked an edit that was firm by then.
func (h *history) leftUncopied(g record.Reading, versions []version) bool {
	first := h.holdings[g.Host][0].Router
	return slices.ContainsFunc([]record.Time{g.Begin, g.End}, func(at record.Time) bool {
		lost := h.lastJoined(g.Reader, first, at)
		fresh := func(v version) bool { return v.Begin < lost && lost < v.End+followLimit }
		told := madeBefore(versions, lost)
		return lost < at && slices.ContainsFunc(versions, fresh) && !slices.ContainsFunc(h.mayHaveAnswered(g), func(holder int) bool {
			return holder != first && !h.lacks(copiedFile{holder, g.Host, g.File}, told, lost-firmLimit, max(g.Begin, lost))
		})
	})
}

// searchedInVain reports whether a follower had just returned and looked for its first holder, while
// the loss of some other router may have hidden that. It then takes itself to be alone.
func (h *history) searchedInVain(follower int, g record.Reading) bool {
	s, returned := h.lastAbsence(follower, g.End)
	return returned && s.until+searchLimit <= cmp.Or(g.Answered, g.End) && g.Begin < s.until+followLimit &&
		slices.ContainsFunc(h.Faults, func(f record.Fault) bool {
			lost := f.Kind == record.Stop || f.Kind == record.Kill || f.Kind == record.Pause || f.Kind == record.Cut
			return lost && s.until <= f.At && f.At <= s.until+searchLimit
		})
}

// resetBy names the bug that a broken connection looks like, if any. It had long been silent while its own holder was cut off,
// and another holder has answered it differently, or it is a UDP conversation at a site that has one.
func (h *history) resetBy(q *record.Request) string {
	followed := slices.ContainsFunc(h.Followings, func(f record.Following) bool { return f.Host == q.Host })
	differed := repeatable(q.Order) && (q.Personal || !q.Unsigned) && len(h.reached[q.ID]) > 1
	converses := q.Kind == record.Datagrams && (followed || len(h.holders(q.Host, q.End)) > 1)
	heard := max(q.Answered, q.Heard)
	cutOff := slices.ContainsFunc(h.answerers(q), func(own int) bool { return own != record.Anyone && h.parted(q.Reader, own, heard, q.End) >= leastLoss })
	if cutOff && q.End-heard >= compareLimit && (differed || converses) {
		return otherHolderResets
	}
	return ""
}

// leastWitnesses is how many routers must agree on a time before another takes their word.
const leastWitnesses = 3

// clockLead finds, in a rekey's complaint, how far its router's clock was said to be ahead.
var clockLead = regexp.MustCompile(`clock is (\S+) ahead of`)

// blamedBy names the bug that a wrongly blamed clock looks like. Since its router last started,
// enough routers to outvote the rest were joined to it at once, each as slow as the rekey has said.
func (h *history) blamedBy(blame record.Fault) string {
	said := clockLead.FindStringSubmatch(blame.Detail)
	if said == nil {
		return ""
	}
	lead, _ := time.ParseDuration(said[1]) // what is no duration is no lead
	for _, e := range h.epochs[h.epochAt(h.lastUp(blame.Router, blame.At)) : h.epochAt(blame.At)+1] {
		witnesses := 0
		for other := range h.Routers {
			slow := e.from - h.clockOf(other, e.from)
			if e.joins(blame.Router, other) && slow > 30*time.Second && (slow-lead).Abs() <= 2*time.Second {
				witnesses++
			}
		}
		if witnesses >= leastWitnesses {
			return slowWitnesses
		}
	}
	return ""
}
