package replica

import (
	"fmt"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/arbiter"
	"lanternwick.org/wick/internal/core/claim"
)

// This file imitates package arbiter.

const (
	askFor     = 2 * time.Second
	askEvery   = 5 * time.Second // a door that agrees
	againEvery = time.Second     // and any other
)

// A grant names the leases that one door has given one follower.
type grant struct {
	door  int
	token arbiter.Token
}

type poll struct {
	Question
	wantedAt time.Time
	lines    [doors]line
}

type line struct {
	agreedAt, clearAt time.Time
	agreedOn          claims
}

// claims are what a node has of the records that a question is about.
type claims struct {
	signpost claim.Claim
	notices  uint64 // a bit for each
}

func (r *router) records() (all records) {
	all.merge(*r.friend())
	all.merge(r.pending)
	return all
}

func (p *poll) claimsIn(r records) (c claims) {
	if p.Signpost != (claim.Address{}) {
		c.signpost = r.signpost
	}
	for i, n := range p.Notices {
		if slices.Contains(r.notices, n) {
			c.notices |= 1 << i
		}
	}
	return c
}

func (p *poll) asks(door int) bool {
	return len(p.Doors) == 0 || slices.Contains(p.Doors, claim.Address{byte(door)})
}

func (r *router) Ask(q Question) (v arbiter.Verdict) {
	for link := 1; link <= links; link++ {
		if q.Revocations && link <= r.w.revoked && !r.Given(revocation(link)) {
			return v
		} else if q.Leasing && link > r.revoked || q.Revocations && link <= r.w.revoked {
			q.Notices = append(slices.Clip(q.Notices), revocation(link))
		}
	}
	name := fmt.Sprint(q)
	p := r.polls[name]
	if p == nil {
		p = &poll{Question: q}
		r.polls[name] = p
		for door := range doors {
			if p.asks(door) {
				r.later(0, func() { r.keepAsking(name, p, door) })
			}
		}
	}
	p.wantedAt = r.now()
	many, own := len(q.Doors)/2+1, p.claimsIn(r.records())
	if q.OfAny {
		many = doors - 1
	} else if len(q.Doors) == 0 {
		many = doors/2 + 1
	}
	lines := slices.DeleteFunc(slices.Clone(p.lines[:]), func(l line) bool { return l.agreedAt.IsZero() || !q.Leasing && l.agreedOn != own })
	if v.Agreed = len(lines) >= many; v.Agreed {
		slices.SortFunc(lines, func(a, b line) int { return b.agreedAt.Compare(a.agreedAt) })
		for _, l := range lines[:many] {
			v.Age, v.Wait = max(v.Age, r.now().Sub(l.agreedAt)), max(v.Wait, l.clearAt.Sub(r.now()))
		}
	}
	return v
}

func (r *router) keepAsking(name string, p *poll, door int) {
	w, asked, l := r.w, r.now(), &p.lines[door]
	if r.polls[name] != p {
		return
	} else if asked.Sub(p.wantedAt) > askFor {
		delete(r.polls, name)
		return
	}
	r.later(againEvery, func() { r.keepAsking(name, p, door) })
	if asked.Sub(l.agreedAt) < askEvery && l.agreedOn == p.claimsIn(r.records()) {
		return
	}
	r.travel(door, func() {
		theirs, wait := p.claimsIn(w.nodes[door]), max(w.grants[grant{door, p.Token}].Sub(w.now), 0)
		if p.Leasing {
			w.grants[grant{door, p.Token}] = w.now.Add(arbiter.Granted)
		}
		r.travel(door, func() {
			if theirs != p.claimsIn(r.records()) || asked.Before(l.agreedAt) {
				return
			} else if l.agreedAt.IsZero() || l.agreedOn != theirs {
				l.agreedOn, l.clearAt = theirs, r.now().Add(wait)
			}
			l.agreedAt = asked
		})
	})
}

// travel takes a message between the router and a door. While records are slow, so is one message in eight.
func (r *router) travel(door int, arrive func()) {
	takes := oneWay
	if r.w.slow && r.w.delays.IntN(8) == 0 {
		takes += r.w.delay()
	}
	r.later(takes, func() {
		if r.w.side(doors+r.number)>>door&1 == 1 && !r.faults[cutOff] {
			arrive()
		}
	})
}
