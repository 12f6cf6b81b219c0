package slowlines

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

// narrowLines are rates in kbit/s: at first, and then.
var narrowLines = [][2]time.Duration{{128, 128}, {20_000, 256}}

// fillNarrowLine has router 12 fetch many pictures from router 0, while one of them has a narrow line. It returns an error if that
// moves the entry or the guard. The reserve lies behind an idle link, so it is quick however sound the busy leg is.
func fillNarrowLine(t *testing.T, seed uint64, narrow int, kbit [2]time.Duration) (moved error) {
	return fillNarrowLineWith(t, 32, seed, narrow, kbit)
}

func fillNarrowLineWith(t *testing.T, count int, seed uint64, narrow int, kbit [2]time.Duration) (moved error) {
	m := nodemesh.New(t, 24, seed)
	owner, reader := m.Routers[0], m.Routers[12]
	m.Routers[narrow].ByteTime = 8 * time.Millisecond / kbit[0]
	m.Start().Run(20 * time.Second)
	block := owner.Claim(2)
	m.Routers[narrow].ByteTime = 8 * time.Millisecond / kbit[1]
	m.Run(10 * time.Second)
	entries, guards := reader.Node.Entries(), owner.Node.Guards()
	var pictures []*nodemesh.Fetch
	for range count {
		pictures = append(pictures, reader.Fetch(block, 50))
	}
	m.Must("the pictures come", time.Duration(count)*4*time.Minute/32, func() bool {
		if moved == nil && (reader.Node.Entries()[0] != entries[0] || owner.Node.Guards()[0] != guards[0]) {
			moved = fmt.Errorf("after %v the entry or the guard is another", m.Loop.Now()-pictures[0].Began)
		}
		return !slices.ContainsFunc(pictures, func(f *nodemesh.Fetch) bool { return !f.Done() })
	})
	for _, picture := range pictures {
		picture.From(owner, time.Second)
	}
	return moved
}

func TestPicturesThatFillANarrowLineMoveNoEntryOrGuard(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := uint64(1); seed <= 7; seed++ {
		for _, narrow := range []int{0, 12} {
			for _, kbit := range narrowLines {
				t.Run(fmt.Sprint(seed, narrow, int(kbit[0])), func(t *testing.T) {
					t.Parallel()
					if err := fillNarrowLine(t, seed, narrow, kbit); err != nil {
						t.Fatal(err)
					}
				})
			}
		}
	}
}

func TestAProbeThatWaitsBehindPicturesMovesNoEntry(t *testing.T) {
	long.Test(t)
	for _, seed := range []uint64{2, 4, 10, 14} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := fillNarrowLine(t, seed, 12, narrowLines[0]); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// The line's buffer holds 4 to 8 s, and the test's second ping leaves by an idle link.
func TestATestThatWaitsInAFullLineMovesNoGuard(t *testing.T) {
	long.Test(t)
	t.Parallel()
	if err := fillNarrowLine(t, 5, 0, narrowLines[1]); err != nil {
		t.Fatal(err)
	}
}

// The starts of so many pictures take turns with a probe, and one round of those lasts 7 s.
func TestAProbeThatWaitsForItsTurnMovesNoGuard(t *testing.T) {
	long.Test(t)
	t.Parallel()
	if err := fillNarrowLineWith(t, 96, 2, 0, narrowLines[0]); err != nil {
		t.Fatal(err)
	}
}

func TestPicturesMoveNoEntryOrGuardWhateverTheDraws(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := uint64(5); seed < 13; seed++ {
		if err := fillNarrowLineWith(t, 96, seed, 0, narrowLines[1]); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// The owner's pictures hold its acknowledgements up for 5 s. Its friend must not take that for a slow line towards the owner.
func TestAFullUplinkDoesNotThrottleTheWayIn(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, seed := range []uint64{4, 21} {
		if err := fillNarrowLine(t, seed, 0, narrowLines[1]); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
