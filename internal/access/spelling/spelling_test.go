package spelling

import (
	"errors"
	"io/fs"
	"os"
	"testing"
)

func TestOnlyAListedNameCounts(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	var index Index
	for _, name := range []string{"first", "Cafe\u0301 é", "A~1"} { // each is made after the directory was read
		if _, err := index.Respelled(root, ".", name); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s is found before it is made: %v", name, err)
		}
		if err := root.Mkdir(name, 0o700); err != nil {
			t.Fatal(err)
		}
		if got, err := index.Listed(root, ".", name); got != name {
			t.Errorf("%s is listed as %q: %v", name, got, err)
		}
	}
	if got, err := index.Respelled(root, ".", "Café é"); got != "Cafe\u0301 é" {
		t.Errorf("the other accents give %q: %v", got, err)
	}
	if got, err := index.Respelled(root, ".", "café é"); err == nil {
		t.Errorf("another case gives %q", got)
	}
	// On every disk, a directory answers to a name that it does not list.
	if got, err := index.Listed(root, "first", "."); !errors.Is(err, ErrAlias) {
		t.Errorf("a dot gives %q: %v", got, err)
	}
}
