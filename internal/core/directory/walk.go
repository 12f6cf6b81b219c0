package directory

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// walk goes down a friend's index wherever its digests differ from ours. It is
// depth first, which bounds its memory however the friend answers, and in random
// order, so that walks with several friends bring different records.
type walk struct {
	todo     []theirRange
	expanded []Range // awaiting their answers, oldest first
	names    []Name  // the answer so far: one or the other
	digests  []claim.Hash

	state     walkState
	missed    bool          // some of the friend's news was lost, so another walk is due
	ahead     bool          // the friend has had more blocks than we, or as many and news that it left out, since the last walk
	busyAt    time.Duration // when it last showed that it is fetching records
	revisitAt time.Duration // likewise, for what a ration turned away; zero if nothing
}

type walkState uint8

const (
	resting    walkState = iota
	walking              // to the end
	revisiting           // until a ration is full again
)

// theirRange is a range with the friend's digest of it.
type theirRange struct {
	Range
	digest claim.Hash
}

// behind reports whether the friend may have records that we have not heard of,
// other than those turned away.
func (w *walk) behind() bool { return w.state == walking || w.missed }

// advanceWalk asks for more, while there is room for the offers that it brings.
func (d *Directory) advanceWalk(f *friend) {
	w := &f.walk
	// A friend that is catching up may differ nearly everywhere, by what it lacks, and soon will not.
	// But it may take minutes to finish, and carries routes meanwhile, so we do not wait once it has news for us and has stopped fetching.
	if !f.up || d.catchUp.done() && !f.caughtUp() && (!w.ahead || !d.due(w.busyAt+quietAfter)) {
		return
	}
	for len(w.todo) > 0 && len(w.expanded) < expandWindow && f.open < maxOffers/2 {
		next := w.todo[len(w.todo)-1]
		w.todo = w.todo[:len(w.todo)-1]
		// Compared only now, since another friend may have filled the range.
		if ours := d.index.at(next.Range); ours.hash() == next.digest {
			d.acknowledgeRange(next.Range, ours)
		} else {
			f.expand(next.Range)
		}
	}
	if len(w.todo) > 0 || len(w.expanded) > 0 {
		return
	}
	if w.state == walking {
		d.finishVetting()
	}
	w.state, w.todo, w.ahead = resting, nil, w.ahead && w.missed
	switch {
	case w.missed && f.open < pullWindow:
		w.state, w.missed, w.revisitAt = walking, false, 0
		f.expand(Range{})
	case !w.missed && w.revisitAt != 0 && d.due(w.revisitAt):
		w.state, w.revisitAt = revisiting, 0
		f.expand(Range{})
	}
}

func (f *friend) expand(r Range) {
	f.walk.expanded = append(f.walk.expanded, r)
	f.send(Message{Kind: KindExpand, Range: r})
}

// revisit notes that an offer of f's was turned away.
func (d *Directory) revisit(f *friend) {
	d.stats.TurnedAway++
	if f.walk.state == revisiting {
		f.walk.todo = nil
	}
	if f.walk.revisitAt == 0 {
		f.walk.revisitAt = d.loop.Now() + revisitAfter
	}
}

// expand answers a friend's Expand.
func (d *Directory) expand(f *friend, r Range) {
	if n := d.index.at(r); n.len() > leafSize {
		for _, part := range n.parts {
			f.send(Message{Kind: KindDigest, Digest: part.hash()})
		}
	} else {
		for name := range n.names {
			f.send(Message{Kind: KindListed, Name: *name})
		}
	}
	f.send(Message{Kind: KindEnd})
}

// hearExpansion takes in one message of the answer to our oldest Expand.
func (d *Directory) hearExpansion(f *friend, m *Message) error {
	w := &f.walk
	switch {
	case len(w.expanded) == 0:
		return ErrMalformed
	case m.Kind == KindListed && len(w.names) < leafSize && w.expanded[0].contains(m.Name.Block()):
		w.names = append(w.names, m.Name)
	case m.Kind == KindDigest && len(w.digests) < fanOut && w.expanded[0].Digits < maxDigits:
		w.digests = append(w.digests, m.Digest)
	case m.Kind == KindEnd:
		d.compare(f, pop(&w.expanded))
		w.names, w.digests = nil, nil
	default:
		return ErrMalformed
	}
	return nil
}

func (d *Directory) compare(f *friend, r Range) {
	w := &f.walk
	if len(w.digests) == 0 {
		d.vet(r, w.names)
		d.volunteer(f, r, w.names)
	}
	for _, name := range w.names {
		d.hear(f, name, nil)
	}
	if w.state == revisiting && w.revisitAt != 0 {
		return
	}
	for _, i := range d.rand.Perm(len(w.digests)) {
		w.todo = append(w.todo, theirRange{r.Part(i), w.digests[i]})
	}
}

// volunteer names our claims in r that beat those in a friend's list, while that friend does not walk our index.
func (d *Directory) volunteer(f *friend, r Range, theirs []Name) {
	if d.catchUp.done() || !f.caughtUp() {
		return
	}
	for ours := range d.index.at(r).names {
		known := slices.ContainsFunc(theirs, func(n Name) bool { return n.Block() == ours.Block() && n.compareClaim(ours) >= 0 })
		if !known && !f.correct(*ours) {
			return
		}
	}
}
