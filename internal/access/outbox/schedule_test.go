package outbox

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestAFileThatWasRefusedManyTimesIsStillTriedAboutDaily(t *testing.T) {
	random, e, tries := rand.New(rand.NewPCG(1, 1)), Entry{Note: Note{Reached: 2000}}, 0
	for range 100 * 24 * time.Hour / leastGap {
		if e.due(time.Now(), random) {
			tries++
		}
	}
	if tries < 70 || tries > 130 {
		t.Errorf("it is tried %d times in 100 days", tries)
	}
}
