package check

import (
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/audit/record"
)

// restoreGrain is how long a time that is given in whole seconds lasts.
const restoreGrain = time.Second

// isSetBack reports whether a first holder's folder was an old one at some time of a stretch.
func (h *history) isSetBack(router int, from, until record.Time) bool {
	return slices.ContainsFunc(h.faults[router], func(f record.Fault) bool { return f.Kind == record.LostFolder && f.At < until }) &&
		!slices.ContainsFunc(h.Restorations, func(r record.Restoration) bool {
			return r.Reader == router && r.At == 0 && r.Error == "" && r.End < from
		})
}

// hasOldFolder reports whether a holder is a first one that cannot vouch for its files.
func (h *history) hasOldFolder(holder int, host string, from, until record.Time) bool {
	return holder == h.holdings[host][0].Router && h.isSetBack(holder, from, until)
}

// lastWatched is the start of the latest stretch before a time in which a first holder ran for long enough to notice every edit.
func (h *history) lastWatched(first int, by record.Time) record.Time {
	for i := h.epochAt(by); i > 0 && by > followLimit && !h.joined(first, first, by-followLimit, by); i-- {
		by = h.epochs[i].from - 1
	}
	return by - followLimit
}

// restoresAreTrue takes wick's word for the files that it names as unsure or missing. One that failed says nothing by lacking a file.
func restoresAreTrue(h *history, v *Verdict) {
	for _, r := range h.Restorations {
		from, until := r.Begin, r.End
		if r.At != 0 {
			from, until = h.lastWatched(r.Reader, r.At), r.At+restoreGrain
		}
		if r.At == 0 && r.Error != "" {
			continue
		}
		words := strings.FieldsFunc(r.Said, func(c rune) bool { return strings.ContainsRune(" \n,:\"", c) })
		for _, g := range h.filesOf(r.Copy) {
			if !slices.Contains(words, g.File) {
				got, _ := h.latest(g)
				v.judge(slices.ContainsFunc(h.versions[[2]string{g.Host, g.File}], func(was version) bool {
					return was.Begin <= until && from <= was.replaced && was.explains(g) && (g.Missing || !was.Named || r.At == 0)
				}), r.End, "router %d restored %s as of %.1f s, and got version %d (missing %v)", r.Reader, g.File, (until - h.Zero).Seconds(), got.Number, g.Missing)
			}
		}
	}
	for _, f := range h.Faults {
		if f.Kind == record.LostFolder && slices.ContainsFunc(h.Edits, func(e record.Edit) bool { return e.Router == f.Router }) {
			v.judge(!h.isSetBack(f.Router, never, never), f.At, "router %d never got its files back", f.Router)
		}
	}
}
