//go:build unix

package mirror

import (
	"net/http"
	"slices"
	"testing"
)

func TestAMirrorOnWindowsRenamesWhatThatRefuses(t *testing.T) {
	s := newScene(t, files{
		"What is a lamp?.md": "1", "Chapter 1: The quay/a|b": "2", "Chapter 1: The quay/plain": "3", "Chapter 1a": "4", "aux.txt": "5", "etc.": "6", "end ": "7",
	})
	// Each file is then asked for by the site's name for it.
	s.intercept(func(http.ResponseWriter, *http.Request) bool { return false })
	sync := func() Result {
		m := s.deleting()
		m.asOnWindows = true
		return s.sync(m)
	}
	want := files{
		"What is a lamp？.md": "1", "Chapter 1： The quay/a｜b": "2", "Chapter 1： The quay/plain": "3", "Chapter 1a": "4", "_aux.txt": "5", "etc．": "6", "end␠": "7",
	}
	if got := sync(); !slices.Contains(got.Renamed, "_aux.txt") || slices.Contains(got.Renamed, "Chapter 1a") {
		t.Errorf("it tells of %q", got.Renamed)
	}
	s.expect(want)
	if got := sync(); got.Fetched+got.Removed != 0 {
		t.Errorf("the second run did %+v", got)
	}
	write(t, s.site.Path, files{"What is a lamp?.md": "later"})
	s.drop("aux.txt")
	want["What is a lamp？.md"] = "later"
	delete(want, "_aux.txt")
	sync()
	s.expect(want)
}

func TestRenamingGivesNoTwoFilesOneName(t *testing.T) {
	s := newScene(t, files{"a?": "1", "a？/inner": "2", "b?？": "3", "b？?": "4"})
	m := s.mirror()
	m.asOnWindows = true
	if _, err := m.Sync(t.Context()); err != nil { // this disk takes the names that are left
		t.Fatal(err)
	}
	s.expect(files{"a?": "1", "a？/inner": "2", "b？？": "3", "b？?": "4"})
}
