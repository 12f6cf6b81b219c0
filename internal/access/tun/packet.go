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

	// Offsets in a body.
	icmpChecksum    = 2
	udpChecksum     = 6
	tcpSequence     = 4
	tcpAcknowledged = 8
	tcpFlags        = 13
	tcpChecksum     = 16

	flagSYN = 0x02
	flagRST = 0x04
	flagACK = 0x10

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

// ends identifies a socket's connection.
type ends struct{ program, service netip.AddrPort }

func (p packet) ends() ends { return ends{p.source(), p.destination()} }

func (p packet) isEchoRequest() bool {
	return p.protocol() == protocolICMP && p.body()[0] == typeEchoRequest
}

func (p packet) echoID() uint16 { return binary.BigEndian.Uint16(p.body()[4:]) }

func (p packet) isSYN() bool      { return p.body()[tcpFlags]&(flagSYN|flagACK) == flagSYN }
func (p packet) isACK() bool      { return p.body()[tcpFlags]&(flagRST|flagACK) == flagACK }
func (p packet) sequence() uint32 { return binary.BigEndian.Uint32(p.body()[tcpSequence:]) }

// synACK turns the SYN p, options and all, into the answer to another SYN.
func (p packet) synACK(other packet) packet {
	reply := p.clone()
	reply.body()[tcpFlags] = flagSYN | flagACK
	binary.BigEndian.PutUint32(reply.body()[tcpAcknowledged:], other.sequence()+1)
	return reply.answering(other, tcpChecksum)
}

// reset answers a segment of an unknown connection.
func (p packet) reset() packet {
	header := [tcpHeaderSize]byte{tcpFlags - 1: tcpHeaderSize / 4 << 4, tcpFlags: flagRST}
	copy(header[tcpSequence:], p.body()[tcpAcknowledged:][:4])
	return newPacket(protocolTCP, header[:], nil).answering(p, tcpChecksum)
}

// challenge is a SYN for a connection that is open already. Its socket answers with an acknowledgement (RFC 5961).
func (e ends) challenge() packet {
	header := [tcpHeaderSize]byte{tcpFlags - 1: tcpHeaderSize / 4 << 4, tcpFlags: flagSYN}
	sent := newPacket(protocolTCP, header[:], nil)
	sent.setAddresses(e.program.Addr(), e.service.Addr())
	sent.setPorts(e.program.Port(), e.service.Port())
	return sent.clone().answering(sent, tcpChecksum)
}

// readdress changes a TCP segment's ends, and adjusts its checksum without reading its data (RFC 1624).
func (p packet) readdress(from, to netip.AddrPort) {
	addressesAndPorts, checksum := p[8:ipHeaderSize+4], p.body()[tcpChecksum:]
	before := addWords(0, addressesAndPorts)
	p.setAddresses(from.Addr(), to.Addr())
	p.setPorts(from.Port(), to.Port())
	binary.BigEndian.PutUint16(checksum, ^addWords(uint64(^binary.BigEndian.Uint16(checksum))+uint64(^before), addressesAndPorts))
}

func (p packet) echoReply() packet {
	return p.icmpReply([]byte{typeEchoReply, 0, 0, 0}, p.body()[4:])
}

func (p packet) unreachable(code byte) packet {
	return p.icmpReply([]byte{typeUnreachable, code, 0, 0, 0, 0, 0, 0}, p[:min(len(p), maxQuote)])
}

func (p packet) icmpReply(header, rest []byte) packet {
	return newPacket(protocolICMP, header, rest).answering(p, icmpChecksum)
}

func (p packet) udpReply(datagram []byte) packet {
	reply := newPacket(protocolUDP, make([]byte, udpHeaderSize), datagram)
	binary.BigEndian.PutUint16(reply.body()[4:], uint16(len(reply.body())))
	return reply.answering(p, udpChecksum)
}

// answering addresses p to the sender of request, and fills in the checksum at that offset of the body.
func (p packet) answering(request packet, checksum int) packet {
	from, to := request.destination(), request.source()
	p.setAddresses(from.Addr(), to.Addr())
	if p.protocol() != protocolICMP {
		p.setPorts(from.Port(), to.Port())
	}
	clear(p.body()[checksum:][:2])
	sum := addWords(uint64(len(p.body()))+uint64(p.protocol()), p[8:]) // the addresses, then the body
	if sum != 0xffff {                                                 // a checksum of zero is sent as all ones
		sum = ^sum
	}
	binary.BigEndian.PutUint16(p.body()[checksum:], sum)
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
