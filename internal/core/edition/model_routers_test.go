package edition

import (
	"slices"
	"time"
)

// The model plays a first holder, two followers, a mirror, a folder of a few files, and a mesh that can split.
// This file has what its routers do: they drive real Holders as the daemon does. Holder 0 is the first holder.
// Fields that are marked as ghosts serve only the checks, and are worked out without the code under test.

const (
	paths   = 3 // the exhaustive search changes only the first two
	holders = 3
)

// A content is a number, and 0 means that there is no such file. All files have one size, which is the worse case.
func contentOf(n uint8) Content {
	if n == 0 {
		return Content{}
	}
	return Content{Kind: File, Size: 1, Sum: Sum{n}}
}

const (
	unhashed = 62
	unknown  = 63
)

func numberOf(c Content) uint8 {
	switch c.Kind {
	case Unhashed:
		return unhashed
	case Unknown:
		return unknown
	default:
		return c.Sum[0]
	}
}

func pathOf(p int) Path { return Path{Name: "abc"[p : p+1]} }

var followerNames = [holders]string{1: "one", 2: "two"}

// A set holds small numbers.
type set uint64

func one(i uint8) set          { return 1 << i }
func (s set) has(i uint8) bool { return s&one(i) != 0 }

// A disk is what a router stores.
type disk struct {
	Holder
	beside
}

// beside is what it stores beside its Holder.
type beside struct {
	bytes  set   // a follower's copy and bin
	place  uint8 // which directory the folder was at the last scan
	claim  uint8
	author uint8 // which first holder it heeds

	lastScan [paths]uint8 // ghost: the folder at the last scan
	agreed   [paths]set   // ghost: the stamps with which a scan last agreed
	noticed  [paths]uint8 // ghost: the last act that a scan saw as a change
}

type router struct {
	disk
	stored disk // while the disk is full
	status
}

type status struct {
	up, retired, full bool
	scanned           bool // since it started, and since the folder was away
	side              uint8
	pending           Signpost
	inTouch           bool // ghost: it has met a holder that serves since it started
}

type folder struct {
	content [paths]uint8
	hashed  [paths]uint8 // the contents whose hashes the router has
	place   uint8
	away    bool
	word    [paths]uint8 // ghost: which of the member's acts made each content
}

func (w *world) first() *router { return &w.r[0] }

// reloaded returns what is left of a disk after a restart.
func reloaded(d disk) disk {
	data := d.AppendUpdate(nil, &Holder{})
	d.Holder = Holder{}
	if err := d.Update(data); err != nil {
		panic(err)
	}
	return d
}

func (r *router) onDisk() disk {
	if r.full {
		return r.stored
	}
	return r.disk
}

func (w *world) newRun() Run {
	if w.runs++; w.faults.sameRun {
		return Run{1}
	}
	return Run{w.runs * 77, 1} // in no order
}

func (w *world) start(i int) {
	r := &w.r[i]
	if r.up {
		return
	}
	r.up = true
	if i == 0 {
		r.Begin(w.newRun())
		w.scan() // before it has caught up with the mesh
		r.Begin(w.newRun())
	}
	w.see(r)
}

func (w *world) see(r *router) {
	if !w.faults.blind {
		r.See(w.mesh[r.side])
	}
}

// run does what routers do all the time.
func (w *world) run() {
	for i := range w.r {
		if r := &w.r[i]; r.up {
			w.see(r)
		}
	}
	w.scan()
}

func (w *world) found() (s Scan, seen [paths]uint8) {
	for p, n := range w.folder.content {
		if !w.slow {
			w.folder.hashed[p] = n
		}
		if seen[p] = n; n != 0 && n != w.folder.hashed[p] {
			s.Found, seen[p] = append(s.Found, Found{Name: pathOf(p).Name, Content: Content{Kind: Unhashed, Size: 1}}), unhashed
		} else {
			s.Found = append(s.Found, Found{Name: pathOf(p).Name, Content: contentOf(n)})
		}
	}
	return s, seen
}

func (w *world) scan() {
	f := w.first()
	if !f.up || w.folder.away {
		f.scanned = false
		return
	}
	s, seen := w.found()
	replaced := f.place != w.folder.place
	s.Replaced = replaced && !w.faults.neverReplaced || w.faults.alwaysReplaced
	s.Unwatched = !f.scanned
	before := f.Edition()
	f.Scan(s)
	w.noteScan(before, seen, replaced, !f.scanned)
	f.place, f.scanned = w.folder.place, true
}

func (w *world) remaining() (names []string) {
	for i := 1; i < holders; i++ {
		if !w.r[i].retired && w.r[i].author == w.first().author {
			names = append(names, followerNames[i])
		}
	}
	return names
}

func (w *world) told() bool {
	return w.faults.noSignpost || w.first().Told(w.remaining(), w.first().Edition().Vector())
}

func (w *world) prepare() bool {
	f := w.first()
	w.posts++
	s, ok := f.Prepare(false, 0, func(uint64, Sum) SignpostID { return SignpostID{w.posts} })
	f.pending = s
	return ok
}

// better lets the older of two equal versions win, which is the worse case.
func better(a, b Signpost) Signpost {
	if b.Version > a.Version || b.Version == a.Version && b.ID[0] < a.ID[0] {
		return b
	}
	return a
}

func (w *world) current(i int) bool { return w.r[i].up && !w.r[i].retired && w.r[i].claim == w.claim }

func (w *world) serving(i int) bool { return w.current(i) && w.r[i].Serving() }

func (w *world) canMeet(i, j int) bool {
	a, b := &w.r[i], &w.r[j]
	return a.up && b.up && !a.retired && !b.retired && a.side == b.side && a.author == b.author && max(a.claim, b.claim) == w.claim
}

// pass has one holder merge what another has.
func (w *world) pass(from, to int, merge func(*Holder, Difference) error) {
	a, b := &w.r[from], &w.r[to]
	a.claim, b.claim = w.claim, w.claim
	if w.faults.deaf && to == 0 {
		return
	}
	if err := merge(&b.Holder, a.Edition().Since(b.Edition().Vector())); err != nil {
		panic(err)
	}
	if to == 0 {
		w.scan()
	} else if w.serving(from) {
		b.Vouch()
		b.inTouch = true
	}
}

// meet exchanges editions, and no contents.
func (w *world) meet(i, j int) {
	w.pass(j, i, (*Holder).Merge)
	w.pass(i, j, (*Holder).Merge)
	if i != 0 {
		w.pass(j, i, (*Holder).Merge)
		return
	}
	w.compare(j)
	stored := w.r[j].onDisk()
	has := stored.Edition().Vector()
	w.first().Acknowledge(followerNames[j], has, has)
	if !w.first().full {
		w.r[j].Trust(has)
	}
}

// compare ends a meeting with the first holder.
func (w *world) compare(j int) {
	f, theirs := w.first(), w.r[j].Edition()
	before := f.Edition()
	if !slices.Equal(before.Vector(), theirs.Vector()) || before.Digest() == theirs.Digest() {
		return
	}
	w.diverged = !w.impersonated
	if err := f.Repair(theirs.Since(nil)); err != nil {
		panic(err)
	}
	w.noteStamps(before, f.Edition(), repaired)
	w.scan()
	w.pass(0, j, (*Holder).Merge)
}

func (w *world) withdraw(p int) {
	f := w.first()
	before := f.Edition()
	w.say(p, 0)
	f.Withdraw(pathOf(p))
	w.noteStamps(before, f.Edition(), scanned)
	f.lastScan[p], f.noticed[p], f.agreed[p] = 0, w.words, w.stampsOf(f.Edition().At(pathOf(p)))
}

func (w *world) rejoin(i int) {
	r := &w.r[i]
	r.author, r.inTouch = w.first().author, false
	r.Distrust()
	if w.faults.trustingJoin {
		w.pass(i, 0, (*Holder).Merge)
	} else {
		w.pass(i, 0, func(h *Holder, d Difference) error { return h.Join(d) })
	}
	w.meet(0, i)
}

func (w *world) bytesAt(i int) (s set) {
	if i != 0 {
		return w.r[i].bytes
	}
	for p, n := range w.folder.content {
		if !w.folder.away && n == w.folder.hashed[p] {
			s |= one(n)
		}
	}
	return s
}

func (w *world) bytesInReach(i int) set {
	s := w.bytesAt(i) | one(0)
	for j := range holders {
		if j != i && w.canMeet(i, j) {
			s |= w.bytesAt(j)
		}
	}
	return s
}

// fetch gets a follower the contents of its edition, by hash, from whoever has them.
func (w *world) fetch(i int) {
	for p := range paths {
		if c, sure := w.r[i].Edition().At(pathOf(p)).Sure(); sure {
			w.r[i].bytes |= one(numberOf(c)) & w.bytesInReach(i)
		}
	}
}

// answer returns what a reader gets from a holder, unless that is silence or 503.
func (w *world) answer(i, p int) (fact, bool) {
	r := &w.r[i]
	c, ok := r.Answer(pathOf(p))
	if !ok || !w.current(i) {
		return fact{}, false
	}
	got := w.factOf(r.Edition().At(pathOf(p)))
	if c.Kind != Unhashed {
		return got, w.bytesInReach(i).has(got.content)
	}
	f := w.first()
	got.content, got.relayed = w.folder.content[p], w.folder.word[p]
	return got, (i == 0 || w.canMeet(0, i)) && !w.folder.away && f.Matched(pathOf(p)) && f.Edition().At(pathOf(p)).Is(c)
}

// runMirror reports whether the holder answers.
func (w *world) runMirror(i int) bool {
	e := w.r[i].Edition()
	if !w.serving(i) || !e.Covers(w.mirror...) && !w.faults.noToken {
		return false
	}
	w.mirror = e.Latest()
	for p := range paths {
		if got, ok := w.answer(i, p); ok {
			w.noteServed(theMirror, p, got)
		}
	}
	return true
}

func (w *world) confirm() {
	f := w.first()
	s, seen := w.found()
	before, behind := f.Edition(), f.Behind()
	if !w.faults.noConfirm {
		f.Confirm(s)
	}
	w.noteConfirm(before, seen, behind)
	f.place = w.folder.place
}

// mend fills the folder from the site, where somebody has the bytes.
func (w *world) mend() {
	for p := range paths {
		entries := w.first().Edition().At(pathOf(p))
		if n := numberOf(entries.Kept()); n != w.folder.content[p] && w.bytesInReach(0).has(n) {
			w.folder.content[p], w.folder.word[p] = n, w.wordOf(entries, n)
		}
	}
}

// asksMember reports whether status names something to confirm or mend.
func (w *world) asksMember() bool {
	return w.first().Behind() || len(slices.Collect(w.first().Unsettled(0))) > 0
}

// forge has the thief of follower 2 stamp a content, as only a first holder should.
func (w *world) forge(p int, n uint8, run Run) {
	r := &w.r[2]
	var thief Holder
	_ = thief.Merge(r.Edition().Since(nil))
	thief.Begin(run)
	thief.SetTime(time.UnixMilli(1))
	if thief.Behind() && w.excused("seized") {
		w.giveUpLostTime()
		w.prepared = [paths]fact{}
	}
	thief.Confirm(Scan{Found: []Found{{Name: pathOf(p).Name, Content: contentOf(n)}}})
	before := r.Edition()
	_ = r.Merge(thief.Edition().Since(before.Vector()))
	w.noteStamps(before, r.Edition(), forged)
	r.bytes |= one(n)
}
