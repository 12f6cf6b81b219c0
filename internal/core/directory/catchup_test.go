package directory

import (
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/route"
	"lanternwick.org/wick/internal/harness/long"
)

// staleAndInformed returns two routers that have caught up in their own islands.
func staleAndInformed(m *mesh) (stale, informed *router, rekey *claim.Record) {
	rekey = record(7, 2, 1, 0)
	stale, informed = m.add(filled(500)), m.add(filled(500))
	for _, r := range []*router{stale, informed} {
		m.join(r, m.add(filled(500)), step)
	}
	informed.Offer(rekey)
	m.run(3 * time.Second)
	return stale, informed, rekey
}

// knowsBeforeItAnswers runs until r has caught up, and fails if it then lacks want.
func (m *mesh) knowsBeforeItAnswers(r *router, want *claim.Record) time.Duration {
	m.Helper()
	took := m.within(time.Minute, "it catches up", r.CaughtUp)
	if !r.holds(want) {
		m.Errorf("it caught up after %v with the old claim", took)
	}
	return took
}

func TestAFarFriendThatComesUpLateIsHeardFirst(t *testing.T) {
	m := newMesh(t, 1)
	stale, informed, rekey := staleAndInformed(m)
	r := m.add(filled(500))
	far := m.befriend(r, informed, 75*time.Millisecond)
	m.join(r, stale, step)
	if m.until(2200*time.Millisecond, r.CaughtUp); r.CaughtUp() {
		t.Fatal("it did not wait for the far friend")
	}
	m.connect(far)
	if took := m.knowsBeforeItAnswers(r, rekey); took > time.Second {
		t.Error("it took", took)
	}
}

func TestAFriendWhoseHandshakeIsUnderWayIsWaitedFor(t *testing.T) {
	for _, finishes := range []bool{true, false} {
		m := newMesh(t, 1)
		stale, informed, rekey := staleAndInformed(m)
		r := m.add(filled(500))
		r.config.Heard = func(route.Friend) time.Duration { return m.now.Truncate(2 * time.Second) }
		far := m.befriend(r, informed, 600*time.Millisecond)
		m.join(r, stale, step)
		if m.until(8*time.Second, r.CaughtUp); r.CaughtUp() {
			t.Fatal("it did not wait")
		}
		if finishes {
			m.connect(far)
			m.knowsBeforeItAnswers(r, rekey)
		} else {
			m.within(silentWait-7*time.Second, "it gives up", r.CaughtUp)
		}
	}
}

func TestASilentFriendIsWaitedFor(t *testing.T) {
	for _, then := range []string{"it comes", "it runs another release", "nothing"} {
		m := newMesh(t, 1)
		stale, informed, rekey := staleAndInformed(m)
		r := m.add(filled(500))
		far := m.befriend(r, informed, step)
		m.join(r, stale, step)
		if m.until(15*time.Second, r.CaughtUp); r.CaughtUp() {
			t.Fatal("it did not wait")
		}
		switch then {
		case "it comes":
			m.connect(far)
			m.knowsBeforeItAnswers(r, rekey)
		case "it runs another release":
			r.config.Incompatible = func(route.Friend) bool { return true }
			m.within(2*pulse, "it goes on", r.CaughtUp)
		default:
			m.within(silentWait-14*time.Second, "it gives up", r.CaughtUp)
		}
	}
}

func TestAFriendThatIsOffIsWaitedForAnewOnlyAfterALongAbsence(t *testing.T) {
	for away, wait := range map[time.Duration]time.Duration{5 * time.Second: expectedWait, time.Minute: silentWait} {
		m := newMesh(t, 1)
		stale, informed, _ := staleAndInformed(m)
		r := m.add(filled(500))
		m.befriend(r, informed, step)
		near := m.join(r, stale, step)
		m.run(time.Minute)
		m.cut(near)
		m.run(away)
		m.connect(near)
		if took := m.within(time.Minute, "it catches up", r.CaughtUp); (took - wait).Abs() > pulse {
			t.Errorf("after %v away it waited %v", away, took)
		}
	}
}

func TestAFriendThatComesLateDoesNotAddItsOwnWaitToOurs(t *testing.T) {
	m := newMesh(t, 1)
	stale, informed, rekey := staleAndInformed(m)
	r, late := m.add(filled(500)), m.add(filled(500))
	m.befriend(late, m.add(filled(500)), step)
	ours, its := m.befriend(r, late, step), m.befriend(late, informed, step)
	m.join(r, stale, step)
	m.run(silentWait - time.Second)
	m.connect(ours)
	if m.until(3*time.Second, r.CaughtUp); r.CaughtUp() {
		t.Fatal("the friend had no time for its own friends")
	}
	m.connect(its)
	if took := m.knowsBeforeItAnswers(r, rekey); took > 4*time.Second {
		t.Errorf("it took %v more", took)
	}
}

func TestFriendsThatAreCatchingUpThemselvesAreWaitedFor(t *testing.T) {
	m := newMesh(t, 1)
	stale, last, rekey := staleAndInformed(m)
	for range 10 {
		next := m.add(filled(500))
		m.join(last, next, 75*time.Millisecond)
		last = next
	}
	m.join(last, stale, step)
	m.knowsBeforeItAnswers(last, rekey)
}

func TestRegainedTunnelsAndPausesCallForCatchingUpAgain(t *testing.T) {
	for _, how := range []string{"cut", "pause"} {
		m := newMesh(t, 1)
		stale, informed, _ := staleAndInformed(m)
		r := m.add(filled(500))
		near, far := m.join(r, stale, step), m.join(r, informed, 75*time.Millisecond)
		m.settle()
		if r.paused = how == "pause"; how == "cut" {
			m.cut(near)
			m.cut(far)
		}
		rekey := record(7, 3, 1, 0)
		informed.Offer(rekey)
		m.run(5 * time.Second)
		r.paused = false
		r.loop.Advance(m.now)
		m.connect(near)
		if how == "cut" {
			m.run(time.Second)
		}
		if r.CaughtUp() {
			t.Error("it answers straight after a", how)
		}
		m.connect(far)
		m.knowsBeforeItAnswers(r, rekey)
	}
}

func TestAWholeMeshThatStartsAtOnceLearnsWhatOneDiskHolds(t *testing.T) {
	m := newMesh(t, 1)
	rekey, warm := record(7, 2, 1, 0), filled(25_000)
	for i := range 60 {
		r := m.add(warm.Clone())
		for range min(i, 2) {
			m.join(r, m.routers[m.rand.IntN(i)], 40*time.Millisecond)
		}
	}
	last := m.routers[59]
	last.store.Preload(network, rekey)
	m.kill(last)
	m.start(last)
	for _, e := range last.ends {
		m.connect(e.link)
	}
	m.watch = func() {
		for _, r := range m.routers {
			if r.CaughtUp() && !r.holds(rekey) {
				t.Fatal("one caught up with the old claim")
			}
		}
	}
	took, sent := m.settle(), uint64(0)
	for _, r := range m.routers {
		sent += r.Stats().SentBytes
	}
	t.Logf("%v, and %d bytes each way on a link", took, sent/uint64(2*len(m.links)))
	if took > 5*time.Second || sent > uint64(2*len(m.links))*5000 {
		t.Error("that is too much")
	}
}

func TestAFriendThatNeverFinishesDelaysUsOnlySoLong(t *testing.T) {
	for name, c := range map[string]struct {
		hear  func(m *mesh, e *end, message *Message)
		limit time.Duration
	}{
		"silent": {func(*mesh, *end, *Message) {}, friendPatience},
		"endless digests": {func(m *mesh, e *end, message *Message) {
			if message.Kind == KindExpand {
				for i := 0; i < fanOut && message.Range.Digits < maxDigits; i++ {
					m.say(e, Message{Kind: KindDigest, Digest: claim.Hash{1}})
				}
				m.say(e, Message{Kind: KindEnd})
			}
		}, friendPatience},
		"flapping": {func(m *mesh, e *end, _ *Message) {
			m.cut(e.link)
			e.link.begun = false
			m.connect(e.link)
		}, friendPatience},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMesh(t, 1)
			_, informed, rekey := staleAndInformed(m)
			r := m.add(filled(500))
			m.join(r, informed, step)
			e := m.played(r)
			e.hear = func(message *Message) { c.hear(m, e, message) }
			if took := m.knowsBeforeItAnswers(r, rekey); took > c.limit+time.Second {
				t.Error("it took", took)
			}
			if todo := len(r.friends[1].walk.todo); todo > expandWindow*fanOut*maxDigits {
				t.Error("the walk holds", todo)
			}
		})
	}
}

func TestNobodyCatchesUpWithoutAFriendThatFinishes(t *testing.T) {
	m := newMesh(t, 1)
	r := m.add(filled(10))
	m.run(time.Minute)
	m.played(r).hear = nil
	if m.until(3*time.Minute, r.CaughtUp); r.CaughtUp() {
		t.Error("it caught up with nobody")
	}
}

func TestAnEmptyDiskFetchesEachRecordAboutOnce(t *testing.T) {
	long.Test(t)
	m := newMesh(t, 1)
	friends := m.line(5, filled(25_000))
	r := m.add(NewMemoryStore())
	for i, friend := range friends {
		m.join(r, friend, time.Duration(10+10*i)*time.Millisecond)
	}
	took := m.within(time.Minute, "it catches up", r.CaughtUp)
	blocks := r.Len()
	m.settle()
	m.run(5 * time.Second)
	s := r.Stats()
	t.Logf("%v, %d records, %d kB in, %d kB out", took, s.Records, s.ReceivedBytes/1000, s.SentBytes/1000)
	if blocks != 25_000 || s.Records > 25_500 || s.ReceivedBytes > 13e6 || s.SentBytes > 3e6 {
		t.Errorf("%d blocks: %+v", blocks, s)
	}
}

func TestARestartCostsTheDifferencesAndIdlingNothing(t *testing.T) {
	long.Test(t)
	for _, changes := range []int{0, 1, 100} {
		m := newMesh(t, 1)
		line := m.line(3, filled(25_000))
		r := line[2]
		m.kill(r)
		for i := range changes {
			line[0].Offer(record(i, 2, 1, 0))
		}
		m.run(time.Second)
		m.start(r)
		m.connect(r.ends[0].link)
		took := m.settle()
		m.run(2 * time.Second)
		s := r.Stats()
		t.Logf("%d changes: %v, %d bytes in, %d out", changes, took, s.ReceivedBytes, s.SentBytes)
		if s.ReceivedBytes+s.SentBytes > uint64(1500+6000*changes) || r.replaced != changes {
			t.Errorf("%d replaced: %+v", r.replaced, s)
		}
		if m.run(time.Minute); r.Stats() != s {
			t.Errorf("idle: %+v", r.Stats())
		}
	}
}

// BenchmarkAllBlocksAreClaimedAtOnce has 25,000 records enter a mesh of 100 empty routers within 5 s.
func BenchmarkAllBlocksAreClaimedAtOnce(b *testing.B) {
	const routers, blocks = 100, 25_000
	for b.Loop() {
		m := newMesh(b, 1)
		for i := range routers {
			r := m.add(NewMemoryStore())
			for range min(i, 2+i%2) {
				m.join(r, m.routers[m.rand.IntN(i)], time.Duration(5+m.rand.IntN(40))*time.Millisecond)
			}
		}
		m.settle()
		began := m.now
		for i := range blocks {
			if m.routers[m.rand.IntN(routers)].Offer(record(i, 1, 1, 0)); i%25 == 0 {
				m.run(step)
			}
		}
		m.settle()
		var records, received uint64
		for _, r := range m.routers {
			records, received = records+r.Stats().Records, received+r.Stats().ReceivedBytes
		}
		b.ReportMetric((m.now - began).Seconds(), "s")
		b.ReportMetric(float64(m.routers[0].Len()), "blocks")
		b.ReportMetric(float64(records)/routers, "records/router")
		b.ReportMetric(float64(received)/routers/1e6, "MB/router")
	}
}

func TestAStaleRouterSendsLittleButItsOwnNewsAtOnce(t *testing.T) {
	const blocks = 5000
	m, current, stale := newMesh(t, 1), filled(blocks), filled(blocks)
	for i := range blocks / 2 {
		current.Preload(network, record(i, 1, 2, 0))
	}
	rekey, fresh, beacon := record(1, 2, 1, 0), record(blocks, 1, 1, 0), record(2, 1, 3, 0)
	stale.Preload(network, rekey, fresh, beacon)
	friends, r := m.line(4, current), m.add(stale)
	m.befriend(r, nil, step) // it waits for this one in vain
	for _, friend := range friends {
		m.join(r, friend, 4*step)
	}
	m.within(expectedWait/2, "its claims spread", func() bool { return friends[0].holds(rekey) && friends[0].holds(fresh) })
	if r.CaughtUp() {
		t.Error("it has caught up already")
	}
	if m.settle(); !friends[0].holds(beacon) {
		t.Error("its beacon is lost")
	}
	if s := r.Stats(); s.SentBytes > s.ReceivedBytes/10 {
		t.Errorf("it received %d bytes, and sent %d", s.ReceivedBytes, s.SentBytes)
	}
}

// The friend waits for one of its own that is off, and gets more news at once than it passes on.
func TestNewsComesFromAFriendThatIsCatchingUp(t *testing.T) {
	for name, version := range map[string]uint64{"new blocks": 1, "new claims": 2} {
		m := newMesh(t, 1)
		stale, informed, _ := staleAndInformed(m)
		var news []*claim.Record
		for i := range 300 {
			news = append(news, record(int(2-version)*1000+100+i, version, 1, 0))
			informed.Offer(news[i])
			m.run(step)
		}
		bridge := m.add(filled(500))
		m.befriend(bridge, nil, step)
		m.join(bridge, stale, step)
		m.run(time.Second)
		m.join(bridge, informed, step)
		if m.run(3 * time.Second); bridge.CaughtUp() || slices.ContainsFunc(news, func(r *claim.Record) bool { return !stale.holds(r) }) {
			t.Errorf("%s: the router behind the friend lacks some", name)
		}
	}
}

func TestARouterThatRejoinsDoesNotWaitForAFriendsAbsentFriend(t *testing.T) {
	m := newMesh(t, 1)
	r, _, _ := staleAndInformed(m)
	woken := m.add(filled(500))
	m.befriend(woken, nil, step)
	m.join(r, woken, step)
	r.Rejoin()
	m.flush(r)
	m.within(3*time.Second, "it catches up", r.CaughtUp)
}
