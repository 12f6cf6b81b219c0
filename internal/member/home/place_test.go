package home

import (
	"fmt"
	"slices"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestACopyStaysInItsPlaceWhenALowerPortIsServed(t *testing.T) {
	first, b, second := pair()
	check(t, second.Take(b.Address, first.Share(b)))
	before := second.State.Block("copy").Services[0]
	b.Publish(Service{Port: 79, Folder: "/home/ada/letters"})
	check(t, second.Take(b.Address, first.Share(b)))
	var breach error
	if after := second.State.Block("copy").Services; !slices.Contains(after, before) {
		breach = fmt.Errorf("the copy in %s has moved: %+v", before.Folder, after)
	}
	knownbug.Expect(t, "lower-port-moves-followers-copy", breach)
}
