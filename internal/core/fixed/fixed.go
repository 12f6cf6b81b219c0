// Package fixed encodes messages of a fixed size: their fields in order,
// big-endian, with no padding.
package fixed

import "encoding/binary"

// Spare is room in a message for later releases, so that using it changes no length. This release writes zeros,
// which will always mean what the message means today, and reads none of it.
type Spare [16]byte

// Append encodes message after buf.
func Append(buf []byte, message any) []byte {
	buf, err := binary.Append(buf, binary.BigEndian, message)
	if err != nil {
		panic(err) // only for a type that has no fixed size
	}
	return buf
}

// Cut fills message from the start of buf, and returns what follows it. It
// reports false if buf is too short.
func Cut(buf []byte, message any) (rest []byte, ok bool) {
	n, err := binary.Decode(buf, binary.BigEndian, message)
	return buf[n:], err == nil
}
