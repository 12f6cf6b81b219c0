package hide

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// guardPatience is how long after a guest's leg breaks its sessions are parked.
	guardPatience = 2500 * time.Millisecond

	// A tether whose answers back up at the guard gets one more line to its
	// herald every widenGap, while each line has crowdedSessions or more.
	widenGap        = 2 * time.Second
	crowdedSessions = 3
	maxLines        = 5
	// Pages fit in the credit of the first hop and never back up, so this many
	// sessions on each line count as well.
	piledSessions = 16
	// narrowAfter is the calm after which the newest extra line is closed.
	narrowAfter = time.Minute

	troubleGap = time.Second
)

// guarded is the guard's half of a tether: lines to its herald. No two tethers
// share a line, so a herald cannot tell that two of its blocks share a guard.
type guarded struct {
	cargo     cargo
	lines     []*line
	widenings sched.Budget
	troubles  sched.Budget
	narrowing *sched.Task
}

func (t *tether) guard(herald claim.Address, sealed sealedHandOver, fresh bool) {
	g := t.guest
	g.d.guarded++
	name := claim.Derive(g.d.h.Secret, "wick tether 1", g.name[:], t.id[:])
	t.guarded = &guarded{cargo: cargo{
		id: id(name[:]), herald: herald,
		seal:     func(id) (sealedHandOver, bool) { return sealed, true },
		deliver:  t.passToGuest,
		troubled: t.passOnTrouble,
	}}
	t.addLine()
	if h := t.guest.d.h; fresh {
		t.guarded.lines[0].landAt = h.now() + h.survey.handOverTime()
	}
}

// passOnTrouble is rationed, since a herald can cause it at will.
func (t *tether) passOnTrouble() {
	if l := t.guest.leg; l != nil && l.channel.End.Room() > flow.MaxRecord && t.guarded.troubles.Take(t.guest.d.h.now(), troubleGap, 1) {
		sendPadded(l.channel, &legAnswer{Troubled: t.id})
	}
}

func (t *tether) addLine() {
	g := t.guarded
	l := t.guest.d.h.newLine(g.cargo.herald, false, g.cargo.id[:], []byte{byte(len(g.lines))})
	l.extra = len(g.lines) > 0
	l.add(&g.cargo)
	g.lines = append(g.lines, l)
}

// heldUp notes that answers are waiting on their way to readers. Second
// legs may spread freely: they lead to the guard, not to the owner.
func (t *tether) heldUp() {
	g, h := t.guarded, t.guest.d.h
	if g == nil || len(g.lines) == 0 || t.sessions < crowdedSessions*len(g.lines) || !g.widenings.Take(h.now(), widenGap, 1) {
		return
	}
	// In a slow mesh, more lines would only be more work.
	if len(g.lines) < maxLines && g.lines[len(g.lines)-1].brisk() {
		t.addLine()
	}
	if g.narrowing == nil {
		g.narrowing = &sched.Task{}
		g.narrowing.Run = func() {
			if last := len(g.lines) - 1; last > 0 {
				g.lines[last].close()
				g.lines = g.lines[:last]
				h.Loop.At(g.narrowing, h.now()+narrowAfter)
			}
		}
	}
	h.Loop.At(g.narrowing, h.now()+narrowAfter)
}

func (g *guarded) close() {
	for _, l := range g.lines {
		l.close()
	}
	g.lines = nil
}

// passToGuest sends a session down the guest's leg, waiting for one if it has just broken.
func (t *tether) passToGuest(end *flow.End, hello []byte) {
	g, h := t.guest, t.guest.d.h
	lines := t.guarded.lines
	if len(lines) > 0 && t.sessions >= crowdedSessions*len(lines) {
		lines[len(lines)-1].measure()
	}
	if t.sessions >= piledSessions*len(lines) {
		t.heldUp()
	}
	wait := guardPatience
	if g.leg == nil {
		wait -= h.now() - g.left
	}
	var tried *leg
	s := h.splice(end, wait, func() (*tether, *flow.End) {
		if g.leg == nil || g.leg == tried {
			return nil, nil
		}
		tried = g.leg
		return t, h.branch(g.leg, t.id, hello)
	})
	g.parked = append(g.parked, s)
	h.Loop.By(&g.pruning, h.now()+guardPatience)
}

func (g *guest) pruneParked() {
	if g.parked = slices.DeleteFunc(g.parked, (*splice).settled); len(g.parked) > 0 {
		g.d.h.Loop.At(&g.pruning, g.d.h.now()+guardPatience)
	} else {
		g.parked = nil
	}
}
