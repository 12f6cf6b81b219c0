package session

import (
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// expectKeyList lets a herald answer a hello with the key list of an inner gate, which ends that flow.
func (d *dialer) expectKeyList(a *attachment, current claim.Claim) {
	if d.link.Bare() || d.m.TakeKeyList == nil {
		return
	}
	a.channel.NoReply = func(record []byte) {
		if isList, listed := d.m.TakeKeyList(d.link, &current, record); isList {
			d.attempt.gotKeyList(a, listed)
		}
	}
}

// gotKeyList takes a herald's answer to a hello, which may list the stream's link.
func (t *attempt) gotKeyList(a *attachment, listed bool) {
	t.keyLists.note(listed, t.pipe.heard, t.m.Loop.Now())
	if listed && t.keyLists.listed <= mostHolders { // a hostile herald could send lists for ever
		t.repeatAtOnce()
	}
	// Another holder may know of the link. And after a second list, the picked one has had a hello and failed.
	if !listed || t.keyLists.listed%2 == 0 {
		t.picks.leave(a.pick)
	}
}

// keyLists is what a stream remembers of them.
type keyLists struct {
	listed      int           // those with its link, since its last answer
	first, last time.Duration // when the present run of those without it began and ended
}

func (k *keyLists) note(listed bool, heard, now time.Duration) {
	if listed {
		*k = keyLists{listed: k.listed + 1}
	} else if k.last = now; k.first <= heard {
		k.first = now
	}
}

func (k *keyLists) answered() { k.listed = 0 }

// shutOut reports whether heralds keep stopping the hellos of a silent stream, so that no holder
// can repeat a reset that was lost. One list proves nothing, since it may be an old one.
func (k *keyLists) shutOut(heard time.Duration) bool {
	return k.first > heard && k.last >= k.first+resumeWait
}
