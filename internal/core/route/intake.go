package route

import (
	"container/list"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// offer is a friend's update on an edition that we do not hold yet. It waits
// until the record has come, from any friend, and has been verified. Offers
// count against the friend's window, so a flood backs up at its sender and
// nothing has to be dropped.
type offer struct {
	link        *link
	update      Message // with later updates folded in
	tokenMetric metric
	serial      uint64
	fetching    bool // its record is asked for or has arrived
	deferrals   int
	since       time.Duration // of fetching, or of being in inbox.deferred

	list    *list.List
	element *list.Element
	sibling *offer // for the same address
}

// inbox holds one friend's offers. Those whose record is asked for are in no list.
type inbox struct {
	offers            map[uint32]*offer
	renewing, novel   list.List // waiting for an allowance
	deferred          list.List // being fetched from another friend
	arrived           list.List // waiting to be verified
	fetching          int
	lastRecord        time.Duration // when one arrived that we had asked for
	serial, lastOwed  uint64        // offers up to lastOwed came before the last Listed
	openBeforeListing int
}

func (in *inbox) markListed() { in.lastOwed, in.openBeforeListing = in.serial, len(in.offers) }

func (o *offer) moveTo(to *list.List) {
	if o.list != nil {
		o.list.Remove(o.element)
	}
	if o.list = to; to != nil {
		o.element = to.PushBack(o)
	}
}

func first(from *list.List) *offer {
	if from.Len() == 0 {
		return nil
	}
	return from.Front().Value.(*offer)
}

func (o *offer) startFetching(now time.Duration) {
	o.fetching, o.since = true, now
	o.link.fetching++
}

// park keeps an update that names an edition we lack.
func (t *Table) park(now time.Duration, l *link, m *Message) error {
	o := l.offers[m.ID]
	if o != nil && o.update.Name.Address != m.Name.Address {
		t.closeOffer(now, o)
		o = nil
	}
	switch {
	case o != nil:
		l.credit++
		if o.update.Name == m.Name {
			t.foldName(o, m)
		} else {
			o.update, o.tokenMetric = *m, m.Metric
		}
	case len(l.offers) >= renewalWindow+maxPulls:
		return ErrMalformed
	default:
		o = t.openOffer(l, m)
	}

	ahead := m.Record != nil && t.newClaim(&m.Name) && l.claimsIn.take(now, claimRate)
	switch {
	case o.update.Record == nil && o.list == &l.arrived:
		// A newer name has overtaken the record that was waiting.
		o.moveTo(nil)
		l.pulls.add(slot(m.ID))
	case o.fetching:
		if o.update.Record != nil && o.list == nil {
			o.moveTo(&l.arrived)
			l.lastRecord = now
		}
	case o.update.Record != nil && (ahead || l.fetching < maxPulls) && t.allow(now, l, t.waitingList(now, o)):
		o.startFetching(now)
		o.moveTo(&l.arrived)
	default:
		o.update.Record = nil
		if o.list == nil {
			o.moveTo(t.waitingList(now, o))
		}
	}
	if ahead && o.list == &l.arrived {
		l.arrived.MoveToFront(o.element)
	}
	t.intakeAt = now
	return nil
}

func (t *Table) openOffer(l *link, m *Message) *offer {
	if t.offers == nil {
		t.offers = map[claim.Address]*offer{}
	}
	if l.offers == nil {
		l.offers = map[uint32]*offer{}
	}
	l.serial++
	o := &offer{link: l, update: *m, tokenMetric: m.Metric, serial: l.serial, sibling: t.offers[m.Name.Address]}
	l.offers[m.ID], t.offers[m.Name.Address] = o, o
	l.bind(m.ID, noSlot)
	return o
}

func (t *Table) foldName(o *offer, m *Message) {
	if m.Record != nil {
		o.update.Record = m.Record
	}
	o.fold(m)
}

// fold adds a later update. It cannot be an answer: we have not asked.
func (o *offer) fold(m *Message) {
	u := &o.update
	u.Routed, u.Metric, u.Repairing, u.Saved = m.Routed, m.Metric, m.Repairing, m.Saved
	if m.HasToken {
		u.HasToken, u.Token, o.tokenMetric = true, m.Token, m.Metric
	}
	if m.Ask {
		u.Ask, u.AskRound = true, m.AskRound
	}
}

// amend takes in an update without a name. A door that loses its route is of
// no more interest.
func (t *Table) amend(now time.Duration, o *offer, m *Message) {
	o.fold(m)
	if name := &o.update.Name; name.Door && !m.Routed {
		t.closeOffer(now, o)
		t.adopt(now, o.link, t.find(name.Address), &o.update, o.tokenMetric)
	}
}

// closeOffer forgets an offer, and credits its name.
func (t *Table) closeOffer(now time.Duration, o *offer) {
	l, address := o.link, o.update.Name.Address
	o.moveTo(nil)
	l.pulls.remove(slot(o.update.ID))
	l.fetching -= when(o.fetching, 1)
	l.credit++
	if o.serial <= l.lastOwed {
		if l.openBeforeListing--; l.openBeforeListing == 0 {
			t.scheduleTick(now)
		}
	}
	t.intakeAt = now

	// Maps never shrink, so empty ones are let go.
	if delete(l.offers, o.update.ID); len(l.offers) == 0 {
		l.offers = nil
	}
	if head := t.offers[address]; head != o {
		for head.sibling != o {
			head = head.sibling
		}
		head.sibling = o.sibling
	} else if o.sibling != nil {
		t.offers[address] = o.sibling
	} else if delete(t.offers, address); len(t.offers) == 0 {
		t.offers = nil
	}
}

func (t *Table) dropOffers(now time.Duration, l *link) {
	for _, o := range l.offers {
		t.closeOffer(now, o)
	}
}

// resolveOffers applies the offers that the new edition in slot s settles.
func (t *Table) resolveOffers(now time.Duration, s slot) {
	b := t.blocks.at(s)
	for o := t.offers[b.address]; o != nil; o = o.sibling {
		if o.update.Name.Edition.Compare(b.edition) <= 0 {
			t.closeOffer(now, o)
			t.adopt(now, o.link, s, &o.update, o.tokenMetric)
		}
	}
}

func (t *Table) waitingList(now time.Duration, o *offer) *list.List {
	if s := t.find(o.update.Name.Address); s != noSlot && t.blocks.at(s).established(now) {
		return &o.link.renewing
	}
	return &o.link.novel
}

// allow spends the allowance for one offer from a waiting list. A router that
// has never caught up needs everything, and only takes turns among its friends.
func (t *Table) allow(now time.Duration, l *link, from *list.List) bool {
	switch {
	case !t.catchUp.ever:
		return true
	case from == &l.renewing:
		return l.renewal.take(now, renewalRate)
	default:
		return l.novelty.take(now, noveltyRate)
	}
}

// intake verifies a few records and asks for more. It returns soon, so that the
// host gets to its heartbeats, and is due again at once if work is left.
func (t *Table) intake(now time.Duration) {
	t.intakeAt = t.verifyOrRest(now)
	for _, l := range t.links {
		if l.up {
			t.fetchMore(now, l)
		}
		if l.pulls.len > 0 || l.credit >= creditBatch {
			t.wake(l)
		}
	}
}

func (t *Table) verifyAll(now time.Duration, offers []*offer) {
	// One forgery fails the batch, and then each record is checked alone.
	batcher, canBatch := t.config.Verifier.(batchVerifier)
	allSigned := canBatch && len(offers) > 1 && batcher.allSigned(t.config.Network, offers)
	for _, o := range offers {
		if o.list != nil { // else an earlier one has settled it
			t.verify(now, o, allSigned)
		}
	}
}

// nextArrived lists the records to verify now. Friends take turns.
func (t *Table) nextArrived() (offers []*offer) {
	var next [MaxFriends]*list.Element
	for i, l := range t.links {
		next[i] = l.arrived.Front()
	}
	for idle := 0; idle < len(t.links) && len(offers) < checksPerTick; idle++ {
		t.turn = (t.turn + 1) % len(t.links)
		if e := next[t.turn]; e != nil {
			offers, next[t.turn], idle = append(offers, e.Value.(*offer)), e.Next(), -1
		}
	}
	return offers
}

func (t *Table) verify(now time.Duration, o *offer, signed bool) {
	if t.turnAway(now, o) {
		return
	}
	t.stats.Verified++
	if name := o.update.Name; signed || t.config.Verifier.Signed(t.config.Network, o.update.Record) {
		t.catchUp.lastNews = now
		t.install(now, t.find(name.Address), &name, o.update.Record)
		return
	}
	t.stats.Rejected++
	o.link.novelty.spend(now, noveltyRate, forgeryCost)
	o.link.renewal.spend(now, renewalRate, forgeryCost)
	t.closeOffer(now, o)
}

// turnAway closes an offer of a new block or door if there is no room for it.
func (t *Table) turnAway(now time.Duration, o *offer) bool {
	name := &o.update.Name
	if !t.full(name.Door) || t.find(name.Address) != noSlot {
		return false
	}
	t.stats.Refused++
	t.closeOffer(now, o)
	return true
}

// fetchMore pulls the records that l offers, unless another friend is sending them.
func (t *Table) fetchMore(now time.Duration, l *link) {
	for o := first(&l.deferred); o != nil && now >= o.since+pullTimeout; o = first(&l.deferred) {
		o.moveTo(t.waitingList(now, o))
	}
	lists := [...]*list.List{&l.renewing, &l.novel}
	if l.novel.Len() <= fewNovelties {
		slices.Reverse(lists[:])
	}
	for _, from := range lists {
		for o := first(from); o != nil && l.fetching < maxPulls; o = first(from) {
			if t.turnAway(now, o) {
				continue
			}
			if t.comingElsewhere(now, o) {
				o.since = now
				o.moveTo(&l.deferred)
				continue
			}
			if !t.allow(now, l, from) {
				t.intakeAt = min(t.intakeAt, t.onTick(now))
				break
			}
			o.startFetching(now)
			o.moveTo(nil)
			l.pulls.add(slot(o.update.ID))
		}
	}
	if o := first(&l.deferred); o != nil {
		t.intakeAt = min(t.intakeAt, o.since+pullTimeout)
	}
}

// comingElsewhere reports whether another friend is sending o's record. A slow
// one gets more time while its records keep coming, but not without end: it
// may be withholding this one.
func (t *Table) comingElsewhere(now time.Duration, o *offer) bool {
	for other := t.offers[o.update.Name.Address]; other != nil && o.deferrals < maxDeferrals; other = other.sibling {
		if other.fetching && other.link.up && other.update.Name == o.update.Name &&
			(other.update.Record != nil || now < max(other.since, other.link.lastRecord)+pullTimeout) {
			o.deferrals++
			return true
		}
	}
	return false
}
