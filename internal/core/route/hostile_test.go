package route

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

// withLiar returns a line of honest routers. The first has one more friend,
// which says nothing but what the test injects.
func withLiar(t testing.TB, honest int, verifier claim.Verifier) (m *mesh, liar *end) {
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
	genuine := signedOrigin(1, 2)
	edited := func(o claim.Origin, distance int, edit func(*Message)) []Message {
		m := advertisement(1, o, distance)
		edit(&m)
		return []Message{m}
	}
	strangers := claim.ServingKey{9}.Originate(&genuine.Claim, 3)
	for name, lies := range map[string][]Message{
		"an old beacon":           {advertisement(1, signedOrigin(1, 1), 0)},
		"a raised version":        edited(genuine, 0, func(m *Message) { m.Record.Claim[40]++ }),
		"a raised sequence":       edited(genuine, 0, func(m *Message) { m.Record.Beacon[3]++ }),
		"another door's beacon":   edited(genuine, 0, func(m *Message) { m.Record.Beacon = signedOrigin(2, 9).Beacon }),
		"a stranger's beacon":     {advertisement(1, strangers, 0)},
		"a name without a record": {byName(advertisement(1, signedOrigin(1, 3), 0))},
		"less than it heard":      edited(genuine, 20, func(m *Message) { m.Metric -= 19 }),
		"far less than it heard":  edited(genuine, 900, func(m *Message) { m.Metric -= 899 }),
		"no token":                edited(genuine, 1, func(m *Message) { m.HasToken = false }),
		"a lower metric later":    {advertisement(1, genuine, 50), {ID: 1, Routed: true, Metric: uint16(genuine.Metric)}},
		"a bad token, then none": append(edited(genuine, 1, func(m *Message) { m.Token[0]++ }),
			Message{ID: 1, Routed: true, Metric: uint16(genuine.Metric + 2)}),
	} {
		t.Run(name, func(t *testing.T) {
			m, liar := withLiar(t, 3, claim.Signatures{})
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
	m, liar := withLiar(t, 3, claim.Signatures{})
	o := signedOrigin(1, 2)
	a := m.routers[2].mustOriginate(o)
	m.run(time.Second)
	if err := liar.inject(advertisement(1, o, 1)); err != nil {
		t.Fatal(err)
	}
	if hops := m.routers[0].route(a).Hops; hops[0].Friend != liar.peer.friend {
		t.Errorf("the next hops are %v", hops)
	}
}

func TestAFriendThatNeverReadsCostsOneBitPerDoor(t *testing.T) {
	m, liar := withLiar(t, 2, fakeVerifier{})
	liar.peer.busyUntil = Never
	for round := range 51 {
		for door := range 100 {
			if a := m.routers[1].mustOriginate(fakeDoor(door)); round%2 == 1 {
				m.routers[1].withdraw(a)
			}
		}
		m.run(200 * ms)
	}
	liar.peer.busyUntil = 0
	sent := 0
	liar.peer.listen(func(m Message) { sent += when(m.Kind == Update, 1) })
	m.routers[0].flush()
	m.run(time.Second)
	if sent != 100 {
		t.Errorf("%d updates were kept for 100 doors", sent)
	}
}

// countingVerifier counts the checks of tokens against beacons.
type countingVerifier struct {
	claim.Signatures
	proofs *int
}

func (v countingVerifier) Proves(b *claim.Beacon, token claim.Token, metric int) bool {
	*v.proofs++
	return v.Signatures.Proves(b, token, metric)
}

func TestHashingForOneFriendIsBoundedAndRecovers(t *testing.T) {
	var proofs int
	m, liar := withLiar(t, 1, countingVerifier{proofs: &proofs})
	o := signedOrigin(1, 1)
	a := liar.router.mustOriginate(o)
	liar.tamper = nil
	m.run(time.Second)
	victim := m.routers[0]
	victim.table.link(0).checking.Take(m.now, (hashBurst-10_000)*hashGap, 1)
	cell := victim.table.link(0).cells.at(victim.table.find(a))
	proofs, cell.proved = 0, 0 // or it would need no token
	for range 1000 {
		bad := Message{ID: uint32(liar.router.table.find(a)), Routed: true, Metric: 2000, HasToken: true}
		if err := liar.inject(bad); err != nil {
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
	near.table.link(0).proving.Take(m.now, (hashBurst+250_000)*hashGap, 1)
	// A low token and then a high metric leave us thousands of hashes for each friend.
	costly, cheap := fakeDoor(1), fakeDoor(2)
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

func TestForgeriesForOneFriendAreBounded(t *testing.T) {
	m, liar := withLiar(t, 2, fakeVerifier{})
	victim := m.routers[0]
	victim.table.config.Remembered = func(claim.Address) bool { return true }
	forged := fakeDoor(1)
	forged.Claim[claim.ClaimSize-1] = forgeryMark
	for range 2 * hashBurst / recordHashes {
		if err := liar.inject(advertisement(1, forged, 0)); err != nil {
			t.Fatal(err)
		}
	}
	if stats := victim.table.Stats(); stats.Verified > hashBurst/recordHashes || stats.Known > 0 {
		t.Errorf("%+v", stats)
	}
	m.awaitHonest(100*ms, m.routers[1].mustOriginate(fakeDoor(1)), liar)
}

func TestABlockCannotBePassedOffAsADoor(t *testing.T) {
	m, liar := withLiar(t, 1, fakeVerifier{})
	block := fakeDoor(1)
	block.Claim[0] = 1
	if err := liar.inject(advertisement(1, block, 0)); err != nil {
		t.Fatal(err)
	}
	if r := m.routers[0]; r.originate(block) == nil || r.table.Stats().Known != 0 {
		t.Errorf("%+v", r.table.Stats())
	}
}

func (m *mesh) awaitHonest(limit time.Duration, a claim.Address, liar *end) {
	m.Helper()
	m.until(limit, "every honest router reaches the door", func() bool {
		return !slices.ContainsFunc(m.routers, func(r *router) bool { return r != liar.router && r.reaches(a) == nil })
	})
}

// endure has a friend send these batches. Once it is gone, the honest routers
// must be sound. The fake verifier lets it sign better records, which end routes.
func endure(t *testing.T, batches [][]byte) {
	m, liar := withLiar(t, 2, fakeVerifier{})
	victim := m.routers[0]
	a := m.routers[1].mustOriginate(fakeDoor(1))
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
		for _, door := range append(slices.Collect(maps.Keys(r.table.index)), a) {
			if err := r.checkAtRest(door); err != nil {
				t.Fatal(err)
			}
		}
		if r.table.Deadline() != Never {
			t.Fatalf("router %d is left with a deadline at %v", r.id, r.table.Deadline())
		}
	}
}

// Fuzzers seldom hit on well-formed messages about the same few doors.
func TestWellFormedNonsense(t *testing.T) {
	long.Test(t)
	for seed := range uint64(*seeds) {
		random := rand.New(chacha(seed))
		coin := func() bool { return random.IntN(2) == 0 }
		var batches [][]byte
		for range 100 {
			var messages []Message
			for range 1 + random.IntN(4) {
				o := fakeOrigin(random.IntN(3), uint64(random.IntN(3)), uint32(random.IntN(3)), 0)
				if random.IntN(3) == 0 {
					o.Claim[0] = 1 // a block
				}
				if random.IntN(8) == 0 {
					o.Claim[claim.ClaimSize-1] = forgeryMark
				}
				m := advertisement(random.IntN(4), o, random.IntN(2)*random.IntN(300))
				if random.IntN(3) > 0 {
					m = byName(m)
					m.Named = coin()
				}
				m.Routed, m.HasToken = random.IntN(4) > 0, random.IntN(4) > 0
				m.Ask, m.Answer, m.AskRound, m.AnswerRound = coin(), coin(), uint8(random.IntN(3)), uint8(random.IntN(3))
				if random.IntN(4) == 0 {
					m = Message{Kind: Pull + Kind(random.IntN(4)), ID: uint32(random.IntN(pageSize + 9)), Number: uint32(random.IntN(3))}
				}
				messages = append(messages, m)
			}
			batches = append(batches, encode(messages...))
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) { endure(t, batches) })
	}
}
