package metadata

import (
	"errors"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestANameInTheMiddleOfACommentIsFound(t *testing.T) {
	var breach error
	if !heldBack("<p>Lamps<!-- this is what Ada Example saw -->") {
		breach = errors.New("a page whose comment names somebody is served")
	}
	knownbug.Expect(t, "names-that-no-pattern-finds", breach)
}
