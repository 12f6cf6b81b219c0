package session

const (
	// A stamp is the reader's clock rounded down to stampStep seconds, so that
	// readers whose clocks are nearly right all look alike.
	stampStep = 20
	// A hello is fresh if its stamp is at most this many seconds from our clock.
	stampAhead  = 3
	stampBehind = stampStep + 20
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
	// A hello from a fast clock becomes fresh later. The floor cannot rise that
	// far, or anyone could end early data for good, so only numbers push these out.
	ahead, oldAhead map[streamID]struct{}
}

// newReplayGuard starts above anything that an earlier run can have accepted:
// by the disk if the clock went back, by the clock if the disk is old.
func newReplayGuard(now, stored int64) replayGuard {
	floor := max(stored, now+stampAhead)
	return replayGuard{floor: floor, oldUntil: floor, newest: floor}
}

// fresh reports whether a hello's early data may be acted on. No earlier run can have taken a stamp
// from well after this one's start, and witnesses say when that was, whatever the disk and the clock say.
func (m *Manager) fresh(h *hello) bool {
	started, vouched := m.Clock.Started()
	return vouched && h.Stamp > started+stampAhead && m.replays.fresh(h.ID, h.Stamp, m.Clock.Unix())
}

// mayBeRecording reports whether an arrival's content is not fresh, or an earlier run may have acted on it. An answer to a question is no recording.
func (m *Manager) mayBeRecording(a *arrival) bool {
	return !m.fresh(&a.hello) || !a.asked && m.EarlyCovered != nil && !m.EarlyCovered(a.Stamp)
}

func (g *replayGuard) fresh(id streamID, stamp, now int64) bool {
	if g.oldUntil < now-stampBehind {
		g.rotate()
	}
	return !g.knows(id) && stamp > g.floor && stamp >= now-stampBehind && stamp <= now+stampAhead
}

func (g *replayGuard) knows(id streamID) bool {
	for _, set := range []map[streamID]struct{}{g.spent, g.old, g.ahead, g.oldAhead} {
		if _, ok := set[id]; ok {
			return true
		}
	}
	return false
}

// spend notes a stream that has been acted on. Unless its latest stamp shows a
// fast clock, no hello of it so far has one above now+stampAhead.
func (g *replayGuard) spend(id streamID, stamp, now int64) {
	if stamp > now+stampAhead {
		if g.ahead == nil || len(g.ahead) >= maxSpent {
			g.oldAhead, g.ahead = g.ahead, map[streamID]struct{}{}
		}
		g.ahead[id] = struct{}{}
	}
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
