//go:build linux

package tun

import (
	"context"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/conversation"
)

const maxDatagram = mtu - ipHeaderSize - udpHeaderSize

// A talk names a UDP conversation, so that nobody else's datagram joins one that uses a secret link.
type talk struct {
	ends   ends
	secret bool
}

func (i *Interface) sendUDP(ctx context.Context, p packet) {
	visit, secret, err := i.visitOf(p) // for each datagram, since another user may have the port by now
	if err != nil {
		i.write(p.unreachable(codeNoAddress))
		return
	}
	i.udp.Send(ctx, talk{p.ends(), secret}, p.datagram(), func() conversation.Ends {
		first := p.clone()
		return conversation.Ends{
			Dial: func(ctx context.Context) (control.Stream, error) { return i.dial(ctx, "udp", visit, first) },
			Reply: func(datagram []byte) {
				if len(datagram) <= maxDatagram && (!secret || !i.anotherUsers(first)) { // another user may have its port by now
					i.write(first.udpReply(datagram))
				}
			},
		}
	})
}
