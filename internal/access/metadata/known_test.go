package metadata

import (
	"errors"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestANameInAStyleSheetIsFound(t *testing.T) {
	var breach error
	if find("a.css", "p { color: teal } /* as Ada Example likes it */") == (Traces{}) {
		breach = errors.New("a style sheet whose comment names somebody is served")
	}
	knownbug.Expect(t, "names-that-no-pattern-finds", breach)
}
