package directory

import (
	"fmt"
	"testing"
	"time"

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
	var breach error
	if took := m.knowsBeforeItAnswers(r, rekey); took > expectedWait+time.Second {
		breach = fmt.Errorf("it caught up after %v", took)
	}
	knownbug.Expect(t, "stalling-friend-delays-the-start", breach)
}
