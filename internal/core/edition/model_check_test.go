package edition

import "slices"

// This file has the invariants, and the ghosts that they need.
//
//	forward      No holder or mirror goes back to an earlier act of the member, unless its own disk does.
//	signposted   No holder that sees a signpost serves anything older than the edition for which that was posted.
//	caught-up    Once the first holder has nothing more to post, no follower that returns alone serves anything older.
//	agreed       Once the faults are mended, all holders have one edition.
//	last-word    They then serve the member's last act on each path, if the folder has it, or else nothing.
//	unattended   A story with no restore, slow rebuild, seizure or crash on a full disk never needs a command.
//	one-command  From any state, one confirm has every holder serve just the folder.
//
// The last four are checked from every state, by playing on from a copy of it. Each excuse is a case in which two
// different pasts leave the same disks and packets. TestEachExcuseIsNeeded has a story for it.
//
//	unrecorded  A backup has a content that the later edition never recorded. It passes for an edit.
//	rebuilt     A partial restore also has a new name. Its missing files pass for deletions.
//	hidden      After an old directory, an act leaves a path just as that directory knew it. The act is not seen.
//	snapshot    A disk was put back without being noticed. A follower that is alone may serve old files.
//	old-first   The first holder's old disk covers the signpost, and lacks later changes.
//	gone-on     The member confirms on an old disk. Its old files are served until a later edition is met.
//	between     An old directory comes with a folder from between its time and the signpost's. The files that differ pass for edits.
//	            So do those of an unnoticed snapshot that was taken between a start and the first sight of the mesh.
//	thinned     At most half of the files are lost while the router is off. That passes for deletions.
//	emptied     The member deletes over half of the files while the router is off. That needs a confirm, as a lost disk would.
//	seized      What a thief has stamped is served until the follower is retired. If the thief has used the first
//	            holder's run, the first three invariants are not checked. A thief can also confirm, as in gone-on.

const theMirror = holders

// A fact is a ghost's memory of one path in one edition.
type fact struct {
	earlier       set
	word, content uint8
	newSince      uint8 // if a disk took this file for new, how many signposts had been prepared by then
	postedBy      uint8 // the signpost that stands for it
	relayed       uint8 // the word of the first holder's file, if that was given by name
	forged        bool
	outOfTouch    bool // it was taken for new in a run that never saw the mesh
}

type stampGhost struct {
	stamp Stamp
	at    int64 // which tells a thief's from the first holder's of the same name
	fact
}

type ghosts struct {
	served                    [holders + 1][paths]fact // the latest that each holder, and the mirror, has had
	settled, prepared         [paths]fact
	posted                    [2][paths]fact
	want, before, lastWord    [paths]uint8
	words                     uint8
	unusual, snapshot, forked bool
	wentBack, diverged        bool
	impersonated              bool // a thief has used the first holder's run
}

func (w *world) excused(name string) bool { return w.faults.strict != name }

func (w *world) ghostOf(e Entry) (index int, f fact) {
	for i, g := range slices.Backward(w.stamps) {
		if g.stamp == e.Stamp && g.at == e.At {
			return i, g.fact
		}
	}
	panic("an entry has come from nowhere")
}

// factOf is for a path that is sure.
func (w *world) factOf(entries Entries) (f fact) {
	for _, e := range entries {
		_, g := w.ghostOf(e)
		f.earlier, f.word, f.content = f.earlier|g.earlier, max(f.word, g.word), numberOf(e.Content)
		f.newSince, f.forged, f.outOfTouch = max(f.newSince, g.newSince), f.forged || g.forged, f.outOfTouch || g.outOfTouch
	}
	return f
}

func (w *world) wordOf(entries Entries, content uint8) (word uint8) {
	for _, e := range entries {
		if _, g := w.ghostOf(e); g.content == content {
			word = max(word, g.word)
		}
	}
	return word
}

func (w *world) stampsOf(entries Entries) (s set) {
	for _, e := range entries {
		i, _ := w.ghostOf(e)
		s |= one(uint8(i))
	}
	return s
}

// An origin says how a stamp has come about.
type origin int

const (
	scanned origin = iota
	repaired
	forged
)

func (w *world) noteStamps(before, after Edition, how origin) {
	for p := range paths {
		old, now := before.At(pathOf(p)), after.At(pathOf(p))
		if len(now) == 0 || before.Covers(now[0].Stamp) && len(now) == len(old) {
			continue
		}
		f := fact{content: numberOf(now[0].Content), forged: how == forged}
		if f.content != unhashed || now[0].Doubt {
			f.word = w.wordOf(old, f.content)
		}
		if !now[0].Doubt && how == scanned {
			f.word = max(f.word, w.folder.word[p])
		}
		for _, e := range old {
			_, g := w.ghostOf(e)
			f.earlier |= g.earlier | one(g.content)
			if g.content == f.content && !now[0].Doubt {
				f.newSince, f.outOfTouch = max(f.newSince, g.newSince), f.outOfTouch || g.outOfTouch
			}
			f.forged = f.forged || g.forged && g.content == f.content && f.word == 0
		}
		if f.content != 0 && !f.earlier.has(f.content) {
			f.newSince = w.posts
		}
		w.stamps = append(slices.Clip(w.stamps), stampGhost{now[0].Stamp, now[0].At, f})
	}
}

func (w *world) noteScan(before Edition, seen [paths]uint8, replaced, unwatched bool) {
	f := w.first()
	newName, had, lost := false, 0, 0
	for p, n := range seen {
		newName = newName || n != 0 && len(before.At(pathOf(p))) == 0
		if f.lastScan[p] != 0 {
			had++
			if n == 0 {
				lost++
			}
		}
	}
	emptied := unwatched && 2*lost > had
	w.unusual = w.unusual || emptied && w.excused("emptied")
	for p, n := range seen {
		old := before.At(pathOf(p))
		wasThere := len(old) > 0 && !old.Is(Content{}) && f.agreed[p] == w.stampsOf(old)
		rebuilt := replaced && newName && w.excused("rebuilt")
		thinned := unwatched && !replaced && !emptied && w.folder.word[p] == 0 && w.excused("thinned")
		if n == 0 && wasThere && (rebuilt || thinned) {
			w.say(p, 0)
		}
	}
	w.noteSeen(before, seen)
}

func (w *world) noteSeen(before Edition, seen [paths]uint8) {
	f := w.first()
	w.noteStamps(before, f.Edition(), scanned)
	for p, n := range seen {
		was, _ := before.At(pathOf(p)).Sure()
		now, _ := f.Edition().At(pathOf(p)).Sure()
		if n == unhashed && numberOf(now) != unhashed {
			continue
		}
		if n != f.lastScan[p] && n != numberOf(was) {
			f.noticed[p] = w.folder.word[p]
		}
		if f.lastScan[p] = n; n == numberOf(now) {
			f.agreed[p] = w.stampsOf(f.Edition().At(pathOf(p)))
		}
	}
}

func (w *world) noteConfirm(before Edition, seen [paths]uint8, wasBehind bool) {
	for p, n := range seen {
		if was, _ := before.At(pathOf(p)).Sure(); numberOf(was) != n || n == unhashed {
			w.say(p, w.folder.content[p])
		}
	}
	w.noteSeen(before, seen)
	if wasBehind && w.excused("gone-on") {
		w.giveUpLostTime()
	}
}

func (w *world) giveUpLostTime() { w.settled, w.posted = [paths]fact{}, [2][paths]fact{} }

func (w *world) noteOldDisk(i int) {
	w.served[i] = [paths]fact{}
	if i != 0 {
		return
	}
	w.unusual, w.forked = true, true
	if w.excused("old-first") {
		w.settled = [paths]fact{}
	}
}

// older reports whether an answer goes back on a fact.
func (w *world) older(got, f fact) bool {
	if max(got.word, got.relayed) >= f.word || got.content == f.content || got.forged && w.excused("seized") {
		return false
	}
	return !w.excused("unrecorded") || got.content == 0 || f.earlier.has(got.content)
}

func raise(to *[paths]fact, by [paths]fact) {
	for p := range paths {
		if by[p].word > to[p].word {
			to[p] = by[p]
		}
	}
}

func (w *world) published() (f [paths]fact) {
	for p := range paths {
		if _, ok := w.first().Answer(pathOf(p)); ok {
			f[p] = w.factOf(w.first().Edition().At(pathOf(p)))
			f[p].postedBy = w.posts + 1
		}
	}
	return f
}

// noteServed keeps only what was stamped. A later file that came by name is the first holder's answer, and is lost with its disk.
func (w *world) noteServed(by, p int, got fact) {
	w.wentBack = w.wentBack || w.older(got, w.served[by][p])
	if !got.forged {
		w.served[by][p] = got
	}
}

// passesForAnEdit reports whether a first holder that lacks the signpost has since found a file that its disk has never had.
func (w *world) passesForAnEdit(i int, got, posted fact) bool {
	return i == 0 && w.first().Behind() && (got.newSince >= posted.postedBy || got.outOfTouch && w.snapshot) && w.excused("between")
}

func (w world) hasNothingToPost() bool { return w.told() || !w.first().Displaced() && !w.prepare() }

// checkNow updates the ghosts, and returns the invariant that this state breaks, if any.
func (w *world) checkNow() string {
	for p := range paths {
		if w.folder.word[p] != w.lastWord[p] {
			w.lastWord[p] = 255
		}
	}
	if w.diverged {
		return "agreed"
	}
	if w.impersonated && w.excused("seized") {
		return ""
	}
	if f := w.first(); f.up && !w.split && w.hasNothingToPost() && w.r[1].author == f.author && (w.r[2].retired || w.r[2].author == f.author) {
		raise(&w.settled, w.published())
	}
	for i := range holders {
		r := &w.r[i]
		for p := range paths {
			got, ok := w.answer(i, p)
			if ok {
				w.noteServed(i, p, got)
			}
			switch {
			case w.wentBack:
				return "forward"
			case !ok:
			case w.older(got, w.posted[r.side][p]) && !w.passesForAnEdit(i, got, w.posted[r.side][p]):
				return "signposted"
			case i != 0 && !r.inTouch && (!w.snapshot || !w.excused("snapshot")) && w.older(got, w.settled[p]):
				return "caught-up"
			}
		}
	}
	return ""
}

// checkLater plays on from a copy of the state, with every fault mended.
func (w world) checkLater() string {
	w.settle()
	if broken := w.checkNow(); broken != "" {
		return broken
	}
	for i := 1; i < holders; i++ {
		ours, _ := w.first().Edition().Since(nil).MarshalBinary()
		if theirs, _ := w.r[i].Edition().Since(nil).MarshalBinary(); !w.r[i].retired && !slices.Equal(ours, theirs) {
			return "agreed"
		}
	}
	if !w.unusual && w.asksMember() {
		return "unattended"
	}
	for p := range paths {
		got, ok := w.answer(0, p)
		inFolder := w.folder.word[p] == w.lastWord[p]
		hidden := w.forked && w.first().noticed[p] != w.lastWord[p] && w.excused("hidden")
		if ok && (inFolder && got.content != w.want[p] && !hidden || got.forged && got.content != w.folder.content[p]) {
			return "last-word"
		}
	}
	if w.asksMember() {
		w.confirm()
		w.settle()
	}
	for i := range holders {
		for p := range paths {
			if got, ok := w.answer(i, p); !w.r[i].retired && (!ok || got.content != w.folder.content[p]) {
				return "one-command"
			}
		}
	}
	return ""
}
