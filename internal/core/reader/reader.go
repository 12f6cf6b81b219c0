// Package reader sends a router's hellos on their way: it chooses the entry
// that each goes through, and the heralds that the entry is to try.
package reader

import (
	"math/rand/v2"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/census"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/leg"
	"lanternwick.org/wick/internal/core/sched"
	"lanternwick.org/wick/internal/core/session"
)

const (
	// While named heralds can be reached, one hello in fallbackEvery goes to the fallback heralds.
	fallbackEvery = 4
	// After this many hellos have come to nothing, every entry in use has had two.
	reinforceAfter = 4
	maxEntries     = 3
	// Another entry goes first once it has brought this many replies in a row that the first did not.
	missesAllowed = 2
	// An entry behind the second friend goes first for this long at most.
	favourFor = 30 * time.Minute
)

// Reader chooses ways for one router.
type Reader struct {
	Loop     *sched.Loop
	Census   *census.Census
	Source   *rand.ChaCha8
	Self     func() claim.Address // the router's own door, which others may not reach
	ByHerald bool                 // see node.Policy
	// Team returns the doors that hellos to a block go through.
	Team func(block claim.Address) *leg.Team

	favourite     *leg.Member   // nil for the team's first
	favouredUntil time.Duration // if it is behind another friend
	unanswered    int           // late retries since any site answered
	misses        int
}

// way is one hello's flow.
type way struct {
	r         *Reader
	end       *flow.End
	via, lead *leg.Member
}

// Send passes a hello for the claim of a record to an entry. It returns nil if none works.
func (r *Reader) Send(link claim.Link, record *claim.Record, try session.Try, seal func(session.Note) []byte) session.Way {
	usable := r.entries(r.Team(link.Block), try)
	if len(usable) == 0 {
		return nil
	}
	for _, m := range usable[:min(try.Failed, len(usable))] {
		m.Probe()
	}
	for _, m := range usable {
		if try.Stalled {
			m.Leg().ProbePage()
		}
	}
	via := usable[try.Failed%len(usable)]
	// Every other retry does without the straight way back, which may be what has failed.
	var back leg.Return
	var note session.Note
	if try.Failed%2 == 0 && !r.ByHerald && via.Door() != r.Self() {
		back = leg.Return{Entry: via.Door(), Path: flow.Path(min(try.Failed/2, int(flow.Stray)))}
		_, _ = r.Source.Read(back.Secret[:])
		fixed.Append(note[:0], &back)
	} else if first := usable[0].Door(); !r.ByHerald && first != r.Self() {
		note = session.NoteOf(first) // a crowded holder shares by entry, and any first try names this one
	}
	hello := seal(note)
	call := r.call(link, record, try, hello)
	call.Return = back.Secret
	if call.Heralds[0] == (claim.Address{}) {
		return nil
	}
	return &way{r, via.Call(call, hello), via, usable[0]}
}

// entries returns the doors that a hello may go through, best first.
func (r *Reader) entries(team *leg.Team, try session.Try) []*leg.Member {
	if team.Role != leg.Entry {
		return team.Usable()
	}
	if try.Failed >= reinforceAfter {
		team.Reinforce(maxEntries)
		r.unanswered++
		if r.unanswered > maxEntries && r.unanswered%2 == 0 {
			team.Renew()
		}
	}
	usable := team.Usable()
	// When no site has answered for long, that is an outage, and the second friend is tried too.
	for _, m := range team.Members() {
		if (r.unanswered > maxEntries || m == r.favourite && r.Loop.Now() < r.favouredUntil) && m.Up() && !slices.Contains(usable, m) {
			usable = append(usable, m)
		}
	}
	if i := slices.Index(usable, r.favourite); i > 0 {
		usable = slices.Concat(usable[i:], usable[:i])
	}
	return usable
}

// call asks for the heralds that the beacon names or, failing those, for the fallback heralds.
func (r *Reader) call(link claim.Link, record *claim.Record, try session.Try, hello []byte) *leg.Call {
	call := &leg.Call{Wish: leg.Wish{Name: leg.OpenName(&record.Claim), Pick: try.Pick, Stalled: try.Stalled, Failed: byte(min(try.Failed, 255))}}
	named := record.Beacon.Heralds()
	heralds := slices.DeleteFunc(slices.Clone(named), func(door claim.Address) bool { return !r.Census.Reaches(door) })
	round, purpose := try.Failed, leg.GateKey
	if len(heralds) > 0 {
		round = try.Failed / fallbackEvery
	}
	fallback := len(heralds) == 0 || try.Failed%fallbackEvery == fallbackEvery-1
	// A secret link may be to a block that has since been made public.
	if fallback && round%2 == 0 {
		purpose = leg.VeilKey
	}
	if !link.Bare() {
		key := link.Secret.Signer(purpose, &record.Claim)
		call.Proof = leg.SignHello(key, hello)
		if purpose == leg.VeilKey {
			call.Name = leg.VeiledName(key.Public())
		}
	}
	if fallback {
		heralds = r.Census.Closest(call.Name.Target(), leg.Fallbacks+1) // our tables may differ by a door
	}
	copy(call.Heralds[:], heralds)
	return call
}

func (w *way) End() *flow.End { return w.end }

// Answered judges the first entry. A site can make any entry look bad, so this
// only puts another first, and never holds one down.
func (w *way) Answered() {
	r := w.r
	if w.via.Role != leg.Entry {
		return // an owner has its own test of guards
	}
	r.misses++
	if w.via == w.lead {
		r.misses = 0
	}
	if r.misses >= missesAllowed || r.unanswered > maxEntries {
		r.favourite, r.favouredUntil, r.misses = w.via, r.Loop.Now()+favourFor, 0
	}
	r.unanswered = 0
}
