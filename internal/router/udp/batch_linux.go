package udp

import (
	"encoding/binary"
	"net"
	"net/netip"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxRun is the most that the kernel takes or gives as one run of datagrams.
	maxRun      = 65000
	maxSegments = 64

	outboxSlots = 64
	outboxSize  = 128 << 10
)

// mmsghdr is the kernel's struct of that name.
type mmsghdr struct {
	unix.Msghdr
	transferred uint32
}

// slot is what one mmsghdr points to.
type slot struct {
	iov     unix.Iovec
	address unix.RawSockaddrInet6 // or, overlaid, an IPv4 one
	control [12]uint64            // room for a segment size, a local address and a time; aligned as cmsghdr wants
}

func (s *slot) controlBytes() []byte {
	return (*[unsafe.Sizeof(s.control)]byte)(unsafe.Pointer(&s.control))[:]
}

// attach adds a control message, and returns the room for its data.
func (s *slot) attach(h *mmsghdr, level, kind int32, size int) []byte {
	room := s.controlBytes()[h.Controllen:]
	header := (*unix.Cmsghdr)(unsafe.Pointer(&room[0]))
	header.Level, header.Type = level, kind
	header.SetLen(unix.CmsgLen(size))
	h.SetControllen(int(h.Controllen) + unix.CmsgSpace(size))
	return room[unix.CmsgLen(0):][:size]
}

func (s *slot) link(h *mmsghdr) {
	h.Iov, h.Name = &s.iov, (*byte)(unsafe.Pointer(&s.address))
	h.Control = (*byte)(unsafe.Pointer(&s.control))
	h.SetIovlen(1)
}

func (s *slot) ipv4() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(&s.address))
}

// port is the address's port, in network order.
func (s *slot) port() []byte { return (*[2]byte)(unsafe.Pointer(&s.address.Port))[:] }

func (s *slot) peer() netip.AddrPort {
	ip := netip.AddrFrom16(s.address.Addr).Unmap()
	if s.address.Family == unix.AF_INET {
		ip = netip.AddrFrom4(s.ipv4().Addr)
	} else if s.address.Scope_id != 0 {
		ip = ip.WithZone(strconv.Itoa(int(s.address.Scope_id)))
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(s.port()))
}

// setPeer returns the address's length. Linux takes an IPv4 address on a
// dual-stack socket too.
func (s *slot) setPeer(to netip.AddrPort) uint32 {
	ip, size := to.Addr().Unmap(), uint32(unix.SizeofSockaddrInet6)
	if ip.Is4() {
		*s.ipv4(), size = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: ip.As4()}, unix.SizeofSockaddrInet4
	} else {
		s.address = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: ip.As16(), Scope_id: scope(ip.Zone())}
	}
	binary.BigEndian.PutUint16(s.port(), to.Port())
	return size
}

func scope(zone string) uint32 {
	if zone == "" {
		return 0
	}
	index, err := strconv.Atoi(zone)
	if err != nil {
		if card, err := net.InterfaceByName(zone); err == nil {
			index = card.Index
		}
	}
	return uint32(index)
}

// outbox lays datagrams end to end, and groups them into runs: one destination
// and one size, except that the last may be shorter.
type outbox struct {
	fd      uintptr
	segment bool // the kernel and the network card take runs
	headers [outboxSlots]mmsghdr
	slots   [outboxSlots]slot
	sources *sources
	runs    []run
	data    []byte
}

type run struct {
	to                 netip.AddrPort
	start, bytes, size int
}

func (o *outbox) init(fd uintptr, sources *sources) {
	_, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_SEGMENT)
	o.fd, o.segment, o.sources = fd, err == nil, sources
	o.data = make([]byte, 0, outboxSize)
	for i := range o.slots {
		o.slots[i].link(&o.headers[i])
	}
}

func (o *outbox) Buffer() []byte {
	// A full run leaves while it is still in the cache, and before the end of the room can cut the next.
	if n := len(o.runs); n == outboxSlots || cap(o.data)-len(o.data) < MaxDatagram || n > 0 && o.runs[n-1].bytes+o.runs[n-1].size > maxRun {
		o.Flush()
	}
	return o.data[len(o.data):][:MaxDatagram]
}

func (o *outbox) Send(to netip.AddrPort, datagram []byte) {
	start, size := len(o.data), len(datagram)
	if size == 0 {
		return
	}
	o.data = o.data[:start+size]
	if len(o.runs) > 0 && o.segment {
		r := &o.runs[len(o.runs)-1]
		if r.to == to && size <= r.size && r.bytes%r.size == 0 && r.bytes+size <= min(maxRun, maxSegments*r.size) {
			r.bytes += size
			return
		}
	}
	o.runs = append(o.runs, run{to, start, size, size})
}

func (o *outbox) Flush() {
	for i, r := range o.runs {
		o.describe(i, r)
	}
	for i := 0; i < len(o.runs); {
		sent, errno := o.transmit(i, len(o.runs)-i)
		if errno != 0 {
			o.retrySingly(i, errno)
			sent = 1
		}
		i += sent
	}
	o.runs, o.data = o.runs[:0], o.data[:0]
}

func (o *outbox) describe(i int, r run) {
	h, s := &o.headers[i], &o.slots[i]
	h.Namelen = s.setPeer(r.to)
	s.iov.Base = &o.data[r.start]
	s.iov.SetLen(r.bytes)
	h.SetControllen(0)
	if r.bytes > r.size {
		binary.NativeEndian.PutUint16(s.attach(h, unix.IPPROTO_UDP, unix.UDP_SEGMENT, 2), uint16(r.size))
	}
	if local, ok := o.sources.take(r.to); ok {
		info := s.attach(h, unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.SizeofInet6Pktinfo)
		clear(info[copy(info, local[:]):]) // any interface
	}
}

func (o *outbox) transmit(first, count int) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, o.fd, uintptr(unsafe.Pointer(&o.headers[first])), uintptr(count), 0, 0, 0)
	return int(n), errno
}

// retrySingly sends a refused run one datagram at a time: its last one may
// fit a link that the others are too large for.
func (o *outbox) retrySingly(i int, errno unix.Errno) {
	r := o.runs[i]
	if r.bytes == r.size || errno == unix.EAGAIN {
		return
	}
	if errno == unix.EIO { // the card cannot checksum segments
		o.segment = false
	}
	for at := 0; at < r.bytes; at += r.size {
		size := min(r.size, r.bytes-at)
		o.describe(i, run{r.to, r.start + at, size, size})
		_, _ = o.transmit(i, 1)
	}
}
