//go:build unix

package mirror

import (
	"crypto/sha256"
	"errors"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"lanternwick.org/wick/internal/access/filelist"
)

// mend gives a folder some contents that the first holder's origin has. The site has had all but "own work" and those of 3 bytes.
func (s *stage) mend(c *Copy, content files, deleted ...string) (Result, error) {
	var entries []filelist.Entry
	for name, text := range content {
		kept := s.first.keep(text)
		entries = append(entries, filelist.Entry{Name: name, Size: kept.Size, Sum: kept.Sum})
	}
	return c.Mend(s.Context(), []Source{s.origin("lagging").Source, s.first.Source}, Mending{Files: entries, Deleted: deleted, Outdated: func(e filelist.Entry) bool { return e.Sum != sha256.Sum256([]byte("own work")) && e.Size != 3 }})
}

func TestAMendingTouchesOnlyItsPathsAndBinsWhatItReplaces(t *testing.T) {
	for deletes, bin := range map[bool][]string{false: {"restored=backup"}, true: {"deleted=1", "restored=backup"}} {
		onStage(t, func(s *stage) {
			c := &Copy{Folder: s.TempDir(), Delete: deletes}
			write(s, c.Folder, files{"dir/page": "edited", "restored": "backup", "deleted": "1", "nobody has": "old"})
			s.first.answer("nobody has", away)
			_, err := s.mend(c, files{"new/missing": "only here", "restored": "latest", "nobody has": "later"}, "deleted")
			if failed, _ := errors.AsType[FilesError](err); len(failed) != 1 || failed["nobody has"] == nil {
				s.Errorf("it ends with %v", err)
			}
			want := files{"dir/page": "edited", "new/missing": "only here", "restored": "latest", "nobody has": "old"}
			if !deletes {
				want["deleted"] = "1"
			}
			if got := read(s, c.Folder); !maps.Equal(got, want) {
				s.Errorf("the folder has %q", got)
			}
			(&scene{T: s.T, copy: c.Folder}).expectBin(bin...)
		})
	}
}

func TestAMendingReplacesNoVersionThatTheSiteNeverHad(t *testing.T) {
	onStage(t, func(s *stage) {
		c := &Copy{Folder: s.TempDir(), Delete: true}
		write(s, c.Folder, files{"held back": "own work", "written again": "own work", "cut off": "lat", "short": "new"})
		_, err := s.mend(c, files{"held back": "latest", "cut off": "latest", "short": "latest"}, "written again")
		if failed, _ := errors.AsType[FilesError](err); !maps.Equal(failed, FilesError{"held back": errOwnVersion, "written again": errOwnVersion, "short": errOwnVersion}) {
			s.Errorf("it ends with %v", err)
		}
		if got := read(s, c.Folder); !maps.Equal(got, files{"held back": "own work", "written again": "own work", "cut off": "latest", "short": "new"}) {
			s.Errorf("the folder has %q", got)
		}
	})
}

func TestMendingAFolderKeepsAnEditInItsPlace(t *testing.T) {
	onStage(t, func(s *stage) {
		c := &Copy{Folder: s.TempDir()}
		write(s, c.Folder, files{"page": "backup"})
		s.first.answer("", func(http.ResponseWriter, *http.Request) bool {
			write(s, c.Folder, files{"page": "edited meanwhile", "new": "written meanwhile"})
			return false
		})
		_, err := s.mend(c, files{"page": "latest", "new": "latest"})
		if failed, _ := errors.AsType[FilesError](err); len(failed) != 2 || !maps.Equal(read(s, c.Folder), files{"page": "edited meanwhile", "new": "written meanwhile"}) {
			s.Errorf("it ends with %v, and the folder has %q", err, read(s, c.Folder))
		}
	})
}

func TestMendingAFolderLeavesItsLinksUnlessTheyAreOutOfDate(t *testing.T) {
	onStage(t, func(s *stage) {
		c := &Copy{Folder: s.TempDir()}
		write(s, c.Folder, files{"new/page": "changed", "old/page": "earlier"})
		links := files{"file": "new/page", "old/dangling": filepath.Join(c.Folder, "new/missing"), "folder": "new", "moved-file": "old/page", "moved-folder": "old"}
		for name, target := range links {
			must(s, os.Symlink(target, filepath.Join(c.Folder, name)))
		}
		site := files{
			"new/page": "latest", "new/missing": "lost", "file": "latest", "old/dangling": "lost", "folder/page": "latest", "folder/missing": "lost",
			"moved-file": "latest", "moved-folder/page": "latest", "moved-folder/missing": "lost",
		}
		_, err := s.mend(c, site)
		must(s, err)
		site["old/page"] = "earlier"
		for name, want := range site {
			if got, err := os.ReadFile(filepath.Join(c.Folder, name)); string(got) != want {
				s.Errorf("%s is %q, %v", name, got, err)
			}
		}
		for name := range links {
			if _, err := os.Readlink(filepath.Join(c.Folder, name)); (err == nil) == (name == "moved-file" || name == "moved-folder") {
				s.Errorf("%s is a link: %v", name, err == nil)
			}
		}
	})
}
