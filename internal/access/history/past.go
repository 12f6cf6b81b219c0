package history

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/mirror"
)

const (
	// margin is by how many milliseconds the time of a change may be off, as clocks that agree still differ.
	margin = 3000
	// blurredMargin is the same in a Blurred span.
	blurredMargin = 22_000
	// someDeleted is the name of an Unseen line by which release 0.6.0 has noted that some file may be missing.
	someDeleted = "(a deleted file)"
)

// concerns reports whether a line bears on a percent-encoded path.
func concerns(v mirror.Version, top string) bool {
	return IsUnder(filelist.Escape(v.Name), top) || v.End == mirror.Unseen && (v.Name == mirror.AnyFile || v.Name == someDeleted)
}

// meets reports whether a version stood at any moment of a stretch.
func (s Stretch) meets(v mirror.Version) bool {
	return v.From.Time <= s.Until && (v.End == mirror.Current || s.From < v.Until.Time)
}

func (s Stretch) has(at int64) bool { return s.From <= at && at <= s.Until }

// SpanAt returns the last span that had begun by a time. If none had, it returns the first, if any, and false.
func (r *Summary) SpanAt(at time.Time) (_ Span, begun bool) {
	if len(r.Spans) == 0 {
		return Span{}, false
	}
	i := r.Spans.index(at.UnixMilli())
	return r.Spans[max(i, 0)], i >= 0
}

// A Past is a folder as it was at one time, as far as its copies tell.
type Past struct {
	Files []filelist.Entry // and folders
	// Missing are files that it had, but that no copy keeps. Unsure ones may have been otherwise.
	Missing, Unsure []string
	// Sure says that some copy was in step then. Otherwise the files are those that a copy had, and the site may have had others.
	Sure bool
	// InStep is the last time until then at which that copy was in step, or zero. Resumed is the next, or zero.
	InStep, Resumed time.Time
	// Unopened and Gone count the sealed versions that it may lack.
	Unopened, Gone int
	// Erased is set if versions from around that time have been erased on order, and their names with them.
	Erased bool
}

// A testimony is what one copy says of one time.
type testimony struct {
	sure            bool
	inStep, resumed int64
	had             map[string]mirror.Version
	doubted         map[string]bool
}

func (r *Recollection) testify(at time.Time) testimony {
	t, then := testimony{had: map[string]mirror.Version{}, doubted: map[string]bool{}}, at.UnixMilli()
	span, begun := r.SpanAt(at)
	if begun {
		t.sure, t.inStep = span.has(then) && r.Unopened == 0 && r.Gone == 0, min(span.Until, then)
	}
	if next := r.Spans.index(then) + 1; next < len(r.Spans) {
		t.resumed = r.Spans[next].From
	}
	near := Stretch{then - margin, then + margin}
	if span.Blurred {
		near = Stretch{then - blurredMargin, then + blurredMargin}
	}
	for _, v := range r.Versions {
		switch {
		case v.IsWithheldFront() || !near.meets(v.Version):
			continue
		case v.End == mirror.Unseen && v.Name == mirror.AnyFile:
			t.sure, t.inStep, t.resumed = false, 0, max(t.resumed, v.Until.Time)
		case v.End == mirror.Unseen || !v.IsFolder() && (near.has(v.From.Time) || v.End != mirror.Current && near.has(v.Until.Time)):
			t.doubted[v.Name] = true
		}
		if v.End != mirror.Unseen && (Stretch{then, then}).meets(v.Version) && displaces(v.Version, t.had[v.Name]) {
			t.had[v.Name] = v.Version
		}
	}
	if !t.sure && (t.resumed == 0 || t.inStep == 0 || r.Unopened > 0 || r.Gone > 0) { // nothing says which files have changed
		for name, v := range t.had {
			t.doubted[name] = t.doubted[name] || !v.IsFolder()
		}
	}
	return t
}

// displaces chooses between two versions of a path that both seem to have stood at some time. The later has replaced the other.
func displaces(v, other mirror.Version) bool {
	return other.Name == "" || v.From.Time > other.From.Time ||
		v.From.Time == other.From.Time && v.End != mirror.Current && (other.End == mirror.Current || v.Until.Time < other.Until.Time)
}

// PastAt puts together what some copies of one folder recall of a time. A file is sure only if a copy that was in step vouches for it, and none denies it.
func PastAt(recollections []Recollection, at time.Time) (past Past) {
	var all []testimony
	kept, names := map[filelist.Sum]bool{}, map[string]bool{}
	for _, r := range recollections {
		all = append(all, r.testify(at))
		past.Unopened, past.Gone = past.Unopened+r.Unopened, past.Gone+r.Gone
		past.Erased = past.Erased || r.Erased != Stretch{} && Stretch{r.Erased.From - blurredMargin, r.Erased.Until + blurredMargin}.has(at.UnixMilli())
		for _, v := range r.Versions {
			kept[v.Sum] = kept[v.Sum] || v.Kept
		}
	}
	if past.Sure = slices.ContainsFunc(all, func(t testimony) bool { return t.sure }); past.Sure {
		all, past.Unopened, past.Gone = slices.DeleteFunc(all, func(t testimony) bool { return !t.sure }), 0, 0
	} else if len(all) > 0 {
		all = []testimony{slices.MaxFunc(all, func(a, b testimony) int { return cmp.Or(cmp.Compare(a.inStep, b.inStep), len(a.had)-len(b.had)) })}
		past.InStep, past.Resumed = timeOf(all[0].inStep), timeOf(all[0].resumed)
	}
	for _, t := range all {
		for name := range t.had {
			names[name] = true
		}
		maps.Copy(names, t.doubted)
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		v, agreed := agree(all, name)
		if !agreed {
			past.Unsure = append(past.Unsure, name)
		}
		switch {
		case v.Name == "":
		case v.IsFolder() || !v.Pending() && kept[v.Sum]:
			past.Files = append(past.Files, v.Entry)
		default:
			past.Missing = append(past.Missing, name)
		}
	}
	past.makeTree()
	return past
}

// agree returns a path's version by a copy that has no doubt of it, or else by any that had one. One copy may have erased what another keeps.
func agree(all []testimony, name string) (v mirror.Version, agreed bool) {
	vouching := slices.DeleteFunc(slices.Clone(all), func(t testimony) bool { return t.doubted[name] })
	if len(vouching) > 0 {
		all = vouching
	}
	for _, t := range all {
		v = cmp.Or(v, t.had[name])
	}
	return v, len(vouching) > 0 && (name[len(name)-1] == '/' || !slices.ContainsFunc(vouching, func(t testimony) bool { return t.had[name].Entry != v.Entry }))
}

func timeOf(milliseconds int64) time.Time {
	if milliseconds == 0 {
		return time.Time{}
	}
	return time.UnixMilli(milliseconds)
}

// makeTree leaves out whatever would lie in a file. A folder's times are less exact than a file's.
func (past *Past) makeTree() {
	isFile := map[string]bool{}
	past.Files = slices.DeleteFunc(past.Files, func(e filelist.Entry) bool {
		for name := path.Clean(e.Name); name != "."; name = path.Dir(name) {
			if isFile[name] {
				if !e.IsFolder() {
					past.Missing = append(past.Missing, e.Name)
				}
				return true
			}
		}
		isFile[e.Name] = !e.IsFolder()
		return false
	})
}
