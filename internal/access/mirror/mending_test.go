//go:build unix

package mirror

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestMendingAFolderKeepsAnEditInItsPlace(t *testing.T) {
	for older, want := range map[bool]string{false: "edited", true: "as it was"} {
		s := newScene(t, files{"dir/page": "as it was", "missing": "only here", "restored": "latest"})
		write(t, s.copy, files{"dir/page": "edited", "restored": "from a backup"})
		lost := time.Now().Add(-time.Hour)
		if err := os.Chtimes(filepath.Join(s.copy, "restored"), time.Time{}, lost.Add(-time.Hour)); err != nil {
			t.Fatal(err)
		}
		m := s.mirror()
		m.Older, m.Mends = older, func(context.Context) int64 { return lost.UnixNano() }
		result := s.sync(m)
		if got := read(t, s.copy); got["missing"] != "only here" || got["restored"] != "latest" || got["dir/page"] != want {
			t.Errorf("with Older %v, the folder has %v", older, got)
		}
		if other, err := os.ReadFile(filepath.Join(s.copy, result.Edits["dir/page"])); !older && (string(other) != "as it was" || len(result.Edits) != 1) {
			t.Errorf("the site's version is %q, %v, of %v", other, err, result.Edits)
		}
	}
}
