package directory

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAFriendThatIsLongSilentIsHeardFirst(t *testing.T) {
	m := newMesh(t, 1)
	stale, informed, rekey := staleAndInformed(m)
	r := m.add(filled(500))
	far := m.befriend(r, informed, step)
	m.join(r, stale, step)
	began := m.now
	if m.until(time.Minute, r.CaughtUp); !r.CaughtUp() {
		m.connect(far)
		m.within(time.Minute, "it catches up", r.CaughtUp)
	}
	var breach error
	if !r.holds(rekey) {
		breach = fmt.Errorf("it caught up after %v with the old claim", m.now-began)
	}
	knownbug.Expect(t, "long-silent-friend-hides-a-rekey", breach)
}

func TestAFriendThatStallsDelaysUsNoMoreThanOneThatIsOff(t *testing.T) {
	m := newMesh(t, 1)
	_, informed, rekey := staleAndInformed(m)
	r := m.add(filled(500))
	m.join(r, informed, step)
	m.played(r).hear = func(*Message) {}
	if took := m.knowsBeforeItAnswers(r, rekey); took > silentWait+time.Second {
		t.Error("it caught up after", took)
	}
}

// The slow friend may have made its records up, or be the only one that knows of the rekeys among them.
func TestAFriendThatBringsRecordsSlowlyIsHeardOutInTime(t *testing.T) {
	const blocks = 5000
	m := newMesh(t, 1)
	stale, slow := m.add(filled(500)), m.add(filled(blocks))
	m.join(stale, m.add(filled(500)), step)
	m.join(slow, m.add(filled(blocks)), step)
	var rekeys []*claim.Record
	for block := range 20 {
		rekeys = append(rekeys, record(block, 2, 1, 0))
		slow.Offer(rekeys[block])
	}
	m.run(3 * time.Second)
	r := m.add(filled(500))
	m.join(r, stale, step)
	m.join(r, slow, time.Second)
	took := m.within(longestCatchUp+pulse, "it catches up", r.CaughtUp)
	if missed := slices.DeleteFunc(rekeys, r.holds); len(missed) > 0 {
		t.Errorf("it caught up after %v without %d rekeys", took, len(missed))
	}
	var breach error
	if took > 30*time.Second {
		breach = fmt.Errorf("it caught up after %v", took)
	}
	knownbug.Expect(t, "stalling-friend-delays-the-start", breach)
}
