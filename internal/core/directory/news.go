package directory

import (
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/sched"
)

// item is a block that a friend is to hear of.
type item struct {
	block   claim.Address
	missed  bool          // it stands for news that was left out, and has no block
	holders uint64        // a bit for each friend that has offered the record to us
	record  *claim.Record // to be sent whole, unless it is replaced first
}

// news is one queue for all friends, each of which has its own position in it.
// Positions count from the start of the process.
type news struct {
	queue    []item
	first    int   // position of queue[0]
	released int   // the end of the queue at the last tick
	level    uint8 // our level at the last tick

	phase, tickAt time.Duration // tickAt is zero while there is nothing to release
	pushes        [acknowledgement + 1]sched.Budget
	leftOut       bool
	resyncs       sched.Budget
}

func (n *news) end() int { return n.first + len(n.queue) }

// tell queues news for the next tick. A trickle of claims goes out as whole records, which saves
// each hop a round trip. Nobody waits for a later beacon, and friends already have nearly all of
// what we get while catching up, so those go out as names, and a flood of the last is left out.
func (d *Directory) tell(news item, kind change) {
	n := &d.news
	trickle, done := d.take(&n.pushes[kind], pushRate), d.catchUp.done()
	if !trickle && !done {
		n.leftOut = true
		return
	}
	if !trickle || !done || kind == newBeacon {
		news.record = nil
	}
	n.queue = append(n.queue, news)
}

// release lets out, once in a tick, the news and the level that follows it.
func (d *Directory) release() {
	n, now, level := &d.news, d.loop.Now(), d.toldLevel()
	n.level = min(n.level, level)
	if n.tickAt == 0 && (n.released < n.end() || n.leftOut || n.level != level) {
		n.tickAt = now + tickPeriod - (now+n.phase)%tickPeriod
	}
	if n.tickAt != 0 && d.due(n.tickAt) {
		if n.leftOut && (n.level != level || d.take(&n.resyncs, resyncRate)) {
			n.queue, n.leftOut = append(n.queue, item{missed: true}), false
		}
		n.released, n.level, n.tickAt = n.end(), level, 0
		if n.leftOut {
			d.due(now + resyncRate.gap)
		}
	}

	needed := n.released
	for f := range d.each {
		if f.up {
			needed = min(needed, f.nextNews)
		}
	}
	for needed = max(needed, n.released-maxNews); n.first < needed; n.first++ {
		pop(&n.queue)
	}
}

// levelDue reports whether f is to be told our level. A higher one vouches for
// all earlier news, so it waits for that.
func (d *Directory) levelDue(f *friend) bool {
	return d.news.level < f.levelSent || d.news.level > f.levelSent && f.nextNews >= d.news.released
}

func (d *Directory) sendNews(f *friend) {
	n := &d.news
	if f.nextNews < n.first {
		f.nextNews = n.first
		f.send(Message{Kind: KindMissed})
		return
	}
	news := n.queue[f.nextNews-n.first]
	f.nextNews++
	switch {
	case news.missed:
		f.send(Message{Kind: KindLevel, Level: f.levelSent, Blocks: int32(d.Len())})
		f.send(Message{Kind: KindMissed})
	case news.holders&f.bit() != 0:
	case news.record != nil && d.current(news.record):
		d.sendRecord(f, KindPush, news.block, news.record)
	default:
		e, _ := d.index.find(news.block)
		f.send(Message{Kind: KindNews, Name: e.name})
	}
}

func (f *friend) bit() uint64 { return 1 << uint(f.id) }

// hearNews takes in a name that we did not ask for, and perhaps its record.
func (d *Directory) hearNews(f *friend, name Name, r *claim.Record) {
	// A friend that spreads a beaten claim may have had to turn the better one
	// away while it did not know the block. Now that it does, it will take it.
	switch e, known := d.index.find(name.Block()); {
	case known && name.compareClaim(&e.name) < 0:
		f.correct(e.name)
	case known && name.compare(&e.name) == 0:
		d.news.spare(f, name.Block())
	}
	if len(f.arrived) >= 2*pullWindow {
		r = nil
	}
	if f.open >= maxOffers && d.wanted(&name) {
		f.walk.missed = true
		return
	}
	d.hear(f, name, r)
}

// spare keeps back the record of a block from f, which has told of it while it waited for the tick.
func (n *news) spare(f *friend, block claim.Address) {
	unsent := n.queue[max(f.nextNews, n.first, n.end()-pushRate.burst)-n.first:]
	for i := range unsent {
		if news := &unsent[i]; news.block == block && news.record != nil {
			news.holders |= f.bit()
		}
	}
}

// correct names a record to f, and reports whether there was room for that beside a window of Pulls.
func (f *friend) correct(better Name) bool {
	if len(f.out) >= pullWindow*NameSize {
		return false
	}
	f.send(Message{Kind: KindNews, Name: better})
	return true
}
