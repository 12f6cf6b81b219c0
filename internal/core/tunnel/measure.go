package tunnel

import "time"

// The first probe of a path gives no rate if one answer covers both of its packets, as when the friend is busy.
const mostMeasurements, measurementGap = 5, 100 * time.Millisecond

func (p *peer) measureAt() time.Duration {
	if !p.endpoint.config.Measure || !p.up || p.measurements == mostMeasurements || p.congestion.Probed() != 0 {
		return Never
	}
	return max(p.since, p.measuredAt) + measurementGap
}

// measure sends two pings. The gap between their arrivals shows a slow line.
func (p *peer) measure(now time.Duration) {
	p.measurements, p.measuredAt = p.measurements+1, now
	p.sendControl(now, flagPing, 0)
	p.sendControl(now, flagPing, p.path.datagram)
}
