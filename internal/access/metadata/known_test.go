package metadata

import (
	"errors"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestANameInAnUnknownTagOfASoundIsFound(t *testing.T) {
	var breach error
	if find("a.mp3", "ID3\x03\x00\x00\x00\x00\x00\x15PRIV\x00\x00\x00\x0b\x00\x00Ada Example") == (Traces{}) {
		breach = errors.New("a sound whose private tag names somebody is served")
	}
	knownbug.Expect(t, "names-that-no-pattern-finds", breach)
}
