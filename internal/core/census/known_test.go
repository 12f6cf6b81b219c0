package census

import (
	"fmt"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

// The limits for leaks hold while observers have a twentieth of the doors.
func TestOneMinterGetsNoMoreThanATwentiethOfTheHeralds(t *testing.T) {
	long.Test(t)
	var breach error
	if share := mintedShare(130, 0); share > 0.05 {
		breach = fmt.Errorf("after a week it has %.0f%%", 100*share)
	}
	knownbug.Expect(t, "minted-doors-see-more", breach)
}
