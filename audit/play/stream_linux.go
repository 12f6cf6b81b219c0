package play

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

// passTCP has the wire carry TCP connections. Its router dials the wire's address,
// and the wire at the friend's end dials its inlet.
func (w *wire) passTCP(ctx context.Context, inlet, farInlet netip.AddrPort) error {
	return errors.Join(w.forward(ctx, w.address, farInlet, true), w.forward(ctx, inlet, w.router, false))
}

func (w *wire) forward(ctx context.Context, from, to netip.AddrPort, outwards bool) error {
	listener, err := net.Listen("tcp", from.String())
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	join := func(caller net.Conn) {
		defer caller.Close()
		if outwards {
			time.Sleep(2 * w.Delay) // as TCP's own handshake would take
		}
		if !w.plugged.Load() || w.cuts.Load() > 0 {
			return
		}
		called, err := net.Dial("tcp", to.String())
		if err != nil {
			return
		}
		defer called.Close()
		var both sync.WaitGroup
		both.Go(func() { w.pump(ctx, caller, called, outwards) })
		both.Go(func() { w.pump(ctx, called, caller, !outwards) })
		both.Wait()
	}
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go join(caller)
		}
	}()
	return nil
}

// pump copies one direction. What the router sends is delayed, and stalls during a cut, as does its end.
func (w *wire) pump(ctx context.Context, from, to net.Conn, fromRouter bool) {
	const piece, pieces = 4 << 10, 64
	var delay time.Duration
	if fromRouter {
		delay = w.Delay
	}
	delayed := make(chan datagram, pieces)
	go func() {
		defer close(delayed)
		for buffer, err := make([]byte, piece), error(nil); err == nil; {
			var n int
			if n, err = from.Read(buffer); fromRouter && n > 0 {
				w.lastSent.Store(int64(sinceBoot()))
			}
			delayed <- datagram{time.Now().Add(delay), bytes.Clone(buffer[:n])}
		}
	}()
	defer to.Close()
	for d := range delayed {
		time.Sleep(time.Until(d.due))
		for fromRouter && w.cuts.Load() > 0 && ctx.Err() == nil {
			time.Sleep(pollGap)
		}
		_, _ = to.Write(d.data) // the other direction sees a failure, and closes from
	}
}
