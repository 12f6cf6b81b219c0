package netstack

import (
	"bufio"
	"encoding/binary"
	"io"
	"sync"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
)

// maxQueued bounds what waits for a carrier that does not drain. TCP's own send buffer is smaller,
// so only a peer that provokes packets without reading them gets here.
const maxQueued = 2 * bufferSize

// link is a network card whose wire is a byte stream of packets, each after its 16-bit length.
type link struct {
	*channel.Endpoint
	mu     sync.Mutex
	queued []byte
	wake   chan struct{}
}

func newLink() *link {
	l := &link{Endpoint: channel.New(0, mtu, ""), wake: make(chan struct{}, 1)}
	// The carrier is authenticated, so checksums add nothing.
	l.LinkEPCapabilities = stack.CapabilityRXChecksumOffload | stack.CapabilityTXChecksumOffload
	return l
}

// WritePackets queues without blocking: the stack calls it with the connection's lock held.
func (l *link) WritePackets(packets stack.PacketBufferList) (int, tcpip.Error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queued) > maxQueued {
		return 0, &tcpip.ErrNoBufferSpace{}
	}
	for _, packet := range packets.AsSlice() {
		l.queued = binary.BigEndian.AppendUint16(l.queued, uint16(packet.Size()))
		for _, part := range packet.AsSlices() {
			l.queued = append(l.queued, part...)
		}
	}
	select {
	case l.wake <- struct{}{}:
	default:
	}
	return packets.Len(), nil
}

// send writes queued packets to the carrier until it fails, or until done and nothing is left.
func (l *link) send(carrier io.Writer, done <-chan struct{}) {
	var batch []byte
	for last := false; !last; {
		select {
		case <-l.wake:
		case <-done:
			last = true
		}
		l.mu.Lock()
		batch, l.queued = l.queued, batch[:0]
		l.mu.Unlock()
		if len(batch) == 0 {
			continue
		}
		if _, err := carrier.Write(batch); err != nil {
			return
		}
	}
}

// receive hands the carrier's packets to the stack until the carrier ends.
func (l *link) receive(carrier io.Reader) {
	in := bufio.NewReader(carrier)
	var length [2]byte
	for {
		if _, err := io.ReadFull(in, length[:]); err != nil {
			return
		}
		view := buffer.NewViewSize(int(binary.BigEndian.Uint16(length[:])))
		if _, err := io.ReadFull(in, view.AsSlice()); err != nil {
			view.Release()
			return
		}
		packet := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithView(view)})
		l.InjectInbound(header.IPv6ProtocolNumber, packet)
		packet.DecRef()
	}
}
