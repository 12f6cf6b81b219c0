package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	probedPairs   = 300
	probeInterval = 200 * time.Millisecond
	// repairTime at least passes after each failure.
	repairTime = 10 * time.Second
	// The first victims routers are killed in turn, so no probe starts or ends there.
	victims = 2
)

// randomGraph gives each router 3 to 8 links. A ring of the routers that
// survive keeps them connected; its links are the last in the list.
func randomGraph(random *rand.Rand, routers int) (links []link) {
	degree := make([]int, routers)
	join := func(a, b int) {
		if l := (link{min(a, b), max(a, b)}); a != b && max(degree[a], degree[b]) < 8 && !slices.Contains(links, l) {
			links = slices.Insert(links, 0, l)
			degree[a]++
			degree[b]++
		}
	}
	survivors := routers - victims
	for i := range survivors {
		join(victims+i, victims+(i+1)%survivors)
	}
	for r := range routers {
		wanted := 3 + random.IntN(5)
		for try := 0; degree[r] < wanted && try < 100; try++ {
			join(r, random.IntN(routers))
		}
	}
	return links
}

type mesh struct {
	options
	*testbed
	contender contender
	processes []*process
	probes    *probes
}

func measureMesh(ctx context.Context, o options, newContender newContender) error {
	random := rand.New(rand.NewPCG(o.seed, 0))
	links := randomGraph(random, o.routers)
	newcomer := o.routers
	t, err := newTestbed(o.routers+1, append(links, link{victims, newcomer}), func(int) string {
		return fmt.Sprintf("%d-%d", o.firstCPU, o.firstCPU+o.cpus-1)
	})
	if err != nil {
		return err
	}
	defer t.close()
	m := mesh{options: o, testbed: t}
	if m.contender, err = newContender(t, o); err != nil {
		return err
	}
	m.probes = &probes{contender: m.contender, interval: probeInterval, size: 4}
	for len(m.probes.pairs) < probedPairs {
		if from, to := victims+random.IntN(o.routers-victims), victims+random.IntN(o.routers-victims); from != to {
			m.probes.pairs = append(m.probes.pairs, pair{from: from, to: to})
		}
	}
	report("links", float64(len(links)), "")

	if err := m.measureColdStart(ctx); err != nil {
		return err
	}
	if err := m.measureIdle(ctx, len(links)); err != nil {
		return err
	}
	if w, ok := m.contender.(*wick); ok {
		if err := w.measureMember(ctx, newcomer, o.routers-1); err != nil {
			return err
		}
	}
	return m.measureRepair(ctx, links[0])
}

func (m *mesh) sum(reading func(*process) float64) (sum float64) {
	for _, p := range m.processes {
		sum += reading(p)
	}
	return sum
}

func cpuSeconds(p *process) float64 { return p.cpu().Seconds() }

func (m *mesh) measureColdStart(ctx context.Context) (err error) {
	began := time.Now()
	if m.processes, err = startAll(m.contender, m.options.routers); err != nil {
		return err
	}
	r := 0
	if err := poll(ctx, "all routes", m.limit, func() bool {
		for r < len(m.processes) && m.contender.hasAllRoutes(ctx, r, m.processes[r]) {
			r++
		}
		return r == len(m.processes)
	}); err != nil {
		return err
	}
	report("cold start: all routes", time.Since(began).Seconds(), "s")
	report("cold start: processor time a router", m.sum(cpuSeconds)/float64(len(m.processes)), "s")
	return nil
}

func (m *mesh) measureIdle(ctx context.Context, links int) error {
	if err := sleep(ctx, m.settle); err != nil {
		return err
	}
	cpu, sent := m.sum(cpuSeconds), m.sum((*process).sentBytes)
	if err := sleep(ctx, m.idle); err != nil {
		return err
	}
	seconds := m.idle.Seconds()
	report("idle: processor", 100*(m.sum(cpuSeconds)-cpu)/seconds/float64(len(m.processes)), "% of a core")
	report("idle: a link, both ways", (m.sum((*process).sentBytes)-sent)/seconds/float64(links)/1000, "kB/s")
	var memory []float64
	for _, p := range m.processes {
		memory = append(memory, p.privateMiB())
	}
	slices.Sort(memory)
	report("private memory: median", memory[len(memory)/2], "MiB")
	report("private memory: largest", memory[len(memory)-1], "MiB")
	return nil
}

func (m *mesh) measureRepair(ctx context.Context, doomed link) error {
	for r := victims; r < len(m.processes); r++ {
		if err := m.contender.receive(ctx, r, m.probes.arrived); err != nil {
			return err
		}
	}
	m.probes.send(ctx)
	type failure struct {
		name  string
		cause func() error
	}
	failures := []failure{{"no failure", func() error { return nil }}, {"cut", func() error { return m.cut(doomed) }}}
	for r := range victims {
		failures = append(failures, failure{"death", func() error {
			defer m.processes[r].Kill()
			return m.isolate(r)
		}})
	}
	if err := poll(ctx, "all probes to arrive", m.limit, m.probes.allArrive); err != nil {
		return err
	}
	for _, f := range failures {
		m.probes.take()
		if err := f.cause(); err != nil {
			return err
		}
		if err := sleep(ctx, repairTime); err != nil {
			return err
		}
		if err := poll(ctx, "repair", m.limit, m.probes.allArrive); err != nil {
			return err
		}
		outage, _ := m.probes.take()
		report("longest outage: "+f.name, outage.Seconds(), "s")
	}
	return nil
}
