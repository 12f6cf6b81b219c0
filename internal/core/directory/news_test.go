package directory

import (
	"bytes"
	"crypto/sha256"
	"reflect"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

func TestNewsTakesOneTickAHop(t *testing.T) {
	m := newMesh(t, 1)
	line := m.line(11, filled(100))
	news := record(200, 1, 1, 0)
	line[0].Offer(news)
	m.within(10*(10*time.Millisecond+tickPeriod+step), "ten hops", func() bool { return line[10].holds(news) })
}

// heardBy plays a scene around one router, and returns all that a friend of it hears, with the times.
func heardBy(t *testing.T, scene func(m *mesh, r *router, other *end)) (heard []payload) {
	m := newMesh(t, 1)
	r := m.add(filled(100))
	listener, other := m.played(r), m.played(r)
	m.run(time.Second)
	listener.hear = func(message *Message) { heard = append(heard, payload{m.now, message.Append(nil)}) }
	scene(m, r, other)
	m.run(time.Second)
	return heard
}

func TestARecordLeavesAlikeFromItsDoorAndFromAForwarder(t *testing.T) {
	for wait := time.Duration(0); wait < tickPeriod; wait += step {
		for _, news := range []*claim.Record{record(200, 1, 1, 0), record(1, 2, 1, 0), record(1, 1, 2, 0)} {
			offered := heardBy(t, func(m *mesh, r *router, _ *end) {
				m.run(wait)
				r.Offer(news)
			})
			forwarded := heardBy(t, func(m *mesh, _ *router, other *end) {
				m.run(wait)
				m.say(other, Message{Kind: KindPush, Record: news})
			})
			if len(offered) == 0 || !reflect.DeepEqual(offered, forwarded) {
				t.Errorf("offered: %v\nforwarded: %v", offered, forwarded)
			}
		}
	}
}

func TestFriendsHearNothingOfWhatWeReadOrOwn(t *testing.T) {
	pull := func(m *mesh, r *router) {
		m.say(r.ends[0].other, Message{Kind: KindPull, Block: blockOf(record(1, 1, 1, 0))})
	}
	// With the disk stalled, only a record from the cache could be sent at once.
	scene := func(curious bool) func(*mesh, *router, *end) {
		return func(m *mesh, r *router, _ *end) {
			for i := 0; curious && i < 200; i++ {
				w := record(i, 1, 1, 0)
				r.Get(blockOf(w))
				r.Saved(blockOf(w), &w.Claim)
			}
			m.run(time.Second)
			r.store.Stalled = true
			pull(m, r)
			m.run(time.Second)
			r.store.Stalled = false
		}
	}
	if curious, idle := heardBy(t, scene(true)), heardBy(t, scene(false)); len(idle) != 1 || !reflect.DeepEqual(curious, idle) {
		t.Errorf("a reader sends %v, and others %v", curious, idle)
	}
}

func TestSavedWaitsForAFriendsDiskAndSurvivesRestarts(t *testing.T) {
	m := newMesh(t, 1)
	line := m.line(2, filled(100))
	owner, friend, rekey := line[0], line[1], record(1, 2, 1, 0)
	block := blockOf(rekey)
	expect := func(want bool, when string) {
		t.Helper()
		if m.run(2 * time.Second); owner.Saved(block, &rekey.Claim) != want {
			t.Fatal("wrong ", when)
		}
	}
	restart := func(r *router) {
		m.kill(r)
		m.start(r)
		m.connect(m.links[0])
	}
	friend.store.Stalled = true
	owner.Offer(rekey)
	expect(false, "while the friend's disk is stalled")
	restart(owner)
	expect(false, "after our restart")
	restart(friend)
	expect(false, "after the friend's")
	clear(owner.changed)
	friend.store.Stalled = false
	if expect(true, "once it has written"); owner.changed[block] == 0 {
		t.Error("Changed was not called")
	}
	restart(owner)
	expect(true, "after another restart")
	if m.kill(friend); !owner.Saved(block, &rekey.Claim) || owner.Saved(block, &record(1, 1, 1, 0).Claim) {
		t.Error("wrong without the friend, or for the old claim")
	}
}

// Release 0.1 compared 8 bytes of a hash, which a key's holder can make equal.
func TestTiesGoByWholeHashes(t *testing.T) {
	for i := range 64 {
		a, b := record(1, 1, 1, byte(i/8)), record(1, 1, 1, byte(i%8))
		nameA, nameB := NameOf(network, a), NameOf(network, b)
		if a.Beats(b) != (nameA.compare(&nameB) > 0) {
			t.Errorf("names and records %d disagree", i)
		}
		claimHash, beaconHash := a.Claim.Hash(), a.Beacon.Hash()
		invert(claimHash[:], claimHash)
		invert(beaconHash[:], beaconHash)
		if !bytes.Contains(nameA[:nameSequence], claimHash[:]) || !bytes.Contains(nameA[:nameFlags], beaconHash[:]) {
			t.Error("a name lacks part of a hash")
		}
	}
}

func TestADamagedRecordIsFetchedAgain(t *testing.T) {
	m := newMesh(t, 1)
	r, want := m.add(filled(100)), record(1, 1, 1, 0)
	m.join(r, m.add(filled(100)), step)
	m.settle()
	r.store.durable.pool.(*privatePool).records[1] = nil
	m.within(time.Second, "it is back", func() bool {
		got, ok := r.Get(blockOf(want))
		return ok && *got == *want && r.Stats().Damaged == 1
	})
}

// naiveDigest is zeros for an empty range, H(0, its names in order) for one of up to 32, and otherwise H(1, its parts' digests).
func naiveDigest(names []Name, r Range) claim.Hash {
	names = slices.DeleteFunc(slices.Clone(names), func(n Name) bool { return !r.contains(n.Block()) })
	if len(names) == 0 {
		return claim.Hash{}
	}
	in := []byte{0}
	for _, name := range names {
		in = append(in, name[:]...)
	}
	if len(names) > 32 {
		in = []byte{1}
		for i := range 16 {
			part := naiveDigest(names, r.Part(i))
			in = append(in, part[:]...)
		}
	}
	return sha256.Sum256(in)
}

func TestDigestsAreThoseOfTheProtocol(t *testing.T) {
	var x Index
	var names []Name
	for i := range 9000 {
		names = append(names, NameOf(network, record(i, 1, 1, 0)))
		if x.put(entry{name: names[i]}); !slices.Contains([]int{1, 32, 33, 600, 9000}, x.Len()) {
			continue
		}
		slices.SortFunc(names, func(a, b Name) int { return a.compare(&b) })
		for r := (Range{}); r.Digits < 5; r = r.Part(digit(new(names[0].Block()), r.Digits)) {
			if x.at(r).hash() != naiveDigest(names, r) {
				t.Errorf("%d blocks, %d digits", x.Len(), r.Digits)
			}
		}
	}
}

func TestARouterReceivesANewBeaconOnce(t *testing.T) {
	m := newMesh(t, 1)
	all := m.line(6, filled(100))
	for i, r := range all {
		for _, other := range all[min(i+2, len(all)):] {
			m.join(r, other, 10*time.Millisecond)
		}
	}
	m.run(time.Second)
	beacon := record(1, 1, 2, 0)
	all[0].Offer(beacon)
	m.run(2 * pullPatience)
	for i, r := range all[1:] {
		if copies := r.Stats().Records; copies != 1 || !r.holds(beacon) {
			t.Errorf("router %d has had %d copies", 1+i, copies)
		}
	}
}
