//go:build unix

package mirror

import (
	"fmt"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestMendingAFolderKeepsAnEditInItsPlace(t *testing.T) {
	s := newScene(t, files{"page": "as it was", "missing": "only here"})
	write(t, s.copy, files{"page": "edited"})
	m := s.mirror()
	m.Mends = true
	s.sync(m)
	got := read(t, s.copy)
	if got["missing"] != "only here" {
		t.Fatalf("the folder has %v", got)
	}
	var breach error
	if got["page"] != "edited" {
		breach = fmt.Errorf("the page is %q again", got["page"])
	}
	knownbug.Expect(t, "mending-undoes-an-edit", breach)
}
