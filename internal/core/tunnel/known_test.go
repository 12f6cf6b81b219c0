package tunnel

import (
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestFriendsWhoAllSendStayUpThoughTheUplinkHasLittleRoomForAnswers(t *testing.T) {
	n, home, allUp := star(t, line{mbit: 0.128, delay: 40 * ms, queue: 100 * ms}, 16)
	home.line.mbit /= 2
	knownbug.Expect(t, "friends-swamp-a-slow-line", swamp(n, allUp))
}
