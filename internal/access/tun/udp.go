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
		var secret bool
		return conversation.Ends{
			Dial: func(ctx context.Context) (stream control.Stream, err error) {
				stream, _, secret, err = i.dial(ctx, "udp", first)
				return stream, err
			},
			Reply: func(datagram []byte) {
				if len(datagram) <= maxDatagram && (!secret || !i.anotherUsers(first)) { // another user may have its port by now
					i.write(first.udpReply(datagram))
				}
			},
		}
	})
}
