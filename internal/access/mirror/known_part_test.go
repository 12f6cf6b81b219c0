//go:build unix

package mirror

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestCopyingOneFileIntoACopyKeepsItsRecord(t *testing.T) {
	s := newScene(t, files{"a": "1", "b": "2"})
	s.sync(s.mirror())
	part := s.mirror()
	part.Within = "a"
	s.sync(part)
	if err := os.Remove(filepath.Join(s.site.Path, "b")); err != nil {
		t.Fatal(err)
	}
	whole := s.mirror()
	whole.Delete = true
	s.sync(whole)
	var breach error
	if _, err := os.Stat(filepath.Join(s.copy, "b")); err == nil {
		breach = errors.New("a file that the site has dropped stays in the copy")
	}
	knownbug.Expect(t, "mirroring-a-part-wipes-the-record", breach)
}
