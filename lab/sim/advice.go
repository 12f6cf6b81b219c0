package sim

import (
	"io"
	"time"

	"lanternwick.org/wick/internal/core/depot"
	"lanternwick.org/wick/internal/core/owner"
	"lanternwick.org/wick/lab/site"
)

// advise gives a busy block's holding what wick status advises.
func (s *Sim) advise(h *owner.Holding, block int) {
	documents, busy := s.busy[block]
	h.WideLeg = h.WideLeg || busy // which does nothing where it would not be advised
	if s.Depots != nil {
		documents = s.Depots(block)
		busy = len(documents) > 0
	}
	if !busy {
		return
	}
	h.Depot = depot.SourceOf(func() int { return len(documents) }, func(i int) (int, io.Reader) { return documents[i].Bytes, site.Body(documents[i]) })
}

// emptyDepots has every guard lose its depot at EmptyDepotsAt, so that the holders fill them again under load.
func (s *Sim) emptyDepots() {
	if s.EmptyDepotsAt <= 0 {
		return
	}
	for _, r := range s.routers {
		s.post(r, s.Warmup+s.EmptyDepotsAt, r.when(func(time.Duration) {
			r.node.SetDepotRoom(0)
			r.node.SetDepotRoom(depot.DefaultRoom)
		}))
	}
}
