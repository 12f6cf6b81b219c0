package session

import (
	"bytes"
	"encoding/binary"

	"lanternwick.org/wick/internal/core/claim"
)

// A mark names a holder to one family of streams. Its first bytes outlast a restart, so that the holder can say that it has
// lost a stream. The rest do not, so that a reader may ask it again once it has restarted, and only then.
const lastingMark = 5

// mark returns the holder's for a stream, in a run that has started at a time. Two runs of one second pass for one.
func (h *Holder) mark(id streamID, started int64) [8]byte {
	lasting := claim.Derive(h.Secret, "wick ticket 1", id.family())
	run := claim.Derive(lasting, "wick run 1", binary.BigEndian.AppendUint64(nil, uint64(started)))
	return [8]byte(append(lasting[:lastingMark:lastingMark], run[:]...))
}

// gave reports whether a hello's ticket is this holder's, from any of its runs.
func (h *Holder) gave(resuming *hello) bool {
	own := h.mark(resuming.ID, 0)
	return bytes.Equal(resuming.Resume.Holder[:lastingMark], own[:lastingMark])
}

// AllowRestarted lets a stream that is to avoid this one's holder take it all the same, if it has restarted since.
func (s *Stream) AllowRestarted() { s.dialer.allowsRestarted = true }

// avoidedMark returns the start of the marks that stand for a stream's holder.
func (d *dialer) avoidedMark() []byte {
	mark := d.ticket.Holder
	if d.allowsRestarted {
		return mark[:]
	}
	return mark[:lastingMark]
}
