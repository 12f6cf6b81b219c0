package session

import (
	"slices"

	"lanternwick.org/wick/internal/core/keylist"
)

// The common pass shows only that a visitor has had some link. So an answer that leaves before the visitor's link has come begins
// with a lock, and the rest is under the key in that. The lock's records are as long as those of a page, and take the place of filler.

// opensLocks is the bit in a hello's first spare byte that says so of its reader. Release 0.7.0 lacks it.
const opensLocks = 1

const maxLock = keylist.MaxLinks * len(keylist.Key{})

// canLock reports whether the answer to a hello's request could be kept from a bad link.
func (a *arrival) canLock() bool {
	return a.Spare[0]&opensLocks != 0 && len(a.holder.Openers) > 0
}

// lock comes before each part of an answer, and sends a lock if the attachment needs one.
func (v *visitor) lock(a *attachment) {
	p := v.pipe
	hasAnswer := a.sent < p.written() || p.outEnded
	if !v.unnamed() || a.locked || !hasAnswer {
		return
	}
	lock, key := keylist.NewLock(v.m.Source, a.channel.Secret, v.holder.Openers)
	a.locked, a.answer = true, a.answer+inRecords(uint64(len(lock)))
	p.announce(a)
	parts := slices.Collect(slices.Chunk(lock, smallRecord))
	for i, part := range parts {
		kind := recordLock
		if i == len(parts)-1 {
			kind = recordLockEnd
		}
		a.channel.Send(append(append(p.scratch.buffer(), kind), part...))
	}
	a.channel.RekeySending(key[:])
}

// unlock takes a part of a lock. One that has no place for the stream's link ends the stream, as its holder is about to.
func (d *dialer) unlock(a *attachment, part []byte, last bool) error {
	if a.lock = append(a.lock, part...); len(a.lock) > maxLock || a.locked {
		return errRecord
	}
	if !last {
		return nil
	}
	key, listed := d.m.Opener.Of(d.link).Unlock(a.channel.Secret, a.lock)
	if a.lock, a.locked = nil, true; !listed {
		d.pipe.finish(ErrGone)
		return nil
	}
	a.channel.RekeyOpening(key[:])
	return nil
}
