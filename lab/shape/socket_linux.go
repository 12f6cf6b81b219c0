package shape

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	batchSize    = 64
	maxSegments  = 32 // datagrams in one segmented message
	bufferBytes  = 64 << 10
	controlBytes = 128
	socketBuffer = 32 << 20
)

// message is struct mmsghdr.
type message struct {
	header unix.Msghdr
	length uint32
}

// batch is the arguments of one recvmmsg or sendmmsg.
type batch struct {
	messages  [batchSize]message
	addresses [batchSize]unix.RawSockaddrInet4
	controls  [batchSize][controlBytes]byte
	vectors   [batchSize][maxSegments]unix.Iovec
}

// socket is a UDP socket on all loopback addresses. It is kept out of Go's poller, which would wake
// for every packet.
type socket struct {
	fd         int
	port       uint16
	routerPort uint16
	in, out    batch
	buffers    [batchSize][bufferBytes]byte
}

func openSocket(routerPort uint16) (*socket, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	s := &socket{fd: fd, routerPort: routerPort}
	// Without privilege the system's maximum applies, and drops are reported.
	if unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, socketBuffer) != nil {
		err = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, socketBuffer)
	}
	err = errors.Join(err,
		unix.BindToDevice(fd, "lo"),
		unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_PKTINFO, 1),
		unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DO), // spares each packet an identifier
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
		unix.Bind(fd, &unix.SockaddrInet4{}))
	bound, nameErr := unix.Getsockname(fd)
	if err = errors.Join(err, nameErr); err != nil {
		s.close()
		return nil, fmt.Errorf("%w (Linux 5.7 or later is needed)", err)
	}
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_UDP, unix.UDP_GRO, 1) // only saves work
	s.port = uint16(bound.(*unix.SockaddrInet4).Port)
	for i := range batchSize {
		s.in.vectors[i][0].Base = &s.buffers[i][0]
		s.in.vectors[i][0].SetLen(bufferBytes)
		s.in.point(i, 1, controlBytes)
	}
	return s, nil
}

func (s *socket) close() {
	_ = unix.Close(s.fd)
	s.fd = -1
}

func (b *batch) point(i, vectors, controlLength int) {
	h := &b.messages[i].header
	h.Name, h.Namelen = (*byte)(unsafe.Pointer(&b.addresses[i])), unix.SizeofSockaddrInet4
	h.Iov, h.Control = &b.vectors[i][0], &b.controls[i][0]
	h.SetIovlen(vectors)
	h.SetControllen(controlLength)
}

// call never blocks, so the scheduler need not hear of it. It returns 0 on any error.
func (s *socket) call(trap uintptr, b *batch, messages int) int {
	n, _, errno := unix.RawSyscall6(trap, uintptr(s.fd), uintptr(unsafe.Pointer(&b.messages)), uintptr(messages), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

// receive passes on one batch of datagrams, with IPv4 addresses as numbers and the time each was
// sent. It reports whether more may be waiting.
func (s *socket) receive(take func(source, destination int, stampNS int64, data []byte)) (more bool) {
	n := s.call(unix.SYS_RECVMMSG, &s.in, batchSize)
	for i := range n {
		m := &s.in.messages[i]
		source, destination := int(binary.BigEndian.Uint32(s.in.addresses[i].Addr[:])), 0
		stampNS, segment := int64(math.MaxInt64), bufferBytes
		for controls := s.in.controls[i][:m.header.Controllen]; len(controls) >= unix.SizeofCmsghdr; {
			header, data, rest, err := unix.ParseOneSocketControlMessage(controls)
			if err != nil {
				break
			}
			switch value := unsafe.Pointer(&data[0]); header.Level {
			case unix.IPPROTO_IP:
				destination = int(binary.BigEndian.Uint32((*unix.Inet4Pktinfo)(value).Addr[:]))
			case unix.SOL_SOCKET:
				stampNS = (*unix.Timespec)(value).Nano()
			case unix.IPPROTO_UDP:
				segment = int(*(*int32)(value))
			}
			controls = rest
		}
		for data := range slices.Chunk(s.buffers[i][:m.length], segment) {
			take(source, destination, stampNS, data)
		}
		s.in.point(i, 1, controlBytes)
	}
	return n == batchSize
}

// send delivers a prefix of the packets to their routers, and returns its length. If the kernel
// refuses the first message, it returns that message's packets, as not sent.
func (s *socket) send(queue []*packet) (taken int, sent bool) {
	var ends [batchSize]int
	messages := 0
	for next := 0; next < len(queue) && messages < batchSize; messages++ {
		run := queue[next:][:segmentRun(queue[next:])]
		s.prepare(messages, run)
		next += len(run)
		ends[messages] = next
	}
	n := s.call(unix.SYS_SENDMMSG, &s.out, messages)
	return ends[max(n, 1)-1], n > 0
}

// segmentRun is how many of the first packets the kernel can take as one message: those of one line
// and size, and then one shorter.
func segmentRun(queue []*packet) int {
	first, n := queue[0], 1
	for n < min(len(queue), maxSegments) && queue[n].line == first.line && queue[n-1].size == first.size && queue[n].size <= first.size {
		n++
	}
	return n
}

func (s *socket) prepare(i int, run []*packet) {
	line := run[0].line
	for j, p := range run {
		s.out.vectors[i][j].Base = &p.data[0]
		s.out.vectors[i][j].SetLen(p.size)
	}
	address := &s.out.addresses[i]
	address.Family, address.Addr = unix.AF_INET, ipOf(firstRouterIP+line.to)
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&address.Port))[:], s.routerPort)
	// The source is the opposite line's address: the one by which the receiver knows the sender.
	length := putControl(s.out.controls[i][:], unix.IPPROTO_IP, unix.IP_PKTINFO, unix.Inet4Pktinfo{Spec_dst: ipOf(firstLineIP + (line.id ^ 1))})
	if len(run) > 1 {
		length += putControl(s.out.controls[i][length:], unix.IPPROTO_UDP, unix.UDP_SEGMENT, uint16(run[0].size))
	}
	s.out.point(i, len(run), length)
}

func putControl[T any](buffer []byte, level, kind int32, value T) (length int) {
	size := int(unsafe.Sizeof(value))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&buffer[0]))
	header.Level, header.Type = level, kind
	header.SetLen(unix.CmsgLen(size))
	*(*T)(unsafe.Pointer(&buffer[unix.CmsgLen(0)])) = value
	return unix.CmsgSpace(size)
}
