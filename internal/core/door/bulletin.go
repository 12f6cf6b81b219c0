package door

import (
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/leg"
)

// A seat is troubled for troubleLasts after a hello that its reader has retried troubleAfter times, or whose holders are said to be long away.
const (
	troubleAfter = 2
	troubleLasts = time.Minute
)

// complaint is the last hello that troubled an unlisted block. A revoked link
// passes the gate, so the owner wants to see that hello before it acts.
type complaint struct {
	name  leg.Name
	hello []byte
	until time.Duration
}

// noteTrouble trusts the reader's count and not the replies, since a guard could answer with nonsense.
func (h *herald) noteTrouble(wish *leg.Wish, hello []byte, seats []*seat) {
	until := h.loop.Now() + troubleLasts
	hello = leg.BareHello(wish.Inner, hello)
	for _, s := range seats {
		s.troubledUntil = until
	}
	if room := leg.MaxShown - leg.ShownSize(hello); room >= 0 && slices.ContainsFunc(seats, (*seat).gated) {
		h.complaints = slices.DeleteFunc(h.complaints, func(c complaint) bool {
			if c.name != wish.Name {
				room -= leg.ShownSize(c.hello)
			}
			return c.name == wish.Name || room < 0
		})
		h.complaints = slices.Insert(h.complaints, 0, complaint{wish.Name, slices.Clone(hello), until})
	}
}

// bulletin answers an owner's poll. For a reader's control it lists nothing.
func (h *herald) bulletin(poll *leg.Poll) (b leg.Bulletin) {
	if !poll.Wanted {
		return b
	}
	b.Present = leg.NewFilter(h.tethers)
	for _, seats := range h.names {
		for _, s := range seats {
			if s.guest.Leg() == nil {
				continue
			}
			b.Present.Add(poll, s.id)
			if h.loop.Now() < s.troubledUntil {
				b.Marks = append(b.Marks, poll.Mark(s.id))
			}
		}
	}
	for _, c := range h.complaints {
		if h.loop.Now() < c.until {
			b.Hellos = append(b.Hellos, c.hello)
		}
	}
	return b
}
