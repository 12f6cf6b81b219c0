package session

import (
	"lanternwick.org/wick/internal/core/depot"
	"lanternwick.org/wick/internal/core/fixed"
)

// takeNotice takes a holder's word for a piece from its depot, and the few bytes before that.
func (p *pipe) takeNotice(a *attachment, body []byte) error {
	var notice depot.Notice
	head, ok := fixed.Cut(body, &notice)
	if a.piece = depot.NewOpener(&notice); !ok || a.piece == nil {
		return errRecord
	}
	return p.take(a, head)
}

// next returns a reader's next record. Those of a piece come as data or filler. One that the guard has changed closes the flow.
func (a *attachment) next() ([]byte, bool) {
	if a.piece == nil || a.piece.Done() {
		return a.channel.Next()
	}
	record, ok := a.channel.End.ReadRecord()
	if !ok {
		return nil, false
	}
	if record, ok = a.piece.Open(record); !ok {
		a.channel.End.Close()
		return nil, false
	}
	if record[0] = recordData; len(record) == 1 {
		record[0] = recordFiller
	}
	return record, true
}
