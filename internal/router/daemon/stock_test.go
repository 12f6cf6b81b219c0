package daemon

import (
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/folder"
)

func TestNoMirrorIsAdvisedForADiskWithinAFolder(t *testing.T) {
	for place, advised := range map[string]bool{".": true, "scans": false} {
		for _, mending := range []bool{false, true} {
			_, remedy := describeLoss(&folder.LossError{Place: place, Cause: folder.Unfilled}, mending, "confirm")
			if strings.Contains(remedy, "wick mirror") != advised || !strings.Contains(remedy, "confirm") {
				t.Errorf("for %q, with a mending %v, the advice is: %s", place, mending, remedy)
			}
		}
	}
}
