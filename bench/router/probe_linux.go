package main

import (
	"context"
	"encoding/binary"
	"sync"
	"time"
)

// probes sends datagrams one way between pairs of routers, and watches for gaps in their arrival.
type probes struct {
	contender contender
	interval  time.Duration
	size      int

	mu    sync.Mutex
	pairs []pair
}

type pair struct {
	from, to   int
	last       time.Time // of the latest arrival
	longestGap time.Duration
	arrivals   int
}

func (p *probes) arrived(datagram []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	pair, now := &p.pairs[binary.BigEndian.Uint32(datagram)], time.Now()
	if pair.arrivals++; !pair.last.IsZero() {
		pair.longestGap = max(pair.longestGap, now.Sub(pair.last))
	}
	pair.last = now
}

// send probes all pairs until ctx ends.
func (p *probes) send(ctx context.Context) {
	for i := range p.pairs {
		go func() {
			phase := p.interval * time.Duration(i) / time.Duration(len(p.pairs))
			for sleep(ctx, phase) == nil {
				p.sendUntilBroken(ctx, i)
				phase = p.interval
			}
		}()
	}
}

func (p *probes) sendUntilBroken(ctx context.Context, i int) {
	way, err := p.contender.dial(ctx, p.pairs[i].from, p.pairs[i].to)
	if err != nil {
		return
	}
	defer way.Close()
	datagram := make([]byte, p.size)
	binary.BigEndian.PutUint32(datagram, uint32(i))
	ticker := time.NewTicker(p.interval)
	defer ticker.Stop()
	for ; err == nil && ctx.Err() == nil; <-ticker.C {
		_, err = way.Write(datagram)
	}
}

// allArrive reports whether every pair has had an arrival in the last second.
func (p *probes) allArrive() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range p.pairs {
		if time.Since(p.pairs[i].last) > time.Second {
			return false
		}
	}
	return true
}

// take returns the longest outage of any pair and the number of arrivals, since the last call.
func (p *probes) take() (outage time.Duration, arrivals int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range p.pairs {
		pair := &p.pairs[i]
		outage, arrivals = max(outage, pair.longestGap-p.interval), arrivals+pair.arrivals
		pair.longestGap, pair.arrivals = 0, 0
	}
	return outage, arrivals
}
