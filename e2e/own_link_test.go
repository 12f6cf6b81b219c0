package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
)

func TestNeitherSiteOfAFolderGivesOutTheOthersLink(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, reader := newRing(t, 6)
		folder := t.TempDir()
		first, second := w.run(owner, "publish", folder, "--as", "staff"), w.run(owner, "publish", folder, "--as", "friends")
		for name, text := range map[string]string{"first.txt": first, "second.txt": second, "plain.txt": "plain"} {
			w.check(os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600))
		}
		for _, link := range []string{first, second} {
			for name, want := range map[string]int{"first.txt": http.StatusNotFound, "second.txt": http.StatusNotFound, "plain.txt": http.StatusOK} {
				v := w.view(reader, strings.Trim(strings.TrimPrefix(link, "http:"), "/"))
				v.ask("/" + name)
				answer, err := http.ReadResponse(v.in, nil)
				w.check(err)
				if answer.Body.Close(); answer.StatusCode != want {
					t.Errorf("%s gives %d", name, answer.StatusCode)
				}
			}
		}
	})
}
