package cli

import (
	"testing"

	"lanternwick.org/wick/internal/access/folder"
)

func TestAChangingFileThatIsAllowedAlreadyNeedsNoHash(t *testing.T) {
	changing, settled := folder.Telling{Place: "log.html"}, folder.Telling{Place: "a.html"}
	changing.Size, settled.Size, settled.Sum[0] = 1, 1, 1
	if again := alreadyAllowed([]folder.Telling{changing, settled}, nil, true); len(again) != 1 || again[0].Place != settled.Place {
		t.Errorf("it would agree to %+v", again)
	}
}
