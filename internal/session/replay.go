package session

const (
	// A hello is fresh if its stamp is at most this many seconds from our clock.
	stampAhead  = 3
	stampBehind = 20
	// maxSpent bounds each generation. Past it, the floor rises instead.
	maxSpent = 1 << 16
)

// replayGuard lets each stream's early data through at most once, ever. It
// remembers the streams whose stamps are above a floor, and refuses the rest.
// The floor never falls, whatever the clock does.
type replayGuard struct {
	floor      int64
	spent, old map[streamID]struct{}
	oldUntil   int64 // no stamp accepted for a stream in old is above this
	newest     int64 // the same for spent
}

// newReplayGuard starts above anything that an earlier run can have accepted:
// by the disk if the clock went back, by the clock if the disk is old.
func newReplayGuard(now, stored int64) replayGuard {
	floor := max(stored, now+stampAhead)
	return replayGuard{floor: floor, oldUntil: floor, newest: floor}
}

func (g *replayGuard) fresh(id streamID, stamp, now int64) bool {
	if g.oldUntil < now-stampBehind {
		g.rotate()
	}
	_, seen := g.spent[id]
	_, seenBefore := g.old[id]
	if seen || seenBefore || stamp <= g.floor || stamp < now-stampBehind || stamp > now+stampAhead {
		return false
	}
	g.spend(id, now)
	return true
}

// spend notes a stream that has been acted on. Every hello of it so far that
// could pass as fresh has a stamp of at most now+stampAhead.
func (g *replayGuard) spend(id streamID, now int64) {
	if len(g.spent) >= maxSpent {
		g.rotate()
	}
	if g.spent == nil {
		g.spent = map[streamID]struct{}{}
	}
	g.spent[id], g.newest = struct{}{}, max(g.newest, now+stampAhead)
}

func (g *replayGuard) rotate() {
	g.floor = max(g.floor, g.oldUntil)
	g.old, g.oldUntil, g.spent = g.spent, g.newest, nil
}
