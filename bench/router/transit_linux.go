package main

import (
	"context"
	"encoding/json"
	"strconv"
	"time"
)

const transitTime = 5 * time.Second

// measureTransit sends from one end of a chain of four routers to the other.
// Each has a processor of its own, and the second is the one measured.
func measureTransit(ctx context.Context, o options, newContender newContender) error {
	const first, transit, last = 0, 1, 3
	o.routers, o.blocks, o.legs = 4, 4, 0
	t, err := newTestbed(o.routers, []link{{0, 1}, {1, 2}, {2, 3}}, func(r int) string { return strconv.Itoa(o.firstCPU + r) })
	if err != nil {
		return err
	}
	defer t.close()
	for i := 0; i < len(t.links) && !o.offload; i++ {
		if err := t.bothEnds(t.links[i], "ethtool -K LINK tso off tx-udp-segmentation off"); err != nil {
			return err
		}
	}
	c, err := newContender(t, o)
	if err != nil {
		return err
	}
	routers, err := startAll(c, o.routers)
	if err != nil {
		return err
	}

	p := &probes{contender: c, interval: time.Second / 500, size: 1200, pairs: []pair{{from: first, to: last}}}
	probing, stopProbing := context.WithCancel(ctx)
	defer stopProbing()
	if err := c.receive(probing, last, p.arrived); err != nil {
		return err
	}
	p.send(probing)
	if err := poll(ctx, "a path", o.limit, p.allArrive); err != nil {
		return err
	}
	p.take()
	before := routers[transit].cpu()
	if err := sleep(ctx, transitTime); err != nil {
		return err
	}
	_, messages := p.take()
	report("transit, 500 messages a second", (routers[transit].cpu()-before).Seconds()*1e6/float64(messages), "µs each")
	stopProbing()

	host, err := c.iperfHost(first, last)
	if err != nil {
		return err
	}
	server, err := t.start(last, "", "iperf3", "--server")
	if err == nil {
		err = server.awaitListening(iperfPort)
	}
	if err != nil {
		return err
	}
	var used []time.Duration
	for _, r := range routers {
		used = append(used, r.cpu())
	}
	text, err := t.run(first, "", "iperf3", "--json", "--client", host, "--time", strconv.Itoa(int(transitTime.Seconds())))
	if err != nil {
		return err
	}
	var result struct {
		End struct {
			Received struct{ Bytes, Seconds float64 } `json:"sum_received"`
		}
	}
	if err := json.Unmarshal([]byte(text), &result); err != nil {
		return err
	}
	gigabytes := result.End.Received.Bytes / 1e9
	report("one stream", 8*gigabytes/result.End.Received.Seconds, "Gbit/s")
	for r, role := range []string{"sender", "first transit router", "second transit router", "receiver"} {
		report("processor time, "+role, (routers[r].cpu()-used[r]).Seconds()/gigabytes, "s/GB")
	}
	return nil
}

func startAll(c contender, count int) (routers []*process, err error) {
	routers = make([]*process, count)
	for r := 0; r < count && err == nil; r++ {
		routers[r], err = c.start(r)
	}
	return routers, err
}
