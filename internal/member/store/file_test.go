package store

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

func TestWritingThroughALinkKeepsTheLink(t *testing.T) {
	link, target := filepath.Join(t.TempDir(), "keys"), filepath.Join(t.TempDir(), "keys")
	if err := os.Symlink(target, link); err != nil {
		t.Skip("needs symbolic links: ", err)
	}
	if err := WriteFile(link, []byte("new")); err == nil {
		t.Error("wrote through a link to a disk that is not there")
	}
	check(t, os.WriteFile(target, []byte("old"), 0o600))
	check(t, WriteFile(link, []byte("new")))
	if got, err := os.ReadFile(target); string(got) != "new" {
		t.Errorf("the link's target has %q: %v", got, err)
	}
}

func TestKeysAreWipedOnlyOnceTheyAreReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys")
	check(t, WriteFile(path, []byte("secret")))
	check(t, os.Link(path, path+".old"))
	for _, c := range []struct {
		replace func() error
		want    string
	}{
		{func() error { return os.ErrPermission }, "secret"},
		{func() error { return WriteFile(path, nil) }, "\x00\x00\x00\x00\x00\x00"},
	} {
		_ = WipeAfter(path, true, c.replace)
		if got, err := os.ReadFile(path + ".old"); string(got) != c.want {
			t.Errorf("the old content is %q, want %q: %v", got, c.want, err)
		}
	}
}

func TestReadersNeverSeeAWipedKeyring(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows cannot replace an open file")
	}
	path := filepath.Join(t.TempDir(), KeysFile)
	check(t, WriteFile(path, []byte("essays")))
	opened := must(os.Open(path))
	check(t, WipeAfter(path, false, func() error { return WriteFile(path, []byte("poems")) }))
	if got := must(readSettled(opened)); !bytes.Contains(got, []byte("poems")) {
		t.Errorf("read %q", got)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
