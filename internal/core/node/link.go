package node

import (
	"encoding/binary"
	"errors"
	"time"

	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/tunnel"
)

const (
	// A payload may start with routing messages: a zero and their length. The rest is flow frames.
	routingHeader = 3

	// A link costs one unit for each costRTT of its round trip, and costRate
	// divided by its rate: 4 at 10 Mbit/s, which keeps paths off slow lines.
	costRTT           = 8 * time.Millisecond
	costRateKbit      = 40_000
	assumedUplinkKbit = 20_000
	// costsEvery is how often costs follow a lasting change of a link's delay.
	costsEvery = 30 * time.Second
)

var errPayload = errors.New("malformed payload")

// LinkCost returns the metric of a link from its least round trip and the
// uplinks that its two ends are configured with. Load plays no part: it would
// show a block's tether in the metrics.
func LinkCost(minRTT time.Duration, uplinkKbit, peerUplinkKbit int) int {
	slowest := float64(min(orAssumed(uplinkKbit), orAssumed(peerUplinkKbit)))
	return min(max(int(float64(minRTT)/float64(costRTT)+costRateKbit/slowest+0.5), 1), route.MaxCost)
}

func orAssumed(uplinkKbit int) int {
	if uplinkKbit <= 0 {
		return assumedUplinkKbit
	}
	return uplinkKbit
}

// SplitPayload returns a payload's routing messages and flow frames.
func SplitPayload(payload []byte) (routing, frames []byte, err error) {
	if len(payload) == 0 || payload[0] != 0 {
		return nil, payload, nil
	}
	if len(payload) < routingHeader {
		return nil, nil, errPayload
	}
	end := routingHeader + int(binary.BigEndian.Uint16(payload[1:]))
	if end > len(payload) {
		return nil, nil, errPayload
	}
	return payload[routingHeader:end], payload[end:], nil
}

// AppendRouting starts a payload with routing messages.
func AppendRouting(payload, routing []byte) []byte {
	return append(binary.BigEndian.AppendUint16(append(payload, 0), uint16(len(routing))), routing...)
}

type friend struct {
	up        bool
	cost      int
	flowsTurn bool // routing filled the last payload
	malformed uint64
}

// linkHandler is the node as its tunnels see it.
type linkHandler Node

func (h *linkHandler) Up(now time.Duration, p tunnel.PeerID, fresh bool) {
	n := (*Node)(h)
	n.loop.Advance(now)
	for int(p) >= len(n.friends) {
		n.friends = append(n.friends, friend{})
	}
	f := &n.friends[p]
	f.up, f.cost = true, n.cost(now, p)
	n.table.Up(now, route.Friend(p), f.cost, fresh)
	n.flows.Up(route.Friend(p), fresh)
	n.hider.LinksChanged()
	n.changed()
}

func (h *linkHandler) Down(now time.Duration, p tunnel.PeerID) {
	h.loop.Advance(now)
	h.friends[p].up = false
	h.table.Down(now, route.Friend(p))
	h.flows.Down(route.Friend(p))
	h.hider.LinksChanged()
	h.changed()
}

// Fill puts routing first. A whole table takes seconds on a slow line, so
// while it is being sent, flows get every other payload.
func (h *linkHandler) Fill(now time.Duration, p tunnel.PeerID, buf []byte) int {
	f, to := &h.friends[p], route.Friend(p)
	if f.flowsTurn {
		f.flowsTurn = false
		if size := h.flows.Fill(to, buf); size > 0 {
			return size
		}
	}
	size := h.table.Fill(now, to, buf[routingHeader:])
	if size > 0 {
		f.flowsTurn = size > len(buf)/2
		size = len(AppendRouting(buf[:0], buf[routingHeader:][:size]))
	}
	return size + h.flows.Fill(to, buf[size:])
}

func (h *linkHandler) Deliver(now time.Duration, p tunnel.PeerID, payload []byte) {
	h.loop.Advance(now)
	routing, frames, err := SplitPayload(payload)
	if len(routing) > 0 {
		// The table counts what it rejects.
		_ = h.table.Receive(now, route.Friend(p), routing)
	}
	if err != nil || h.flows.Receive(route.Friend(p), frames) != nil {
		h.friends[p].malformed++
	}
}

func (n *Node) cost(now time.Duration, p tunnel.PeerID) int {
	info := n.links.Info(now, p)
	return LinkCost(info.MinRTT, n.uplinkKbit, info.PeerUplinkKbit)
}

func (n *Node) reviewCosts(now time.Duration) {
	n.costsAt = now + costsEvery
	for p := range n.friends {
		if f := &n.friends[p]; f.up {
			if cost := n.cost(now, tunnel.PeerID(p)); cost != f.cost {
				f.cost = cost
				n.table.SetCost(now, route.Friend(p), cost)
			}
		}
	}
}

func (n *Node) health(f route.Friend) flow.Health {
	info := n.links.Info(n.loop.Now(), tunnel.PeerID(f))
	return flow.Health{RTT: info.RTT, Rate: info.Rate, Suspect: info.Suspect}
}
