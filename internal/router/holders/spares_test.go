package holders

import (
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/harness/long"
)

// tripsToCopy counts the round trips from an edit's stamp until the follower has its file.
func tripsToCopy(first, second *holder, text string) float64 {
	began := first.edit(text)
	for second.read("a.txt") != text && time.Since(began) < time.Minute {
		time.Sleep(oneWay)
	}
	return float64(time.Since(began)) / float64(2*oneWay)
}

func threePieces(letter string) string { return strings.Repeat(letter, 3*filelist.PieceSize) }

// The news takes half a round trip, the hashes of the pieces one, and the pieces one. A greeting takes another.
func TestALargeEditWaitsForOneGreetingAndARunOfThemForNone(t *testing.T) {
	long.Test(t)
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		tripsToCopy(first, second, threePieces("a"))
		time.Sleep(time.Minute)
		if trips := tripsToCopy(first, second, threePieces("b")); trips > 5.5 {
			t.Errorf("the first edit takes %.1f round trips", trips)
		}
		for _, letter := range []string{"c", "d", "e"} {
			time.Sleep(spareFor / 4)
			if trips := tripsToCopy(first, second, threePieces(letter)); trips > 3.5 {
				t.Errorf("a later edit takes %.1f round trips", trips)
			}
		}
		time.Sleep(spareFor + time.Second)
		if spares := lineOf(second.view().WithFirst()).sparesAt(mainPort); spares.count != 0 {
			t.Errorf("%d connections are kept without use", spares.count)
		}
	})
}

func TestPicksThatLeadToOtherHoldersAreNotTriedInTurn(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		first.invite().serves("one")
		first.m.mu.Lock()
		second.misled = 3
		first.m.mu.Unlock()
		began := time.Now()
		conn, err := second.dialFiles(second.alive, second.view().WithFirst().Key, mainPort)
		if err != nil || time.Since(began) > 3*2*oneWay {
			t.Fatalf("the dial ends after %v: %v", time.Since(began), err)
		}
		conn.Close()
	})
}
