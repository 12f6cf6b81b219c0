package door

import (
	"time"

	"lanternwick.org/wick/internal/core/leg"
)

// A seat is troubled for troubleLasts after a hello that its reader has retried troubleAfter times.
const (
	troubleAfter = 2
	troubleLasts = time.Minute
)

// noteTrouble trusts the reader's count and not the replies, since a guard could answer with nonsense.
func (h *herald) noteTrouble(wish *leg.Wish, seats []*seat) {
	if wish.Turn >= troubleAfter {
		for _, s := range seats {
			s.troubledUntil = h.loop.Now() + troubleLasts
		}
	}
}

// bulletin answers an owner's poll. For a reader's control it lists nothing.
func (h *herald) bulletin(poll *leg.Poll) []byte {
	var marks []leg.Mark
	if poll.Wanted && h.tethers <= leg.MaxMarks {
		for _, seats := range h.names {
			for _, s := range seats {
				if s.guest.Leg() != nil {
					marks = append(marks, poll.Mark(s.id, h.loop.Now() < s.troubledUntil))
				}
			}
		}
	}
	return leg.Bulletin(marks)
}
