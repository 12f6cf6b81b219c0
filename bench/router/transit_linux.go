package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	transitTime = 5 * time.Second
	// connections make up each stream. One alone is held back by its window and wick's padding.
	connections = 8
	// A lone message has trickleSize bytes, and about trickleOnWire with all headers and acknowledgements.
	trickleSize, trickleOnWire = 1200, 1400
)

// Routers 0 and 1 are the transit routers. Stream i runs from router 2+2i, through both, to router 3+2i.
func senderOf(stream int) int   { return 2 + 2*stream }
func receiverOf(stream int) int { return 3 + 2*stream }

// measureTransit gives each router a processor of its own.
func measureTransit(ctx context.Context, o options, newContender newContender) error {
	o.routers, o.blocks, o.legs = 2+2*o.streams, 2+2*o.streams, 0
	links := []link{{0, 1}}
	for i := range o.streams {
		links = append(links, link{0, senderOf(i)}, link{1, receiverOf(i)})
	}
	t, err := newTestbed(o.routers, links, func(r int) string { return strconv.Itoa(o.firstCPU + r) })
	if err != nil {
		return err
	}
	defer t.close()
	for i := 0; i < len(links) && !o.offload; i++ {
		if err := t.bothEnds(links[i], "ethtool -K LINK tso off tx-udp-segmentation off"); err != nil {
			return err
		}
	}
	c, err := newContender(t, o)
	if err != nil {
		return err
	}
	routers, err := startAll(c, o.routers)
	if err == nil {
		err = measureTrickle(ctx, o, c, routers[0])
	}
	if err != nil {
		return err
	}
	return measureStreams(o, t, c, routers)
}

// measureTrickle finds the cost of a message when a program sends them one by one.
func measureTrickle(ctx context.Context, o options, c contender, transit *process) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	p := &probes{contender: c, interval: time.Second / 500, size: trickleSize, pairs: []pair{{from: senderOf(0), to: receiverOf(0)}}}
	if err := c.receive(ctx, receiverOf(0), p.arrived); err != nil {
		return err
	}
	p.send(ctx)
	if err := poll(ctx, "a path", o.limit, p.allArrive); err != nil {
		return err
	}
	p.take()
	before, sent, slept := transit.cpu(), transit.sentBytes(), transit.sleeps()
	if err := sleep(ctx, transitTime); err != nil {
		return err
	}
	_, messages := p.take()
	// A detour by the reader's entry may cross the router again, which differs from run to run.
	relayed := float64(messages) * max(1, math.Round((transit.sentBytes()-sent)/float64(messages)/trickleOnWire))
	report("wake-ups for each relayed message", (transit.sleeps()-slept)/relayed, "")
	report("transit, 500 messages a second", (transit.cpu()-before).Seconds()*1e6/relayed, "µs each")
	return nil
}

func measureStreams(o options, t *testbed, c contender, routers []*process) error {
	hosts := make([]string, o.streams)
	for i := range hosts {
		server, err := t.start(receiverOf(i), "", "iperf3", "--server")
		if err == nil {
			err = server.awaitListening(iperfPort)
		}
		if err == nil {
			hosts[i], err = c.iperfHost(senderOf(i), receiverOf(i))
		}
		if err != nil {
			return err
		}
	}
	var used []time.Duration
	var sent []float64
	for _, r := range routers {
		used, sent = append(used, r.cpu()), append(sent, r.sentBytes())
	}
	results := make([]struct {
		End struct {
			Received struct{ Bytes, Seconds float64 } `json:"sum_received"`
		}
	}, o.streams)
	var clients errgroup.Group
	for i, host := range hosts {
		clients.Go(func() error {
			text, err := t.run(senderOf(i), "", "iperf3", "--json", "--client", host, "--parallel", fmt.Sprint(connections), "--time", fmt.Sprint(transitTime.Seconds()))
			return errors.Join(err, json.Unmarshal([]byte(text), &results[i]))
		})
	}
	if err := clients.Wait(); err != nil {
		return err
	}
	var gigabytes, rate float64
	for _, result := range results {
		gigabytes += result.End.Received.Bytes / 1e9
		rate += result.End.Received.Bytes / 1e9 * 8 / result.End.Received.Seconds
	}
	report("all streams", rate, "Gbit/s")
	perGB := func(r int, gigabytes float64) float64 { return (routers[r].cpu() - used[r]).Seconds() / gigabytes }
	// A detour by a reader's entry may cross a transit router twice, so those count what they send.
	relayed := func(r int) float64 { return (routers[r].sentBytes() - sent[r]) / 1e9 }
	report("relayed by the busier transit router", max(relayed(0), relayed(1))*8/transitTime.Seconds(), "Gbit/s")
	report("processor time, transit", (perGB(0, relayed(0))+perGB(1, relayed(1)))/2, "s/GB")
	report("processor time, sender", perGB(senderOf(0), results[0].End.Received.Bytes/1e9), "s/GB")
	report("processor time, receiver", perGB(receiverOf(0), results[0].End.Received.Bytes/1e9), "s/GB")
	return nil
}

func startAll(c contender, count int) (routers []*process, err error) {
	routers = make([]*process, count)
	for r := 0; r < count && err == nil; r++ {
		routers[r], err = c.start(r)
	}
	return routers, err
}
