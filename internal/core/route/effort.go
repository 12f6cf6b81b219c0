package route

import "time"

// effort times the verifying of records by the host's clock.
type effort struct {
	began          time.Duration // the latest batch
	records, novel int           // in it, until it has been timed
	restUntil      time.Duration
}

// verifyOrRest returns when to be called again. A host that is slow or short of
// processor time would give a flood all that it has, and lose its tunnels and
// its readers. So it rests after a batch that took long, unless that was for
// established blocks, which a healed split needs at once.
func (t *Table) verifyOrRest(now time.Duration) time.Duration {
	e := &t.effort
	if e.records > 0 && t.catchUp.ever {
		excess := (now-e.began)/time.Duration(e.records) - briskCheck
		e.restUntil = now + min(restFactor*excess*time.Duration(e.novel), maxRest)
	}
	if e.records, e.novel = 0, 0; now < e.restUntil {
		return e.restUntil
	}
	offers := t.nextArrived()
	if len(offers) == 0 {
		return Never
	}
	e.began, e.records = now, len(offers)
	for _, o := range offers {
		e.novel += when(t.waitingList(now, o) == &o.link.novel, 1)
	}
	t.verifyAll(now, offers)
	return now + time.Microsecond
}
