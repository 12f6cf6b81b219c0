package hide

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/fixed"
	"lanternwick.org/wick/internal/core/flow"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/core/sched"
)

const (
	// A herald goes on advertising for days after its last tether, so that
	// routes do not show when an owner leaves.
	minDutyMemory = 3 * 24 * time.Hour
	maxDutyMemory = 7 * 24 * time.Hour
	// resumeAfter gives guards time to reach a restarted herald before it
	// attracts readers.
	resumeAfter = 4 * time.Second

	// A session that no tether answers is dropped after a random time, the same
	// wherever the tether fails.
	minParking = 3 * time.Second
	maxParking = 5 * time.Second
	// shunFor is how long a tether that failed a session is tried last.
	shunFor     = 10 * time.Second
	shunDemerit = 1 << 20
	// A holder that costs a second round trip is used once the other has this many more sessions.
	slowHolderDemerit = 24
	// maxUnanswered bounds a block's sessions from one friend that await an answer.
	maxUnanswered = 128
	// maxTethersPerBlock bounds a block's holders, their guards and their lines.
	maxTethersPerBlock = 24
)

// herald originates other routers' blocks, without knowing whose.
type herald struct {
	h        *Hider
	duties   map[claim.Address]*duty
	changed  []claim.Address
	checking sched.Task
	resuming sched.Task
	// withdrawn outranks the older hand-overs that guards repeat after a restart.
	withdrawn map[withdrawal]*tether
}

// withdrawal names the claim and beacon of a block that was given up.
type withdrawal struct{ claim, beacon claim.Hash }

// duty is one block that this router originates.
type duty struct {
	claim   claim.Hash
	metric  uint16
	token   claim.Token
	expires time.Duration
	own     bool
	dormant bool // read from disk, and not yet originated in this run
	tethers []*tether
	offers  []offered // includes all sessions that await an answer
}

func (hd *herald) init(h *Hider) {
	hd.h, hd.duties, hd.withdrawn = h, map[claim.Address]*duty{}, map[withdrawal]*tether{}
	hd.checking.Run, hd.resuming.Run = hd.check, hd.resume
}

// take starts to herald a tether, if its hand-over proves the block's current
// serving key. Otherwise the tether is kept but gets nothing.
func (hd *herald) take(t *tether, sealed []byte) {
	h := hd.h
	var o handOver
	_, message, err := channel.Answer(nil, h.Source, h.door.key, sealed)
	if _, ok := fixed.Cut(message, &o); err != nil || !ok || o.Claim.Door() || !o.Claim.Appoints(h.door.address, &o.Beacon, o.Proof[:]) {
		return
	}
	block, hash := o.Claim.Address(h.Network), o.Claim.Hash()
	d, name := hd.duties[block], withdrawal{hash, o.Beacon.Hash()}
	if o.Flags&flagWithdraw != 0 {
		hd.withdrawn[name], t.withdraws = t, &name
		if d != nil && d.claim == hash {
			hd.end(block)
		}
		return
	}
	// A duty from before a restart resumes at its fixed time, not when its guard
	// gets through: that moment would show how far off the guard is.
	resumes := d != nil && d.dormant && d.claim == hash && d.token == o.Token
	if hd.withdrawn[name] != nil || !resumes && h.Table.Originate(h.now(), claim.Origin{Claim: o.Claim, Beacon: o.Beacon, Metric: int(o.Metric), Token: o.Token}) != nil {
		return
	}
	if d == nil || d.claim != hash {
		d = &duty{claim: hash}
		hd.duties[block] = d
	}
	if d.token != o.Token {
		d.tethers = nil // an older beacon's may lead to a guard that the owner has left
	}
	t.block, t.flags, t.seal = block, o.Flags, [8]byte(sealed[1:])
	d.metric, d.token, d.own, d.dormant = o.Metric, o.Token, o.Flags&flagOwn != 0, resumes
	d.expires = h.now() + h.between(minDutyMemory, maxDutyMemory)
	d.add(t)
	hd.offerAgain(block)
	hd.saveSoon()
}

// add puts t first. If there is no room, the oldest tether of the seal with the
// most goes, so a guard that repeats its hand-over pushes out only its own.
func (d *duty) add(t *tether) {
	d.tethers = slices.Insert(d.tethers, 0, t)
	places := placesBySeal(d.tethers)
	last := slices.MaxFunc(d.tethers, func(a, b *tether) int { return cmp.Or(places[a]-places[b], cmp.Compare(b.arrival, a.arrival)) })
	if places[last] >= maxLines || len(d.tethers) > maxTethersPerBlock {
		d.tethers = slices.DeleteFunc(d.tethers, func(other *tether) bool { return other == last })
	}
}

// placesBySeal gives each tether the number of those before it that have its seal, and so its guard.
func placesBySeal(tethers []*tether) map[*tether]int {
	places, counts := map[*tether]int{}, map[[8]byte]int{}
	for _, t := range tethers {
		places[t] = counts[t.seal]
		counts[t.seal]++
	}
	return places
}

func (hd *herald) release(t *tether) {
	if t.withdraws != nil && hd.withdrawn[*t.withdraws] == t {
		delete(hd.withdrawn, *t.withdraws)
	}
	if d := hd.duties[t.block]; d != nil {
		d.tethers = slices.DeleteFunc(d.tethers, func(other *tether) bool { return other == t })
		if d.own && len(d.tethers) == 0 {
			hd.end(t.block)
		}
	}
}

func (hd *herald) end(block claim.Address) {
	hd.h.Table.Withdraw(hd.h.now(), block)
	delete(hd.duties, block)
	hd.saveSoon()
}

// saveSoon waits longer the more there is to write, since strangers can cause changes without end.
func (hd *herald) saveSoon() {
	hd.h.Loop.By(&hd.h.saving, hd.h.now()+saveDelay*time.Duration(1+len(hd.duties)/dutiesPerSave))
}

func (hd *herald) routeChanged(a claim.Address) {
	if hd.duties[a] != nil {
		hd.changed = append(hd.changed, a)
		hd.h.Loop.Wake(&hd.checking)
	}
}

// check ends the duties that a newer claim or beacon has retired.
func (hd *herald) check() {
	changed := hd.changed
	hd.changed = nil
	for _, block := range changed {
		if d := hd.duties[block]; d != nil && !d.dormant && !hd.h.Table.Originating(block) {
			hd.end(block)
		}
	}
}

func (hd *herald) blocks() []claim.Address {
	return slices.SortedFunc(maps.Keys(hd.duties), func(a, b claim.Address) int { return bytes.Compare(a[:], b[:]) })
}

func (hd *herald) resumeSoon() { hd.h.Loop.By(&hd.resuming, hd.h.now()+resumeAfter) }

// resume originates the duties from before a restart. The table has caught up
// by now, so a token that does not fit its beacon belongs to a retired one.
func (hd *herald) resume() {
	h := hd.h
	if !h.Table.CaughtUp() {
		hd.resumeSoon()
		return
	}
	for _, block := range hd.blocks() {
		if d := hd.duties[block]; d.dormant {
			origin := claim.Origin{Metric: int(d.metric), Token: d.token}
			origin.Claim, _ = h.Table.Claim(block)
			origin.Beacon, _ = h.Table.Beacon(block)
			d.dormant = false
			if origin.Claim.Hash() != d.claim || h.Table.Originate(h.now(), origin) != nil {
				hd.end(block)
			}
		}
	}
}

// offerAgain wakes the block's parked sessions, now that it may have a leg.
func (hd *herald) offerAgain(block claim.Address) {
	if d := hd.duties[block]; d != nil {
		for _, o := range d.offers {
			hd.h.Loop.Wake(&o.task)
		}
	}
}

func (hd *herald) sweep() {
	h := hd.h
	for _, block := range hd.blocks() {
		switch d := hd.duties[block]; {
		case slices.ContainsFunc(d.tethers, func(t *tether) bool { return t.guest.leg != nil }):
			if d.expires < h.now()+minDutyMemory {
				d.expires = h.now() + h.between(minDutyMemory, maxDutyMemory)
			}
		case h.now() >= d.expires:
			hd.end(block)
		}
	}
	// Time left is stored, since no clock is trusted across a restart.
	if len(hd.duties) > 0 {
		h.Loop.By(&h.saving, h.now()+time.Hour)
	}
}

// accept offers a reader's flow to the block's tethers until one answers.
func (hd *herald) accept(block claim.Address, end *flow.End) {
	h := hd.h
	h.await(end, func(hello []byte) {
		d := hd.duties[block]
		friend, _, _ := end.Link()
		if d == nil || !d.hasRoom(friend) {
			end.Close()
			return
		}
		var tried []*leg
		offer := h.splice(end, h.between(minParking, maxParking), func() (*tether, *flow.End) {
			// The reader's tag counts its failed attempts, so each starts elsewhere.
			t := hd.choose(block, tried, int(hello[0]))
			if t == nil {
				return nil, nil
			}
			tried = append(tried, t.guest.leg)
			return t, h.branch(t.guest.leg, t.id, hello)
		})
		d.offers = append(d.offers, offered{offer, friend})
	})
}

type offered struct {
	*splice
	from route.Friend
}

// hasRoom keeps a flood of hellos from filling the tether. Readers who come the
// same way are turned away too, and reach the block by a detour.
func (d *duty) hasRoom(friend route.Friend) bool {
	d.offers = slices.DeleteFunc(d.offers, offered.settled)
	waiting := 0
	for _, o := range d.offers {
		if o.from == friend {
			waiting++
		}
	}
	return waiting < maxUnanswered
}

// choose returns the skip'th best tether that has a leg not yet tried.
func (hd *herald) choose(block claim.Address, tried []*leg, skip int) *tether {
	d := hd.duties[block]
	if d == nil || !hd.h.Table.Originating(block) {
		return nil
	}
	usable := slices.DeleteFunc(slices.Clone(d.tethers), func(t *tether) bool {
		return t.guest.leg == nil || slices.Contains(tried, t.guest.leg)
	})
	if len(usable) == 0 {
		return nil
	}
	// Sessions pile up on a narrow path, so the count balances the load.
	demerit := func(t *tether) int {
		n := t.sessions
		if t.failedAt != 0 && hd.h.now()-t.failedAt < shunFor || t.guest.doubted() {
			n += shunDemerit
		}
		if t.flags&flagSigner == 0 {
			n += slowHolderDemerit
		}
		return n
	}
	slices.SortStableFunc(usable, func(a, b *tether) int { return demerit(a) - demerit(b) })
	if skip > 0 { // another guard is a better second try than another line to the same one
		places := placesBySeal(usable)
		slices.SortStableFunc(usable, func(a, b *tether) int { return places[a] - places[b] })
	}
	return usable[skip%len(usable)]
}
