package node

import (
	"encoding/binary"
	"errors"
)

// A payload starts with sections, each a kind and a length, and the rest is
// flow frames. No frame starts with 0 or with a byte of 128 or more. Sections
// of other kinds are skipped, so later versions can add some.
const (
	routingSection   = 0
	lockSection      = 0xfc
	timeSection      = 0xfd
	sealedSection    = 0xfe
	directorySection = 0xff
	sectionHeader    = 3
)

var errPayload = errors.New("malformed payload")

// Payload is what a tunnel carries in one piece.
type Payload struct{ Routing, Directory, Sealed, Time, Lock, Frames []byte }

// SplitPayload returns the parts of a payload, which point into it.
func SplitPayload(payload []byte) (parts Payload, err error) {
	for len(payload) > 0 && (payload[0] == routingSection || payload[0] >= 0x80) {
		if len(payload) < sectionHeader {
			return Payload{}, errPayload
		}
		end := sectionHeader + int(binary.BigEndian.Uint16(payload[1:]))
		if end > len(payload) {
			return Payload{}, errPayload
		}
		switch payload[0] {
		case routingSection:
			parts.Routing = payload[sectionHeader:end]
		case sealedSection:
			parts.Sealed = payload[sectionHeader:end]
		case timeSection:
			parts.Time = payload[sectionHeader:end]
		case lockSection:
			parts.Lock = payload[sectionHeader:end]
		case directorySection:
			parts.Directory = payload[sectionHeader:end]
		}
		payload = payload[end:]
	}
	parts.Frames = payload
	return parts, nil
}

// Append encodes p after buf.
func (p Payload) Append(buf []byte) []byte {
	buf = AppendDirectory(AppendRouting(buf, p.Routing), p.Directory)
	buf = appendSection(appendSection(buf, sealedSection, p.Sealed), timeSection, p.Time)
	return append(appendSection(buf, lockSection, p.Lock), p.Frames...)
}

// AppendRouting adds routing messages, if there are any, to a payload that has no frames yet.
func AppendRouting(payload, batch []byte) []byte {
	return appendSection(payload, routingSection, batch)
}

// AppendDirectory does the same for the directory's messages.
func AppendDirectory(payload, batch []byte) []byte {
	return appendSection(payload, directorySection, batch)
}

func appendSection(payload []byte, kind byte, batch []byte) []byte {
	if len(batch) == 0 {
		return payload
	}
	return append(binary.BigEndian.AppendUint16(append(payload, kind), uint16(len(batch))), batch...)
}

// closeSection writes the header of a batch that is already in place, and returns the length of both.
func closeSection(buf []byte, kind byte, size int) int {
	return len(appendSection(buf[:0], kind, buf[sectionHeader:][:size]))
}
