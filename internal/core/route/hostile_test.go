package route

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

// withLiar returns a line of honest routers. The first has one more friend,
// which says nothing but what the test injects.
func withLiar(t testing.TB, honest int, verifier Verifier) (m *mesh, liar *end) {
	m = newMesh(t, 1, honest+1)
	m.verifier = verifier
	for i := 1; i < honest; i++ {
		m.join(i-1, i, 20*ms)
	}
	liar = m.join(honest, 0, 20*ms).ends[0]
	m.start()
	liar.silence()
	return m, liar
}

func TestLiesWinNothing(t *testing.T) {
	genuine := signedOrigin(1, 2, 2)
	edited := func(o claim.Origin, distance int, edit func(*Message)) []Message {
		m := advertisement(1, o, distance)
		edit(&m)
		return []Message{m}
	}
	stranger := claim.ServingKey{9}
	strangersBeacon := stranger.Beacon(&genuine.Claim, 3, [claim.SaltSize]byte{}, claim.Plan{})
	for name, lies := range map[string][]Message{
		"an old claim":           {advertisement(1, signedOrigin(1, 1, 9), 0)},
		"an old beacon":          {advertisement(1, signedOrigin(1, 2, 1), 0)},
		"a raised version":       edited(genuine, 0, func(m *Message) { m.Record.Claim[40]++ }),
		"a raised sequence":      edited(genuine, 0, func(m *Message) { m.Record.Beacon[3]++ }),
		"another claim's beacon": edited(genuine, 0, func(m *Message) { m.Record.Beacon = signedOrigin(1, 1, 9).Beacon }),
		"a stranger's beacon":    {advertisement(1, stranger.Origin(&genuine.Claim, &strangersBeacon), 0)},
		"a name without a record": edited(genuine, 0, func(m *Message) {
			m.Record = nil
			m.Name.Edition.Version++
		}),
		"less than it heard":     edited(genuine, 20, func(m *Message) { m.Metric -= 19 }),
		"far less than it heard": edited(genuine, 900, func(m *Message) { m.Metric -= 899 }),
		"no token":               edited(genuine, 1, func(m *Message) { m.HasToken = false }),
		"a lower metric later":   {advertisement(1, genuine, 50), {ID: 1, Routed: true, Metric: uint16(genuine.Metric)}},
		"a bad token, then none": append(edited(genuine, 1, func(m *Message) { m.Token[0]++ }),
			Message{ID: 1, Routed: true, Metric: uint16(genuine.Metric + 2)}),
	} {
		t.Run(name, func(t *testing.T) {
			m, liar := withLiar(t, 3, Signatures{})
			a := m.routers[2].mustOriginate(genuine)
			m.run(time.Second)
			victim := m.routers[0]
			m.afterStep = func() {
				if route := victim.route(a); len(route.Hops) != 1 || victim.reaches(a) != m.routers[2] {
					t.Fatalf("the route is %+v", route)
				}
			}
			for _, lie := range lies {
				if err := liar.inject(lie); err != nil {
					t.Fatal(err)
				}
				m.afterStep()
			}
			m.run(10 * time.Second)
			if c, _ := victim.table.Claim(a); c != genuine.Claim {
				t.Error("the claim has changed")
			}
		})
	}
}

// The control for TestLiesWinNothing.
func TestTheTruthFromTheSameFriendWins(t *testing.T) {
	m, liar := withLiar(t, 3, Signatures{})
	o := signedOrigin(1, 2, 2)
	a := m.routers[2].mustOriginate(o)
	m.run(time.Second)
	if err := liar.inject(advertisement(1, o, 1)); err != nil {
		t.Fatal(err)
	}
	if hops := m.routers[0].route(a).Hops; hops[0].Friend != liar.peer.friend {
		t.Errorf("the next hops are %v", hops)
	}
}

func TestAWithheldRecordComesFromAnotherFriend(t *testing.T) {
	m, liar := withLiar(t, 2, fakeVerifier{})
	promise := advertisement(1, fakeBlock(1), 0)
	promise.Record = nil
	if err := liar.inject(promise); err != nil {
		t.Fatal(err)
	}
	m.routers[1].ends[0].rewrite(func(m *Message) bool {
		m.Record = when(m.Saved && m.Named && promise.Saved, m.Record) // only the answer to a pull keeps it
		promise.Saved = true
		return true
	})
	a := m.routers[1].mustOriginate(fakeBlock(1))
	m.until(pullTimeout+200*ms, "the route", func() bool { return m.routers[0].reaches(a) == m.routers[1] })
}

// flood has the liar's own table spread as many origins as its friend takes.
func flood(liar *end, perTick int, next func(n int) claim.Origin) {
	liar.tamper = nil
	m, n := liar.router.mesh, 0
	var more func()
	more = func() {
		for range perTick {
			_ = liar.router.table.Originate(m.now, next(n)) // its own table fills up too
			n++
		}
		liar.router.flush()
		m.after(100*ms, more)
	}
	more()
}

func TestFloodsAreSlowedAndStarveNoEstablishedBlock(t *testing.T) {
	const seconds = 20
	for name, next := range map[string]func(n int) claim.Origin{
		"blocks":  func(n int) claim.Origin { return fakeBlock(10 + n) },
		"doors":   fakeDoor,
		"beacons": func(n int) claim.Origin { return fakeOrigin(10+n%5000, 1, uint32(n), 0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, liar := withLiar(t, 3, fakeVerifier{})
			near, far := m.routers[0], m.routers[2]
			a := near.mustOriginate(fakeBlock(1))
			m.run(2 * time.Minute)
			// As after hours of flooding, when honest links have no burst left either.
			for _, r := range m.routers {
				for _, l := range r.table.links {
					l.novelty.spend(m.now, noveltyRate, noveltyRate.burst)
				}
			}
			flood(liar, 100, next)
			m.run(seconds * time.Second)
			if got, allowed := near.table.Stats().Verified, uint64(seconds*time.Second/noveltyRate.every); got > allowed+1 || got < allowed/2 {
				t.Errorf("%d records were verified, with an allowance of %d", got, allowed)
			}
			if open := len(near.table.link(liar.peer.friend).offers); open > nameWindow {
				t.Errorf("%d offers are open", open)
			}

			// An established block's beacon gets through even on the flooded link.
			renewal := fakeOrigin(1, 1, 2, 0)
			liar.router.mustOriginate(renewal)
			m.until(300*ms, "the new beacon", func() bool { return far.route(a).Rank.Edition == nameOf(renewal).Edition })
			fresh := far.mustOriginate(fakeBlock(2))
			m.until(300*ms, "a new block from another friend", func() bool { return near.reaches(fresh) == far })
		})
	}
}

func TestAFullTableRefusesOnlyNewBlocks(t *testing.T) {
	t.Parallel()
	m, liar := withLiar(t, 2, fakeVerifier{})
	full, owner := m.routers[0], m.routers[1]
	a := owner.mustOriginate(fakeBlock(0))
	m.run(time.Second)
	m.setCut(m.wires[0], true)
	m.run(2 * time.Second)
	full.ends[1].silence()
	for block := 1; block < MaxBlocks; block++ {
		o := fakeBlock(block)
		name := nameOf(o)
		full.table.install(m.now, noSlot, &name, recordOf(o))
	}
	full.ends[0].rewrite(func(m *Message) bool { return m.Kind != Update || m.Name.Address == a || !m.Named })
	m.setCut(m.wires[0], false)

	if err := full.originate(fakeBlock(MaxBlocks)); err != ErrFull { //nolint:errorlint // it must be this very error
		t.Errorf("Originate: %v", err)
	}
	if err := liar.inject(advertisement(1, fakeBlock(MaxBlocks), 0)); err != nil {
		t.Fatal(err)
	}
	owner.mustOriginate(fakeOrigin(0, 2, 1, 0))
	door := owner.mustOriginate(fakeDoor(1))
	m.run(time.Second)
	stats := full.table.Stats()
	if stats.Claims != MaxBlocks || stats.Refused != 1 || full.reaches(a) != owner || full.reaches(door) != owner {
		t.Errorf("%+v; the old block has %+v, the door %+v", stats, full.route(a), full.route(door))
	}
}

func TestAFriendThatIgnoresTheWindowIsBounded(t *testing.T) {
	m, liar := withLiar(t, 2, fakeVerifier{})
	errors := 0
	for block := range 3 * renewalWindow {
		name := advertisement(block, fakeBlock(block), 0)
		name.Record = nil
		errors += when(liar.inject(name) != nil, 1)
	}
	if open := len(m.routers[0].table.offers); errors == 0 || open > renewalWindow+maxPulls {
		t.Errorf("%d offers are open, after %d errors", open, errors)
	}
	a := m.routers[1].mustOriginate(fakeBlock(1 << 20))
	m.until(100*ms, "an honest block", func() bool { return m.routers[0].reaches(a) != nil })
}

func TestAFriendThatNeverReadsCostsOneBitPerBlock(t *testing.T) {
	m, liar := withLiar(t, 2, fakeVerifier{})
	liar.peer.busyUntil = Never
	for sequence := range uint32(50) {
		for block := range 100 {
			m.routers[1].mustOriginate(fakeOrigin(block, 1, sequence, 0))
		}
		m.run(200 * ms)
	}
	liar.peer.busyUntil = 0
	sent := 0
	liar.peer.listen(func(m Message) { sent += when(m.Kind == Update, 1) })
	m.routers[0].flush()
	m.run(time.Second)
	if sent < 100 || sent > 200 { // a name, and perhaps the record
		t.Errorf("%d updates were kept for 100 blocks", sent)
	}
}

// countingVerifier counts the checks of tokens against beacons.
type countingVerifier struct {
	Signatures
	proofs *int
}

func (v countingVerifier) Proves(b *claim.Beacon, token claim.Token, metric int) bool {
	*v.proofs++
	return v.Signatures.Proves(b, token, metric)
}

func TestHashingForOneFriendIsBoundedAndRecovers(t *testing.T) {
	var proofs int
	m, liar := withLiar(t, 1, countingVerifier{proofs: &proofs})
	o := signedOrigin(1, 1, 1)
	a := liar.router.mustOriginate(o)
	liar.tamper = nil
	m.run(time.Second)
	victim := m.routers[0]
	victim.table.link(0).checking.spend(m.now, hashRate, hashRate.burst-10_000)
	proofs = 0
	for range 1000 {
		bad := Message{ID: uint32(liar.router.table.find(a)), Routed: true, Metric: 0, HasToken: true}
		high := Message{ID: bad.ID, Routed: true, Metric: 2000, HasToken: true}
		if err := liar.inject(bad, high); err != nil {
			t.Fatal(err)
		}
	}
	if proofs == 0 || proofs > 20 || victim.reaches(a) != nil {
		t.Errorf("%d tokens were checked; the route is %+v", proofs, victim.route(a))
	}
	m.until(sweepPeriod+time.Second, "the route", func() bool { return victim.reaches(a) != nil })
}

func TestHashingForOurOwnTokensIsBoundedAndRecovers(t *testing.T) {
	m, liar := withLiar(t, 2, fakeVerifier{})
	near, far := m.routers[0], m.routers[1]
	near.table.link(0).proving.spend(m.now, hashRate, hashRate.burst+250_000)
	// A low token and then a high metric leave us thousands of hashes for each friend.
	costly, cheap := fakeBlock(1), fakeBlock(2)
	if err := liar.inject(advertisement(1, costly, 0), Message{ID: 1, Routed: true, Metric: 4000}, advertisement(2, cheap, 0)); err != nil {
		t.Fatal(err)
	}
	hasRoute := func(o claim.Origin) bool { return len(far.route(addressOf(o)).Hops) > 0 }
	m.run(500 * ms)
	if hasRoute(costly) || !hasRoute(cheap) {
		t.Errorf("without allowance, costly: %v, cheap: %v", hasRoute(costly), hasRoute(cheap))
	}
	m.until(sweepPeriod+time.Second, "the costly route", func() bool { return hasRoute(costly) })
}

func TestARecordThatTheDiskLosesComesBack(t *testing.T) {
	m := line(t, 2)
	o := fakeBlock(1)
	a := m.routers[0].mustOriginate(o)
	m.run(time.Second)
	r := m.routers[1]
	clear(r.archive.durable)
	if _, ok := r.table.Claim(a); ok {
		t.Fatal("the claim was not lost")
	}
	r.flush()
	m.run(sweepPeriod + time.Second)
	if c, _ := r.table.Claim(a); c != o.Claim || r.archive.Len() != 1 {
		t.Error("the claim has not come back")
	}
}

func TestABlockCannotBePassedOffAsADoor(t *testing.T) {
	m, liar := withLiar(t, 1, fakeVerifier{})
	truth := advertisement(1, fakeBlock(1), 0)
	lie := truth
	lie.Record, lie.Name.Door = nil, true
	if err := liar.inject(lie, truth); err != nil {
		t.Fatal(err)
	}
	m.run(time.Second)
	if stats := m.routers[0].table.Stats(); stats.Doors != 0 || stats.Claims != 1 || m.routers[0].archive.Len() != 1 {
		t.Errorf("%+v", stats)
	}
}

// endure has a friend send these batches. Once it is gone, the honest routers
// must be sound. The fake verifier lets it sign better editions, which end routes.
func endure(t *testing.T, batches [][]byte) {
	m, liar := withLiar(t, 2, fakeVerifier{})
	victim := m.routers[0]
	a := m.routers[1].mustOriginate(fakeBlock(1))
	for _, batch := range batches {
		m.run([]time.Duration{0, 0, 0, ms, 30 * ms, time.Second, sweepPeriod}[len(batch)%7])
		_ = victim.table.Receive(m.now, liar.peer.friend, batch) // errors are expected
		if len(batch)%3 > 0 {
			victim.flush()
		}
	}
	l := victim.table.link(liar.peer.friend)
	liar.router.kill()
	m.run(2 * time.Second)
	victim.table.Remove(m.now, l.friend)
	victim.flush()
	m.run(5 * sweepPeriod)
	for _, r := range m.routers[:2] {
		for _, block := range append(r.table.Blocks(), a) {
			if err := r.checkAtRest(block, false); err != nil {
				t.Fatal(err)
			}
		}
		if len(r.table.offers)+len(r.table.doors) > 0 || l.fetching != 0 || l.openBeforeListing != 0 || r.table.Deadline() != Never {
			t.Fatalf("router %d is left with %d offers, %d doors, %d pulls and a deadline at %v",
				r.id, len(r.table.offers), len(r.table.doors), l.fetching, r.table.Deadline())
		}
	}
}

// Fuzzers seldom hit on well-formed messages about the same few blocks.
func TestWellFormedNonsense(t *testing.T) {
	for seed := range uint64(*seeds) {
		random := rand.New(chacha(seed))
		coin := func() bool { return random.IntN(2) == 0 }
		var batches [][]byte
		for range 100 {
			var messages []Message
			for range 1 + random.IntN(4) {
				o := fakeOrigin(random.IntN(3), uint64(random.IntN(3)), uint32(random.IntN(3)), 0)
				if random.IntN(3) == 0 {
					o.Claim[0] = 2 // a door
				}
				if random.IntN(8) == 0 {
					o.Claim[claim.ClaimSize-1] = forgeryMark
				}
				m := advertisement(random.IntN(4), o, random.IntN(2)*random.IntN(300))
				m.Record, m.Named, m.Name.Door = when(random.IntN(3) == 0, m.Record), coin(), m.Name.Door != (random.IntN(8) == 0)
				m.Routed, m.HasToken, m.Repairing, m.Saved = random.IntN(4) > 0, random.IntN(4) > 0, coin(), coin()
				m.Ask, m.Answer, m.Waiting, m.AskRound, m.AnswerRound = coin(), coin(), coin(), uint8(random.IntN(3)), uint8(random.IntN(3))
				if random.IntN(4) == 0 {
					m = Message{Kind: Pull + Kind(random.IntN(5)), ID: uint32(random.IntN(pageSize + 9)), Number: uint32(random.IntN(3))}
				}
				messages = append(messages, m)
			}
			batches = append(batches, encode(messages...))
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) { endure(t, batches) })
	}
}
