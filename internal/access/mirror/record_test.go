//go:build unix

package mirror

import (
	"os"
	"path/filepath"
	"testing"
)

func TestEachPartThatIsCopiedIntoAFolderKeepsItsRecord(t *testing.T) {
	for _, order := range [][]string{{"", "a", "more"}, {"more", "a", ""}} {
		s := newScene(t, files{"a": "1", "b": "2", "more/c": "3", "more/d": "4"})
		syncAll := func() {
			for _, within := range order {
				m := s.mirror()
				m.Within, m.Delete = within, true
				s.sync(m)
			}
		}
		syncAll()
		for _, name := range []string{"b", "more/c"} {
			must(t, os.Remove(filepath.Join(s.site.Path, name)))
		}
		syncAll()
		for name, stays := range map[string]bool{"a": true, "b": false, "c": false, "d": true, "more/c": false, "more/d": true} {
			if _, err := os.Stat(filepath.Join(s.copy, name)); (err == nil) != stays {
				t.Errorf("after copying %q, %s gives %v", order, name, err)
			}
		}
	}
}
