package leak_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/tunnel"
	"lanternwick.org/wick/lab/sim"
	"lanternwick.org/wick/lab/workload"
)

// The claim under test: a friend gets the same bytes at the same times from a
// router that brings in a route or a record as from one that passes it on.

// The routers, in a line.
const (
	hidden = iota
	subject
	watcher
)

// stenographer notes when the subject first hears from the hidden router, and all that it tells the watcher.
type stenographer struct {
	tunnel.Handler
	since, heardAt time.Duration
	told           []string
}

func (s *stenographer) Fill(now time.Duration, p tunnel.PeerID, buf []byte) int {
	n := s.Handler.Fill(now, p, buf)
	if parts, _ := node.SplitPayload(buf[:n]); p == 1 && now >= s.since && len(parts.Routing)+len(parts.Directory) > 0 {
		s.told = append(s.told, fmt.Sprintf("%v %x %x", now, parts.Routing, parts.Directory))
	}
	return n
}

func (s *stenographer) Deliver(now time.Duration, p tunnel.PeerID, payload []byte) {
	if parts, _ := node.SplitPayload(payload); p == 0 && now >= s.since && s.heardAt == 0 && len(parts.Routing)+len(parts.Directory) > 0 {
		s.heardAt = now
	}
	s.Handler.Deliver(now, p, payload)
}

const (
	settled = 20 * time.Second
	delay   = 20 * time.Millisecond
	rate    = 1 << 40
)

// watch has one router of the line do something at some time.
func watch(router int, at time.Duration, do func(time.Duration, *node.Node)) *stenographer {
	way := workload.Direction{DelayUS: int(delay.Microseconds()), RateKbit: rate}
	w := &workload.Workload{Routers: []int{hidden, subject, watcher}, Links: []workload.Link{
		{A: hidden, B: subject, AToB: way, BToA: way}, {A: subject, B: watcher, AToB: way, BToA: way},
	}}
	s := &stenographer{since: settled}
	mesh := sim.New(w, sim.Options{Ideal: true, Workers: 1, Follow: []int{}, Configure: func(r *sim.Router, config *node.Config) {
		if r.Number == subject {
			config.Intercept = func(h tunnel.Handler) tunnel.Handler {
				s.Handler = h
				return s
			}
		}
	}})
	mesh.RunUntil(at)
	mesh.Router(router).Do(do)
	mesh.RunUntil(settled + 5*time.Second)
	return s
}

func TestOriginatorsSendWhatForwardersDo(t *testing.T) {
	t.Parallel()
	network, key := claim.NetworkNamed(sim.NetworkName), claim.ServingKey{1}
	c := claim.BlockKey{1}.Sign(network, 1, key)
	offer := func(_ time.Duration, n *node.Node) {
		n.Directory().Offer(&claim.Record{Claim: c, Beacon: key.Announce(&c, nil, claim.Salt{1}, []claim.Address{{1}}, "")})
	}
	originate := func(higher int) func(time.Duration, *node.Node) {
		return func(now time.Duration, n *node.Node) {
			o, _ := claim.NewDoor(network, [32]byte{1})
			o.Metric, o.Token = o.Metric+higher, o.Beacon.Advance(o.Token, o.Metric, o.Metric+higher)
			if err := n.Table().Originate(now, o); err != nil {
				t.Error(err)
			}
		}
	}
	for name, ways := range map[string]struct {
		far, near func(time.Duration, *node.Node)
	}{
		"record": {offer, offer},
		"route":  {originate(0), originate(node.LinkCost(2*delay, rate, rate))},
	} {
		for start := settled; start < settled+delay; start += 3 * time.Millisecond {
			forwarder := watch(hidden, start, ways.far)
			if originator := watch(subject, forwarder.heardAt, ways.near); len(forwarder.told) == 0 || !slices.Equal(originator.told, forwarder.told) {
				t.Errorf("a %s's originator sent\n%q\nand its forwarder\n%q", name, originator.told, forwarder.told)
			}
			if late := watch(subject, forwarder.heardAt+delay, ways.near); slices.Equal(late.told, forwarder.told) {
				t.Errorf("the comparison cannot tell a %s that is a tick late", name)
			}
		}
	}
	forwarder := watch(hidden, settled, originate(0))
	if low := watch(subject, forwarder.heardAt, originate(0)); slices.Equal(low.told, forwarder.told) {
		t.Error("the comparison cannot tell a route with a lower metric")
	}
}
