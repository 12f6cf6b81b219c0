//go:build unix

package mirror

import (
	"context"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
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

func TestOnlyAMendingThatHasFinishedTakesItsSignAway(t *testing.T) {
	s := newScene(t, files{"page": "a page", "other": "another"})
	for _, step := range []struct {
		what string
		want bool
	}{{"stopped", true}, {"unanswered", true}, {"of a part", true}, {"whole", false}, {"unanswered", false}} {
		m := s.mirror()
		ctx, stop := context.WithCancel(t.Context())
		m.Mends = func(context.Context) int64 { return 0 }
		switch step.what {
		case "stopped":
			m.Mends = func(context.Context) int64 { stop(); return 0 }
		case "unanswered":
			m.Dial = func(context.Context) (net.Conn, error) { return nil, net.ErrClosed }
		case "of a part":
			m.Within = "page"
		}
		_, failure := m.Sync(ctx)
		stop()
		if _, err := os.Lstat(filepath.Join(s.copy, filelist.MendingFile)); (err == nil) != step.want {
			t.Fatalf("after a mending that is %s, and gives %v, the sign is there: %v", step.what, failure, err == nil)
		}
	}
}

func TestMendingAFolderLeavesItsLinksUnlessTheyAreOutOfDate(t *testing.T) {
	for _, edited := range []bool{false, true} {
		s := newScene(t, files{"new/page": "latest", "new/missing": "lost", "old/page": "earlier"})
		write(t, s.copy, files{"new/page": "changed", "old/page": "earlier"})
		link := func(name, site, here string) {
			must(t, os.Symlink(site, filepath.Join(s.site.Path, name)))
			must(t, os.Symlink(here, filepath.Join(s.copy, name)))
		}
		link("file", "new/page", "new/page")
		link("old/dangling", "../new/missing", filepath.Join(s.copy, "new/missing"))
		link("folder", "new", "new")
		link("moved-file", "new/page", "old/page")
		link("moved-folder", "new", "old")
		from, page, moved := int64(math.MaxInt64), "latest", "latest"
		if edited {
			from, page, moved = 0, "changed", "earlier"
		}
		m := s.mirror()
		m.Mends = func(context.Context) int64 { return from }
		result := s.sync(m)
		for name, want := range map[string]string{"file": page, "folder/page": page, "old/dangling": "lost", "moved-file": moved, "moved-folder/page": moved} {
			if got, err := os.ReadFile(filepath.Join(s.copy, name)); string(got) != want {
				t.Errorf("with edits %v, %s is %q, %v", edited, name, got, err)
			}
		}
		for name, want := range map[string]bool{"file": true, "folder": true, "old/dangling": true, "moved-file": edited, "moved-folder": edited} {
			if _, err := os.Readlink(filepath.Join(s.copy, name)); (err == nil) != want {
				t.Errorf("with edits %v, %s is a link: %v", edited, name, err == nil)
			}
		}
		if edited && (result.Edits["moved-file"] == "" || result.Edits["moved-folder/missing"] == "") {
			t.Errorf("the site's versions are %v", result.Edits)
		}
	}
}

func TestAMendingNamesWhatTheSiteLacks(t *testing.T) {
	s := newScene(t, files{"dir/page": "later"})
	write(t, s.copy, files{"dir/deleted": "", "renamed/a": "", "renamed/b": "", ".git/config": ""})
	m := s.mirror()
	m.Mends = func(context.Context) int64 { return math.MaxInt64 }
	if got := s.sync(m).Unlisted; !slices.Equal(got, []string{"dir/deleted", "renamed/"}) || len(read(t, s.copy)) != 5 {
		t.Errorf("it names %q, and leaves %v", got, read(t, s.copy))
	}
}
