package sim

import (
	"maps"
	"slices"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/lab/gauge"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/shape"
	"lanternwick.org/wick/lab/workload"
)

// doorRouters gives the router of every door, open or not.
func (s *Sim) doorRouters() map[claim.Address]int {
	doors := map[claim.Address]int{}
	for i, r := range s.routers {
		doors[r.door] = i
	}
	return doors
}

func (s *Sim) newGauge() *gauge.Gauge {
	doors := s.doorRouters()
	return gauge.New(s.Workload, slices.Sorted(maps.Values(doors)), doors, func(line int) *shape.Line { return &s.links[line/2].ends[line%2].line })
}

// takeStrains asks each router what the lab would ask a real one.
func (p *player) takeStrains(at workload.Millis) {
	for _, r := range p.running() {
		reading := gauge.Reading{Efforts: record.Efforts(r.node.Counts())}
		for i := range r.ports {
			id := r.ports[i].id
			info := r.node.Link(id)
			reading.Friends = append(reading.Friends, gauge.Friend{Up: info.Up, Suspect: info.Suspect, Outages: r.node.Outages(id), Waits: r.node.Waits(id)})
		}
		p.gauge.Read(r.Number, reading)
		if r.stored {
			r.stored = false
			p.gauge.ReadDisk(r.Number, r.disk.state)
		}
	}
	p.gauge.Take(p.journal, at, 0)
}

func (p *player) noteHeralds() {
	for _, b := range p.blocks {
		if b == nil || len(b.holders) == 0 {
			continue
		}
		if stored := p.routers[b.holders[0]].disk.store.Peek(b.address); stored != nil {
			p.journal.Add(p.gauge.Heralds(b.number, &stored.Beacon))
		}
	}
}
