package door

import (
	"slices"

	"lanternwick.org/wick/internal/core/depot"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
)

// All of a crowd's answers cannot leave one guard, since its shortest paths meet at some narrow router. So a holder that has
// a depot may name a herald for a reply. The guard passes the orders on, and that herald obeys them from its copy. See journal/depot.md.

// deposit gives the depot a branch from a guest. Only one that has tethers here may leave anything.
func (d *Door) deposit(c *leg.Client, end *flow.End, header []byte) {
	if !c.Tethered() {
		end.Close()
		return
	}
	var heralds depot.Heralds
	if c.Role() == leg.Guard {
		heralds = func(block depot.Block) []depot.Herald { return d.guard.heraldsOf(c, leg.Name(block)) }
	}
	d.Depot.Serve(c.Name(), heralds, end, header)
}

// heraldsOf returns the other doors at which a guest's block is tethered.
func (g *guard) heraldsOf(c *leg.Client, name leg.Name) (heralds []depot.Herald) {
	w, _ := c.Data.(*guestState)
	if w == nil || w.blocks[name] == nil {
		return nil
	}
	for _, second := range w.blocks[name].first() {
		h := depot.Herald{Door: second.Door()}
		if over := second.Leg(); over != nil {
			h.Leg = over
		}
		if h.Door != g.Address() && !slices.ContainsFunc(heralds, func(other depot.Herald) bool { return other.Door == h.Door }) {
			heralds = append(heralds, h)
		}
	}
	return heralds
}

// toEntry opens the flow that a reader has asked for, and returns its mask. It returns nil if there is no route.
func (d *Door) toEntry(back *leg.Return) (_ *flow.End, mask [32]byte) {
	end := d.Dialer.Open(back.Entry, flow.Options{Path: min(back.Path, flow.Clear)})
	if end.Closed() {
		end.Close()
		return nil, mask
	}
	token, mask := back.Secret.Keys()
	end.WriteRecord(append([]byte{leg.TagReturn}, token[:]...))
	end.Mask(mask)
	return end, mask
}

// relay opens a flow to the herald that a holder has named for a splice's reply, or returns nil. If that one is out of reach or is this door,
// it takes the next. The holder must not leave such a herald out, since that would show which doors it has routes to.
func (g *guard) relay(j *splice, b *guarded, back *leg.Return) *flow.End {
	if b == nil || back == nil || back.By == [2]byte{} {
		return nil
	}
	legs := b.first()
	named := slices.IndexFunc(legs, func(second *leg.Guest) bool {
		herald := second.Door()
		return [2]byte(herald[:]) == back.By
	})
	for i := 0; named >= 0 && i < len(legs); i++ {
		if second := legs[(named+i)%len(legs)]; second.Sound() && second.Door() != g.Address() && second.Door() != back.Entry {
			j.expander.Herald = second.Door()
			return second.Leg().Relay(back)
		}
	}
	return nil
}

// relay joins a guard's flow to the entry that it names.
func (h *herald) relay(c *leg.Client, from *flow.End, header []byte) {
	var back leg.Return
	if _, ok := fixed.Cut(header, &back); !ok || c.Role() != leg.Herald || !c.Tethered() {
		from.Close()
		return
	}
	to, _ := h.toEntry(&back)
	if to == nil {
		from.Close()
		return
	}
	j := &splice{}
	j.expander = h.Depot.Expander(&j.task)
	h.join(to, j).lead(&subflow{end: from})
}
