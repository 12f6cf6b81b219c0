package editionstore

import (
	"os"
	"path/filepath"
	"testing"
)

func FuzzOpen(f *testing.F) {
	path := filepath.Join(f.TempDir(), "edition")
	store, _ := open(f, path)
	must(f, store.Save(site(3)))
	saved, err := os.ReadFile(path)
	must(f, err)
	f.Add(saved)
	f.Add(saved[:len(saved)/2])
	f.Fuzz(func(t *testing.T, content []byte) {
		path := filepath.Join(t.TempDir(), "edition")
		must(t, os.WriteFile(path, content, 0o600))
		store, h, err := Open(path)
		if err != nil {
			return // it is of a later version
		}
		must(t, store.Save(h))
		if _, again := open(t, path); whole(again) != whole(h) {
			t.Error("what was read from it cannot be saved")
		}
	})
}
