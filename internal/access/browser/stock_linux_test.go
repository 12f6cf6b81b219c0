package browser

import (
	"fmt"
	"net/http"
	"net/http/httputil"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/web/hiding"
)

// Otherwise a front page takes a round trip more.
func TestABrowsersRequestForAFrontPageHoldsNoSecret(t *testing.T) {
	long.Test(t)
	inEachBrowser(t, "http://"+typed+"/", func(f *findings, w http.ResponseWriter, r *http.Request) {
		if request, _ := httputil.DumpRequest(r, false); r.URL.Path == "/" {
			f.note(r.Host, string(request))
		}
		if r.Host == typed {
			fmt.Fprintf(w, `<script>location = "http://%s/"</script>`, diary)
		}
	}, func(t *testing.T, f *findings) {
		f.await(t, nil, diary)
		for _, host := range []string{typed, diary} {
			if request := f.snapshot()[host]; !hiding.Opening([]byte(strings.TrimSpace(request) + "\r\n\r\n")).Fixed {
				t.Errorf("this waits for its handshake:\n%s", request)
			}
		}
	})
}
