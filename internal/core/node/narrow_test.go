package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// narrowLines are rates in kbit/s: at first, and then.
var narrowLines = [][2]time.Duration{{128, 128}, {20_000, 256}}

// fillNarrowLine has router 12 fetch many pictures from router 0, while one of them has a narrow line. It returns an error if that
// moves the entry or the guard. The reserve lies behind an idle link, so it is quick however sound the busy leg is.
func fillNarrowLine(t *testing.T, seed uint64, narrow int, kbit [2]time.Duration) (moved error) {
	return fillNarrowLineWith(t, 32, seed, narrow, kbit)
}

func fillNarrowLineWith(t *testing.T, count int, seed uint64, narrow int, kbit [2]time.Duration) (moved error) {
	m := newMesh(t, 24, seed)
	owner, reader := m.routers[0], m.routers[12]
	m.routers[narrow].byteTime = 8 * time.Millisecond / kbit[0]
	m.start().run(20 * time.Second)
	block := owner.claim(2)
	m.routers[narrow].byteTime = 8 * time.Millisecond / kbit[1]
	m.run(10 * time.Second)
	entries, guards := reader.node.Entries(), owner.node.Guards()
	var pictures []*fetch
	for range count {
		pictures = append(pictures, reader.fetch(block, 50))
	}
	m.must("the pictures come", time.Duration(count)*4*time.Minute/32, func() bool {
		if moved == nil && (reader.node.Entries()[0] != entries[0] || owner.node.Guards()[0] != guards[0]) {
			moved = fmt.Errorf("after %v the entry or the guard is another", m.loop.Now()-pictures[0].began)
		}
		return !slices.ContainsFunc(pictures, func(f *fetch) bool { return !f.done() })
	})
	for _, picture := range pictures {
		picture.from(owner, time.Second)
	}
	return moved
}

func TestPicturesThatFillANarrowLineMoveNoEntryOrGuard(t *testing.T) {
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
	t.Parallel()
	if err := fillNarrowLine(t, 5, 0, narrowLines[1]); err != nil {
		t.Fatal(err)
	}
}

// The starts of so many pictures take turns with a probe, and one round of those lasts 7 s.
func TestAProbeThatWaitsForItsTurnMovesNoGuard(t *testing.T) {
	t.Parallel()
	if err := fillNarrowLineWith(t, 96, 2, 0, narrowLines[0]); err != nil {
		t.Fatal(err)
	}
}
