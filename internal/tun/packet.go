//go:build linux

package tun

import (
	"encoding/binary"
	"net/netip"
	"slices"
)

const (
	protocolTCP  = 6
	protocolUDP  = 17
	protocolICMP = 58

	ipHeaderSize  = 40
	udpHeaderSize = 8 // also ICMP's
	tcpHeaderSize = 20
	hopLimit      = 64
	// maxQuote keeps an ICMP error within the minimum MTU.
	maxQuote = 1280 - ipHeaderSize - udpHeaderSize

	typeUnreachable = 1
	typeEchoRequest = 128
	typeEchoReply   = 129
	codeNoAddress   = 3
	codeNoPort      = 4
)

// packet is an IPv6 packet with a whole TCP, UDP or ICMP header straight after its own.
type packet []byte

func parse(raw []byte) (packet, bool) {
	if len(raw) < ipHeaderSize+udpHeaderSize || raw[0]>>4 != 6 || int(binary.BigEndian.Uint16(raw[4:])) != len(raw)-ipHeaderSize {
		return nil, false
	}
	switch p := packet(raw); p.protocol() {
	case protocolTCP:
		return p, len(p.body()) >= tcpHeaderSize
	case protocolUDP, protocolICMP:
		return p, true
	default:
		return nil, false
	}
}

func (p packet) protocol() byte   { return p[6] }
func (p packet) body() []byte     { return p[ipHeaderSize:] }
func (p packet) datagram() []byte { return p.body()[udpHeaderSize:] }
func (p packet) clone() packet    { return slices.Clone(p) }

// source is the sender. The port means nothing in an ICMP packet.
func (p packet) source() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(p[8:])), binary.BigEndian.Uint16(p.body()))
}

func (p packet) destination() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(p[24:])), binary.BigEndian.Uint16(p.body()[2:]))
}

func (p packet) isEchoRequest() bool {
	return p.protocol() == protocolICMP && p.body()[0] == typeEchoRequest
}

// isSYN tells whether p opens a TCP connection.
func (p packet) isSYN() bool {
	const syn, ack = 0x02, 0x10
	return p.body()[13]&(syn|ack) == syn
}

func (p packet) echoReply() packet {
	return p.icmpReply([]byte{typeEchoReply, 0, 0, 0}, p.body()[4:])
}

func (p packet) unreachable(code byte) packet {
	return p.icmpReply([]byte{typeUnreachable, code, 0, 0, 0, 0, 0, 0}, p[:min(len(p), maxQuote)])
}

func (p packet) icmpReply(header, rest []byte) packet {
	reply := newPacket(protocolICMP, header, rest)
	reply.setAddresses(p.destination().Addr(), p.source().Addr())
	reply.setChecksum(2)
	return reply
}

func udpPacket(from, to netip.AddrPort, datagram []byte) packet {
	p := newPacket(protocolUDP, make([]byte, udpHeaderSize), datagram)
	p.setAddresses(from.Addr(), to.Addr())
	p.setPorts(from.Port(), to.Port())
	binary.BigEndian.PutUint16(p.body()[4:], uint16(len(p.body())))
	p.setChecksum(6)
	return p
}

func newPacket(protocol byte, header, rest []byte) packet {
	p := packet(slices.Concat(make([]byte, ipHeaderSize), header, rest))
	p[0], p[6], p[7] = 6<<4, protocol, hopLimit
	binary.BigEndian.PutUint16(p[4:], uint16(len(p.body())))
	return p
}

func (p packet) setAddresses(from, to netip.Addr) {
	*(*[16]byte)(p[8:]), *(*[16]byte)(p[24:]) = from.As16(), to.As16()
}

func (p packet) setPorts(from, to uint16) {
	binary.BigEndian.PutUint32(p.body(), uint32(from)<<16|uint32(to))
}

// setChecksum fills in the checksum at offset in the body, which must be zero so far.
func (p packet) setChecksum(offset int) {
	sum := addWords(uint64(len(p.body()))+uint64(p.protocol()), p[8:]) // the addresses, then the body
	if sum != 0xffff {
		sum = ^sum // a checksum of zero is sent as all ones
	}
	binary.BigEndian.PutUint16(p.body()[offset:], sum)
}

// addWords is the ones' complement sum of RFC 1071.
func addWords(sum uint64, data []byte) uint16 {
	for n, b := range data {
		sum += uint64(b) << (8 * (1 - n%2))
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return uint16(sum)
}
