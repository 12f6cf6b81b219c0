package tunnel

import "time"

// Most links never keep a heartbeat waiting, so a short silence already shows that one is dead. A link earns that trust,
// since routes that left every uneven line so soon would never settle. See journal/earned-patience.md.
const (
	// A link is steady once it has been up for steadyAfter, and no heartbeat has been late for stallMemory.
	steadyAfter = 10 * time.Second
	// lateBy is what jitter and a busy processor may add to a heartbeat, an answer or a timer.
	lateBy = 30 * time.Millisecond
	// Three pings go unanswered before routes leave a steady link.
	lastSteadyPing = suspectAfter + 2*pingInterval
)

// judgeSteadiness takes a silence that has just ended. If a packet was lost in it, the first ping's answer is still in time.
// Traffic hides lost heartbeats, so otherwise a link's patience would tell of its load.
func (p *peer) judgeSteadiness(now, silence time.Duration, lost bool) {
	due := heartbeatInterval + heartbeatSlack
	if lost {
		due = suspectAfter + p.rtt.steady
	}
	if silence >= due+lateBy && silence < 2*downAfter { // a longer one was an outage
		p.stalls.unevenUntil = now + stallMemory
	}
}

// steady never holds for TCP, which keeps all packets back behind a lost one, or for a line that is too slow for those pings.
func (p *peer) steady() bool {
	return p.up && p.lastHeard >= max(p.since+steadyAfter, p.stalls.unevenUntil) &&
		p.rest() == 0 && !p.way.Carrier.Stream() && p.slowness(p.lastHeard) < lastSteadyPing
}

// missedAt is when a steady link's silence will have lasted too long, and otherwise Never.
func (p *peer) missedAt() time.Duration {
	if !p.steady() {
		return Never
	}
	return p.lastHeard + lastSteadyPing + p.rtt.steady*5/4 + 10*time.Millisecond
}

// excuseOwnStall keeps a router from blaming a friend for pings that it has itself sent late, or answers that it has not read.
func (p *peer) excuseOwnStall(now time.Duration) {
	if now-p.lastHeard >= suspectAfter && !p.missed && now-lateBy > min(p.pingAt(), p.missedAt()) {
		p.stalls.unevenUntil = max(p.stalls.unevenUntil, now)
	}
}
