//go:build unix

package mirror

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/filelist"
)

// The record says which files a mirror may delete, so no damage to it may name one outside the copy.
func FuzzRecord(f *testing.F) {
	f.Add(copied{filelist.Entry{Name: "essays/a b.txt", Size: 3, Sum: filelist.Sum{1}}, 7}.line() + copied{Entry: filelist.Entry{Name: "essays/"}}.line())
	f.Add(copied{filelist.Entry{Name: "../a", Size: 3, Sum: filelist.Sum{1}}, 7}.line() + "cut sh")
	f.Fuzz(func(t *testing.T, lines string) {
		m := &Mirror{Folder: t.TempDir(), Site: "site"}
		must(t, os.Mkdir(filepath.Join(m.Folder, ownFolder), 0o700))
		must(t, os.WriteFile(filepath.Join(m.Folder, recordFile), []byte(m.heading()+lines), 0o600))
		must(t, m.load())
		for _, c := range m.record.all() {
			if strings.HasPrefix(c.Name, "/") || strings.Contains("/"+c.Name, "/.") {
				t.Fatalf("%q names %q", lines, c.Name)
			}
		}
	})
}
