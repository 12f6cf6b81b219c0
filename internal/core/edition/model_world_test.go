package edition

import "fmt"

// This file has what members and faults do.

type world struct {
	r                    [holders]router
	oldDisk, oldFollower disk
	mirror               []Stamp
	stamps               []stampGhost
	plain
}

// plain is the part of a world that can be compared.
type plain struct {
	folder, oldFolder         folder
	mesh                      [2]Signpost // on each side of a split
	split, slow, seized       bool
	claim                     uint8
	runs, posts, made, places uint8
	faults                    faults
	ghosts
}

// faults are planted in the routers, to show that the invariants notice.
type faults struct {
	sameRun, neverReplaced, alwaysReplaced, noSignpost, trustingJoin, deaf, noConfirm, noToken, blind bool

	strict string // an excuse that is withdrawn
}

func start(planted faults) world {
	w := world{plain: plain{places: 1, folder: folder{place: 1}, faults: planted}}
	w.edit(0)
	w.settle()
	w.backUp()
	return w
}

func (w *world) backUp() {
	w.oldDisk, w.oldFollower, w.oldFolder = reloaded(w.r[0].onDisk()), reloaded(w.r[1].onDisk()), w.folder
}

// say is a deliberate act of the member.
func (w *world) say(p int, content uint8) {
	w.words++
	w.before[p] = w.folder.content[p]
	w.folder.content[p], w.folder.word[p] = content, w.words
	w.want[p], w.lastWord[p] = content, w.words
}

func (w *world) edit(p int) { w.made++; w.say(p, w.made) }

// restoreFolder makes a new directory, whose files have yet to be hashed.
func (w *world) restoreFolder() {
	w.folder, w.unusual = w.oldFolder, true
	w.newPlace()
}

func (w *world) newPlace() {
	w.places++
	w.folder.place, w.folder.away, w.folder.hashed = w.places, false, [paths]uint8{}
}

func (w *world) stop(i int) {
	r := &w.r[i]
	if r.full {
		w.noteOldDisk(i)
	}
	*r = router{disk: reloaded(r.onDisk()), status: status{side: r.side, retired: r.retired}}
}

// putBackDisk assumes that the member rekeys if the old disk's claim has been replaced.
func (w *world) putBackDisk(i int, old disk, noticed bool) bool {
	w.stop(i)
	r := &w.r[i]
	r.disk = old
	w.noteOldDisk(i)
	if w.snapshot = w.snapshot || !noticed; noticed {
		r.PutBack()
	}
	if i == 0 && r.claim != w.claim {
		r.claim = w.claim
		r.Retire(w.remaining())
	}
	return true
}

func (w *world) putBackFirst(noticed bool) bool {
	return w.oldDisk.author == w.first().author && w.putBackDisk(0, w.oldDisk, noticed)
}

func (w *world) retire() {
	w.claim++
	w.r[2].retired, w.first().claim = true, w.claim
	w.first().Retire(w.remaining())
}

func (w *world) heal() {
	s := better(w.mesh[0], w.mesh[1])
	if s != w.mesh[0] {
		w.posted[0] = w.posted[1]
	}
	w.mesh, w.split, w.posted[1] = [2]Signpost{s}, false, [paths]fact{}
	for i := range w.r {
		w.r[i].side = 0
	}
}

// settle mends every fault and lets the routers run until nothing changes. The member does nothing, but to retire a seized follower.
func (w *world) settle() {
	w.heal()
	w.folder.away, w.slow = false, false
	for i := range w.r {
		w.r[i].full, w.r[i].stored = false, disk{}
		w.start(i)
	}
	if w.seized && !w.r[2].retired {
		w.retire()
	}
	w.run()
	for range 2 {
		for i := 1; i < holders; i++ {
			if !w.r[i].retired && w.r[i].author != w.first().author {
				w.rejoin(i)
			}
			if w.canMeet(0, i) {
				w.meet(0, i)
				w.fetch(i)
			}
		}
	}
}

// An action reports whether it could be taken. If not, its changes are thrown away.
type action struct {
	name   string
	weight int
	do     func(*world) bool
}

type actionList []action

func (l *actionList) add(weight int, do func(*world) bool, format string, args ...any) {
	*l = append(*l, action{fmt.Sprintf(format, args...), weight, do})
}

func actionsOn(files int) (l actionList) {
	for p := range files {
		l.addActsOn(p)
	}
	for i := range holders {
		l.addRouter(i)
	}
	l.addMesh()
	l.addRestores()
	l.add(2, func(w *world) bool {
		if !w.first().up || w.folder.away {
			return false
		}
		w.confirm()
		return true
	}, "confirm")
	l.add(2, func(w *world) bool { w.mend(); return w.first().up && !w.folder.away }, "mend")
	l.add(1, func(w *world) bool { ok := !w.folder.away; w.folder.away = true; return ok }, "unmount")
	l.add(6, func(w *world) bool { ok := w.folder.away; w.folder.away = false; return ok }, "mount")
	l.add(1, func(w *world) bool { ok := !w.slow; w.slow = true; return ok }, "hash slowly")
	l.add(4, func(w *world) bool { ok := w.slow; w.slow = false; return ok }, "finish hashing")
	l.add(1, func(w *world) bool {
		ok := w.first().up && !w.first().full && !w.r[2].retired && !w.split
		w.retire()
		return ok
	}, "retire 2")
	return l
}

func (l *actionList) addActsOn(p int) {
	name := pathOf(p).Name
	l.add(6, func(w *world) bool { w.edit(p); return !w.folder.away }, "edit %s", name)
	l.add(3, func(w *world) bool { w.say(p, 0); return !w.folder.away && w.before[p] != 0 }, "delete %s", name)
	l.add(2, func(w *world) bool {
		w.say(p, w.before[p])
		return !w.folder.away && w.want[p] != 0 && w.want[p] != w.before[p]
	}, "undo %s", name)
	l.add(1, func(w *world) bool {
		ok := !w.folder.away && w.folder.content[p] != 0
		w.say(p, 0)
		w.newPlace()
		w.unusual = true
		return ok
	}, "rebuild slowly without %s", name)
	l.add(1, func(w *world) bool {
		w.restoreFolder()
		w.folder.content[p], w.folder.word[p] = 0, 0
		return w.oldFolder.content[p] != 0
	}, "restore the folder but for %s", name)
	l.add(1, func(w *world) bool {
		ok := w.first().up && !w.first().full && w.folder.content[p] != 0
		if ok {
			w.withdraw(p)
		}
		return ok
	}, "withdraw %s", name)
	if p > 0 {
		return
	}
	l.add(1, func(w *world) bool { w.made++; return w.seize(p, w.made, w.newRun()) }, "seize 2 and forge %s", name)
	l.add(1, func(w *world) bool { return w.seize(p, 0, w.newRun()) }, "seize 2 and drop %s", name)
	l.add(1, func(w *world) bool {
		w.made, w.impersonated = w.made+1, true
		f := w.first()
		return f.up && w.seize(p, w.made, f.runs[len(f.runs)-1])
	}, "seize 2 and forge %s in the first holder's run", name)
}

func (w *world) seize(p int, content uint8, run Run) bool {
	if !w.r[2].up || w.r[2].retired || w.seized {
		return false
	}
	w.forge(p, content, run)
	w.seized, w.unusual = true, true
	return true
}

func (l *actionList) addRouter(i int) {
	l.add(4, func(w *world) bool { ok := w.r[i].up; w.stop(i); return ok }, "crash %d", i)
	l.add(12, func(w *world) bool { ok := !w.r[i].up; w.start(i); return ok }, "start %d", i)
	l.add(1, func(w *world) bool {
		if !w.split {
			w.split, w.mesh[1], w.posted[1] = true, w.mesh[0], w.posted[0]
		}
		ok := w.r[i].side == 0
		w.r[i].side = 1
		return ok
	}, "cut off %d", i)
	l.add(2, func(w *world) bool { return w.runMirror(i) }, "mirror from %d", i)
	meeting := func(j int, do func(*world)) func(*world) bool {
		return func(w *world) bool {
			ok := w.canMeet(i, j)
			if ok {
				do(w)
			}
			return ok
		}
	}
	for j := i + 1; j < holders; j++ {
		l.add(10, meeting(j, func(w *world) { w.meet(i, j) }), "meet %d %d", i, j)
	}
	if i < 2 {
		l.add(2, meeting(1-i, func(w *world) { w.pass(i, 1-i, (*Holder).Merge) }), "only %d hears %d", 1-i, i)
		l.add(1, func(w *world) bool {
			r := &w.r[i]
			ok := r.up && !r.full
			r.stored, r.full = r.disk, true
			return ok
		}, "fill disk %d", i)
		l.add(4, func(w *world) bool {
			ok := w.r[i].full
			w.r[i].stored, w.r[i].full = disk{}, false
			return ok
		}, "free disk %d", i)
	}
	if i == 0 {
		return
	}
	l.add(8, func(w *world) bool { w.fetch(i); return w.r[i].up }, "fetch %d", i)
	l.add(6, func(w *world) bool {
		r, f := &w.r[i], w.first() // a follower goes on joining until the first holder has stored that
		if !r.up || !f.up || f.full || r.retired || r.side != f.side || r.author == f.author {
			return false
		}
		w.rejoin(i)
		return true
	}, "join again %d", i)
}

func (l *actionList) addMesh() {
	l.add(8, func(w *world) bool {
		f := w.first()
		w.prepared = w.published()
		return f.up && !w.told() && f.pending == Signpost{} && w.prepare()
	}, "prepare signpost")
	l.add(20, func(w *world) bool {
		f := w.first()
		s := f.pending
		w.mesh[f.side] = better(w.mesh[f.side], s)
		if w.mesh[f.side] == s {
			raise(&w.posted[f.side], w.prepared)
		}
		w.prepared, f.pending = [paths]fact{}, Signpost{}
		return s != Signpost{}
	}, "post signpost")
	l.add(6, func(w *world) bool { ok := w.split; w.heal(); return ok }, "heal")
}

func (l *actionList) addRestores() {
	l.add(3, func(w *world) bool { w.backUp(); return !w.folder.away }, "back up")
	l.add(2, func(w *world) bool { w.restoreFolder(); return true }, "restore the folder")
	l.add(2, func(w *world) bool { return w.putBackFirst(true) }, "restore the directory")
	l.add(2, func(w *world) bool { w.restoreFolder(); return w.putBackFirst(true) }, "restore both")
	l.add(1, func(w *world) bool { return w.putBackFirst(false) }, "snapshot of the directory")
	l.add(1, func(w *world) bool { w.folder = w.oldFolder; return w.putBackFirst(false) }, "snapshot of both")
	l.add(1, func(w *world) bool { return w.putBackDisk(1, w.oldFollower, true) }, "restore follower 1")
	l.add(1, func(w *world) bool { return w.putBackDisk(1, w.oldFollower, false) }, "snapshot of follower 1")
	l.add(1, func(w *world) bool {
		w.stop(0)
		known := len(w.stamps)
		w.first().up = true
		w.first().Begin(w.newRun())
		w.scan()
		w.stop(0)
		for i := known; i < len(w.stamps); i++ {
			w.stamps[i].outOfTouch = w.stamps[i].outOfTouch || !w.stamps[i].earlier.has(w.stamps[i].content)
		}
		return len(w.stamps) > known
	}, "run 0 out of touch")
	l.add(1, func(w *world) bool {
		w.stop(0)
		ok := !w.folder.away && w.folder.content != [paths]uint8{}
		for p := range paths {
			if len(w.first().Edition().At(pathOf(p))) > 0 || w.first().lastScan[p] != 0 {
				w.folder.content[p], w.folder.word[p], w.unusual = 0, 0, true
			}
		}
		w.start(0)
		return ok
	}, "start 0 without a pool's disk")
	l.add(1, func(w *world) bool {
		ok := w.first().author == 0 && !w.split
		w.claim++
		w.r[0] = router{disk: disk{beside: beside{claim: w.claim, author: 1}}}
		w.mesh, w.served[0] = [2]Signpost{}, [paths]fact{}
		w.restoreFolder()
		w.giveUpLostTime()
		return ok
	}, "new laptop from the backup")
}
