package tunnel

import "time"

const (
	// A link is lossy from when it loses lossyFrom of its packets until it loses less than lossyUntil.
	// Load does not bring that about, since the rate is cut within a spell or two.
	lossyFrom, lossyUntil = 0.45, 0.2
	// Each spell of so much time and so many packets has a quarter of the say, however fast it was sent.
	spellTime, spellPackets = time.Second, 8
	spellWeight             = 0.25
	// More losses in a row than this are an outage, which is judged as a silence.
	longestLossRun = 8
)

// lossGauge follows the share of packets that one direction of a link loses.
type lossGauge struct {
	share         float64
	lossy         bool
	since         time.Duration
	arrived, lost int
	run           uint64
}

func (g *lossGauge) miss(packets uint64) {
	packets = min(packets, longestLossRun-g.run)
	g.run += packets
	g.lost += int(packets)
}

// arrive counts a packet. One that was overtaken had been missed.
func (g *lossGauge) arrive(now time.Duration, overtaken bool) {
	if g.arrived, g.run = g.arrived+1, 0; overtaken {
		g.lost = max(g.lost-1, 0)
	}
	if all := g.arrived + g.lost; all >= spellPackets && now >= g.since+spellTime {
		g.share += spellWeight * (float64(g.lost)/float64(all) - g.share)
		g.lossy = g.share >= lossyFrom || g.lossy && g.share >= lossyUntil
		g.since, g.arrived, g.lost = now, 0, 0
	}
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
