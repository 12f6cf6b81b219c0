package studytest

import (
	"errors"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/lab/leak"
)

func TestAnyLeakOfRoutingIsNoticed(t *testing.T) {
	planted := func(low float64) *leak.Results {
		return &leak.Results{Linking: map[string]*leak.Share{"routing-planted": {Of: 450, Value: 2 * low, Low: low, High: 4 * low, Blind: 0.006}}}
	}
	if RoutingExceeds(planted(0.013), allowance) == nil {
		t.Fatal("a leak of over twice a blind guess passes")
	}
	var breach error
	if RoutingExceeds(planted(0.011), allowance) == nil {
		breach = errors.New("an analysis that is right for 2.2% (1.1 to 4.4), against 0.6% blind, passes")
	}
	knownbug.Expect(t, "leak-tests-miss-small-leaks", breach)
}
