//go:build unix

package mirror

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"lanternwick.org/wick/internal/access/filelist"
)

func expectThroughLinks(t testing.TB, top string, want files) {
	t.Helper()
	for name, text := range want {
		if got, err := os.ReadFile(filepath.Join(top, name)); string(got) != text {
			t.Errorf("%s is %q, %v", name, got, err)
		}
	}
}

func TestRestoringAPathBehindALinkChangesNoOtherPage(t *testing.T) {
	onStage(t, func(s *stage) {
		c := &Copy{Folder: s.TempDir()}
		write(s, c.Folder, files{"2026/harbour": "bad", "2026/quay": "quay"})
		must(s, os.Symlink("2026", filepath.Join(c.Folder, "current")))
		good := s.first.keep("good")
		_, err := c.Mend(s.Context(), []Source{s.first.Source}, Mending{Files: []filelist.Entry{{Name: "current/"}, {Name: "current/harbour", Size: good.Size, Sum: good.Sum}}})
		must(s, err)
		expectThroughLinks(s, c.Folder, files{"2026/harbour": "bad", "current/harbour": "good", "current/quay": "quay"})
	})
}

func TestReplacingALinkedFolderTakesDownNoOtherPage(t *testing.T) {
	onStage(t, func(s *stage) {
		c := &Copy{Folder: s.TempDir()}
		write(s, c.Folder, files{"old/page": "earlier", "old/same": "1", "old/deep/page": "earlier", "old/deep/same": "2", "old/dropped": "3"})
		must(s, os.Symlink("old", filepath.Join(c.Folder, "current")))
		_, err := s.mend(c, files{"current/page": "latest", "current/deep/page": "latest"}, "current/dropped")
		must(s, err)
		expectThroughLinks(s, c.Folder, files{"current/page": "latest", "current/deep/page": "latest", "current/same": "1", "current/deep/same": "2", "old/page": "earlier", "current/dropped": ""})
	})
}

func TestADroppedFileThatGivesWayToAFolderNeverExpires(t *testing.T) {
	s := newScene(t, files{"notes": "the only copy"})
	s.sync(s.mirror())
	must(t, os.Remove(filepath.Join(s.site.Path, "notes")))
	write(t, s.site.Path, files{"notes/one": "1"})
	if got := s.sync(s.mirror()); len(got.SetAside) != 1 || got.Dropped != nil {
		t.Errorf("%+v", got)
	}
	if got := read(t, filepath.Join(s.copy, ChangedFolder)); !maps.Equal(got, files{"1/notes": "the only copy"}) {
		t.Errorf("aside are %q", got)
	}
}
