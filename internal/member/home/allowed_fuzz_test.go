package home

import (
	"os"
	"testing"
)

func FuzzAllowed(f *testing.F) {
	f.Add([]byte(`{"version":1,"folders":[{"folder":"/essays","always":["a%20b"],"files":[{"place":"c","size":3,"sha256":"` + string(must(Key{1}.MarshalText())) + `"}]}]}`))
	f.Add([]byte(`{"version":1,"folders":[null]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		d := &Dir{path: t.TempDir()}
		check(t, os.WriteFile(d.Path(allowedFile), data, 0o600))
		allowed, err := d.Allowed()
		if err != nil {
			return
		}
		agreed := allowed.In("/essays")
		if found, _ := agreed.Find("c", 3, func(Key) bool { return false }); found && agreed.Always == nil {
			t.Errorf("%q allows a file with another sum", data)
		}
	})
}
