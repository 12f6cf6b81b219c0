package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

// The readers ask for a fifth more than one of the owner's four links carries.
func TestAnOwnerThatReturnsToABacklogServesItsNewReaders(t *testing.T) {
	t.Parallel()
	crowd := returnToABacklog(t, time.Second/3)
	var breach error
	for _, page := range crowd(40 * time.Second) {
		if breach = page.late(); breach != nil {
			break
		}
	}
	knownbug.Expect(t, "big-owner-returns-to-a-backlog", breach)
}
