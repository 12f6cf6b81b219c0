package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/audit/record"
)

const (
	// followLimit is the time promised for a change to reach a follower.
	followLimit = 15 * time.Second
	// copyLimit is what a folder of the audit's may take to copy, on top of that.
	copyLimit = 5 * time.Second
	// awayLimit is the shortest absence of which a first holder may tell the mesh: 10 s of silence, less a pause between questions.
	awayLimit = 6 * time.Second
)

// A version is an edit, and how long it stood.
type version struct {
	record.Edit
	whole    record.Body
	replaced record.Time
}

func findVersions(edits []record.Edit) map[[2]string][]version {
	versions := map[[2]string][]version{}
	for _, e := range edits { // one router made those of a folder, so they are in order
		file := [2]string{e.Host, e.File}
		if earlier := versions[file]; earlier != nil {
			earlier[len(earlier)-1].replaced = e.End
		}
		versions[file] = append(versions[file], version{e, record.Consume(e.Content()), never})
	}
	return versions
}

// explains reports whether a version could have given a reading.
func (v version) explains(g record.Reading) bool {
	switch {
	case v.Begin > g.End+slack:
		return false
	case g.Missing:
		return v.Gone || v.Named
	case g.Error == "":
		return !v.Gone && g.Body == v.whole
	}
	return !v.Gone && g.Begins(v.Content())
}

// latest is the last version that could have given a reading.
func (h *history) latest(g record.Reading) (version, bool) {
	for _, v := range slices.Backward(h.versions[[2]string{g.Host, g.File}]) {
		if v.explains(g) {
			return v, true
		}
	}
	return version{}, false
}

func describeReading(g record.Reading) string {
	return fmt.Sprintf("router %d's reading of %s at %s", g.Reader, g.File, g.Host)
}

// filesOf turns a mirror's copy into readings. Only one that succeeded says anything by lacking a file.
func (h *history) filesOf(c record.Copy) (readings []record.Reading) {
	names := slices.Collect(maps.Keys(c.Files))
	for file := range h.versions {
		if _, has := c.Files[file[1]]; file[0] == c.Host && !has && c.Error == "" {
			names = append(names, file[1])
		}
	}
	slices.Sort(names)
	for _, name := range names {
		body, has := c.Files[name]
		readings = append(readings, record.Reading{Begin: c.Begin, Answered: c.End, End: c.End, Reader: c.Reader, Host: c.Host, File: name, Missing: !has, Body: body})
	}
	return readings
}

// eachAnswer visits what readers and mirrors got.
func (h *history) eachAnswer(visit func(record.Reading)) {
	for _, g := range h.Readings {
		if g.Answered != 0 {
			visit(g)
		}
	}
	for _, c := range h.Copies {
		for _, g := range h.filesOf(c) {
			visit(g)
		}
	}
}

func versionsAreWhole(h *history, v *Verdict) {
	h.eachAnswer(func(g record.Reading) {
		_, found := h.latest(g)
		v.judge(found, g.End, "%s (%d bytes, missing %v) matches no version", describeReading(g), g.Bytes, g.Missing)
	})
}

func namedAreHeldBack(h *history, v *Verdict) {
	h.eachAnswer(func(g record.Reading) {
		if got, found := h.latest(g); found && got.Named && (g.Missing || g.Bytes > 0) {
			v.judge(g.Missing, g.End, "%s got version %d, which names its author", describeReading(g), got.Number)
		}
	})
}

// folderHolders lists a block's first holder and then its followers, but for those whose retirement the reader must know of.
func (h *history) folderHolders(host string, reader int, at record.Time) []int {
	holders := []int{h.holdings[host][0].Router}
	for _, f := range h.Followings {
		if f.Host == host && !f.Retired && !slices.ContainsFunc(h.Followings, func(end record.Following) bool {
			return end.Retired && end.Router == f.Router && h.hasBeenTold(reader, holders[0], end.At, at)
		}) {
			holders = append(holders, f.Router)
		}
	}
	return holders
}

// mayHaveAnswered lists the holders that were joined to the reader at some time before the answer, or its end if none came.
func (h *history) mayHaveAnswered(g record.Reading) []int {
	return slices.DeleteFunc(h.folderHolders(g.Host, g.Reader, g.Begin), func(holder int) bool {
		return h.always(g.Begin, g.End, func(e epoch) bool { return !e.joins(g.Reader, holder) })
	})
}

// lastReturn is when a holder that was absent as a reading began came back, or else 0.
func (h *history) lastReturn(holder int, g record.Reading) record.Time {
	if s, ok := h.lastAbsence(holder, g.End); ok && s.from < g.Begin {
		return s.until
	}
	return 0
}

// offeredAt is when a first holder had an edit to give: at once, unless its disk was unmounted before followers had to have it.
func (h *history) offeredAt(first int, edited record.Time) record.Time {
	missed := false
	for _, f := range h.faults[first] {
		switch {
		case f.Kind == record.Unmount && edited <= f.At && f.At < edited+followLimit+copyLimit:
			missed = true
		case f.Kind == record.Remount && missed:
			return f.At
		}
	}
	return edited
}

// mustHaveCopied reports whether a follower may no longer answer a reading from before an edit.
func (h *history) mustHaveCopied(follower, first int, edited record.Time, g record.Reading) bool {
	s, returned := h.lastAbsence(follower, g.End)
	edited = h.offeredAt(first, edited)
	return h.joinedFor(followLimit+copyLimit, follower, first, edited) < g.Begin ||
		h.joinedFor(followLimit+copyLimit, g.Reader, first, edited) < g.Begin || // the mesh has told it
		returned && s.from+tunnelLimit < g.Begin && edited < s.until && h.joined(follower, first, s.until+slack, max(g.End, s.until+slack))
}

type copiedFile struct {
	follower   int
	host, name string
}

func sortGlimpses(all []record.Glimpse) map[copiedFile][]record.Glimpse {
	glimpses := map[copiedFile][]record.Glimpse{}
	for _, g := range all {
		file := copiedFile{g.Router, g.Host, g.File}
		glimpses[file] = append(glimpses[file], g)
	}
	return glimpses
}

// wasBehind reports whether, at some moment of a reading, a follower's copy of the file was no later than a version.
func (h *history) wasBehind(follower int, got version, g record.Reading) bool {
	behind := true
	for _, seen := range h.glimpses[copiedFile{follower, g.Host, g.File}] {
		switch {
		case seen.Opened || seen.From > g.End+slack:
		case seen.Until < g.Begin-slack:
			behind = seen.Number <= got.Number
		default:
			behind = behind || seen.Number <= got.Number
		}
	}
	return behind
}

// wasBehindInAny reports whether a follower's copy lacked any edit a second before a reading, or a version still stood then.
func (h *history) wasBehindInAny(follower int, got version, g record.Reading) bool {
	at := g.Begin - time.Second
	for file, versions := range h.versions {
		if file[0] == g.Host && h.lacks(copiedFile{follower, g.Host, file[1]}, versions, at, at) {
			return true
		}
	}
	return got.replaced >= at
}

// openedFor reports whether a follower's copy of a file was opened during a reading of it, or was not watched.
func (h *history) openedFor(follower int, g record.Reading) bool {
	glimpses := h.glimpses[copiedFile{follower, g.Host, g.File}]
	return glimpses == nil || slices.ContainsFunc(glimpses, func(seen record.Glimpse) bool {
		return seen.Opened && g.Begin-slack <= seen.Until && seen.From <= g.End+slack
	})
}

// couldHaveGiven reports whether a follower's disk shows that it was behind, and that it opened the file if it sent any.
// A mirror keeps all its files beside a follower that is behind in any one.
func (h *history) couldHaveGiven(follower int, got version, g record.Reading, mirrored bool) bool {
	if mirrored {
		return h.wasBehindInAny(follower, got, g)
	}
	return h.wasBehind(follower, got, g) && (g.Missing || h.openedFor(follower, g))
}

// couldHaveRelayed reports whether a follower's copy was older than a version, and it could get that from a first holder that had just had it.
func (h *history) couldHaveRelayed(follower, first int, got version, g record.Reading) bool {
	before := got
	before.Number--
	return !g.Missing && g.Begin < got.replaced+copyLimit && h.wasBehind(follower, before, g) && h.joined(follower, first, g.Begin, g.Answered)
}

// holdersAreInStep excuses an old version only by a follower that may be behind, and could have given it.
func holdersAreInStep(h *history, v *Verdict) {
	judge := func(g record.Reading, mirrored bool) {
		got, found := h.latest(g)
		if !found {
			return
		}
		first := h.holdings[g.Host][0].Router
		v.judge(got.replaced > g.Begin-slack || slices.ContainsFunc(h.mayHaveAnswered(g), func(holder int) bool {
			return holder != first && !h.mustHaveCopied(holder, first, got.replaced, g) && (h.couldHaveGiven(holder, got, g, mirrored) || !mirrored && h.couldHaveRelayed(holder, first, got, g))
		}), g.Begin, "%s got version %d, which was replaced %.1f s earlier", describeReading(g), got.Number, (g.Begin - got.replaced).Seconds())
	}
	for _, g := range h.Readings {
		if g.Answered != 0 {
			judge(g, false)
		}
	}
	for _, c := range h.Copies {
		for _, g := range h.filesOf(c) {
			if c.Error == "" {
				judge(g, true)
			}
		}
	}
}

// missedAnEdit reports whether a follower has been away while its first holder ran, and its disk still lacks an edit of that time.
// That must be of the file with a name, unless it is empty. It no longer counts once the follower has had its time to copy.
func (h *history) missedAnEdit(follower int, host, name string, at record.Time) bool {
	first := h.holdings[host][0].Router
	s, returned := h.lastAbsence(follower, at)
	missed := follower != first && returned && s.from+awayLimit <= s.until && h.runs(first, s.from, s.from+awayLimit)
	if !missed || h.joinedFor(followLimit+copyLimit, follower, first, h.offeredAt(first, s.until)) < at {
		return false
	}
	for file, versions := range h.versions {
		if file[0] == host && (name == "" || file[1] == name) && h.lacks(copiedFile{follower, host, file[1]}, versions, s.until, at) {
			return true
		}
	}
	return false
}

// lacks reports whether a copy had, at some time, neither the version that stood at an earlier one nor a later version.
// It rightly has no file for a version that is gone or held back.
func (h *history) lacks(file copiedFile, versions []version, stood, at record.Time) bool {
	has := versions[0].Number // if it was not watched
	for _, seen := range h.glimpses[file] {
		if !seen.Opened && seen.Until < at {
			has = seen.Number
		}
	}
	return !slices.ContainsFunc(versions, func(v version) bool {
		return v.replaced >= stood && v.Begin < at && (v.Number == has || has == 0 && (v.Gone || v.Named))
	})
}

// someHolderStays reports whether one holder that is not retired, and has missed no edit, was joined to a reader throughout.
func (h *history) someHolderStays(host string, reader int, from, until record.Time) bool {
	return slices.ContainsFunc(h.folderHolders(host, reader, from), func(holder int) bool {
		return h.joined(reader, holder, from, until) && !h.missedAnEdit(holder, host, "", from) && !h.hasOldFolder(holder, host, from, until) &&
			!slices.ContainsFunc(h.Followings, func(f record.Following) bool { return f.Retired && f.Router == holder && f.At < until+slack })
	})
}

// changedMeanwhile reports whether the version that was being read has been replaced.
func (h *history) changedMeanwhile(g record.Reading) bool {
	return slices.ContainsFunc(h.versions[[2]string{g.Host, g.File}], func(got version) bool { return got.explains(g) && got.replaced < g.End+slack })
}

// lostItsOnlyHolder reports whether a holder was lost while the version that was being read was
// too new for some other follower to be sure to have it. The first holder has every version.
func (h *history) lostItsOnlyHolder(g record.Reading) bool {
	holders, first := h.mayHaveAnswered(g), h.holdings[g.Host][0].Router
	return slices.ContainsFunc(holders, func(lost int) bool {
		return h.parted(g.Reader, lost, g.Begin, g.End) >= leastLoss && slices.ContainsFunc(holders, func(other int) bool { return other != lost && other != first })
	}) && slices.ContainsFunc(h.versions[[2]string{g.Host, g.File}], func(got version) bool {
		return got.explains(g) && g.Begin < got.End+followLimit+copyLimit
	})
}

// itsHolderRetired reports whether a follower that had opened the file for a reading was then retired, and the reading ended in time.
func (h *history) itsHolderRetired(g record.Reading) bool {
	return slices.ContainsFunc(h.Followings, func(f record.Following) bool {
		return f.Retired && f.Host == g.Host && g.Answered < f.At+slack && f.At < g.End+copyLimit && g.End < f.At+repairLimit+copyLimit && h.openedFor(f.Router, g)
	})
}

// keptBack reports whether a file was refused while the first holder was away, and a follower within reach had missed an edit of it.
// That is no excuse beside another follower that has the file as the first holder last offered it.
func (h *history) keptBack(g record.Reading) bool {
	first, holders := h.holdings[g.Host][0].Router, h.mayHaveAnswered(g)
	hasIt := func(holder int) bool {
		return holder != first && h.joined(g.Reader, holder, g.Begin-copyLimit, g.End) &&
			!h.lacks(copiedFile{holder, g.Host, g.File}, h.versions[[2]string{g.Host, g.File}], h.lastJoined(holder, first, g.End), g.Begin)
	}
	return strings.HasPrefix(g.Error, "503") && !h.joined(g.Reader, first, g.Begin-copyLimit, g.End) && !slices.ContainsFunc(holders, hasIt) &&
		slices.ContainsFunc(holders, func(holder int) bool { return h.missedAnEdit(holder, g.Host, g.File, g.Begin) })
}

// owedFile lets a rekey end the readings that are under way.
func (h *history) owedFile(g record.Reading) bool {
	rekeyed := g.Error != "" && g.End < g.Begin+repairLimit && h.changedHands(g.Host, g.Begin, g.End+slack)
	return !rekeyed && h.invited(record.Order{Host: g.Host, Link: g.Link}, g.End+slack) && h.someHolderStays(g.Host, g.Reader, g.Begin, g.End+slack)
}

func filesAreServed(h *history, v *Verdict) {
	for _, g := range h.Readings {
		if h.owedFile(g) {
			v.judgeLike(h.unservedBy(g), g.Answered != 0 && g.Answered <= g.Begin+repairLimit && (g.Error == "" || h.changedMeanwhile(g) || h.lostItsOnlyHolder(g) || h.itsHolderRetired(g)) || h.keptBack(g), g.Begin,
				"%s ended after %.1f s and %d bytes: %s", describeReading(g), (g.End - g.Begin).Seconds(), g.Bytes, g.Error)
		}
	}
}

// justCaughtUp reports whether a router has lately started, and has had no time since it caught up to meet other holders.
// A silent friend holds it up for 20 s.
func (h *history) justCaughtUp(router int, at record.Time) bool {
	s, returned := h.lastAbsence(router, at)
	return returned && at < s.until+repairLimit && slices.ContainsFunc(h.censuses[router], func(c *record.Census) bool {
		return c.Occasion == record.CaughtUp && at-copyLimit < c.Begin && c.Begin < s.until+repairLimit
	})
}

// mirrorsSucceed leaves the files themselves to the checks on versions.
func mirrorsSucceed(h *history, v *Verdict) {
	for _, c := range h.Copies {
		if h.someHolderStays(c.Host, c.Reader, c.Begin, c.End+slack) {
			v.judge(c.Error == "", c.Begin, "router %d's mirror of %s failed after %.1f s: %s", c.Reader, c.Host, (c.End - c.Begin).Seconds(), c.Error)
		}
		if c.Unchecked {
			first := h.holdings[c.Host][0].Router
			v.judge(slices.ContainsFunc(h.folderHolders(c.Host, c.Reader, c.Begin), func(holder int) bool {
				return holder != first && !h.joined(holder, first, c.Begin-followLimit-copyLimit, c.End)
			}) || h.justCaughtUp(first, c.Begin) || h.changedHands(c.Host, c.Begin-followLimit, c.End+slack), c.Begin, "router %d's mirror of %s was told that the first holder is out of reach", c.Reader, c.Host)
		}
	}
}

// mirrorsGoForward takes a missing file for the earliest removal that it may be.
func mirrorsGoForward(h *history, v *Verdict) {
	type file struct {
		mirror     int
		host, name string
	}
	had := map[file]int{}
	for _, c := range h.Copies { // one mirror's runs are in order
		for _, g := range h.filesOf(c) {
			if _, found := h.latest(g); !found {
				continue
			}
			key, versions := file{c.Reader, c.Host, g.File}, h.versions[[2]string{g.Host, g.File}]
			i := slices.IndexFunc(versions, func(got version) bool { return got.Number >= had[key] && got.explains(g) })
			if v.judge(i >= 0, c.End, "router %d's mirror of %s went back from version %d of %s", c.Reader, c.Host, had[key], g.File); i >= 0 {
				had[key] = versions[i].Number
			}
		}
	}
}

func mountPointsStayEmpty(h *history, v *Verdict) {
	for _, f := range h.Faults {
		if f.Kind == record.Remount {
			v.judge(f.Strays == 0, f.At, "router %d left %d files or folders in its empty mount point", f.Router, f.Strays)
		}
	}
}
