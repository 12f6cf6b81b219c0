package browser

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/long"
)

// noteArguments looks for the secret link in the list of running programs.
func noteArguments(f *findings, w http.ResponseWriter, r *http.Request) {
	lists, _ := filepath.Glob("/proc/*/cmdline")
	for _, list := range lists {
		arguments, _ := os.ReadFile(list) // it may have ended
		if strings.Contains(string(arguments), diary) {
			f.note("link", "shown")
		}
		if strings.Contains(string(arguments), "wick-browser") {
			f.note("browser", "listed")
		}
	}
	f.note("asked", r.Host)
	fmt.Fprint(w, "an essay")
}

func checkArguments(t *testing.T, f *findings) {
	f.await(t, nil, "asked")
	if got := f.snapshot(); got["link"] != "" || got["browser"] == "" || got["asked"] != diary {
		t.Error(got)
	}
}

func TestOtherUsersSeeNoLinkAmongABrowsersArguments(t *testing.T) {
	long.Test(t)
	for _, k := range kindsOnLinux {
		for mode, args := range map[string][]string{"window": nil, "screenshot": {"--screenshot=/mnt/page.png"}} {
			t.Run(k.name+"-"+mode, func(t *testing.T) {
				b, err := Find(k.name)
				if err != nil || long.SkipHeavy() {
					t.Skip("needs time, and", k.name)
				}
				if !isolated(t) {
					return
				}
				isolate.Empty(t, "/mnt", sharedMemory)
				t.Setenv("HOME", "/mnt")
				t.Setenv("TMPDIR", "/mnt")
				f := &findings{all: map[string]string{}}
				s := newSession(b, f.proxyTo(t, func(w http.ResponseWriter, r *http.Request) { noteArguments(f, w, r) }))
				s.Link, s.Args = "http://"+diary+"/", append(append(s.Args, "--headless"), args...)
				if args == nil {
					watchBrowser(t, b, s, func() { checkArguments(t, f) })
					return
				}
				must(t, b.Run(t.Context(), s))
				checkArguments(t, f)
				_, err = os.Stat("/mnt/page.png")
				must(t, err)
			})
		}
	}
}
