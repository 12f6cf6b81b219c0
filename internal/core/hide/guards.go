package hide

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/route"
)

const (
	// keptGuards are the guard and its standby. Every router has both, owner or not.
	keptGuards = 2
	maxGuards  = 5

	// failOverAfter outlasts the repair of a leg to a guard that is still there.
	failOverAfter = 1500 * time.Millisecond
	// drawAfter is how long all guards must be out of reach before another is drawn.
	drawAfter = 4 * time.Second
	// returnAfter is how long an earlier guard must be back before it takes over again.
	returnAfter = 15 * time.Second
	// spreadFor is how long the standby shares the load after pages last queued
	// on the first guard's leg. Bulk never counts: one download fills any leg.
	spreadFor = time.Hour
	// Guards beyond the kept ones go once those have worked for spareFor.
	spareFor = 30 * time.Minute
	// doubtFor is how long a guard that lost sessions does not count as working.
	doubtFor = 10 * time.Minute
	// forsakeAfter is how long a guard may be away before it is replaced for good.
	forsakeAfter = 24 * time.Hour
	// A guard drawn when the mesh was this many times smaller is drawn again.
	outgrown = 4
)

// guards is the ordered list of doors that this router keeps first legs to.
// Each door that an owner uses is a new sample for observers, so the list
// changes as little as it can, and the earliest guard that works is used.
type guards struct {
	h        *Hider
	list     []*guard
	backup   *guard // carries the tethers too, while the first is away or crowded
	decoys   []*line
	replaced int // spares given up since a guard last worked
}

type guard struct {
	line       *line
	pool       int           // doors known when it was drawn
	doubtUntil time.Duration // it has lost sessions
}

func (gs *guards) add(door claim.Address, pool int) {
	gs.list = append(gs.list, &guard{line: gs.h.newLine(door, true), pool: pool})
}

// lines returns the lines that should carry this router's tethers. The first
// guard keeps them while it is away, so that going back needs no hand-over.
func (gs *guards) lines() []*line {
	switch {
	case len(gs.list) == 0:
		return nil
	case gs.backup == nil:
		return []*line{gs.list[0].line}
	}
	return []*line{gs.list[0].line, gs.backup.line}
}

// working returns the line that sessions arrive by, or nil.
func (gs *guards) working() *line {
	for _, l := range gs.lines() {
		if l.ready {
			return l
		}
	}
	return nil
}

// review draws, drops and switches guards, and reports whether it wants another look soon.
func (gs *guards) review() (again bool) {
	before := gs.lines()
	if gs.h.survey.settled() {
		gs.prune()
		gs.replenish()
	}
	gs.chooseBackup()
	if !slices.Equal(before, gs.lines()) {
		gs.h.owner.reload()
	}
	for _, l := range gs.lines() {
		l.retrySealing()
	}
	return gs.working() == nil || gs.backup != nil && gs.list[0].line.ready && !gs.crowded()
}

func (gs *guards) prune() {
	h := gs.h
	steady := len(gs.list) > keptGuards && gs.list[0].line.readyFor(true, spareFor) && gs.list[1].line.readyFor(true, spareFor)
	for i, g := range slices.Backward(gs.list) {
		gone := g.line.readyFor(false, forsakeAfter) && h.survey.onlineFor(forsakeAfter)
		if gone || i >= keptGuards && steady || h.survey.doors > outgrown*max(g.pool, minPool) {
			gs.drop(i)
		}
	}
}

func (gs *guards) drop(i int) {
	if gs.backup == gs.list[i] {
		gs.backup = nil
	}
	gs.list[i].line.close()
	gs.list = slices.Delete(gs.list, i, i+1)
	gs.h.saveSoon()
}

func (gs *guards) replenish() {
	h := gs.h
	if slices.ContainsFunc(gs.list, func(g *guard) bool { return g.line.ready }) {
		gs.replaced = 0
	}
	stranded := h.survey.onlineFor(drawAfter) &&
		!slices.ContainsFunc(gs.list, func(g *guard) bool { return !g.line.lostFor(drawAfter, gs.replaced) })
	for stranded || len(gs.list) < keptGuards {
		door, ok := gs.drawGuard(stranded)
		if !ok {
			break
		}
		if len(gs.list) == maxGuards {
			gs.drop(maxGuards - 1)
			gs.replaced++
		}
		gs.add(door, h.survey.doors)
		h.saveSoon()
		stranded = false
	}
	for len(gs.decoys) < h.Policy.Decoys {
		door, ok := gs.draw(gs.candidates())
		if !ok {
			break
		}
		gs.decoys = append(gs.decoys, h.newLine(door, true))
	}
}

func (gs *guards) has(l *line) bool {
	return slices.ContainsFunc(gs.list, func(g *guard) bool { return g.line == l })
}

// candidates returns the near doors or, for a member who names its first hops,
// as many of the nearest that those friends lead on to.
func (gs *guards) candidates() []route.Door {
	h, near := gs.h, gs.h.survey.near()
	if len(h.owner.firstHops) == 0 {
		return near
	}
	beyond := slices.DeleteFunc(slices.Clone(h.survey.pool()), func(d route.Door) bool {
		return !slices.ContainsFunc(h.owner.firstHops, d.Behind)
	})
	return beyond[:min(len(beyond), len(near))]
}

// drawGuard draws from the candidates. If the present guards fail although they
// have routes, a router on the way may be swallowing the legs, so the new one
// should be close by and lie in another direction.
func (gs *guards) drawGuard(failing bool) (claim.Address, bool) {
	h, doors := gs.h, gs.candidates()
	if first := h.Policy.FirstGuard; len(gs.list) == 0 && first != (claim.Address{}) && first != h.door.address {
		return first, true
	}
	if failing {
		if door, ok := gs.draw(gs.aside(doors)); ok {
			return door, true
		}
	}
	return gs.draw(doors)
}

// aside returns the nearest doors behind the friends that the fewest guards lie
// behind, or none if no guard has a route. A friend that lures flows can be the
// way to every candidate, so it looks further, unless the member names its first hops.
func (gs *guards) aside(candidates []route.Door) []route.Door {
	h, tried := gs.h, map[route.Friend]int{}
	for _, g := range gs.list {
		if hops := h.Table.Route(g.line.door, nil).Hops; len(hops) > 0 {
			tried[hops[0].Friend]++
		}
	}
	doors := candidates
	if len(h.owner.firstHops) == 0 {
		doors = h.survey.pool()
	}
	doors = gs.unused(doors)
	if len(tried) == 0 || len(doors) == 0 {
		return nil
	}
	least := tried[slices.MinFunc(doors, func(a, b route.Door) int { return tried[a.Via] - tried[b.Via] }).Via]
	doors = slices.DeleteFunc(doors, func(d route.Door) bool { return tried[d.Via] > least })
	return doors[:min(len(doors), len(candidates)/4)]
}

// unused returns the other routers' doors that have no line from here yet.
func (gs *guards) unused(doors []route.Door) []route.Door {
	return slices.DeleteFunc(slices.Clone(doors), func(d route.Door) bool {
		return d.Address == gs.h.door.address ||
			slices.ContainsFunc(gs.list, func(g *guard) bool { return g.line.door == d.Address }) ||
			slices.ContainsFunc(gs.decoys, func(l *line) bool { return l.door == d.Address })
	})
}

// draw picks another router's door that has no line from here yet. A group
// that shares a route counts as two at most: it may be one friend's mint.
func (gs *guards) draw(doors []route.Door) (claim.Address, bool) {
	doors = thin(gs.unused(doors), 2)
	if len(doors) == 0 {
		return claim.Address{}, false
	}
	return doors[gs.h.rand.IntN(len(doors))].Address, true
}

// crowded reports whether the first guard's leg is too narrow even for pages, and the standby can help.
func (gs *guards) crowded() bool {
	if len(gs.list) < keptGuards || !gs.list[1].line.ready {
		return false
	}
	at := gs.list[0].line.crowdedAt
	return at != 0 && gs.h.now()-at < spreadFor || gs.h.Policy.BothGuards
}

func (gs *guards) chooseBackup() {
	switch {
	case gs.crowded():
		gs.backup = gs.list[1]
	case len(gs.list) == 0 || gs.list[0].line.readyFor(true, returnAfter) || gs.backup == gs.list[0]:
		gs.backup = nil
	case !slices.ContainsFunc(gs.lines(), func(l *line) bool { return !l.lostFor(failOverAfter, 0) }):
		// A spare that has only just answered may merely have won a race after a restart.
		if i := slices.IndexFunc(gs.list, func(g *guard) bool { return g.line.readyFor(true, failOverAfter) }); i > 0 {
			gs.backup = gs.list[i]
		}
	}
}

// distrust moves a guard that loses sessions to the end of the list. Another is
// drawn only if no other works and the list has room, so failing on purpose
// earns observers no more samples than going silent would.
func (gs *guards) distrust(l *line) {
	h := gs.h
	i := slices.IndexFunc(gs.list, func(g *guard) bool { return g.line == l })
	if i < 0 {
		return
	}
	g := gs.list[i]
	g.doubtUntil = h.now() + doubtFor
	next := slices.IndexFunc(gs.list, func(g *guard) bool { return g.line.ready && h.now() >= g.doubtUntil })
	if next < 0 && len(gs.list) < maxGuards && h.survey.settled() {
		if door, ok := gs.drawGuard(true); ok {
			next = len(gs.list)
			gs.add(door, h.survey.doors)
		}
	}
	if gs.backup = nil; next >= 0 {
		gs.backup = gs.list[next]
	}
	gs.list = append(slices.Delete(gs.list, i, i+1), g)
	if gs.backup == gs.list[0] {
		gs.backup = nil
	}
	l.abandon()
	h.owner.reload()
	h.saveSoon()
	h.survey.poke()
}
