package tunnel

import (
	"time"

	"lanternwick.org/wick/internal/core/tunnel/rate"
)

const (
	// A link is lossy from when it loses lossyFrom of its packets until it loses less than lossyUntil.
	lossyFrom, lossyUntil = 0.45, 0.2
	// Load must not bring that about, or a reader could change an owner's metrics. But a policer or a shallow buffer
	// can lose as much. So the last two spells must be slow ones, in which under slowSpell bytes a second got through.
	// The sender brings that about by keeping to rate.Min, at which an overflow ends and a bad line loses as before.
	slowSpell = 0.75 * rate.Min
	// That trial ends with a spell that loses under acquittedBelow, or slowSpellsAfter the verdict.
	acquittedBelow, slowSpellsAfter = 0.25, 2
	// Each spell of so much time and so many packets has a quarter of the say, however fast it was sent.
	spellTime, spellPackets = time.Second, 8
	spellWeight             = 0.25
	// More losses in a row than this are an outage, which is judged as a silence.
	longestLossRun = 8
	// The chance of a loss goes by about chancePackets. A new link counts as having lost one in firstPackets.
	chancePackets, firstPackets = 1024, 20
)

// lossGauge follows the share of packets that one direction of a link loses.
type lossGauge struct {
	share         float64
	lossy         bool
	since         time.Duration
	arrived, lost int
	run           uint64
	bytes         int // of those that arrived
	lossyFor      int // spells
	wasSlow       bool
	onTrial       bool // only slow spells are missing for the verdict

	recent, recentLost float64 // packets, fading
}

// chance is that of losing the next packet. Unlike share it goes by packets and not by time, so that a few do not sway it.
func (g *lossGauge) chance() float64 { return (g.recentLost + 1) / (g.recent + firstPackets) }

func (g *lossGauge) count(packets, lost float64) {
	g.recent, g.recentLost = g.recent+packets, g.recentLost+lost
	if g.recent >= 2*chancePackets {
		g.recent, g.recentLost = g.recent/2, g.recentLost/2
	}
}

func (g *lossGauge) miss(packets uint64) {
	packets = min(packets, longestLossRun-g.run)
	g.run += packets
	g.lost += int(packets)
	g.count(float64(packets), float64(packets))
}

// arrive counts a packet. One that was overtaken had been missed.
func (g *lossGauge) arrive(now time.Duration, bytes int, overtaken bool) {
	g.arrived, g.run, g.bytes = g.arrived+1, 0, g.bytes+bytes
	g.count(1, 0)
	if overtaken {
		g.lost = max(g.lost-1, 0)
	}
	if all := g.arrived + g.lost; all >= spellPackets && now >= g.since+spellTime {
		g.endSpell(float64(g.lost)/float64(all), float64(g.bytes) < slowSpell*(now-g.since).Seconds())
		g.since, g.arrived, g.lost, g.bytes = now, 0, 0, 0
	}
}

func (g *lossGauge) endSpell(share float64, slow bool) {
	g.share += spellWeight * (share - g.share)
	suspect := g.share >= lossyFrom
	if g.onTrial {
		suspect = share >= acquittedBelow
	}
	g.lossy = suspect && slow && g.wasSlow || g.lossy && g.inDoubt()
	if g.lossy {
		g.lossyFor++
	} else {
		g.lossyFor = 0
	}
	g.onTrial, g.wasSlow = suspect && !g.lossy, slow
	if g.onTrial {
		g.share = lossyFrom // so that it is below that once acquitted
	}
}

// wantsSlowSpells goes on for a little after the verdict, so that the friend comes to it too.
func (g *lossGauge) wantsSlowSpells() bool {
	return g.onTrial || g.lossy && g.lossyFor <= slowSpellsAfter
}

// inDoubt reports whether the link is worth measuring while it is idle.
func (g *lossGauge) inDoubt() bool { return g.share >= lossyUntil }

func (p *peer) lossy() bool { return p.lossOut.lossy || p.lossIn.lossy }

// Lossy has a bit for each friend whose tunnel loses about half of its packets or more, either way,
// while another tunnel is up that does not. Such a tunnel is worth keeping only for what no other reaches.
func (e *Endpoint) Lossy() (friends uint32) {
	better := false
	for _, p := range e.peers {
		if p.up && p.lossy() {
			friends |= 1 << p.id
		} else if p.up {
			better = true
		}
	}
	if !better {
		return 0
	}
	return friends
}
