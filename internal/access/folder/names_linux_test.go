package folder

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/harness/foreigndisk"
	"lanternwick.org/wick/internal/harness/isolate"
)

func TestAShortNameOpensNoHiddenFile(t *testing.T) {
	if !isolate.Test(t) {
		return
	}
	h := &Handler{Path: foreigndisk.NTFS(t), Listed: true}
	must(t, os.Mkdir(filepath.Join(h.Path, ".git"), 0o700))
	for _, name := range []string{".git/config", ".env", "notes.backup", "REAL~1.TXT"} {
		put(t, h, name, secret)
	}
	for name, short := range map[string]string{".git": "GIT~1", ".env": "ENV", "notes.backup": "NOTES~1.BAC"} {
		foreigndisk.Shorten(t, filepath.Join(h.Path, name), short)
	}
	must(t, os.Symlink("GIT~1/config", filepath.Join(h.Path, "link")))
	for _, name := range []string{"GIT~1/config", "GIT~1/", "ENV", "NOTES~1.BAC", "link"} {
		for _, prefix := range []string{"/", filelist.WholePrefix} {
			if reply := get(h, prefix+name); reply.Code != http.StatusNotFound {
				t.Errorf("%s gives %d", prefix+name, reply.Code)
			}
		}
	}
	if list := listOf(t, h); len(list) != 1 || get(h, "/REAL~1.TXT").Code != http.StatusOK {
		t.Errorf("the one published file is not alone, or not served: %v", list)
	}
}
