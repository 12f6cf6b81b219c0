//go:build linux

package tun

import (
	"context"
	"sync"
	"time"

	"lanternwick.org/wick/internal/control"
)

const (
	maxUDPFlows = 256
	// udpBacklog datagrams may wait while a flow's stream opens or is slow; more are dropped.
	udpBacklog  = 32
	udpIdle     = 2 * time.Minute
	maxDatagram = mtu - ipHeaderSize - udpHeaderSize
)

type udpFlows struct {
	mu     sync.Mutex
	byEnds map[ends]*udpFlow
}

type udpFlow struct {
	backlog chan packet
	end     context.CancelFunc
	used    time.Time // guarded by udpFlows.mu
}

func (i *Interface) sendUDP(ctx context.Context, p packet) {
	p = p.clone()
	i.udp.mu.Lock()
	defer i.udp.mu.Unlock()
	flow := i.udp.byEnds[p.ends()]
	if flow == nil {
		i.udp.makeRoom()
		ctx, end := context.WithCancel(ctx)
		flow = &udpFlow{backlog: make(chan packet, udpBacklog), end: end}
		i.udp.byEnds[p.ends()] = flow
		i.workers.Go(func() { i.carryUDP(ctx, flow, p) })
	}
	flow.used = time.Now()
	select {
	case flow.backlog <- p:
	default:
	}
}

// makeRoom ends the flow that a program has not used for longest, if the table is full.
func (f *udpFlows) makeRoom() {
	if len(f.byEnds) < maxUDPFlows {
		return
	}
	var oldest ends
	for key, flow := range f.byEnds {
		if other := f.byEnds[oldest]; other == nil || flow.used.Before(other.used) {
			oldest = key
		}
	}
	f.byEnds[oldest].end()
	delete(f.byEnds, oldest)
}

func (f *udpFlows) remove(key ends, flow *udpFlow) {
	flow.end()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byEnds[key] == flow {
		delete(f.byEnds, key)
	}
}

func (i *Interface) carryUDP(ctx context.Context, flow *udpFlow, first packet) {
	defer i.udp.remove(first.ends(), flow)
	stream, err := i.dial(ctx, "udp", first)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, stream.Abort)
	idle := time.AfterFunc(udpIdle, flow.end)
	defer idle.Stop()
	service := control.Datagrams(stream)
	i.workers.Go(func() {
		defer flow.end()
		buffer := make([]byte, maxDatagram+1)
		for {
			n, err := service.Read(buffer)
			if err != nil {
				return
			}
			idle.Reset(udpIdle)
			if n <= maxDatagram {
				i.write(first.udpReply(buffer[:n]))
			}
		}
	})
	for err == nil {
		select {
		case p := <-flow.backlog:
			idle.Reset(udpIdle)
			_, err = service.Write(p.datagram())
		case <-ctx.Done():
			return
		}
	}
}
