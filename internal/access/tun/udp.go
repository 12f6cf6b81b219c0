//go:build linux

package tun

import (
	"context"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/conversation"
)

const maxDatagram = mtu - ipHeaderSize - udpHeaderSize

func (i *Interface) sendUDP(ctx context.Context, p packet) {
	i.udp.Send(ctx, p.ends(), p.datagram(), func() conversation.Ends {
		first := p.clone()
		visit, _ := i.names.visit(first.destination().Addr()) // if that fails, so does Dial
		return conversation.Ends{
			Dial: func(ctx context.Context) (control.Stream, error) {
				stream, _, err := i.dial(ctx, "udp", first)
				return stream, err
			},
			Reply: func(datagram []byte) {
				if len(datagram) <= maxDatagram && !shutOut(first, visit) { // another user may have its port by now
					i.write(first.udpReply(datagram))
				}
			},
		}
	})
}
