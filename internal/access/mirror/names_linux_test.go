package mirror

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/spelling"
	"lanternwick.org/wick/internal/harness/foreigndisk"
	"lanternwick.org/wick/internal/harness/isolate"
)

func TestARenameInCaseAloneLosesNothing(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	s := newScene(t, files{"readme.txt": "1", "letters/a": "2", "letters/b": "3", "letters/c": "4"})
	s.copy = filepath.Join(foreigndisk.ExFAT(t), "copy")
	s.sync(s.deleting())
	s.rename("readme.txt", "README.txt")
	s.rename("letters", "Letters")
	s.rename("Letters/b", "Letters/B")
	s.drop("Letters/c")
	write(t, s.site.Path, files{"Letters/B": "33"})
	if got := s.sync(s.deleting()); got.Received != 2 || got.SetAside != nil {
		t.Errorf("%+v", got)
	}
	s.expect(read(t, s.site.Path))
	s.expectBin("letters/B=3", "letters/c=4") // the bin is on the same disk, so it has one folder for both

	s.rename("README.txt", "Readme.txt")
	s.rename("Letters", "LETTERS")
	if got := s.sync(s.mirror()); got.Dropped != nil {
		t.Errorf("%q count as dropped", got.Dropped)
	}
	s.sync(s.deleting())
	s.expect(read(t, s.site.Path))
}

func TestAShortNameLeadsASiteToNoHiddenFile(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	s := newScene(t, files{"REAL~1": "site's"})
	s.copy = filepath.Join(foreigndisk.NTFS(t), "copy")
	s.sync(s.mirror())
	write(t, s.copy, files{".git/config": "mine", ".env": "mine"})
	for name, short := range map[string]string{".git": "GIT~1", ".env": "ENV~1", ownFolder: "WICK-M~1"} {
		foreigndisk.Shorten(t, filepath.Join(s.copy, name), short)
	}
	write(t, s.site.Path, files{"GIT~1/config": "site's", "GIT~1/hooks/added": "site's", "ENV~1": "site's", "WICK-M~1/added": "site's"})
	_, err := s.deleting().Sync(t.Context())
	if failed, _ := errors.AsType[FilesError](err); !errors.Is(failed["GIT~1/config"], spelling.ErrAlias) || len(failed) != 7 {
		t.Errorf("got %v", err)
	}
	s.expect(files{".git/config": "mine", ".env": "mine", "REAL~1": "site's"})
	for _, name := range []string{".git/hooks", ownFolder + "/added"} {
		if _, err := os.Stat(filepath.Join(s.copy, name)); err == nil {
			t.Errorf("%s was made", name)
		}
	}
}

func TestNamesThatADiskCannotHaveHoldUpNoOther(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	stick := foreigndisk.ExFAT(t)
	onStage(t, func(s *stage) {
		f := s.follower(filepath.Join(stick, "copy"))
		s.put(files{"essay": "1", "Why write?": "2", "a:b/inner": "3", "twin": "4", "Twin": "5", strings.Repeat("é", 256): "6"})
		f.expect(files{"essay": "1", "Twin": "5"})
		if status := f.Status(); status.Lacking != 5 || status.Unfit != 5 {
			s.Errorf("%+v", status)
		}
		s.put(files{"essay": "later"})
		s.delete("Twin")
		f.expect(files{"essay": "later", "twin": "4"})
	})
}
