package leg

import (
	"slices"
	"testing"
)

func FuzzBulletin(f *testing.F) {
	f.Add([]byte{})
	f.Add(Bulletin([]Mark{{1, 2, 3}, {2, 3, 1}}))
	f.Fuzz(func(t *testing.T, bulletin []byte) {
		var marks []Mark
		for at := ControlReplySize; at+markSize <= len(bulletin); at += markSize {
			marks = append(marks, Mark(bulletin[at:]))
		}
		if mark := (Mark{1, 2, 3}); mark.In(bulletin) != slices.Contains(marks, mark) || mark.In(Bulletin(marks)) != mark.In(bulletin) {
			t.Errorf("%x is misread", bulletin)
		}
	})
}
