package carrier

import (
	"errors"
	"syscall"
)

// maxSegment fits the smallest packet that IPv4 guarantees. Some paths drop
// larger ones without a word, and Linux by default never tries a smaller size.
const maxSegment = 536

// smallSegments bounds the segments in both directions, since the size is also announced to the other end.
func smallSegments(_, _ string, socket syscall.RawConn) error {
	var refused error
	err := socket.Control(func(fd uintptr) {
		refused = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, maxSegment)
	})
	return errors.Join(err, refused)
}
