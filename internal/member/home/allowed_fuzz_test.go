package home

import (
	"os"
	"testing"

	"lanternwick.org/wick/internal/member/store"
)

func FuzzAllowed(f *testing.F) {
	f.Add([]byte(`{"version":1,"folders":[{"folder":"/essays","always":["a%20b"],"files":[{"place":"c","size":3,"sha256":"` + string(must(Key{1}.MarshalText())) + `"}]}]}`))
	f.Add([]byte(`{"version":1,"folders":[null]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		d := &Dir{Dir: store.At(t.TempDir())}
		check(t, os.WriteFile(d.Path(store.AllowedFile), data, 0o600))
		allowed, err := d.Allowed()
		if err != nil {
			return
		}
		agreed := allowed.In("/essays")
		if found := agreed.Find("c", 3, func(Key) bool { return false }); found && agreed.Always == nil {
			t.Errorf("%q allows a file with another sum", data)
		}
	})
}
