package folder

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
)

// A reader is shown a change only once it is published, which is when no other holder would give what it has replaced.

// publishWait outlasts the time in which a follower gets a change, or is stopped. The longest is for one that falls silent just as
// the change becomes firm: 9 s until then, 9 s to be missed, and the time for a signpost to be saved and to spread.
const publishWait = 28 * time.Second

var errUnpublished = fmt.Errorf("%w: it has yet to be published", errLacks)

// showsAtOnce reports whether the request is no reader's, or nobody else could answer one.
func (v *view) showsAtOnce() bool { return v.peer || v.Copy == nil && !v.site().Followed() }

// awaitPublished fails unless what the view has at some names may be shown.
func (v *view) awaitPublished(names ...string) error {
	if v.showsAtOnce() {
		return nil
	}
	ctx, cancel := context.WithTimeout(v.ctx, publishWait)
	defer cancel()
	var changes edition.Vector
	for _, name := range names {
		entries, stamped := v.awaitStamped(ctx, name)
		if !stamped {
			return errUnpublished
		}
		for _, e := range entries {
			changes = changes.With(e.Stamp)
		}
	}
	return v.awaitChanges(ctx, changes)
}

func (v *view) awaitChanges(ctx context.Context, changes []edition.Stamp) error {
	published := v.site().Published().Covers(changes...)
	if !published {
		v.errand.aside(elsewhere, func() { published = v.site().AwaitPublished(ctx, changes) })
	}
	if !published {
		return errUnpublished
	}
	return nil
}

// awaitVersion is awaitPublished for a reader's target at a follower. It gives the target another follower's content if that is shown instead.
func (v *view) awaitVersion(t *target) error {
	var changes edition.Vector
	for _, e := range v.stamped.At(v.pathOf(t.name)) {
		changes = changes.With(e.Stamp)
	}
	if v.site().Published().Covers(changes...) {
		return nil
	}
	ctx, cancel := context.WithTimeout(v.ctx, publishWait)
	defer cancel()
	var other *edition.Content
	var ok bool
	if v.errand.aside(elsewhere, func() { other, ok = v.site().AwaitVersion(ctx, t.name, changes) }); !ok {
		return errUnpublished
	} else if other != nil {
		t.content, t.borrowed = *other, true
	}
	return nil
}

// awaitStamped returns the site's entries for what the view has at a name, or for something later.
// If the request has found that on the disk by itself, it takes a scan.
func (v *view) awaitStamped(ctx context.Context, name string) (_ edition.Entries, stamped bool) {
	p := v.pathOf(name)
	seen, before := v.holder.Edition().At(p).Kept(), v.stamped.At(p)
	has := func(entries edition.Entries) bool {
		content, sure := entries.Sure()
		return sure && mayBe(seen, content) && (seen.Kind != edition.Unhashed || content.Kind == edition.Unhashed) // a size vouches for no hash
	}
	if _, sure := v.holder.Edition().At(p).Sure(); !sure || has(before) {
		return before, true
	}
	asked := time.Now()
	for now := v.site().Holder().Edition().At(p); ; v.errand.sleep(hintCalm) {
		if has(now) {
			return now, true
		}
		if seen.Kind == edition.Unhashed {
			v.hashing.distrusted.Store(name, true)
		}
		v.hints.add(name)
		next := v.joinScan(withHashes)
		if !next.awaitFor(ctx, v.errand, publishWait) || next.value.err != nil {
			return nil, false
		}
		now = v.site().Holder().Edition().At(p)
		moved := !slices.EqualFunc(before, now, func(a, b edition.Entry) bool { return a.Stamp == b.Stamp })
		if kept, takenAt := v.snapshots.latest(name); kept.hashed() { // which may be older than what the request has found
			if takenAt.After(asked) && now.Kept().Sum == kept.Sum {
				return now, true
			}
		} else if o := next.value.outcome; (moved || !o.lagging && !o.filling) && !o.passesOver(name, now) || v.snapshots.isRestless(name) {
			return now, true
		}
	}
}

// awaitChildren is awaitPublished for the names in a directory. Where a front page hides them, it is only for those of front pages.
func (v *view) awaitChildren(directory edition.Path, fronted bool) error {
	if v.showsAtOnce() {
		return nil
	}
	var names []string
	add := func(name string) {
		if within, own := path.Split(strings.TrimSuffix(name, "/")); within == directory.Name && (!fronted || IsFrontPage(own)) {
			names = append(names, name)
		}
	}
	for _, f := range v.noted {
		add(f.Name)
	}
	for p := range v.stamped.ChangedSince(v.site().Published()) {
		if p.Folder == v.Folder {
			add(p.Name)
		}
	}
	return v.awaitPublished(names...)
}

// awaitEdition is awaitPublished for all that a scan has stamped.
func (v *view) awaitEdition() error {
	if v.showsAtOnce() {
		return nil
	}
	ctx, cancel := context.WithTimeout(v.ctx, publishWait)
	defer cancel()
	return v.awaitChanges(ctx, v.stamped.Latest())
}

// openPage is open for a page, whose file may be written over while its reader waits. A small one is kept in memory meanwhile.
func (v *view) openPage(t target) (*content, error) {
	entries := v.stamped.At(v.pathOf(t.name))
	unpublished := func(e edition.Entry) bool { return !v.site().Published().Covers(e.Stamp) }
	if t.own == nil || entries.Is(t.content) && !slices.ContainsFunc(entries, unpublished) || v.showsAtOnce() {
		return v.open(t)
	} else if t.own.size > relayedWhole {
		file, err := v.open(t)
		if now, _ := disk.StampOf(t.item.File); err == nil && now != t.own.stamp && !t.own.survives(now) {
			return nil, errors.Join(errLacks, ErrReplaced)
		}
		return file, err
	}
	kept, done, err := v.share(v.errand, "unpublished "+t.own.sum.String(), func() ([]byte, error) {
		return io.ReadAll(io.NewSectionReader(t.own, 0, t.own.size))
	})
	if err == nil {
		err = v.awaitPublished(t.name)
	}
	if err != nil {
		done()
		return nil, err
	}
	file := t.own.content(t.name, done)
	file.ReaderAt = bytes.NewReader(kept.bytes)
	return file, nil
}
