package metadata

import (
	"errors"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestOneWordOfANameInTheMiddleOfACommentIsFound(t *testing.T) {
	var breach error
	if find("a.html", "<p>Lamps<!-- this is what Ada saw -->") == (Traces{}) {
		breach = errors.New("a page whose comment names somebody is served")
	}
	knownbug.Expect(t, "names-that-no-pattern-finds", breach)
}
