package channel

import (
	"encoding/binary"
	"time"
)

// LongWait is how long doors hold a hello of which they have said that its holders are long away.
const LongWait = 30 * time.Second

// A Notice is a door's word that a holder is out of reach. Any but 0 says that all are long away, and stands for the herald that has said so.
type Notice uint16

// mostNotices bounds those of one hello: a plain one, and one for each herald.
const mostNotices = 16

// Record returns the notice as it is sent.
func (n Notice) Record() []byte { return binary.BigEndian.AppendUint16(nil, uint16(n)) }

// ReadNotice takes a record of NoticeSize.
func ReadNotice(record []byte) Notice { return Notice(binary.BigEndian.Uint16(record)) }

// takeNotice reports whether a record is a notice that may come now. Only the first may be a plain one.
func (c *Channel) takeNotice(record []byte) bool {
	if c.handshake == nil || len(record) != NoticeSize {
		return false
	}
	n := ReadNotice(record)
	if c.Notified && n == 0 || len(c.LongAway) >= mostNotices {
		return false
	}
	if c.Notified = true; n != 0 {
		c.LongAway = append(c.LongAway, n)
	}
	return true
}
