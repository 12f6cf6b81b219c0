package udp

import (
	"time"

	"lanternwick.org/wick/internal/core/tunnel"
)

// floodRun is as many datagrams as are worth gathering: more would only cool in the cache.
const floodRun = 64

// napper decides when patient datagrams are left to gather, and read on a timer:
// while they come so often that this spares wake-ups.
type napper struct {
	napping  bool
	gathered int           // since the alarm last rang
	lastCame time.Duration // of the latest patient datagram
}

// note takes the number of patient datagrams of one read. It reports whether a nap begins now.
func (n *napper) note(now time.Duration, patient int, rang bool) (begins bool) {
	n.gathered += patient
	switch {
	case !n.napping:
		n.napping = patient > 0 && now-n.lastCame < tunnel.Patience && patient < floodRun
		begins = n.napping
	case rang:
		n.napping = n.gathered < floodRun && (patient > 0 || now-n.lastCame < tunnel.Patience)
		begins = n.napping
	}
	if patient > 0 {
		n.lastCame = now
	}
	if begins {
		n.gathered = 0
	}
	return begins
}
