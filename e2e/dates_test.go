package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// As "rclone --update" does, the reader takes a file only if a HEAD gives a later date than its copy has.
func TestWhoeverTakesOnlyLaterDatesSeesEachEditAlsoAfterAnOldDisk(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, owner, reader := newPair(t)
		folder, host := w.publishFolder(owner, map[string]string{"poem.txt": "-"})
		putBack := w.snapshot(owner)
		for _, text := range "abcde!fgaba" {
			if text == '!' {
				owner.Kill()
				putBack()
				w.check(owner.Start(w.ctx))
			}
			time.Sleep(time.Second)
			edited := time.Now().Truncate(time.Second)
			w.check(os.WriteFile(filepath.Join(folder, "poem.txt"), []byte{byte(text)}, 0o600))
			request, err := http.NewRequestWithContext(w.ctx, http.MethodHead, "http://"+host+"/poem.txt", nil)
			w.check(err)
			for _, scheme := range []string{"socks5h", "http"} {
				reply, err := reader.Browser(scheme).Do(request)
				w.check(err)
				reply.Body.Close()
				if date, err := http.ParseTime(reply.Header.Get("Last-Modified")); err != nil || date.Before(edited) || date.After(time.Now()) {
					t.Fatalf("by %s, the edit to %c at %v has the date %v: %v", scheme, text, edited, date, err)
				}
			}
		}
	})
}
